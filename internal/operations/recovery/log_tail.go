package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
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

	// state follows the last entry, and children are the ranges that its splits have created.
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

// applyEntries needs no other range's keys. A leader accepts the keys of a merge only once it has applied it, and
// sends its commit index with them. It fails if the replica has that index, and is still applying the merge.
func (t *logTail) applyEntries(checkpoint *replica.Checkpoint, history recoverypoint.LogHistory) error {
	deduplicator, err := rangestate.DecodeDeduplicator(checkpoint.Deduplication)
	if err != nil {
		return err
	}
	var entries []consensus.Entry
	entries, t.commitIndex = history.TrimLog(checkpoint)
	for index, isReplaced := 0, false; err == nil && !isReplaced && index < len(entries); index++ {
		switch entry := entries[index]; {
		case len(entry.Data) == 0:
		case rangestate.IsWriteBatch(entry.Data):
			scope := t.state.GetWriteScope()
			_, err = rangestate.ApplyWriteBatch(&scope, deduplicator, entry.Data, t.getOpenMemtable(), nil)
		default:
			isReplaced, err = t.applyCommand(deduplicator, entry, checkpoint.HardState.Commit, index == len(entries)-1)
		}
	}
	t.horizon = deduplicator.GetUnusedStamp()
	for index, memtable := range t.memtables {
		t.memtables[index].snapshot = memtable.Snapshot()
	}
	return err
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

// applyCommand does nothing if the point proves that a later leader has replaced entry, and so all that follow.
func (t *logTail) applyCommand(
	deduplicator *rangestate.Deduplicator, entry consensus.Entry, localCommitIndex keyspace.LogIndex, isLast bool,
) (isReplaced bool, _ error) {
	command, err := rangestate.DecodeCommand(entry.Data)
	if err != nil {
		return false, err
	}
	if deleted := command.DeleteRange; deleted != nil {
		if _, next := rangestate.ApplyDeleteRange(t.state, deduplicator, deleted); next != nil {
			t.replaceSpan(deleted.Span, func(m manifest.Manifest) manifest.Manifest { return m.DeleteSpan(deleted.Span, false) })
			t.state = next
		}
		return false, nil
	}
	result, refusal := rangestate.Apply(t.state, command, entry.Index, entry.Term)
	switch next := result.State; {
	case refusal != nil:
	case result.NeedsRight && entry.Index <= localCommitIndex:
		return false, fmt.Errorf("the replica of range %d has not finished a merge, so its disk is slow or full; "+
			"free space if needed, and run the command again", next.Descriptor.ID)
	case command.Seal != nil && entry.Index > t.commitIndex && !isLast && t.isSealUncertain(command.Seal):
		t.uncertainEntries = append(t.uncertainEntries, uncertainEntry{Span: t.entry.Span})
		isReplaced = t.choice == DropUncertainKeys
	case command.RecoverSpan != nil:
		load := command.RecoverSpan
		if entry.Index > t.commitIndex && t.isLoadUncertain(load, next) {
			t.uncertainEntries = append(t.uncertainEntries, uncertainEntry{Span: load.Span.Intersect(t.entry.Span), IsSpanRecovery: true})
			if t.choice != DropUncertainKeys {
				return false, nil
			}
		}
		isReplaced = !t.tryLoadSpan(load.Span, load.Manifest, next, load.RecordsSpan)
	case command.LoadManifest != nil:
		// The leader had no hot data, so even an entry without ReplacesHotData leaves only the loaded keys.
		isReplaced = !t.tryLoadSpan(command.LoadManifest.Span, command.LoadManifest.Manifest, next, false)
	case command.ExpireData != nil && next.GCEpoch >= t.entry.Epoch:
		t.addPointEdit(func(m manifest.Manifest) manifest.Manifest {
			for _, cutoff := range command.ExpireData.Cutoffs {
				m, _ = m.ExpireReferences(cutoff)
			}
			return m
		})
	case command.AdvanceGCEpoch != nil && next.GCEpoch == t.entry.Epoch && next.Descriptor.Span.Overlaps(t.entry.Span):
		span := next.Descriptor.Span.Intersect(t.entry.Span)
		t.hasPointEntry = t.hasPointEntry || haveSameTables(next.Manifest.Clip(span), t.point.Clip(span))
	case result.Child != nil:
		t.children = append(t.children, result.Child)
	}
	if !isReplaced {
		t.state = result.State
	}
	return isReplaced, nil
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
