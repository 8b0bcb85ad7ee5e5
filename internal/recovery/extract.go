package recovery

import (
	"errors"
	"fmt"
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
	capture, isFound := s.options.Replicas.CaptureReplica(request.Piece.RangeID)
	if isFound {
		defer capture.View.Release()
	}
	if !isFound || !capture.View.State.Descriptor.Span.ContainsSpan(entry.Span) {
		return content, fmt.Errorf("the replica of range %d on node %d has changed", request.Piece.RangeID, s.NodeID)
	}
	tail := newLogTail(capture.View.State)
	defer tail.memtable.Release()
	if err := tail.applyEntries(&capture.Checkpoint); err != nil {
		return content, err
	}
	isCurrent, err := s.hasCurrentManifest(capture.View.State, entry, content.Manifest)
	switch {
	case err != nil:
		return content, err
	case isCurrent:
		content.Manifest, content.Purges = tail.manifest.Clip(entry.Span), tail.state.Purges
	case tail.state.OpenGeneration < content.NextGeneration:
		// The point holds all writes of this replica, and later ones.
		return content, nil
	}
	base := &rangestate.State{Descriptor: keyspace.Descriptor{Span: entry.Span}, Manifest: content.Manifest}
	snapshot := tail.memtable.Snapshot()
	defer snapshot.Release()
	applied := tail.deletions.Filter(mergeLocalWrites(capture.View, entry.Span), entry.Span, 0, table.Forward)
	unapplied := snapshot.NewIterator(entry.Span, table.Forward)
	run, err := s.options.StoreRun(base, table.Merge(table.Forward, unapplied, applied))
	content.Manifest = content.Manifest.AddRun(run)
	return content, err
}

// hasCurrentManifest reports whether the manifest of state is no older than pointManifest, that of entry.
// An older one may name deleted objects.
func (s *service) hasCurrentManifest(
	state *rangestate.State, entry recoverypoint.Entry, pointManifest manifest.Manifest,
) (bool, error) {
	if entry.IsMissing() || state.GCEpoch < entry.Epoch {
		return entry.IsMissing(), nil
	}
	// A cycle may have advanced the epoch twice, with a compaction in between.
	isStored := map[manifest.ObjectID]bool{}
	for reference := range pointManifest.ListReferences() {
		isStored[reference.Table.Object] = true
	}
	for reference := range state.Manifest.Clip(entry.Span).ListReferences() {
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

// mergeLocalWrites returns a newest suffix of the view's writes that includes all that are not uploaded (I2).
func mergeLocalWrites(view replica.View, span keyspace.Span) table.Iterator {
	sources := view.OpenMemtables(span, table.Forward)
	hot := view.Hot.OmitOldest(engine.CountEvictable(view.Hot.GetReferences(), view.State))
	return table.Merge(table.Forward, append(sources, hot.NewIterator(span, table.Forward))...)
}

// logTail is the effect of the entries that a replica holds but has not applied. A lost leader may have acknowledged
// any of them.
type logTail struct {
	// state decides which writes take effect.
	state    *rangestate.State
	memtable *engine.Memtable
	// deletions hides applied writes, and manifest is the applied one with the same range deletions.
	deletions deletion.Map
	manifest  manifest.Manifest
}

func newLogTail(applied *rangestate.State) *logTail {
	return &logTail{state: applied, memtable: engine.NewMemtable(applied.OpenGeneration), manifest: applied.Manifest}
}

// applyEntries needs no other range's keys. A leader accepts the keys of a merge only once it has applied it, and
// sends its commit index with them.
func (t *logTail) applyEntries(checkpoint *replica.Checkpoint) error {
	deduplicator, err := rangestate.DecodeDeduplicator(checkpoint.Deduplication)
	if err != nil {
		return err
	}
	for _, entry := range checkpoint.Entries {
		if len(entry.Data) == 0 {
			continue
		}
		if scope := t.state.GetWriteScope(); rangestate.IsWriteBatch(entry.Data) {
			if _, err := rangestate.ApplyWriteBatch(&scope, deduplicator, entry.Data, t.memtable, nil); err != nil {
				return err
			}
			continue
		}
		command, err := rangestate.DecodeCommand(entry.Data)
		if err != nil {
			return err
		}
		if command.DeleteRange != nil {
			t.applyDeleteRange(deduplicator, command.DeleteRange)
			continue
		}
		result, refusal := rangestate.Apply(t.state, command, entry.Index, entry.Term)
		if recovered := command.RecoverSpan; refusal == nil && recovered != nil {
			t.replaceSpan(recovered.Span, t.manifest.RecoverSpan(recovered.Span, recovered.Manifest))
		}
		t.state = result.State
	}
	return nil
}

func (t *logTail) applyDeleteRange(deduplicator *rangestate.Deduplicator, command *rangestate.DeleteRange) {
	if _, next := rangestate.ApplyDeleteRange(t.state, deduplicator, command); next != nil {
		t.state = next
		t.replaceSpan(command.Span, t.manifest.DeleteSpan(command.Span, false))
	}
}

// replaceSpan hides all earlier writes of span, which then has only the keys of next.
func (t *logTail) replaceSpan(span keyspace.Span, next manifest.Manifest) {
	t.deletions, t.manifest = t.deletions.Add(span), next
	t.memtable.DeleteSpan(span)
}
