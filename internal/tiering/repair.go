package tiering

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const rebuildTimeout = 2 * time.Minute

// rebuildReference makes a replica upload a replacement for a reference. It returns the edit for the leader to propose.
var rebuildReference = kv.Method[rebuildRequest, *rangestate.CommitCompaction]{Name: "tiering.rebuild_reference"}

type rebuildRequest struct {
	RangeID   keyspace.RangeID   `cbor:"1,keyasint"`
	Reference manifest.Reference `cbor:"2,keyasint"`
}

// ReadCurrentState commits an entry that changes nothing, and returns the state at it.
func ReadCurrentState(services *nodeapi.Services, rangeID keyspace.RangeID) (*rangestate.State, error) {
	result, err := services.CommitCommand(rangeID, &rangestate.Command{AdvanceGCEpoch: &rangestate.AdvanceGCEpoch{}})
	return result.State, err
}

// FindCurrentReferences returns what the range still references of an unreadable reference, which was in state.
// A stale manifest names objects that the collector has rightly deleted.
func FindCurrentReferences(services *nodeapi.Services, state *rangestate.State, reference manifest.Reference) ([]manifest.Reference, error) {
	currentState, err := ReadCurrentState(services, state.Descriptor.ID)
	if err != nil {
		return nil, err
	}
	if currentState.Descriptor.Epoch != state.Descriptor.Epoch {
		return nil, kv.NewError(kv.StatusRetry, "the bounds of range %d have changed", state.Descriptor.ID)
	}
	var current []manifest.Reference
	for candidate := range currentState.Manifest.Clip(reference.Span).ListReferences() {
		if candidate.Table == reference.Table {
			current = append(current, *candidate)
		}
	}
	return current, nil
}

// RepairReference replaces a damaged reference of a range that this node leads, from the hot tables of any replica that still has its data.
// An error with kv.StatusRetry means that the range changed meanwhile, not that the data is lost.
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
	// The replicas also fail if a split, a compaction or another repair has changed the reference.
	remaining, err := FindCurrentReferences(services, state, reference)
	if err != nil || len(remaining) != 1 || remaining[0].Span != reference.Span {
		return kv.NewError(kv.StatusRetry, "the reference to object %s has changed (error: %v)", reference.Table.Object, err)
	}
	return errors.Join(failures...)
}

// rebuilder packs the tables that it rebuilds, since thousands of ranges can share one lost object.
type rebuilder struct{ dispatcher }

func startRebuilder(s *service) *rebuilder {
	r := new(rebuilder)
	r.dispatcher = dispatcher{
		service: s, kind: "repair", pollInterval: time.Hour, runJob: r.runRebuilds,
		findDueTasks: func([]nodeapi.ReplicaStatus) []*task { return nil },
	}
	// Eviction may soon take the last copy.
	r.class, r.measureBacklog = admission.Upload, func([]*task) float64 { return 1 }
	r.startDispatching(1)
	return r
}

func (r *rebuilder) serveRebuildReference(request rebuildRequest) (*rangestate.CommitCompaction, error) {
	replica, isFound := r.Host.GetReplica(request.RangeID)
	if !isFound {
		return nil, fmt.Errorf("the node has no data of range %d", request.RangeID)
	}
	t := &task{state: replica.State, bytes: request.Reference.Bytes}
	t.plan.inputs.Runs = []manifest.Run{{request.Reference}}
	if err := r.executeTask(t); err != nil {
		// A wrapped status would make the caller retry, instead of asking the next replica.
		return nil, errors.New(err.Error())
	}
	return t.command.CommitCompaction, nil
}

// runRebuilds stores the replacement of each task's one input reference. The ranges' leaders propose the edits.
func (r *rebuilder) runRebuilds(tasks []*task) {
	rangeIDs, inputBytes := make([]keyspace.RangeID, len(tasks)), int64(0)
	for i, t := range tasks {
		rangeIDs[i], inputBytes = t.getRangeID(), inputBytes+t.bytes
	}
	views, acquireErr := r.Host.AcquireSealed(rangeIDs)
	packer := r.newPacker(objstore.PriorityUpload, r.metrics.repairBytes, inputBytes, admission.Upload)
	defer packer.releaseBuffer()
	for _, t := range tasks {
		index := slices.IndexFunc(views, func(view nodeapi.View) bool { return view.State.Descriptor.ID == t.getRangeID() })
		if index < 0 {
			t.err = errors.Join(fmt.Errorf("no hot data of range %d is available", t.getRangeID()), acquireErr)
			continue
		}
		t.command = new(rangestate.Command)
		t.command.CommitCompaction, t.err = writeReplacement(packer, views[index], t.plan.inputs.Runs[0][0])
		views[index].Release()
	}
	storeErr := packer.storeObject()
	for _, t := range tasks {
		t.err = cmp.Or(t.err, storeErr)
	}
}

// writeReplacement writes the replica's hot data in the reference's span, from the damaged table's oldest generation on.
// A newer entry does no harm there. Leaving one out could: it may be a tombstone that an upload dropped because no run held its key then.
func writeReplacement(packer *packer, view nodeapi.View, damaged manifest.Reference) (*rangestate.CommitCompaction, error) {
	if !damaged.HasHotCopies(view.EvictedGenerations, view.State.GenerationFloors) {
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
	// An older entry would outlast its own reference, and reappear after it has expired (I16).
	edit.IsRebuild = true
	source.entries = view.Hot.AttachFloors(damaged.GetOldestGenerations()).NewIterator(damaged.Span, table.Forward)
	return edit, packer.writeRun(state, source, &edit.Output)
}
