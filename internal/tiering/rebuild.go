package tiering

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

var (
	// rebuildReference makes a replica upload a replacement for a reference. It returns the edit for the leader to propose.
	rebuildReference = kv.NewCommand[rebuildRequest, *rangestate.CommitCompaction](
		"tiering.rebuild_reference", kv.ForNodes, kv.AuditName,
		kv.NoFence("it stores only objects that nothing references yet"), kv.MetadataMemory)
	// hashUnverifiedCopy returns a hash of the replacement that a replica would write from its unverified hot tables.
	hashUnverifiedCopy = kv.NewQuery[rebuildRequest, uint64](
		"tiering.hash_unverified_copy", kv.ForNodes, kv.MetadataMemory)
)

type rebuildRequest struct {
	RangeID   keyspace.RangeID   `cbor:"1,keyasint"`
	Reference manifest.Reference `cbor:"2,keyasint"`
	// UnverifiedHash, if set, allows unverified hot tables for which hashUnverifiedCopy returns it.
	UnverifiedHash uint64 `cbor:"3,keyasint,omitempty"`
	// Snapshot, if set, holds Reference.
	Snapshot *snapshotPart `cbor:"4,keyasint,omitempty"`
	// LeaderState, if set, selects the tables of a removed replica, which has no state of its own.
	LeaderState *rangestate.State `cbor:"5,keyasint,omitempty"`
	// acceptsUnverifiedCopies and removedNodeID stay on the leader. That node, if any, is asked after the members.
	acceptsUnverifiedCopies bool
	removedNodeID           keyspace.NodeID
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
	t := &task{state: request.LeaderState, bytes: request.Reference.Bytes, rebuild: &request}
	if t.state == nil {
		replica, isFound := r.Host.GetReplica(request.RangeID)
		if !isFound {
			return nil, fmt.Errorf("the node has no data of range %d", request.RangeID)
		}
		t.state = replica.State
	}
	if err := r.executeTask(t); err != nil {
		// A wrapped status would make the caller retry, instead of asking the next replica.
		return nil, errors.New(err.Error())
	}
	return t.command.CommitCompaction, nil
}

func (r *rebuilder) serveHashUnverifiedCopy(request rebuildRequest) (uint64, error) {
	views, err := r.Host.AcquireSealed([]keyspace.RangeID{request.RangeID})
	if len(views) == 0 {
		return 0, kv.NewError(kv.StatusFailed, "no hot data of range %d is available (flush error: %v)", request.RangeID, err)
	}
	defer views[0].Release()
	// A verification may have masked a gap by later writes, which a snapshot does not hold.
	if views[0].UnverifiedGenerations.CountSpans() == 0 || request.Snapshot != nil {
		return 0, errors.New("the replica has no unverified hot tables that the rebuild may use")
	}
	if views[0].DiffersFromBucket {
		return 0, errors.New("the replica's hot tables differed from the bucket")
	}
	hash, err := r.hashReplacement(views[0].IncludeUnverified(), request.Reference)
	if err != nil {
		return 0, errors.New(err.Error())
	}
	return hash, nil
}

func (r *rebuilder) hashReplacement(view nodeapi.View, damaged manifest.Reference) (uint64, error) {
	hash, pacer := uint64(0), r.Admission.NewPacer(admission.Upload)
	if err := r.checkEntryCount(view, damaged, pacer); err != nil {
		return 0, err
	}
	_, err := r.readReplacement(view, damaged, func(_ *rangestate.CommitCompaction, source runSource) error {
		for source.entries.Next() {
			key, value, isTombstone := source.entries.GetEntry()
			if hash = xxh3.HashSeed(key, hash); !isTombstone {
				hash = xxh3.HashSeed(value, hash)
			}
			pacer.YieldIfDue()
		}
		return source.entries.GetError()
	})
	return hash | 1, err
}

func showsWholeTable(state *rangestate.State, reference manifest.Reference) bool {
	return reference.Bytes == reference.Table.Info.Size && !reference.LacksFirstKey() && !state.Manifest.HasDeletedKeys(&reference)
}

