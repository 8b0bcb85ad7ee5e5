package tiering

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/table"
)

const rebuildTimeout = 2 * time.Minute

// rebuildReference makes a replica upload a replacement for a reference. It returns the edit for the leader to propose.
var rebuildReference = kv.Method[rebuildRequest, *rangestate.CommitCompaction]{Name: "tiering.rebuild_reference"}

type rebuildRequest struct {
	RangeID   keyspace.RangeID   `cbor:"1,keyasint"`
	Reference manifest.Reference `cbor:"2,keyasint"`
}

// FindCurrentReferences returns what the range still references of an unreadable reference, which was in state.
// It commits an entry to find out, because a stale manifest names objects that the collector has rightly deleted.
func FindCurrentReferences(services *nodeapi.Services, state *rangestate.State, reference manifest.Reference) ([]manifest.Reference, error) {
	result, err := services.CommitCommand(state.Descriptor.ID, &rangestate.Command{AdvanceGCEpoch: &rangestate.AdvanceGCEpoch{}})
	if err != nil {
		return nil, err
	}
	if result.State.Descriptor.Epoch != state.Descriptor.Epoch {
		return nil, kv.NewError(kv.StatusRetry, "the bounds of range %d have changed", state.Descriptor.ID)
	}
	var current []manifest.Reference
	for candidate := range result.State.Manifest.Clip(reference.Span).ListReferences() {
		if candidate.Table == reference.Table {
			current = append(current, *candidate)
		}
	}
	return current, nil
}

// RepairReference replaces a damaged reference of a range that this node leads, from the hot tables of any replica that still has its data.
func RepairReference(services *nodeapi.Services, state *rangestate.State, reference manifest.Reference) error {
	var failures []error
	for _, nodeID := range state.Descriptor.ListNodes() {
		if nodeID != services.NodeID && !services.Host.IsNodeAlive(nodeID) {
			failures = append(failures, fmt.Errorf("node %d is down", nodeID))
			continue
		}
		request := rebuildRequest{RangeID: state.Descriptor.ID, Reference: reference}
		edit, err := router.CallNode(services.Router, rebuildReference, nodeID, request, services.Scheduler.Now().Add(rebuildTimeout))
		if err == nil {
			_, err = services.CommitCommand(state.Descriptor.ID, &rangestate.Command{CommitCompaction: edit})
			return err
		}
		failures = append(failures, fmt.Errorf("node %d: %w", nodeID, err))
	}
	return errors.Join(failures...)
}

// serveRebuildReference writes all of the replica's hot data in the reference's span, not only the generations of the damaged table.
// A newer entry does no harm there. Leaving one out could: it may be a tombstone that an upload dropped because no run held its key then.
func (s *service) serveRebuildReference(request rebuildRequest) (*rangestate.CommitCompaction, error) {
	views, err := s.Host.AcquireSealed([]keyspace.RangeID{request.RangeID})
	if err != nil || len(views) == 0 {
		return nil, fmt.Errorf("no hot data of range %d is available (flush error: %v)", request.RangeID, err) //nolint:errorlint // A wrapped status would make the caller retry.
	}
	view, damaged := views[0], request.Reference
	defer view.Release()
	if view.EvictedGeneration >= damaged.Table.OldestGeneration {
		return nil, errors.New("the hot copies have been evicted")
	}
	state := view.State
	index := slices.IndexFunc(state.Manifest.Runs, func(run manifest.Run) bool {
		found := run.Find([]byte(damaged.Span.Start))
		return found != nil && found.Table == damaged.Table && found.Span.ContainsSpan(damaged.Span)
	})
	if index < 0 {
		return nil, errors.New("the replica's manifest does not hold the reference")
	}
	edit, source, err := prepareEdit(state, newPlan(state.Manifest, index, index+1, damaged.Span))
	if err != nil {
		return nil, err
	}
	source.entries = view.Hot.NewIterator(damaged.Span, table.Forward)
	packer := s.newPacker(objstore.PriorityUpload, s.metrics.repairBytes, damaged.Bytes, nil)
	defer packer.releaseBuffer()
	if err := packer.writeRun(state, source, &edit.Output); err != nil {
		return nil, err
	}
	return edit, packer.storeObject()
}
