package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/deletion"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/recoverypoint"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/system"
	"github.com/curlew-grid/tierkv/internal/table"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	// extractionConcurrency bounds a node's memory: each extraction holds up to one object.
	extractionConcurrency = 8
	extractionTimeout     = 30 * time.Minute
)

// extractPiece is the node method that turns the sources of a piece into cold data. It changes no replica.
var extractPiece = kv.Method[extractRequest, recoverypoint.Content]{Name: "recovery.extract_piece"}

type extractRequest struct {
	Point system.RecoveryPoint `cbor:"1,keyasint"`
	Piece piece                `cbor:"2,keyasint"`
}

func (s *service) serveExtractPiece(request extractRequest) (recoverypoint.Content, error) {
	entry := request.Piece.Entry
	content, err := s.points.ReadContent(request.Point, entry)
	if request.Piece.RangeID == 0 || err != nil {
		return content, err
	}
	s.extractionPermits.Acquire(1, time.Time{})
	defer s.extractionPermits.Release(1)
	capture, isFound := s.captureSource(request.Piece.RangeID, entry.Span)
	if !isFound {
		return content, fmt.Errorf("the replica of range %d on node %d has changed", request.Piece.RangeID, s.NodeID)
	}
	defer capture.View.Release()
	tail := &logTail{
		state: capture.View.State, lastAppliedDeletion: capture.View.State.Manifest.Deletions.GetLast(),
		entry: entry, point: content.Manifest, recoveredSpans: content.RecoveredSpans, isLoadedObject: map[manifest.ObjectID]bool{},
	}
	defer tail.releaseMemtables()
	if err := tail.applyEntries(&capture.Checkpoint); err != nil {
		return content, err
	}
	var extracted recoverypoint.Content
	for _, state := range append(tail.children, tail.state) {
		if !state.Descriptor.Span.Overlaps(entry.Span) {
			continue
		}
		for _, span := range splitAtPairs(entry.Span.Intersect(state.Descriptor.Span), content.Pending, state.Pending) {
			part := entry.ClipToSpan(span)
			point := content.ClipToSpan(part.Span)
			sources, err := s.chooseSources(capture.View, state, tail, part, point)
			if err == nil {
				isReleased := listReleasedObjects(sources.cold.Manifest, capture.View.State, part.Epoch, point)
				sources.cold.Manifest, err = s.copyReleasedObjects(sources, part.Span, isReleased)
			}
			if err == nil && sources.view != nil {
				sources.cold.Manifest, err = s.addHotWrites(sources, tail, part.Span)
			}
			if err != nil {
				return content, err
			}
			extracted.Manifest = extracted.Manifest.RecoverSpan(part.Span, sources.cold.Manifest)
			extracted.Purges = addPurges(extracted.Purges, sources.cold.Purges, part.Span)
		}
	}
	return extracted, nil
}

// captureSource returns the newest local data of a range that includes span. The caller releases the view.
func (s *service) captureSource(rangeID keyspace.RangeID, span keyspace.Span) (source replica.Capture, isFound bool) {
	var captures []replica.Capture
	if capture, hasReplica := s.options.Replicas.CaptureReplica(rangeID); hasReplica {
		captures = append(captures, capture)
	}
	for _, capture := range append(captures, s.options.Replicas.CaptureDetachedCopies(span)...) {
		if descriptor := &capture.View.State.Descriptor; !isFound && descriptor.ID == rangeID && descriptor.Span.ContainsSpan(span) {
			source, isFound = capture, true
		} else {
			capture.View.Release()
		}
	}
	return source, isFound
}

// splitAtPairs divides span so that, in each of lists, all keys of a part have the same oldest pending generation.
func splitAtPairs(span keyspace.Span, lists ...[]rangestate.Pair) (parts []keyspace.Span) {
	starts := []keyspace.Key{span.Start}
	for _, pair := range slices.Concat(lists...) {
		starts = append(starts, pair.Span.Start, pair.Span.End)
	}
	starts = slices.DeleteFunc(starts, func(key keyspace.Key) bool { return !span.ContainsKey(key) })
	slices.Sort(starts)
	for _, start := range slices.Compact(starts)[1:] {
		parts, span.Start = append(parts, keyspace.Span{Start: span.Start, End: start}), start
	}
	return append(parts, span)
}

