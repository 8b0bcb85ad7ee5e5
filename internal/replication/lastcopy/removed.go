package lastcopy

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// A removed copy is uploaded hot tables that no replica has any more: those of a replica that is removed or replaced by
// a snapshot, or those of damaged objects that disk pressure has evicted. They stay until JudgeRelease allows their
// release (I15). Only a rebuild or an export reads them.

// removedPrefix begins the key of a removedRecord, which ends in the range's ID and a random number.
const removedPrefix = "removed-"

type removedRecord struct {
	RangeID keyspace.RangeID `cbor:"1,keyasint"`
	Span    keyspace.Span    `cbor:"2,keyasint"`
	// References are the cold tables of the replica's manifest of which Hot has writes.
	References []manifest.Reference `cbor:"3,keyasint"`
	Hot        replicarecord.Hot    `cbor:"4,keyasint"`
}

// RemovedCopy is a removed copy in memory.
type RemovedCopy struct {
	record    removedRecord
	key       string
	version   *engine.Version
	byteCount int64

	// removedCopies.mutex guards these fields.
	isBeingChecked, isBlocked bool
	// hasDamage is set if the last check has found a table damaged, so that no lack of space releases the copy.
	hasDamage     bool
	nextCheckTime time.Time

	// Only the running check uses these fields. unresolved omits the references that the range has replaced.
	unresolved      []manifest.Reference
	retryDelay      time.Duration
	firstDamageTime time.Time
	exportNames     []string
}

type removedCopies struct {
	signal sched.Signal
	mutex  sync.Mutex
	byKey  map[string]*RemovedCopy
}

func (r *removedRecord) describeCopies() hotCopies {
	return hotCopies{span: r.Span, tables: r.Hot.References, evicted: r.Hot.EvictedGenerations}
}

func (r *removedRecord) hasReference(damaged *manifest.Reference) bool {
	return slices.ContainsFunc(r.References, func(reference manifest.Reference) bool {
		return reference.Table == damaged.Table && reference.Span.ContainsSpan(damaged.Span)
	})
}

func newRemovedCopy(key string, record removedRecord) *RemovedCopy {
	return &RemovedCopy{
		record: record, key: key, byteCount: engine.SumBytes(record.Hot.References),
		unresolved: slices.Clone(record.References),
	}
}

// loadRecords returns the copies, to which the caller must give their versions.
func (r *removedCopies) loadRecords(records map[string][]byte) ([]*RemovedCopy, error) {
	for key, value := range records {
		if strings.HasPrefix(key, removedPrefix) {
			var record removedRecord
			if err := codec.Unmarshal(value, &record); err != nil {
				return nil, fmt.Errorf("checkpoint record %q: %w", key, err)
			}
			r.byKey[key] = newRemovedCopy(key, record)
		}
	}
	return r.selectCopies(func(*RemovedCopy) bool { return true }), nil
}

// selectCopies calls isSelected under the mutex, and sorts the result by key.
func (r *removedCopies) selectCopies(isSelected func(*RemovedCopy) bool) []*RemovedCopy {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	selected := slices.DeleteFunc(slices.Collect(maps.Values(r.byKey)), func(removed *RemovedCopy) bool {
		return !isSelected(removed)
	})
	slices.SortFunc(selected, func(a, b *RemovedCopy) int { return strings.Compare(a.key, b.key) })
	return selected
}

// MeasureEvictableBytes returns the bytes of the removed copies that an urgent eviction can free.
func (k *Keeper) MeasureEvictableBytes() (byteCount int64) {
	r := &k.removed
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, removed := range r.byKey {
		if !removed.isBlocked && !removed.hasDamage {
			byteCount += removed.byteCount
		}
	}
	return byteCount
}

// uploadedView is a replica's data, with the manifest edits at the start of its log's tail. After a crash, a replica
// does not know that its last entries are committed. If they are not, no range references their tables.
type uploadedView struct {
	replica.View
	// tailState is State after those edits.
	tailState *rangestate.State
}

