package tiering

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const rebuildTimeout = 2 * time.Minute

// repairCorruptTable makes a range repair its part of a reference if its table is still damaged.
var repairCorruptTable = kv.NewCommand[manifest.Reference, repairedSpan](
	"tiering.repair_corrupt_table", kv.ForNodes, kv.AuditName,
	kv.NoFence("it replaces only a table that is still referenced and damaged, by equal content"), kv.MetadataMemory)

type repairedSpan struct {
	Span keyspace.Span `cbor:"1,keyasint"`
}

func (r repairedSpan) GetSpan() keyspace.Span { return r.Span }

// RequestRepair is RepairReference on any node.
func RequestRepair(services *nodeapi.Services, reference manifest.Reference) error {
	return rangewalk.CallAll(services.Router, repairCorruptTable, reference, newRepairWalk(services, reference.Span), func(repairedSpan) {})
}

func newRepairWalk(services *nodeapi.Services, span keyspace.Span) rangewalk.Options {
	const concurrency = 16
	return rangewalk.Options{Span: span, Concurrency: concurrency, CallTimeout: rebuildTimeout, Deadline: services.Scheduler.Now().Add(rebuildTimeout)}
}

func (s *service) serveRepairCorruptTable(target nodeapi.RangeTarget, reference manifest.Reference) (repairedSpan, error) {
	remaining, err := FindCurrentReferences(s.Services, target.State, reference)
	for _, current := range remaining {
		if _, isDamage := errors.AsType[*DamageError](CheckReference(s.Services, current, s.options.TransferTimeout)); isDamage && err == nil {
			s.Logger.Warn("rebuilding a damaged table from its hot copies", "object", s.GetObjectName(current.Table.Object))
			err = RepairReference(s.Services, target.State, current)
		}
	}
	return repairedSpan{target.State.Descriptor.Span}, err
}

// serveRebuildFromRemovedCopy succeeds without UnrebuiltSpans only if the range no longer needs the removed replica's copies.
func (s *service) serveRebuildFromRemovedCopy(target nodeapi.RangeTarget, request nodeapi.RemovedCopyRequest) (nodeapi.RemovedCopyResponse, error) {
	state := target.State
	response := nodeapi.RemovedCopyResponse{Span: state.Descriptor.Span}
	remaining, err := FindCurrentReferences(s.Services, state, request.Reference)
	if err != nil {
		return response, err
	}
	for _, current := range remaining {
		err := CheckReference(s.Services, current, s.options.TransferTimeout)
		if err == nil {
			continue
		} else if _, isDamage := errors.AsType[*DamageError](err); !isDamage {
			return response, kv.NewError(kv.StatusFailed, "%v", err)
		}
		s.Logger.Warn("rebuilding a damaged table from a removed replica", "object", s.GetObjectName(current.Table.Object), "member", request.NodeID)
		err = repairReference(s.Services, state, rebuildRequest{RangeID: state.Descriptor.ID, Reference: current, removedNodeID: request.NodeID})
		if kv.GetStatus(err) == kv.StatusRetry {
			return response, err
		} else if err != nil {
			response.UnrebuiltSpans, response.Reason = append(response.UnrebuiltSpans, current.Span), err.Error()
			response.Deletions = state.Manifest.Deletions.Clip(request.Reference.Span)
		}
	}
	return response, nil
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
	return repairReference(services, state, rebuildRequest{RangeID: state.Descriptor.ID, Reference: reference})
}

// RepairFromAnyCopy is RepairReference for an operator who accepts that hot tables from release 0.4 may lack writes.
func RepairFromAnyCopy(services *nodeapi.Services, state *rangestate.State, reference manifest.Reference) error {
	return repairReference(services, state, rebuildRequest{RangeID: state.Descriptor.ID, Reference: reference, acceptsUnverifiedCopies: true})
}