// addPurges returns list with the parts of added that lie in span.
func addPurges(list, added rangestate.PurgeList, span keyspace.Span) rangestate.PurgeList {
	for _, purge := range added {
		if purge.Span.Overlaps(span) {
			list = list.AddSpan(purge.Span.Intersect(span))
		}
	}
	return list
}

// sources is cold data, and the hot data with all writes that it lacks (I2).
type sources struct {
	cold recoverypoint.Content
	// view is nil if cold holds all writes of the replica, and later ones.
	view *replica.View
	// firstGeneration omits the memtables whose writes cold holds, unless a later entry has removed them.
	firstGeneration keyspace.Generation
	missed          missedChanges
	// isStored is set if cold was chosen because the bucket had all its objects.
	isStored bool
}

// addHotWrites stores the visible hot writes of span, and returns the cold data with their run.
func (s *service) addHotWrites(from sources, tail *logTail, span keyspace.Span) (manifest.Manifest, error) {
	view := from.missed.hideExpiredWrites(*from.view)
	openMemtables := func(memtables ...engine.MemtableSnapshot) []table.Iterator {
		selected := view
		selected.Memtables = slices.DeleteFunc(slices.Clone(memtables), func(memtable engine.MemtableSnapshot) bool {
			return memtable.GetGeneration() < from.firstGeneration
		})
		return selected.OpenMemtables(span, table.Forward)
	}
	mergeVisible := func(iterators []table.Iterator, lastDeletion deletion.Number) table.Iterator {
		return from.missed.deletions.Filter(table.Merge(table.Forward, iterators...), span, lastDeletion, table.Forward)
	}
	var writes []table.Iterator
	for _, memtable := range tail.memtables {
		writes = append(writes, mergeVisible(openMemtables(memtable.snapshot), memtable.lastDeletion))
	}
	applied := append(openMemtables(view.Memtables...), view.Hot.NewIterator(span, table.Forward))
	writes = append(writes, tail.deletions.Filter(mergeVisible(applied, tail.lastAppliedDeletion), span, 0, table.Forward))
	cold := from.cold.Manifest.Clip(span)
	base := &rangestate.State{Descriptor: keyspace.Descriptor{Span: span}, Manifest: cold}
	run, err := s.options.StoreRun(base, table.Merge(table.Forward, writes...))
	return cold.AddRun(run), err
}

