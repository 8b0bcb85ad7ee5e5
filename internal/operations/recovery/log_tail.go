package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// logTail is the effect of the entries that a replica holds but has not applied. A lost leader may have acknowledged
// any of them, or a later leader may have replaced them.
type logTail struct {
	// entry, point and recoveredSpans are what the newest recovery point has of the keys.
	entry          recoverypoint.Entry
	point          manifest.Manifest
	recoveredSpans deletion.Map
	// nextGeneration and openGeneration are those of the point's content.
	nextGeneration, openGeneration keyspace.Generation
	// choice decides on uncertainEntries, which lie above commitIndex.
	choice           UncertainKeysChoice
	commitIndex      keyspace.LogIndex
	uncertainEntries []uncertainEntry

	// localCommitIndex is the replica's own commit index, and lastIndex that of the last entry.
	localCommitIndex, lastIndex keyspace.LogIndex

	// state precedes the entry that is being handled, and then follows the last.
	// children are the ranges that its splits have created.
	state    *rangestate.State
	children []*rangestate.State
	// lastAppliedDeletion is the last deletion number before the entries. If a later leader has replaced an entry, the
	// point may have another deletion with its number. Only writes that were replaced too have seen that number.
	lastAppliedDeletion deletion.Number
	// memtables is ordered newest first.
	memtables []tailMemtable
	// deletions hides applied writes.
	deletions deletion.Map
	// hasPointEntry is set if the point was taken at one of the entries.
	hasPointEntry bool
	pointEdits    []pointEdit
	// isLoadedObject holds the objects that the entries of a span recovery or restore add.
	isLoadedObject map[manifest.ObjectID]bool
	// horizon is above the stamp of every write that the replica has applied, or that the entries apply.
	horizon kv.DeduplicationTime
}

// tailMemtable has the writes of one generation that follow the same deletion. snapshot is its final content.
type tailMemtable struct {
	*engine.Memtable
	lastDeletion deletion.Number
	snapshot     engine.MemtableSnapshot
}

// pointEdit carries an entry over to the point's manifest.
type pointEdit struct {
	// generation was open at the entry, and lastDeletion preceded it.
	generation   keyspace.Generation
	lastDeletion deletion.Number
	editManifest func(manifest.Manifest) manifest.Manifest
}

// applyEntries replays the entries of checkpoint that history does not show to be replaced.
func (t *logTail) applyEntries(checkpoint *replica.Checkpoint, history recoverypoint.LogHistory) error {
	var entries []consensus.Entry
	entries, t.commitIndex = history.TrimLog(checkpoint)
	t.localCommitIndex = checkpoint.HardState.Commit
	if len(entries) > 0 {
		t.lastIndex = entries[len(entries)-1].Index
	}
	result, err := rangestate.ReplayLog(t.state, checkpoint.Deduplication, entries, t.handleEffect)
	t.state, t.horizon = result.State, result.UnusedStamp
	for index, memtable := range t.memtables {
		t.memtables[index].snapshot = memtable.Snapshot()
	}
	return err
}

// handleEffect stops the replay if the point proves that a later leader has replaced the entry, and so all that follow.
func (t *logTail) handleEffect(step *rangestate.Step, change effect.Effect) (rangestate.Verdict, error) {
	t.state = step.Previous
	switch change := change.(type) {
	case effect.KeysWritten:
		t.addWrites(change.Writes)
	case effect.SpanDeleted:
		t.replaceSpan(change.Span, func(m manifest.Manifest) manifest.Manifest { return m.DeleteSpan(change.Span, false) })
	case effect.SpanReplaced:
		return t.judgeLoad(step, change), nil
	case effect.GenerationSealed:
		return t.judgeSeal(step.Position.Index, change.Generation), nil
	case effect.DataExpired:
		t.addExpiry(step.State, change.Cutoffs)
	case effect.GCEpochAdvanced:
		t.hasPointEntry = t.hasPointEntry || t.isPointState(step.State)
	case effect.RangeSplit:
		t.children = append(t.children, step.Child)
	case effect.MergeCommitted:
		// A leader accepts the keys of a merge only once it has applied it, and sends its commit index with them.
		// Without that index, the entries need no other range's keys.
		if step.Position.Index <= t.localCommitIndex {
			return rangestate.StopReplay, fmt.Errorf("the replica of range %d has not finished a merge, so its disk is slow or full; "+
				"free space if needed, and run the command again", step.State.Descriptor.ID)
		}
		return rangestate.SkipEntry, nil
	case effect.RowsImported, effect.ColdTablesChanged:
		// The state's manifest has these tables, and so has a point that follows the entry.
	case effect.UploadProgressed, effect.OperationBegun, effect.RangeFrozen, effect.MembersChanged, effect.DigestRequested:
	}
	return rangestate.AcceptEntry, nil
}

func (t *logTail) addWrites(writes []effect.Write) {
	memtable := t.getOpenMemtable()
	for _, write := range writes {
		if write.IsDelete {
			memtable.Delete(write.Key)
		} else {
			memtable.Put(write.Key, write.Value)
		}
	}
}

// judgeSeal decides on the entry at index, which has sealed generation.
func (t *logTail) judgeSeal(index keyspace.LogIndex, generation keyspace.Generation) rangestate.Verdict {
	if index <= t.commitIndex || index == t.lastIndex || !t.isSealUncertain(generation) {
		return rangestate.AcceptEntry
	}
	t.uncertainEntries = append(t.uncertainEntries, uncertainEntry{Span: t.entry.Span})
	if t.choice == DropUncertainKeys {
		return rangestate.StopReplay
	}
	return rangestate.AcceptEntry
}

