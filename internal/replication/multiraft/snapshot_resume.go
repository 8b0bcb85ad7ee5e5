package multiraft

import (
	"errors"
	"io"
	"maps"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// partialSnapshotLifetime is how long the tables of an interrupted transfer wait for the next offer.
const partialSnapshotLifetime = time.Minute

// senderTable identifies an immutable table of another node.
type senderTable struct {
	nodeID   keyspace.NodeID
	position engine.TablePosition
	info     table.Info
}

// partialSnapshot is the verified and durable tables of an interrupted transfer. No checkpoint names them, so a restart removes them.
type partialSnapshot struct {
	copies  map[senderTable]engine.Reference
	version *engine.Version
}

// takePartialSnapshot may return nil. The caller releases the result.
func (s *hostedReplica) takePartialSnapshot() *partialSnapshot { return s.partialSnapshot.Swap(nil) }

func (p *partialSnapshot) releaseTables() {
	if p != nil {
		p.version.Release()
	}
}

// keepPartialSnapshot takes tables that the caller holds. They give way to writes once the disk is at its limit.
func (s *hostedReplica) keepPartialSnapshot(copies map[senderTable]engine.Reference, references []engine.Reference) {
	m := s.worker.manager
	partial := &partialSnapshot{copies, m.engine.NewVersion(references)}
	s.partialSnapshot.Swap(partial).releaseTables()
	m.Scheduler.Go(func() {
		for deadline := m.getDeadline(partialSnapshotLifetime); s.partialSnapshot.Load() == partial; m.Scheduler.Sleep(m.Tuning.MaintenanceInterval) {
			isUnneeded := !m.Scheduler.Now().Before(deadline) || m.disk.GetState() >= diskbudget.AtLimit
			if isUnneeded && s.partialSnapshot.CompareAndSwap(partial, nil) {
				partial.releaseTables()
			}
		}
	})
}

// resumingWriter is a tableImporter that skips the tables of the last interrupted transfer, and keeps its own for the next.
// A link that fails more often than a whole snapshot takes would otherwise never deliver one.
type resumingWriter struct {
	*engine.FileWriter
	hostedReplica *hostedReplica
	offer         *raftSnapshotOffer
	previous      *partialSnapshot
	// copies has the tables of previous, and those that have arrived since.
	copies map[senderTable]engine.Reference
}

func (s *hostedReplica) newResumingWriter(offer *raftSnapshotOffer) (*resumingWriter, error) {
	writer, err := s.worker.manager.engine.NewFileWriter()
	if err != nil {
		return nil, err
	}
	w := &resumingWriter{FileWriter: writer, hostedReplica: s, offer: offer, previous: s.takePartialSnapshot(), copies: map[senderTable]engine.Reference{}}
	// A sender that reads overflow objects does so in sequence.
	if w.previous != nil && !offer.waitsForBucket() {
		maps.Copy(w.copies, w.previous.copies)
	}
	return w, nil
}

func (w *resumingWriter) identifyTable(source engine.Reference) senderTable {
	return senderTable{w.offer.From, source.GetTablePosition(), source.Info}
}

// ImportTable requires reader to be a snapshotStream.
func (w *resumingWriter) ImportTable(source engine.Reference, reader io.Reader) (engine.Reference, error) {
	stream, id := reader.(*snapshotStream), w.identifyTable(source)
	if copied, isFound := w.copies[id]; isFound {
		stream.skipBytes(source.Info.Size)
		source.File, source.Offset = copied.File, copied.Offset
		return source, nil
	}
	copied, err := w.FileWriter.ImportTable(source, reader)
	// A table without a file was built from a memtable for this offer alone.
	if err == nil && source.File != 0 {
		w.copies[id] = copied
	} else if err != nil && stream.err != nil && !errors.Is(stream.err, replica.ErrSnapshotUnneeded) {
		w.keepTables()
	}
	return copied, err
}

// keepTables keeps the copies that the offer still lists.
func (w *resumingWriter) keepTables() {
	kept, references := map[senderTable]engine.Reference{}, []engine.Reference(nil)
	for _, source := range w.offer.Hot.References {
		id := w.identifyTable(source)
		if copied, isFound := w.copies[id]; isFound {
			kept[id], references = copied, append(references, copied)
		}
	}
	if len(kept) > 0 && w.hostedReplica.worker.manager.checkTableWrite("store a snapshot", w.Finish()) == nil {
		w.hostedReplica.keepPartialSnapshot(kept, references)
	}
}

// Close also frees the tables of the last transfer that no Version has adopted.
func (w *resumingWriter) Close() {
	w.FileWriter.Close()
	w.previous.releaseTables()
	w.previous = nil
}