// acquireUploadedView returns nil unless a rebuild may read the replica's uploaded tables.
// The caller releases the view.
func acquireUploadedView(holder Replica) *uploadedView {
	capture := holder.CaptureData(func(status ReplicaStatus) bool {
		return status.CanCombineTables && !status.Hot.DiffersFromBucket && mayHaveUploadedData(status)
	})
	if capture == nil {
		return nil
	}
	saved := &capture.Checkpoint
	// After an error, the state is that before the damaged entry.
	result, _ := rangestate.ReplayLog(saved.State, saved.Deduplication, saved.Entries, acceptManifestEdits)
	return &uploadedView{capture.View, result.State}
}

// acceptManifestEdits ends a replay at the first effect that a replica's view would not reflect in its uploaded data.
func acceptManifestEdits(_ *rangestate.Step, change effect.Effect) (rangestate.Verdict, error) {
	switch change.(type) {
	case effect.GenerationSealed, effect.SpanDeleted, effect.SpanReplaced, effect.RowsImported, effect.DataExpired,
		effect.OperationBegun, effect.RangeSplit, effect.MergeCommitted:
		return rangestate.StopReplay, nil
	case effect.KeysWritten:
		// No upload has these before a seal.
	case effect.ColdTablesChanged, effect.UploadProgressed, effect.GCEpochAdvanced, effect.RangeFrozen,
		effect.MembersChanged, effect.DigestRequested:
	}
	return rangestate.AcceptEntry, nil
}

func mayHaveUploadedData(status ReplicaStatus) bool {
	return len(status.State.Manifest.Runs)+len(status.State.Pending) > 0
}

// hasUploadedMemtable reports whether the hot tables lack writes that the manifest has.
func (v *uploadedView) hasUploadedMemtable() bool {
	uploaded := hotlist.GetUploadedGenerations(v.tailState).FindMax(v.State.Descriptor.Span)
	return slices.ContainsFunc(v.Memtables, func(memtable engine.MemtableSnapshot) bool {
		return deletion.Number(memtable.GetGeneration()) <= uploaded
	})
}

// listReferences returns those of both states.
func (v *uploadedView) listReferences() []manifest.Reference {
	references := slices.Concat(v.State.Manifest.Runs...)
	isApplied := v.State.Manifest.CollectTables()
	for reference := range v.tailState.Manifest.ListReferences() {
		if !isApplied[reference.Table] {
			references = append(references, *reference)
		}
	}
	return references
}

// FlushUploadedMemtables puts all uploaded writes of holder into hot tables.
// The caller does not hold the replica's checkpoint lock.
func FlushUploadedMemtables(holder Replica) {
	view := acquireUploadedView(holder)
	if view == nil {
		return
	}
	needsFlush := view.hasUploadedMemtable()
	view.Release()
	if needsFlush {
		// Only a full disk fails, which drops hot copies unchecked anyway.
		_ = holder.Flush()
	}
}

// Replacement is the snapshot that replaces a replica.
type Replacement struct {
	State              *rangestate.State
	EvictedGenerations deletion.Map
}

// RemovedCopies are captured, but not stored yet. Their owner calls either Release or CommitRemovedCopies.
type RemovedCopies []*RemovedCopy

// Release gives up the copies.
func (c RemovedCopies) Release() {
	for _, removed := range c {
		removed.version.Release()
	}
}

// CaptureRemovedCopy returns no copy if holder has no usable uploaded table, or none that replacement needs and its
// sender lacks. replacement may be nil. The caller holds the replica's checkpoint lock.
func (k *Keeper) CaptureRemovedCopy(holder Replica, replacement *Replacement) RemovedCopies {
	view := acquireUploadedView(holder)
	if view == nil {
		return nil
	}
	defer view.Release()
	record := removedRecord{RangeID: view.State.Descriptor.ID, Span: view.State.Descriptor.Span, Hot: replicarecord.Hot{
		References: listUploadedTables(view.Hot, view.tailState), Deletions: view.Hot.GetDeletions(),
		EvictedGenerations:    view.IncludeUnverified().EvictedGenerations,
		UnverifiedGenerations: view.UnverifiedGenerations,
	}}
	references := append(view.listReferences(), k.listSnapshotDamage(record.Span)...)
	var remaining []heldGenerations
	if replacement != nil {
		isOffered := replacement.State.Manifest.CollectTables()
		references = slices.DeleteFunc(references, func(reference manifest.Reference) bool {
			isReplaced := !isOffered[reference.Table] && replacement.State.Descriptor.Span.ContainsSpan(reference.Span)
			return isReplaced && !k.isNeededBySnapshot(&reference)
		})
		remaining = []heldGenerations{{
			Evicted: replacement.EvictedGenerations, Uploaded: hotlist.GetUploadedGenerations(replacement.State),
		}}
	}
	record.References = slices.Concat(record.describeCopies().selectLastCopies(references, remaining)...)
	if len(record.References) == 0 || view.hasUploadedMemtable() {
		return nil
	}
	return RemovedCopies{k.createRemovedCopy(record)}
}