// chooseSources builds on state, which is that of entry's keys after the tail, or on point, the content of entry.
// The objects that only state names are safe from collection only if the point does not follow it.
func (s *service) chooseSources(
	applied replica.View, state *rangestate.State, tail *logTail, entry recoverypoint.Entry, point recoverypoint.Content,
) (sources, error) {
	view := applied
	view.State, view.Hot = state, applied.Hot.AttachFloors(state.GenerationFloors)
	own := sources{cold: recoverypoint.NewContent(state).ClipToSpan(entry.Span), view: &view}
	// A deposed leader can append a later epoch to a log that lacks the point's entry.
	hasPointEpoch := applied.State.GCEpoch >= entry.Epoch || state.GCEpoch >= entry.Epoch && tail.hasPointEntry ||
		state.GCEpoch > entry.Epoch && s.isAdoptedEntry(entry)
	// The epoch alone does not make the replica current: a cycle may have advanced it twice, minutes apart.
	isReleased := listReleasedObjects(own.cold.Manifest, applied.State, entry.Epoch, point)
	maps.DeleteFunc(isReleased, func(id manifest.ObjectID, _ bool) bool { return tail.isLoadedObject[id] })
	mayPrecedePoint := applied.State.GCEpoch <= entry.Epoch && !s.isAdoptedEntry(entry)
	// A cycle that uploads the range seals a generation before each of its entries.
	lacksSealOfPoint := mayPrecedePoint && state.OpenGeneration < point.OpenGeneration
	if state.GCEpoch == entry.Epoch && len(isReleased) > 0 || lacksSealOfPoint ||
		mayPrecedePoint && lacksChangeOfPoint(own.cold, point, entry.Span) {
		hasPointEpoch = false
	}
	if hasPointEpoch {
		damage, err := s.findDamagedCopy(view, state.OpenGeneration, own.cold.Manifest)
		if err != nil {
			return own, err
		}
		if own.isStored, err = s.hasAllObjects(own.cold.Manifest, point.Manifest); own.isStored && damage == nil || err != nil {
			view.Hot = view.Hot.OmitOldest(engine.CountEvictable(view.Hot.GetReferences(), state))
			return own, err
		}
	}
	pointDamage, err := s.findDamagedCopy(applied, state.OpenGeneration, point.Manifest)
	if err != nil {
		return own, err
	}
	isNewer := hasPointEpoch && (state.GCEpoch > entry.Epoch || own.cold.NextGeneration > point.NextGeneration)
	if !isNewer && state.OpenGeneration < point.NextGeneration {
		if pointDamage != nil {
			err = fmt.Errorf("%w; node %d may hold the last copy of some of its keys. Restore the object or, to recover "+
				"without them, stop that node and keep its directory", pointDamage, s.NodeID)
		}
		return sources{cold: point}, err
	}
	var missed missedChanges
	if !hasPointEpoch {
		missed = findMissedChanges(point, entry.Span)
	}
	if hasPointEpoch || pointDamage != nil {
		// Hot copies replace the objects that the bucket has lost. Without one, reads fail and revive no value (I5).
		own.cold.Manifest = view.SelectEvictedRuns().Clip(entry.Span)
		if !hasPointEpoch {
			own.missed, own.cold.Manifest = missed, missed.editOwnManifest(own.cold.Manifest, state, tail)
			own.cold.Purges = addPurges(point.Purges, state.Purges, entry.Span)
		}
		if own.isStored, err = s.hasAllObjects(own.cold.Manifest, point.Manifest); own.isStored || isNewer || err != nil {
			return own, err
		}
	}
	// The tail's uploads may never have been committed, so only the point says which generations it holds.
	combined := sources{cold: point, view: &applied, missed: missed}
	if pointDamage == nil {
		combined.firstGeneration = point.NextGeneration
		applied.Hot = omitGenerationsBefore(applied.Hot, point.NextGeneration, entry.Span)
		// Only a lower epoch or open generation proves that no write of the replica follows the point.
		if state.GCEpoch < entry.Epoch || lacksSealOfPoint {
			combined.missed.hideWrites(point.UploadedSpans)
		}
	}
	combined.cold.Manifest = tail.editPoint(point.Manifest, combined.firstGeneration, missed.recoveredSpans)
	combined.cold.Purges = addPurges(point.Purges, state.Purges, entry.Span)
	return combined, nil
}

// isAdoptedEntry reports whether entry is from a cluster that this one has recovered, and so precedes every log.
func (s *service) isAdoptedEntry(entry recoverypoint.Entry) bool {
	ancestors := s.Host.GetSystemState().Recovery.Ancestors
	return len(ancestors) > 0 && entry.Epoch <= ancestors[len(ancestors)-1].LastEpoch
}

// omitGenerationsBefore omits the oldest tables, up to the first that has keys of span in generation first or later.
func omitGenerationsBefore(hot *engine.Version, first keyspace.Generation, span keyspace.Span) *engine.Version {
	count := 0
	for _, reference := range slices.Backward(hot.GetReferences()) {
		if reference.Generation >= first && reference.Span.Overlaps(span) {
			break
		}
		count++
	}
	return hot.OmitOldest(count)
}

// findDamagedCopy reads the tables of cold that may share writes with the hot tier, which a recovery discards (I15).
func (s *service) findDamagedCopy(
	view replica.View, openGeneration keyspace.Generation, cold manifest.Manifest,
) (*tiering.DamageError, error) {
	for reference := range cold.ListReferences() {
		oldest, evicted := reference.Table.OldestGeneration, view.GetIncompleteGeneration(reference.Span)
		if max(oldest, reference.NewestGeneration) <= evicted || oldest > openGeneration {
			continue
		}
		err := tiering.CheckReference(s.Services, *reference, requestTimeout)
		if damage, isDamage := errors.AsType[*tiering.DamageError](err); isDamage {
			return damage, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// hasAllObjects reports whether the bucket holds the objects of own. Those of pointManifest are pinned.
func (s *service) hasAllObjects(own, pointManifest manifest.Manifest) (bool, error) {
	isStored := listObjects(pointManifest)
	for reference := range own.ListReferences() {
		if id := reference.Table.Object; !isStored[id] {
			_, err := s.Objects.GetAttributes(objstore.PriorityRead, s.GetObjectName(id), s.getDeadline())
			if errors.Is(err, objstore.ErrNotFound) {
				return false, nil
			} else if err != nil {
				return false, err
			}
			isStored[id] = true
		}
	}
	return true, nil
}
