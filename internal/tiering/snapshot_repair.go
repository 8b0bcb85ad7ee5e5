package tiering

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/loadingcache"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

var (
	// repairSnapshot makes a range rebuild its part of a reference, if the snapshot has it.
	repairSnapshot = kv.NewCommand[snapshotRepairRequest, repairedSpan](
		"tiering.repair_snapshot", kv.ForNodes, kv.AuditName, kv.FenceByField("Snapshot"), kv.MetadataMemory)
	// recordSnapshotRepair is served by the system range, whose leader is the only writer of the repair records.
	recordSnapshotRepair = kv.NewCommand[snapshotRepairRecord, kv.Empty](
		"tiering.record_snapshot_repair", kv.ForNodes, kv.AuditName, kv.FenceByField("ID"), kv.MetadataMemory)
)

type snapshotRepairRequest struct {
	Snapshot  snapshotmeta.Descriptor `cbor:"1,keyasint"`
	Reference manifest.Reference      `cbor:"2,keyasint"`
	// RemovedNodeID is as in rebuildRequest.
	RemovedNodeID keyspace.NodeID `cbor:"3,keyasint,omitempty"`
}

type snapshotRepairRecord struct {
	ID     snapshotmeta.ID      `cbor:"1,keyasint"`
	Repair snapshotstore.Repair `cbor:"2,keyasint"`
}

// snapshotPart is a snapshot inside the span of a damaged reference.
type snapshotPart struct {
	Manifest       manifest.Manifest   `cbor:"1,keyasint"`
	NextGeneration keyspace.Generation `cbor:"2,keyasint"`
	ID             snapshotmeta.ID     `cbor:"3,keyasint"`
}

// rewindState returns state as if only the snapshot's writes were uploaded. It fails unless no range deletion can have
// removed hot copies of damaged since. The manifest keeps those for as long as it has that table, and State.Import their spans for ever.
func (p *snapshotPart) rewindState(state *rangestate.State, damaged manifest.Reference) (*rangestate.State, error) {
	var liveSpans []keyspace.Span
	for reference := range state.Manifest.ListReferences() {
		if reference.Table == damaged.Table {
			liveSpans = append(liveSpans, reference.Span)
		}
	}
	isIntact := len(damaged.Span.ListGaps(liveSpans)) == 0 && !state.Manifest.Deletions.OverlapsSpan(damaged.Span, p.Manifest.Deletions.GetLast())
	if !isIntact && (len(state.ListForgottenSpans(damaged.Span)) > 0 || state.Import.HoldsAnyKey(damaged.Span) || state.RecoveredSpans.OverlapsSpan(damaged.Span, 0)) {
		return nil, fmt.Errorf("a range deletion may have removed hot copies of %s since the snapshot", damaged.Span)
	}
	if !slices.Contains(state.BarrierIDs, p.ID) {
		return nil, errors.New("the replica does not record the snapshot's barrier, so its hot copies may be those of other writes")
	} else if !state.Descriptor.Span.ContainsSpan(damaged.Span) {
		return nil, fmt.Errorf("the replica does not hold all of %s", damaged.Span)
	}
	rewound := *state
	rewound.Manifest, rewound.OpenGeneration, rewound.Pending = p.Manifest, p.NextGeneration, nil
	return &rewound, nil
}

// RepairSnapshots rebuilds a damaged reference for those of snapshots that have its table.
func RepairSnapshots(services *nodeapi.Services, reference manifest.Reference, snapshots ...snapshotmeta.Descriptor) error {
	return repairSnapshots(services, snapshotRepairRequest{Reference: reference}, snapshots)
}

func repairSnapshots(services *nodeapi.Services, request snapshotRepairRequest, snapshots []snapshotmeta.Descriptor) error {
	var failures []error
	reference := request.Reference
	for _, snapshot := range snapshots {
		span := snapshot.GetSpan().Intersect(reference.Span)
		if span.IsEmpty() {
			continue
		}
		request.Snapshot = snapshot
		err := errors.New("the table is from an import, an earlier release or another cluster")
		// Exact generations imply cluster version 5, whose collector is the first to keep a replacement.
		if reference.HasExactGenerations && snapshot.ClusterID == services.ClusterID {
			err = rangewalk.CallAll(services.Router, repairSnapshot, request, newRepairWalk(services, span), func(repairedSpan) {})
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("snapshot %q: %w", snapshot.Name, err))
		}
		// The generations of another cluster's table say nothing about the hot tables.
		if snapshot.ClusterID == services.ClusterID {
			report := lastcopy.RebuildReport{Reference: reference, SnapshotID: snapshot.ID, IsRebuilt: err == nil}
			lastcopy.ReportRebuild(services.Router, report)
		}
	}
	return errors.Join(failures...)
}

