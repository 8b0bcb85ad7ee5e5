package recovery

import (
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const tableCheckConcurrency = 8

// checkEntry is a range method. It fails if loadEntry would discard a copy of a table that is damaged in the point,
// and otherwise returns the part of the entry that the range owns.
var checkEntry = kv.NewQuery[loadRequest, keyspace.Span](
	"recovery.check_entry", kv.ForClusterAdmin, kv.MetadataMemory)

func (s *service) serveCheckEntry(target nodeapi.RangeTarget, request loadRequest) (keyspace.Span, error) {
	if !request.Entry.Span.ContainsKey(target.Key) || target.State.System != nil {
		return keyspace.Span{}, kv.NewError(kv.StatusInvalid, "cannot check span %s at key %q", request.Entry.Span, target.Key)
	}
	entry := request.Entry.ClipToSpan(target.State.Descriptor.Span)
	if len(target.State.Manifest.Clip(entry.Span).Runs) == 0 {
		return entry.Span, nil
	}
	content, err := s.points.ReadContent(request.Point, entry)
	if recoverypoint.IsMissingObject(err) {
		return keyspace.Span{}, kv.NewError(kv.StatusFailed, "recovery point %d lacks its manifest (%v), and the range may hold "+
			"the last copy of those keys. Restore the object, or choose another point or span", request.Point.ID, err)
	} else if err != nil {
		return keyspace.Span{}, err
	}
	view, isFound := s.Host.AcquireView(target.State.Descriptor.ID)
	if !isFound {
		return keyspace.Span{}, kv.NewError(kv.StatusRetry, "the node no longer has range %d", target.State.Descriptor.ID)
	}
	references := listCopiedReferences(content.Manifest, &view)
	view.Release()
	err = sched.RunParallel(s.Scheduler, len(references), tableCheckConcurrency, func(index int) error {
		return tiering.CheckReference(s.Services, references[index], requestTimeout)
	})
	if damage, isDamage := errors.AsType[*tiering.DamageError](err); isDamage {
		return keyspace.Span{}, kv.NewError(kv.StatusFailed, "in recovery point %d, %v; the range may hold the last copy of "+
			"those keys. Restore the object, or choose another point or a span without them", request.Point.ID, damage)
	} else if err != nil {
		return keyspace.Span{}, kv.NewError(kv.StatusFailed, "%v", err)
	}
	return entry.Span, nil
}

// listCopiedReferences returns the references of point whose writes view may also hold: in its hot tier, or in a table
// that a repair or a compaction has written since.
func listCopiedReferences(point manifest.Manifest, view *nodeapi.View) (copied []manifest.Reference) {
	type location struct {
		object manifest.ObjectID
		offset int64
	}
	getLocation := func(r *manifest.Reference) location { return location{r.Table.Object, r.Table.Offset} }
	isInPoint := map[location]bool{}
	for reference := range point.ListReferences() {
		isInPoint[getLocation(reference)] = true
	}
	for reference := range point.ListReferences() {
		isCopy := func(current manifest.Reference) bool {
			if getLocation(&current) == getLocation(reference) {
				return current.HasHotCopies(view.EvictedGenerations, view.State.GenerationFloors)
			}
			// A table of format version 1 may have no NewestGeneration.
			newest := max(reference.Table.OldestGeneration, reference.NewestGeneration)
			return !isInPoint[getLocation(&current)] && current.Table.OldestGeneration <= newest
		}
		hasCopy := func(run manifest.Run) bool { return slices.ContainsFunc(run.SelectOverlapping(reference.Span), isCopy) }
		if slices.ContainsFunc(view.State.Manifest.Runs, hasCopy) {
			copied = append(copied, *reference)
		}
	}
	return copied
}
