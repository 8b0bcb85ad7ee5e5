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
	"github.com/curlew-grid/tierkv/internal/tiering"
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
	content, hot, err := s.chooseSources(capture.View, tail, entry, content)
	if hot == nil || err != nil {
		return content, err
	}
	content.Manifest = tail.editManifest(content.Manifest).Clip(entry.Span)
	base := &rangestate.State{Descriptor: keyspace.Descriptor{Span: entry.Span}, Manifest: content.Manifest}
	snapshot := tail.memtable.Snapshot()
	defer snapshot.Release()
	sources := append(capture.View.OpenMemtables(entry.Span, table.Forward), hot.NewIterator(entry.Span, table.Forward))
	applied := tail.deletions.Filter(table.Merge(table.Forward, sources...), entry.Span, 0, table.Forward)
	unapplied := snapshot.NewIterator(entry.Span, table.Forward)
	run, err := s.options.StoreRun(base, table.Merge(table.Forward, unapplied, applied))
	content.Manifest = content.Manifest.AddRun(run)
	return content, err
}

// chooseSources returns the cold data to build on, and the hot tables with all applied writes that it lacks (I2).
// hot is nil if point, the content of entry, holds all writes of the replica, and later ones.
func (s *service) chooseSources(
	view replica.View, tail *logTail, entry recoverypoint.Entry, point recoverypoint.Content,
) (_ recoverypoint.Content, hot *engine.Version, _ error) {
	state := view.State
	own := recoverypoint.Content{Manifest: state.Manifest.Clip(entry.Span), Purges: tail.state.Purges}
	pending := view.Hot.OmitOldest(engine.CountEvictable(view.Hot.GetReferences(), state))
	// This alone does not make the replica current: a cycle may have advanced the epoch twice, around a compaction.
	hasPointEpoch := state.GCEpoch >= entry.Epoch
	if hasPointEpoch {
		damage, err := s.findDamagedCopy(view, tail, own.Manifest)
		if err != nil {
			return own, nil, err
		}
		if isStored, err := s.hasAllObjects(own.Manifest, point.Manifest); isStored && damage == nil || err != nil {
			return own, pending, err
		}
	}
	pointDamage, err := s.findDamagedCopy(view, tail, point.Manifest)
	if err != nil {
		return point, nil, err
	}
	isNewer := state.GCEpoch > entry.Epoch || hasPointEpoch && state.GetNextUploadGeneration() > point.NextGeneration
	if !isNewer && tail.state.OpenGeneration < point.NextGeneration {
		if pointDamage != nil {
			err = fmt.Errorf("%w; node %d may hold the last copy of some of its keys. Restore the object or, to recover "+
				"without them, stop that node and keep its directory", pointDamage, s.NodeID)
		}
		return point, nil, err
	}
	if hasPointEpoch || pointDamage != nil {
		// Hot copies replace the objects that the bucket has lost. Without one, reads fail and revive no value (I5).
		own.Manifest = view.SelectEvictedRuns().Clip(entry.Span)
		if isStored, err := s.hasAllObjects(own.Manifest, point.Manifest); isStored || isNewer || err != nil {
			return own, view.Hot, err
		}
	}
	if pointDamage != nil {
		return point, view.Hot, nil
	}
	return point, pending, nil
}

// findDamagedCopy reads the tables of cold that may share writes with the hot tier, which a recovery discards (I15).
func (s *service) findDamagedCopy(
	view replica.View, tail *logTail, cold manifest.Manifest,
) (*tiering.DamageError, error) {
	for reference := range cold.ListReferences() {
		oldest, evicted := reference.Table.OldestGeneration, view.GetIncompleteGeneration(reference.Span)
		if max(oldest, reference.NewestGeneration) <= evicted || oldest > tail.state.OpenGeneration {
			continue
		}
		err := tiering.CheckReference(s.Services, *reference, requestTimeout)
		if damage, isDamage := errors.AsType[*tiering.DamageError](err); isDamage {
			return damage, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// hasAllObjects reports whether the bucket holds the objects of own. Those of pointManifest are pinned.
func (s *service) hasAllObjects(own, pointManifest manifest.Manifest) (bool, error) {
	isStored := map[manifest.ObjectID]bool{}
	for reference := range pointManifest.ListReferences() {
		isStored[reference.Table.Object] = true
	}
	for reference := range own.ListReferences() {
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

// logTail is the effect of the entries that a replica holds but has not applied. A lost leader may have acknowledged
// any of them.
type logTail struct {
	// state decides which writes take effect.
	state    *rangestate.State
	memtable *engine.Memtable
	// deletions hides applied writes, and manifestEdits hide the same spans of cold data.
	deletions     deletion.Map
	manifestEdits []manifestEdit
}

type manifestEdit func(manifest.Manifest) manifest.Manifest

func newLogTail(applied *rangestate.State) *logTail {
	return &logTail{state: applied, memtable: engine.NewMemtable(applied.OpenGeneration)}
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
			t.replaceSpan(recovered.Span, func(m manifest.Manifest) manifest.Manifest {
				return m.RecoverSpan(recovered.Span, recovered.Manifest)
			})
		}
		t.state = result.State
	}
	return nil
}

func (t *logTail) applyDeleteRange(deduplicator *rangestate.Deduplicator, command *rangestate.DeleteRange) {
	if _, next := rangestate.ApplyDeleteRange(t.state, deduplicator, command); next != nil {
		t.state = next
		t.replaceSpan(command.Span, func(m manifest.Manifest) manifest.Manifest { return m.DeleteSpan(command.Span, false) })
	}
}

// replaceSpan hides all earlier writes of span, which then has only the keys that edit leaves.
func (t *logTail) replaceSpan(span keyspace.Span, edit manifestEdit) {
	t.deletions, t.manifestEdits = t.deletions.Add(span), append(t.manifestEdits, edit)
	t.memtable.DeleteSpan(span)
}

func (t *logTail) editManifest(m manifest.Manifest) manifest.Manifest {
	for _, edit := range t.manifestEdits {
		m = edit(m)
	}
	return m
}
