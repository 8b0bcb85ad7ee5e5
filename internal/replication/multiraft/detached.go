package multiraft

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// A detached copy is the content of a replica that had to make way for a snapshot, although it may be the last copy of
// other keys (I15). It belongs to no Raft group, and only a range recovery reads it.

// detachedPrefix begins the key of a detachedRecord, which ends in the range's ID and epoch.
const detachedPrefix = "detached-"

type detachedRecord struct {
	State         *rangestate.State  `cbor:"1,keyasint"`
	Applied       consensus.Position `cbor:"2,keyasint"`
	Deduplication []byte             `cbor:"3,keyasint,omitempty"`
	// Entries is the encoded log after Applied.
	Entries []byte            `cbor:"4,keyasint,omitempty"`
	Hot     replicarecord.Hot `cbor:"5,keyasint"`
}

type detachedCopy struct {
	detachedRecord
	entries []consensus.Entry
	version *engine.Version
}

type detachedCopies struct {
	// mutex guards byKey, and orders the changes of the records.
	mutex *sched.Mutex
	byKey map[string]*detachedCopy
}

func newDetachedCopy(record detachedRecord) (*detachedCopy, error) {
	if record.State == nil {
		return nil, fmt.Errorf("%w: a detached copy has no state", codec.ErrCorrupt)
	}
	reader := codec.NewReader(record.Entries)
	entries := consensus.ReadEntries(&reader, nil)
	return &detachedCopy{detachedRecord: record, entries: entries}, reader.GetError()
}

// loadRecords returns the copies, to which the caller must give their versions.
func (d *detachedCopies) loadRecords(records map[string][]byte) ([]*detachedCopy, error) {
	for key, value := range records {
		if !strings.HasPrefix(key, detachedPrefix) {
			continue
		}
		var record detachedRecord
		err := codec.Unmarshal(value, &record)
		if err == nil {
			d.byKey[key], err = newDetachedCopy(record)
		}
		if err != nil {
			return nil, fmt.Errorf("checkpoint record %q: %w", key, err)
		}
	}
	return d.listCopies(), nil
}

// listCopies returns the copies of later epochs first.
func (d *detachedCopies) listCopies() []*detachedCopy {
	return slices.SortedFunc(maps.Values(d.byKey), func(a, b *detachedCopy) int {
		return cmp.Or(cmp.Compare(b.State.Descriptor.Epoch, a.State.Descriptor.Epoch), cmp.Compare(a.State.Descriptor.ID, b.State.Descriptor.ID))
	})
}

// detachCopy durably stores a copy of a replica. It shares the replica's tables, and omits those that are uploaded
// and the log after lastIndex.
func (m *Manager) detachCopy(rangeID keyspace.RangeID, lastIndex keyspace.LogIndex) error {
	m.detached.mutex.Lock()
	defer m.detached.mutex.Unlock()
	capture, isFound := m.CaptureReplica(rangeID)
	if !isFound {
		return nil
	}
	defer capture.View.Release()
	saved := &capture.Checkpoint
	key := fmt.Sprintf("%s%d-%d", detachedPrefix, rangeID, saved.State.Descriptor.Epoch)
	entries := saved.Entries
	if count := slices.IndexFunc(entries, func(entry consensus.Entry) bool { return entry.Index > lastIndex }); count >= 0 {
		entries = entries[:count]
	}
	record := detachedRecord{
		State: saved.State, Applied: saved.Applied, Deduplication: saved.Deduplication, Entries: consensus.AppendEntries(nil, entries),
	}
	previous := m.detached.byKey[key]
	if previous != nil && previous.Applied == record.Applied && bytes.Equal(previous.Entries, record.Entries) {
		return nil
	}
	source, err := m.newSnapshotSource(capture.View, m.Admission.NewPacer(admission.Flush))
	if err != nil {
		return err
	}
	record.Hot = replicarecord.Hot{References: source.references, EvictedGenerations: capture.View.EvictedGenerations, Deletions: capture.View.Hot.GetDeletions()}
	record.Hot.DropOldest(hotlist.CountEvictable(record.Hot.References, saved.State))
	closeFile, err := m.storeMemoryTables(record.Hot.References, source.memoryTables)
	if err != nil {
		return fmt.Errorf("store a copy of range %d: %w", rangeID, err)
	}
	defer closeFile()
	detached, err := newDetachedCopy(record)
	if err != nil {
		return err
	}
	detached.version = m.engine.NewVersion(record.Hot.References)
	m.commitCheckpoints(nil, checkpoint.Change{Key: key, Value: codec.Marshal(&record)})
	if m.detached.byKey[key] = detached; previous != nil {
		previous.version.Release()
	} else {
		m.startDetachedRemoval(key, saved.State.Descriptor.Span)
	}
	m.Logger.Info("keeping a copy of a replica that missed a split until majorities serve its keys", "range", rangeID, "span", saved.State.Descriptor.Span)
	return nil
}

