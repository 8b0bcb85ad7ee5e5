package multiraft

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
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

// A removed copy is the uploaded hot tables of a replica that is removed, or replaced by a snapshot. They stay
// until their objects have passed the check of an eviction (I15). Only a rebuild or an export reads them.

// removedPrefix begins the key of a removedRecord, which ends in the range's ID and a random number.
const removedPrefix = "removed-"

type removedRecord struct {
	RangeID keyspace.RangeID `cbor:"1,keyasint"`
	Span    keyspace.Span    `cbor:"2,keyasint"`
	// References are the cold tables of the replica's manifest of which Hot has writes.
	References []manifest.Reference `cbor:"3,keyasint"`
	Hot        replicarecord.Hot    `cbor:"4,keyasint"`
}

type removedCopy struct {
	removedRecord
	key       string
	version   *engine.Version
	byteCount int64
	// isStored is false before cluster version 5, since release 0.4 would reuse the tables' space and keep the record.
	isStored bool

	// removedCopies.mutex guards these fields.
	isBeingChecked, isBlocked bool
	nextCheckTime             time.Time

	// Only the running check uses these fields. unresolved is References without those that the range has replaced.
	unresolved      []manifest.Reference
	retryDelay      time.Duration
	firstDamageTime time.Time
	exportNames     []string
}

type removedCopies struct {
	signal sched.Signal
	mutex  sync.Mutex
	byKey  map[string]*removedCopy
}

func (r *removedRecord) describeCopies() hotCopies {
	return hotCopies{span: r.Span, tables: r.Hot.References, evicted: r.Hot.EvictedGenerations}
}

func newRemovedCopy(key string, record removedRecord, isStored bool) *removedCopy {
	return &removedCopy{
		removedRecord: record, key: key, byteCount: engine.SumBytes(record.Hot.References), isStored: isStored, unresolved: slices.Clone(record.References),
	}
}

// loadRecords returns the copies, to which the caller must give their versions.
func (r *removedCopies) loadRecords(records map[string][]byte) ([]*removedCopy, error) {
	for key, value := range records {
		if strings.HasPrefix(key, removedPrefix) {
			var record removedRecord
			if err := codec.Unmarshal(value, &record); err != nil {
				return nil, fmt.Errorf("checkpoint record %q: %w", key, err)
			}
			r.byKey[key] = newRemovedCopy(key, record, true)
		}
	}
	return r.selectCopies(func(*removedCopy) bool { return true }), nil
}

// selectCopies calls isSelected under the mutex, and sorts the result by key.
func (r *removedCopies) selectCopies(isSelected func(*removedCopy) bool) []*removedCopy {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	selected := slices.DeleteFunc(slices.Collect(maps.Values(r.byKey)), func(removed *removedCopy) bool { return !isSelected(removed) })
	slices.SortFunc(selected, func(a, b *removedCopy) int { return strings.Compare(a.key, b.key) })
	return selected
}