// judgeLoad records load, unless it may have been aborted or the point lacks it. Even one with KeepsHotData leaves only
// the loaded keys.
func (t *logTail) judgeLoad(step *rangestate.Step, load effect.SpanReplaced) rangestate.Verdict {
	if load.IsRecovery && step.Position.Index > t.commitIndex && t.isLoadUncertain(load, step.State) {
		t.uncertainEntries = append(t.uncertainEntries, uncertainEntry{Span: load.Span.Intersect(t.entry.Span), IsSpanRecovery: true})
		if t.choice != DropUncertainKeys {
			return rangestate.SkipEntry
		}
	}
	if !t.tryLoadSpan(load.Span, load.Manifest, step.State, load.IsRecorded) {
		return rangestate.StopReplay
	}
	return rangestate.AcceptEntry
}

// addExpiry carries an expiry that results in next over to the point, unless that is later.
func (t *logTail) addExpiry(next *rangestate.State, cutoffs []manifest.Cutoff) {
	if next.GCEpoch < t.entry.Epoch {
		return
	}
	t.addPointEdit(func(m manifest.Manifest) manifest.Manifest {
		for _, cutoff := range cutoffs {
			m, _ = m.ExpireReferences(cutoff)
		}
		return m
	})
}

// isPointState reports whether the point was taken at the entry that has advanced the epoch of state.
func (t *logTail) isPointState(state *rangestate.State) bool {
	if state.GCEpoch != t.entry.Epoch || !state.Descriptor.Span.Overlaps(t.entry.Span) {
		return false
	}
	span := state.Descriptor.Span.Intersect(t.entry.Span)
	return haveSameTables(state.Manifest.Clip(span), t.point.Clip(span))
}

func (t *logTail) getOpenMemtable() *engine.Memtable {
	generation, lastDeletion := t.state.OpenGeneration, t.state.Manifest.Deletions.GetLast()
	if len(t.memtables) == 0 || t.memtables[0].GetGeneration() != generation || t.memtables[0].lastDeletion != lastDeletion {
		t.memtables = slices.Insert(t.memtables, 0, tailMemtable{Memtable: engine.NewMemtable(generation), lastDeletion: lastDeletion})
	}
	return t.memtables[0].Memtable
}

func (t *logTail) releaseMemtables() {
	for _, memtable := range t.memtables {
		memtable.snapshot.Release()
		memtable.Release()
	}
}

func haveSameTables(a, b manifest.Manifest) bool {
	isSame := func(a, b *manifest.Reference) bool { return a.Table.Object == b.Table.Object && a.Span == b.Span }
	return slices.EqualFunc(slices.Collect(a.ListReferences()), slices.Collect(b.ListReferences()), isSame)
}

// tryLoadSpan records an entry that gives span the content loaded, and results in next. It returns false if the point
// is later and lacks the entry. Unless isRecorded, any range deletion with the entry's number passes for it.
func (t *logTail) tryLoadSpan(span keyspace.Span, loaded manifest.Manifest, next *rangestate.State, isRecorded bool) bool {
	number := next.Manifest.Deletions.GetLast()
	isPointLater, hasNumber := t.entry.Epoch > next.GCEpoch, t.hasPointNumber(span, next, isRecorded)
	if isPointLater && !hasNumber {
		return false
	}
	if isPointLater || t.entry.Epoch == next.GCEpoch && hasNumber && number > t.state.Manifest.Deletions.GetLast() {
		// The objects of loaded may have been compacted and collected since.
		loaded = t.point
	}
	maps.Copy(t.isLoadedObject, listObjects(loaded))
	t.replaceSpan(span, func(m manifest.Manifest) manifest.Manifest { return m.RecoverSpan(span, loaded) })
	return true
}

// hasPointNumber reports whether the point has the deletion number of the entry that tryLoadSpan takes.
func (t *logTail) hasPointNumber(span keyspace.Span, next *rangestate.State, isRecorded bool) bool {
	if isRecorded && span.Overlaps(t.entry.Span) {
		return t.recoveredSpans.CoversSpan(span.Intersect(t.entry.Span), t.state.Manifest.Deletions.GetLast())
	}
	return t.point.Deletions.GetLast() >= next.Manifest.Deletions.GetLast()
}

// replaceSpan hides all earlier writes of span, which then has only the keys that edit leaves.
func (t *logTail) replaceSpan(span keyspace.Span, edit func(manifest.Manifest) manifest.Manifest) {
	t.deletions = t.deletions.Add(span)
	for _, memtable := range t.memtables {
		memtable.DeleteSpan(span)
	}
	t.addPointEdit(edit)
}

func (t *logTail) addPointEdit(edit func(manifest.Manifest) manifest.Manifest) {
	t.pointEdits = append(t.pointEdits, pointEdit{t.state.OpenGeneration, t.state.Manifest.Deletions.GetLast(), edit})
}

// editPoint omits the entries before firstGeneration, since point holds their effect and the writes that followed.
// An entry does not change the keys that recoveredSpans shows to be recovered after it.
func (t *logTail) editPoint(point manifest.Manifest, firstGeneration keyspace.Generation, recoveredSpans deletion.Map) manifest.Manifest {
	for _, edit := range t.pointEdits {
		if edit.generation < firstGeneration {
			continue
		}
		point = edit.editManifest(point)
		for span, number := range recoveredSpans.ListSpans() {
			if number > edit.lastDeletion {
				point = point.RecoverSpan(span, t.point)
			}
		}
	}
	return point
}