type snapshotRepairer struct {
	*service
	store   snapshotstore.Store
	indexes *loadingcache.Cache[snapshotmeta.ID, *snapshotstore.Index]

	// writeMutex is held while a batch is stored. mutex guards batches, which wait for it.
	writeMutex *sched.Mutex
	mutex      sync.Mutex
	batches    map[snapshotmeta.ID]*repairBatch
}

type repairBatch struct {
	repairs []snapshotstore.Repair
	err     error
}

func startSnapshotRepairer(s *service) {
	r := &snapshotRepairer{
		service: s, store: snapshotstore.Store{Objects: s.Objects, Scheduler: s.Scheduler, Priority: objstore.PriorityUpload},
		indexes:    loadingcache.New[snapshotmeta.ID, *snapshotstore.Index](s.Scheduler, s.options.ObjectSize/8),
		writeMutex: sched.NewMutex(s.Scheduler), batches: map[snapshotmeta.ID]*repairBatch{},
	}
	nodeapi.RegisterRangeMethod(s.Methods, repairSnapshot, r.serveRepairSnapshot)
	nodeapi.RegisterRangeMethod(s.Methods, recordSnapshotRepair, r.serveRecordRepair)
}

func (r *snapshotRepairer) serveRepairSnapshot(target nodeapi.RangeTarget, request snapshotRepairRequest) (repairedSpan, error) {
	response := repairedSpan{target.State.Descriptor.Span}
	if err := r.repairSpan(target.State, request); err != nil {
		// A wrapped status would make the router repeat the call.
		return response, kv.NewError(kv.StatusFailed, "%v", err)
	}
	return response, nil
}

func (r *snapshotRepairer) repairSpan(state *rangestate.State, request snapshotRepairRequest) error {
	snapshot, span := request.Snapshot, request.Reference.Span.Intersect(state.Descriptor.Span)
	index, err := r.indexes.GetValue(snapshot.ID, func() (*snapshotstore.Index, int64, error) {
		index, err := r.store.ReadIndex(snapshot)
		return index, int64(snapshot.RangeCount) * 2 * int64(unsafe.Sizeof(snapshotstore.Entry{})), err
	})
	if err != nil || span.IsEmpty() {
		return err
	}
	for _, entry := range index.SelectOverlapping(span) {
		content, err := r.store.ReadContent(snapshotstore.GetLocation(snapshot), entry)
		if err != nil {
			return err
		}
		part := &snapshotPart{content.Manifest.Clip(span), entry.NextGeneration, snapshot.ID}
		for _, damaged := range slices.Collect(part.Manifest.ListReferences()) {
			if damaged.Table != request.Reference.Table {
				continue
			}
			edit, err := requestRebuild(r.Services, state, rebuildRequest{RangeID: state.Descriptor.ID, Reference: *damaged, Snapshot: part, removedNodeID: request.RemovedNodeID})
			if err != nil {
				return err
			}
			record := snapshotRepairRecord{snapshot.ID, snapshotstore.Repair{Damaged: *damaged, Replacement: edit.Output}}
			if _, err := router.CallRange(r.Router, recordSnapshotRepair, keyspace.SystemKey, record, r.getTransferDeadline()); err != nil {
				return err
			}
		}
	}
	return nil
}

// serveRecordRepair stores concurrent repairs in one record, since each record costs the snapshot's readers a request.
func (r *snapshotRepairer) serveRecordRepair(_ nodeapi.RangeTarget, record snapshotRepairRecord) (kv.Empty, error) {
	const gatherTime = 200 * time.Millisecond
	r.mutex.Lock()
	batch := r.batches[record.ID]
	if batch == nil {
		batch = new(repairBatch)
		r.batches[record.ID] = batch
	}
	batch.repairs = append(batch.repairs, record.Repair)
	r.mutex.Unlock()
	r.Scheduler.Sleep(gatherTime)

	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.mutex.Lock()
	isUnwritten := r.batches[record.ID] == batch
	if isUnwritten {
		delete(r.batches, record.ID)
	}
	r.mutex.Unlock()
	if isUnwritten {
		batch.err = r.store.AddRepairs(snapshotstore.Location{ClusterID: r.ClusterID, ID: record.ID}, batch.repairs)
	}
	return kv.Empty{}, batch.err
}