// measureEvictableBytes returns the bytes that an urgent eviction can free.
func (r *removedCopies) measureEvictableBytes() (byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, removed := range r.byKey {
		if !removed.isBlocked {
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

// acquireUploadedView returns nil unless a rebuild may read the replica's uploaded tables. The caller releases the view.
func (s *hostedReplica) acquireUploadedView() *uploadedView {
	var capture replica.Capture
	s.runWithReplica(func(r *replica.Replica) {
		if r.CanCombineTables() && !r.GetHot().DiffersFromBucket && mayHaveUploadedData(r.GetState()) {
			capture = r.CaptureState()
		}
	})
	state := capture.View.State
	if state == nil {
		return nil
	}
	for _, entry := range capture.Checkpoint.Entries {
		if len(entry.Data) == 0 || rangestate.IsWriteBatch(entry.Data) {
			continue
		}
		// Another command may seal or delete writes, which the view would not reflect.
		command, err := rangestate.DecodeCommand(entry.Data)
		if err != nil || command.CommitUpload == nil && command.CommitCompaction == nil && command.AdvanceGCEpoch == nil {
			break
		}
		// A refusal returns state.
		result, _ := rangestate.Apply(state, command, entry.Index, entry.Term)
		state = result.State
	}
	return &uploadedView{capture.View, state}
}

func mayHaveUploadedData(state *rangestate.State) bool {
	return len(state.Manifest.Runs)+len(state.Pending) > 0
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
	isApplied := collectTables(v.State.Manifest)
	for reference := range v.tailState.Manifest.ListReferences() {
		if !isApplied[reference.Table] {
			references = append(references, *reference)
		}
	}
	return references
}

func collectTables(source manifest.Manifest) map[manifest.Table]bool {
	isReferenced := map[manifest.Table]bool{}
	for reference := range source.ListReferences() {
		isReferenced[reference.Table] = true
	}
	return isReferenced
}

// listCopyHolders returns the replicas that may lose last copies when s installs offer and absorbs others.
func (s *hostedReplica) listCopyHolders(absorbed []*hostedReplica, offer *raftSnapshotOffer) []*hostedReplica {
	// A recovery makes its offers locally, and only after it has read what they replace.
	if offer.From == s.worker.manager.NodeID {
		return nil
	}
	hasEvictions := offer.Hot.GetEvictedGenerations().CountSpans() > 0
	return slices.DeleteFunc(append(slices.Clone(absorbed), s), func(replaced *hostedReplica) bool {
		state, keepsTables := replaced.getState(), replaced == s && offer.base != nil
		return state == nil || (!hasEvictions || keepsTables) && offer.State.Descriptor.Span.ContainsSpan(state.Descriptor.Span)
	})
}

// flushUploadedMemtables puts all uploaded writes into hot tables. The caller does not hold the checkpoint lock.
func (s *hostedReplica) flushUploadedMemtables() {
	if view := s.acquireUploadedView(); view != nil {
		needsFlush := view.hasUploadedMemtable()
		if view.Release(); needsFlush {
			// Only a full disk fails, which drops hot copies unchecked anyway.
			_ = s.worker.manager.flushReplicas(s.worker.manager.Scheduler.NewYielder(), s)
		}
	}
}

// captureRemovedCopy returns no copy if the replica has no usable uploaded table, or none that offer needs and its
// sender lacks. offer may be nil. The caller passes the result to commitRemovals or releaseRemovedCopies.
func (s *hostedReplica) captureRemovedCopy(offer *raftSnapshotOffer) []*removedCopy {
	m := s.worker.manager
	view := s.acquireUploadedView()
	if view == nil {
		return nil
	}
	defer view.Release()
	record := removedRecord{RangeID: s.rangeID, Span: view.State.Descriptor.Span, Hot: replicarecord.Hot{
		References: listUploadedTables(view.Hot, view.tailState), Deletions: view.Hot.GetDeletions(),
		EvictedGenerations: view.IncludeUnverified().EvictedGenerations, UnverifiedGenerations: view.UnverifiedGenerations,
	}}
	references, remaining := view.listReferences(), []heldGenerations(nil)
	if offer != nil {
		isOffered := collectTables(offer.State.Manifest)
		references = slices.DeleteFunc(references, func(reference manifest.Reference) bool {
			return !isOffered[reference.Table] && offer.State.Descriptor.Span.ContainsSpan(reference.Span)
		})
		remaining = append(remaining, heldGenerations{Evicted: offer.Hot.GetEvictedGenerations(), Uploaded: hotlist.GetUploadedGenerations(offer.State)})
	}
	record.References = slices.Concat(record.describeCopies().selectLastCopies(references, remaining)...)
	if len(record.References) == 0 || view.hasUploadedMemtable() {
		return nil
	}
	key := fmt.Sprintf("%s%d-%016x", removedPrefix, s.rangeID, m.Scheduler.Random().Uint64())
	removed := newRemovedCopy(key, record, m.ActiveVersion.Supports(version.Cluster5))
	removed.version = m.engine.NewVersion(record.Hot.References)
	return []*removedCopy{removed}
}

func listUploadedTables(hot *engine.Version, state *rangestate.State) []engine.Reference {
	return slices.DeleteFunc(hotlist.SelectUploaded(hot.GetReferences(), state), func(reference engine.Reference) bool { return reference.IsChangeTable() })
}

// commitRemovals is commitCheckpoints, which also stores copies and starts their checks.
func (m *Manager) commitRemovals(jobs []*checkpointJob, changes []checkpoint.Change, copies []*removedCopy) {
	for _, removed := range copies {
		if removed.isStored {
			changes = append(changes, checkpoint.Change{Key: removed.key, Value: codec.Marshal(&removed.removedRecord)})
		}
	}
	m.commitCheckpoints(jobs, changes...)
	for _, removed := range copies {
		m.removed.mutex.Lock()
		m.removed.byKey[removed.key] = removed
		m.removed.mutex.Unlock()
		m.removed.signal.Notify()
	}
}

func releaseRemovedCopies(copies []*removedCopy) {
	for _, removed := range copies {
		removed.version.Release()
	}
}

func (m *Manager) deleteRemovedCopy(removed *removedCopy) {
	if removed.isStored {
		m.commitCheckpoints(nil, checkpoint.Change{Key: removed.key})
	}
	m.removed.mutex.Lock()
	delete(m.removed.byKey, removed.key)
	m.removed.mutex.Unlock()
	removed.version.Release()
}

// AcquireRemovedCopy implements nodeapi.Host.
func (m *Manager) AcquireRemovedCopy(state *rangestate.State, damaged manifest.Reference) (view nodeapi.View, isFound bool) {
	m.removed.mutex.Lock()
	defer m.removed.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(m.removed.byKey)) {
		removed := m.removed.byKey[key]
		// Only a replica whose log has the table's commit is sure to have all of its generations.
		hasTable := slices.ContainsFunc(removed.References, func(reference manifest.Reference) bool {
			return reference.Table == damaged.Table && reference.Span.ContainsSpan(damaged.Span)
		})
		if !hasTable {
			continue
		}
		if evicted := removed.Hot.EvictedGenerations.RaiseAll(removed.Hot.UnverifiedGenerations); damaged.HasHotCopies(evicted, deletion.Map{}) {
			return nodeapi.View{State: state, Hot: removed.version.Acquire().AttachDeletions(removed.Hot.Deletions), EvictedGenerations: evicted}, true
		}
	}
	return view, false
}

// hasUncheckedCopies serves nodeapi.HasUncheckedCopies. An exported copy counts too, since its export is on the same disk.
func (m *Manager) hasUncheckedCopies(kv.Empty) (hasCopies bool, _ error) {
	// A copy is added before its replica is destroyed, so this order misses none.
	m.visitReplicas(func(s *hostedReplica) {
		hasCopies = hasCopies || s.replica.GetState() != nil && mayHaveUploadedData(s.replica.GetState())
	})
	return hasCopies || len(m.removed.selectCopies(func(*removedCopy) bool { return true })) > 0, nil
}