// checkEntryCount fails if the reference shows its whole table, and the hot tables of its generations have fewer keys.
func (r *rebuilder) checkEntryCount(view nodeapi.View, damaged manifest.Reference, pacer *admission.Pacer) error {
	if !showsWholeTable(view.State, damaged) {
		return nil
	}
	references := slices.DeleteFunc(slices.Clone(view.Hot.GetReferences()), func(hot engine.Reference) bool {
		return hot.Generation < damaged.Table.OldestGeneration || hot.Generation > damaged.NewestGeneration && damaged.NewestGeneration != 0
	})
	entries, count := r.Engine.NewIterator(references, view.Hot.GetDeletions(), damaged.Span, table.Forward), int64(0)
	defer table.Close(entries)
	for ; entries.Next(); count++ {
		pacer.YieldIfDue()
	}
	if count < damaged.Table.Info.EntryCount {
		return cmp.Or(entries.GetError(), fmt.Errorf("the hot tables have %d of the table's %d keys", count, damaged.Table.Info.EntryCount))
	}
	return entries.GetError()
}

// runRebuilds stores the replacement of each task's reference. The ranges' leaders propose the edits.
func (r *rebuilder) runRebuilds(tasks []*task) {
	var rangeIDs []keyspace.RangeID
	var removedViews []nodeapi.View
	var inputBytes int64
	for _, t := range tasks {
		if inputBytes += t.bytes; t.rebuild.LeaderState == nil {
			rangeIDs = append(rangeIDs, t.getRangeID())
		} else if view, isFound := r.Host.AcquireRemovedCopy(t.state, t.rebuild.Reference); isFound {
			removedViews = append(removedViews, view)
		}
	}
	views, acquireErr := r.Host.AcquireSealed(rangeIDs)
	views = append(views, removedViews...)
	packer := r.newPacker(objstore.PriorityUpload, r.metrics.repairBytes, inputBytes, admission.Upload)
	defer packer.releaseBuffer()
	for _, t := range tasks {
		index := slices.IndexFunc(views, func(view nodeapi.View) bool { return view.State.Descriptor.ID == t.getRangeID() })
		if index < 0 {
			t.err = errors.Join(fmt.Errorf("no hot data of range %d is available", t.getRangeID()), acquireErr)
			continue
		}
		t.command = new(rangestate.Command)
		t.command.CommitCompaction, t.err = r.writeReplacement(packer, views[index], t.rebuild)
		views[index].Release()
	}
	storeErr := packer.storeObject()
	for _, t := range tasks {
		t.err = cmp.Or(t.err, storeErr)
	}
}

func (r *rebuilder) writeReplacement(packer *packer, view nodeapi.View, request *rebuildRequest) (_ *rangestate.CommitCompaction, err error) {
	if request.Snapshot != nil {
		if view.State, err = request.Snapshot.rewindState(view.State, request.Reference); err != nil {
			return nil, err
		}
	} else if request.UnverifiedHash != 0 {
		view = view.IncludeUnverified()
		if hash, err := r.hashReplacement(view, request.Reference); err != nil || hash != request.UnverifiedHash {
			return nil, cmp.Or(err, errors.New("the unverified hot copies have changed"))
		}
	}
	return r.readReplacement(view, request.Reference, func(edit *rangestate.CommitCompaction, source runSource) error {
		if request.LeaderState != nil {
			// A removed replica lacks the later range deletions. The manifest keeps all that follow the table, whose keys they hide.
			source.entries = view.State.Manifest.Deletions.Filter(source.entries, request.Reference.Span, request.Reference.Table.LastDeletion, table.Forward)
		}
		return packer.writeRun(view.State, source, &edit.Output)
	})
}

// readReplacement gives consume the uploaded hot data in the reference's span, from the damaged table's oldest generation on.
// A newer entry does no harm there, since the manifest already reflects it. Leaving one out could: it may be a tombstone
// that a compaction has dropped with its key. An older one would reappear after it has expired (I16).
func (r *rebuilder) readReplacement(
	view nodeapi.View, damaged manifest.Reference, consume func(*rangestate.CommitCompaction, runSource) error,
) (*rangestate.CommitCompaction, error) {
	state := view.State
	if !damaged.CanBeRebuilt(view.EvictedGenerations, deletion.Map{}) {
		return nil, errors.New("the hot copies have been evicted, or are not verified")
	}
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
	uploaded, floors := acquireUploadedTables(r.Engine, view), damaged.GetOldestGenerations()
	defer uploaded.Release()
	// Without IsRebuild the edit is a compaction, which no expiry invalidates, since it has no hidden write.
	if edit.IsRebuild = damaged.CanBeRebuilt(view.EvictedGenerations, state.GenerationFloors); !edit.IsRebuild {
		floors = floors.RaiseAll(state.GenerationFloors)
		if err := r.checkAllKeysVisible(state, damaged, uploaded.AttachFloors(floors), source); err != nil {
			return nil, fmt.Errorf("an earlier release wrote the table, and its hot copies may include expired writes: %w", err)
		}
	}
	source.entries = &tombstoneFilter{
		Iterator: uploaded.AttachFloors(floors).NewIterator(damaged.Span, table.Forward),
		isDropped: func(key []byte) (bool, error) {
			if _, presence, err := uploaded.AttachFloors(state.GenerationFloors).Get(key); presence != table.Absent || err != nil {
				return false, err
			}
			return r.isDroppedTombstone(key, damaged, source)
		},
	}
	defer table.Close(source.entries)
	return edit, consume(edit, source)
}