// createRemovedCopy requires that the caller holds the tables of record.
func (k *Keeper) createRemovedCopy(record removedRecord) *RemovedCopy {
	key := fmt.Sprintf("%s%d-%016x", removedPrefix, record.RangeID, k.Scheduler.Random().Uint64())
	removed := newRemovedCopy(key, record)
	removed.version = k.engine.NewVersion(record.Hot.References)
	removed.hasDamage = k.hasKnownDamage(&record)
	return removed
}

func (k *Keeper) hasKnownDamage(record *removedRecord) bool {
	return slices.ContainsFunc(record.References, func(reference manifest.Reference) bool {
		_, wasDamaged := k.damage.findRecord(&reference)
		return wasDamaged
	})
}

func listUploadedTables(hot *engine.Version, state *rangestate.State) []engine.Reference {
	return slices.DeleteFunc(hotlist.SelectUploaded(hot.GetReferences(), state), func(reference engine.Reference) bool {
		return reference.IsChangeTable()
	})
}

// CommitRemovedCopies calls commit with the records of copies, and then starts their checks.
// commit must store them atomically with the change that takes the tables from their replicas.
func (k *Keeper) CommitRemovedCopies(copies RemovedCopies, commit func(records []checkpoint.Change)) {
	var records []checkpoint.Change
	for _, removed := range copies {
		records = append(records, checkpoint.Change{Key: removed.key, Value: codec.Marshal(&removed.record)})
	}
	commit(records)
	for _, removed := range copies {
		k.removed.mutex.Lock()
		k.removed.byKey[removed.key] = removed
		k.removed.mutex.Unlock()
		k.removed.signal.Notify()
	}
}

func (k *Keeper) deleteRemovedCopy(removed *RemovedCopy, decision *Decision) {
	if decision.Verdict != VerdictAllowed || len(decision.damaged) > 0 {
		invariant.Fail("I15", "the removed copy %s is deleted with verdict %d and %d damaged references",
			removed.key, decision.Verdict, len(decision.damaged))
	}
	k.Host.CommitRecords(checkpoint.Change{Key: removed.key})
	k.removed.mutex.Lock()
	delete(k.removed.byKey, removed.key)
	k.removed.mutex.Unlock()
	removed.version.Release()
}

// AcquireRemovedCopy is the method of nodeapi.Host.
func (k *Keeper) AcquireRemovedCopy(state *rangestate.State, damaged manifest.Reference) (nodeapi.View, bool) {
	k.removed.mutex.Lock()
	defer k.removed.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(k.removed.byKey)) {
		removed := k.removed.byKey[key]
		// Only a replica whose log has the table's commit is sure to have all of its generations.
		hasTable := removed.record.hasReference(&damaged)
		evicted := removed.record.Hot.EvictedGenerations.RaiseAll(removed.record.Hot.UnverifiedGenerations)
		if hasTable && damaged.HasHotCopies(evicted, deletion.Map{}) {
			hot := removed.version.Acquire().AttachDeletions(removed.record.Hot.Deletions)
			return nodeapi.View{State: state, Hot: hot, EvictedGenerations: evicted}, true
		}
	}
	return nodeapi.View{}, false
}

// HasUncheckedCopies reports whether the node may hold the last hot copies of a damaged object, given that no range
// uses it. An exported copy counts too, since its export is on the same disk.
func (k *Keeper) HasUncheckedCopies() bool {
	// A copy is added before its replica is destroyed, so this order misses none.
	if len(k.Host.SelectReplicas(mayHaveUploadedData)) > 0 {
		return true
	}
	k.removed.mutex.Lock()
	defer k.removed.mutex.Unlock()
	return len(k.removed.byKey) > 0
}