func repairReference(services *nodeapi.Services, state *rangestate.State, request rebuildRequest) error {
	reference := request.Reference
	// A snapshot comes first, since the range's own reference proves that no range deletion has followed the snapshot.
	snapshots := slices.DeleteFunc(slices.Clone(services.Host.GetSystemState().Snapshots.Published), func(snapshot snapshotmeta.Descriptor) bool {
		return snapshot.GCEpoch < reference.Table.Object.GCEpoch || !reference.HasExactGenerations
	})
	if err := repairSnapshots(services, snapshotRepairRequest{Reference: reference, RemovedNodeID: request.removedNodeID}, snapshots); err != nil {
		services.Logger.Warn("a damaged table was not rebuilt for a snapshot", "error", err)
	}
	edit, rebuildErr := requestRebuild(services, state, request)
	if rebuildErr == nil {
		_, err := services.CommitCommand(state.Descriptor.ID, &rangestate.Command{CommitCompaction: edit})
		return err
	}
	// The replicas also fail if a split, a compaction or another repair has changed the reference.
	remaining, err := FindCurrentReferences(services, state, reference)
	if err != nil || len(remaining) != 1 || remaining[0].Span != reference.Span {
		return kv.NewError(kv.StatusRetry, "the reference to object %s has changed (error: %v)", reference.Table.Object, err)
	}
	lastcopy.ReportRebuild(services.Router, lastcopy.RebuildReport{Reference: reference})
	publishDamage(services, reference.Table)
	return rebuildErr
}

// requestRebuild asks the live replicas in turn. All unverified hot tables may have the same gap, so they count only if
// the request accepts them, no replica has verified ones or is down, and all that have them agree.
func requestRebuild(services *nodeapi.Services, state *rangestate.State, request rebuildRequest) (*rangestate.CommitCompaction, error) {
	var failures []error
	var hashes []uint64
	var unverifiedNode keyspace.NodeID
	getDeadline := func() time.Time { return services.Scheduler.Now().Add(rebuildTimeout) }
	nodeIDs := slices.DeleteFunc(state.Descriptor.ListNodes(), func(nodeID keyspace.NodeID) bool {
		isDown := nodeID != services.NodeID && !services.Host.IsNodeAlive(nodeID)
		if isDown {
			failures = append(failures, fmt.Errorf("node %d is down", nodeID))
		}
		return isDown
	})
	for _, nodeID := range nodeIDs {
		edit, err := router.CallNode(services.Router, rebuildReference, nodeID, request, getDeadline())
		if err == nil {
			return edit, nil
		}
		failures = append(failures, fmt.Errorf("node %d: %w", nodeID, err))
	}
	if request.removedNodeID != 0 {
		request.LeaderState = state
		edit, err := requestRemovedRebuild(services, request, getDeadline())
		if err != nil {
			// A wrapped status would make the caller retry.
			return nil, fmt.Errorf("the removed replica on node %d: %s", request.removedNodeID, err.Error())
		}
		return edit, nil
	}
	for _, nodeID := range nodeIDs {
		if hash, err := router.CallNode(services.Router, hashUnverifiedCopy, nodeID, request, getDeadline()); err == nil {
			hashes, unverifiedNode = append(hashes, hash), nodeID
		}
	}
	if len(nodeIDs) < len(state.Descriptor.Replicas) || len(hashes) == 0 {
		return nil, errors.Join(failures...)
	} else if slices.Min(hashes) != slices.Max(hashes) {
		return nil, errors.New("its only hot copies are from release 0.4 and differ from each other, so none is used; restore the object")
	} else if !request.acceptsUnverifiedCopies {
		return nil, errors.New("its only hot copies are from release 0.4 and may lack writes; restore the object, or use them with `tierkv verify --accept-unverified-copies`")
	}
	request.UnverifiedHash = hashes[0]
	return router.CallNode(services.Router, rebuildReference, unverifiedNode, request, getDeadline())
}

// requestRemovedRebuild also reaches a decommissioned node, whose address routers have forgotten.
func requestRemovedRebuild(
	services *nodeapi.Services, request rebuildRequest, deadline time.Time,
) (*rangestate.CommitCompaction, error) {
	node, _ := services.Host.GetSystemState().FindNode(request.removedNodeID)
	if node.State == system.NodeDecommissioned {
		return router.CallAddress(services.Router, rebuildReference, node.Address, request, deadline)
	}
	return router.CallNode(services.Router, rebuildReference, request.removedNodeID, request, deadline)
}