// checkAllKeysVisible fails unless visible, the uploaded hot tables above the floors, has every key of damaged.
// A value there that no other run has must be in that table, so it is enough to count those.
func (r *rebuilder) checkAllKeysVisible(state *rangestate.State, damaged manifest.Reference, visible *engine.Version, source runSource) error {
	if !showsWholeTable(state, damaged) || damaged.Table.TombstoneCount > 0 {
		return errors.New("it has tombstones, or only a part of it is referenced")
	}
	inputs, pacer := &inputReader{service: r.service}, r.Admission.NewPacer(admission.Upload)
	hot, others := visible.NewIterator(damaged.Span, table.Forward),
		inputs.newMergedIterator(slices.Concat(source.shallowerRuns, source.older.Runs), state.Manifest.Deletions, new(int64))
	defer table.Close(hot)
	defer table.Close(others)
	entries, count := newMembershipIterator(hot, others, false), int64(0)
	for ; entries.Next(); pacer.YieldIfDue() {
		if _, _, isTombstone := entries.GetEntry(); !isTombstone {
			count++
		}
	}
	if entries.GetError() == nil && count != damaged.Table.Info.EntryCount {
		return fmt.Errorf("%d of its %d keys are visible only there", count, damaged.Table.Info.EntryCount)
	}
	return entries.GetError()
}

// isDroppedTombstone decides on a hot tombstone below the floors. If the bucket no longer had it, an import may have
// put a row below it, which it must not hide.
func (r *rebuilder) isDroppedTombstone(key []byte, damaged manifest.Reference, source runSource) (bool, error) {
	if damaged.Table.TombstoneCount == 0 {
		return true, nil
	}
	isImported := func(reference *manifest.Reference) bool { return reference.Table.OldestGeneration == 0 }
	older := slices.Collect(source.older.FindReferences(key))
	if !slices.ContainsFunc(older, isImported) {
		return false, nil
	}
	// The tombstone changes nothing unless the newest older entry is a value, and was kept if that is no imported one.
	var presence table.Presence
	for _, reference := range older {
		var err error
		_, presence, err = r.reader.Get(manifest.Manifest{Runs: []manifest.Run{{*reference}}}, key, r.getTransferDeadline(), nil)
		if err != nil || presence != table.Absent && !isImported(reference) {
			return false, err
		} else if presence != table.Absent {
			break
		}
	}
	if presence != table.Present {
		return false, nil
	}
	newer := manifest.Manifest{Runs: source.shallowerRuns, Deletions: source.older.Deletions}
	if _, presence, err := r.reader.Get(newer, key, r.getTransferDeadline(), nil); presence != table.Absent || err != nil {
		return false, err
	}
	return false, fmt.Errorf("only the damaged table could tell whether key %q is deleted or has been imported since", key)
}

// tombstoneFilter skips the tombstones that isDropped selects.
type tombstoneFilter struct {
	table.Iterator
	isDropped func(key []byte) (bool, error)
	err       error
}

func (f *tombstoneFilter) Next() bool {
	for f.err == nil && f.Iterator.Next() {
		key, _, isSkipped := f.GetEntry()
		if isSkipped {
			isSkipped, f.err = f.isDropped(key)
		}
		if !isSkipped {
			return f.err == nil
		}
	}
	return false
}

func (f *tombstoneFilter) GetError() error { return cmp.Or(f.err, f.Iterator.GetError()) }

func (f *tombstoneFilter) Close() { table.Close(f.Iterator) }