// storeMemoryTables stores tables, in the bucket if the disk is full, and updates the first of references, which describe them.
// The caller calls closeFile once a version holds them.
func (m *Manager) storeMemoryTables(references []engine.Reference, tables [][]byte) (closeFile func(), err error) {
	sources := slices.Clone(references[:min(len(tables), len(references))])
	if len(sources) == 0 {
		return func() {}, nil
	}
	importTables := func(writer tableImporter) (err error) {
		for i := 0; i < len(sources) && err == nil; i++ {
			references[i], err = writer.ImportTable(sources[i], bytes.NewReader(tables[i]))
		}
		if err == nil {
			err = writer.Finish()
		}
		if closeFile = writer.Close; err != nil {
			writer.Close()
		}
		return err
	}
	writer, err := m.engine.NewFileWriter()
	if err == nil {
		err = importTables(writer)
	}
	if errors.Is(m.checkTableWrite("store a detached copy", err), vfs.ErrNoSpace) {
		err = importTables(m.engine.NewOverflowWriter())
	}
	return closeFile, err
}

// startDetachedRemoval removes the copy with the given key once majorities serve all of its span.
func (m *Manager) startDetachedRemoval(key string, span keyspace.Span) {
	m.Scheduler.Go(func() {
		for isServed := false; !isServed; isServed = m.checkServed(span) == nil {
			m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
			if err := m.moveDetachedTables(key); err != nil {
				m.Logger.Warn("cannot move the tables of a detached copy to the bucket", "error", err)
			}
		}
		m.detached.mutex.Lock()
		defer m.detached.mutex.Unlock()
		m.commitCheckpoints(nil, checkpoint.Change{Key: key})
		m.detached.byKey[key].version.Release()
		delete(m.detached.byKey, key)
	})
}

// moveDetachedTables moves a copy's tables to the bucket while the disk is at its limit. No upload frees them, and the
// range that displaced the copy needs this node's space for its writes.
func (m *Manager) moveDetachedTables(key string) error {
	for m.disk.GetState() >= diskbudget.AtLimit {
		moves := m.selectDetachedMoves(key)
		if len(moves) == 0 {
			break
		}
		if err := m.moveTablesToOverflow(moves, func(copies tableCopies) { m.relocateDetachedTables(key, copies) }); err != nil {
			return err
		}
	}
	return nil
}

func (m *Manager) selectDetachedMoves(key string) (moves []tableMove) {
	m.detached.mutex.Lock()
	defer m.detached.mutex.Unlock()
	detached, remainingBytes := m.detached.byKey[key], m.getOverflowMoveSize()
	for _, reference := range detached.Hot.References {
		isSelected := slices.ContainsFunc(moves, func(move tableMove) bool { return move.source.GetTablePosition() == reference.GetTablePosition() })
		if remainingBytes > 0 && !reference.File.IsOverflow() && !isSelected {
			moves, remainingBytes = append(moves, tableMove{source: reference, version: detached.version.Acquire()}), remainingBytes-reference.Info.Size
		}
	}
	return moves
}

func (m *Manager) relocateDetachedTables(key string, copies tableCopies) {
	m.detached.mutex.Lock()
	defer m.detached.mutex.Unlock()
	detached := m.detached.byKey[key]
	if !relocateTables(&detached.Hot, copies) {
		return
	}
	previous := detached.version
	detached.version = m.engine.NewVersion(detached.Hot.References)
	m.commitCheckpoints(nil, checkpoint.Change{Key: key, Value: codec.Marshal(&detached.detachedRecord)})
	previous.Release()
}

// resumeDetachedRemovals calls startDetachedRemoval for the copies of an earlier process.
func (m *Manager) resumeDetachedRemovals() {
	m.detached.mutex.Lock()
	defer m.detached.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(m.detached.byKey)) {
		m.startDetachedRemoval(key, m.detached.byKey[key].State.Descriptor.Span)
	}
}

// CaptureDetachedCopies implements recovery.Replicas.
func (m *Manager) CaptureDetachedCopies(span keyspace.Span) (captures []replica.Capture) {
	m.detached.mutex.Lock()
	defer m.detached.mutex.Unlock()
	for _, detached := range m.detached.listCopies() {
		if state := detached.State; state.Descriptor.Span.Overlaps(span) {
			record := detached.Hot
			record.DistrustEarlierRelease(state)
			view := replica.View{State: state, Hot: detached.version.Acquire().AttachDeletions(record.Deletions), EvictedGenerations: record.EvictedGenerations}
			view.HideUnverified(record.UnverifiedGenerations, record.DiffersFromBucket)
			captures = append(captures, replica.Capture{
				Checkpoint: replica.Checkpoint{
					RangeID: state.Descriptor.ID, State: state, Applied: detached.Applied, Deduplication: detached.Deduplication, Entries: detached.entries,
				},
				View: view,
			})
		}
	}
	return captures
}
