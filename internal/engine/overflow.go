package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/table"
)

// overflowBit marks the ID of a file that is in the OverflowStore. The other bits are random, because its object can outlive a restart.
const overflowBit FileID = 1 << 63

// ErrOverflowUnavailable is wrapped by the error of a request to the OverflowStore that says nothing about the stored table.
var ErrOverflowUnavailable = errors.New("the bucket is unavailable for an overflow table")

// OverflowStore durably holds tables that have no space on the disk, one in each file. Whoever deletes them asks Store.HoldsFile first.
type OverflowStore interface {
	PutTable(id FileID, data []byte) error
	// ReadTable fills buffer from offset. Its error wraps codec.ErrCorrupt only if the stored table is missing or damaged.
	ReadTable(id FileID, tableSize int64, buffer []byte, offset int64) error
}

// IsOverflow reports whether the file is in the OverflowStore, and so takes no disk space.
func (id FileID) IsOverflow() bool { return id&overflowBit != 0 }

func isOverflowReference(reference Reference) bool { return reference.File.IsOverflow() }

// SumLocalBytes is SumBytes without the overflow tables.
func SumLocalBytes(list []Reference) int64 {
	return SumBytes(slices.DeleteFunc(slices.Clone(list), isOverflowReference))
}

// HasSameTable reports whether two references of one Store name the same table.
func (r Reference) HasSameTable(other Reference) bool {
	return r.File == other.File && r.Offset == other.Offset
}

// RelocateTable returns list with the references to the table of source pointing at its overflow copy, or false if there are none.
// They and all older references lose their creation time, so that each is evicted as soon as it is uploaded.
func RelocateTable(list []Reference, source, copied Reference) ([]Reference, bool) {
	relocated, isFound := slices.Clone(list), false
	for i := range relocated {
		reference := &relocated[i]
		if reference.HasSameTable(source) {
			reference.File, reference.Offset, isFound = copied.File, copied.Offset, true
		}
		if isFound {
			reference.CreatedAt = 0
		}
	}
	return relocated, isFound
}

// HoldsFile reports whether a file is being written or may still be read. Once false for an overflow file, it stays false.
func (s *Store) HoldsFile(id FileID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files[id] != nil
}

// OverflowWriter copies tables into the OverflowStore. It is not thread-safe.
type OverflowWriter struct {
	store  *Store
	tables []*hotTable
	// queued holds the tables that are not stored yet.
	queued      []queuedTable
	queuedBytes int
}

type queuedTable struct {
	id   FileID
	data []byte
}

// An OverflowWriter stores its queue, in parallel, once that has this many tables or bytes.
const (
	maxQueuedTableCount = 32
	maxQueuedTableBytes = 8 << 20
)

// NewOverflowWriter returns a writer. The caller imports tables, calls Finish, adopts the references into Versions and calls Close.
func (s *Store) NewOverflowWriter() *OverflowWriter { return &OverflowWriter{store: s} }

// ImportTable is FileWriter.ImportTable, except that it holds the table in memory until it is stored.
// The reference has no creation time, so that it is evicted as soon as it is uploaded.
func (w *OverflowWriter) ImportTable(source Reference, reader io.Reader) (Reference, error) {
	if err := source.Info.Validate(); err != nil {
		return Reference{}, err
	}
	var buffer bytes.Buffer
	if length, err := io.CopyN(&buffer, reader, source.Info.Size); err != nil {
		return Reference{}, fmt.Errorf("import stopped after %d of %d bytes: %w", length, source.Info.Size, err)
	}
	if err := table.VerifyTable(source.Info, bytes.NewReader(buffer.Bytes())); err != nil {
		return Reference{}, err
	}
	s := w.store
	file := s.newHotFile(overflowBit | FileID(s.options.Scheduler.Random().Uint64()))
	s.mutex.Lock()
	s.files[file.id] = file
	s.mutex.Unlock()
	w.tables = append(w.tables, s.registerTable(file, 0, source.Info, 1))
	s.closeFile(file)
	w.queued, w.queuedBytes = append(w.queued, queuedTable{file.id, buffer.Bytes()}), w.queuedBytes+buffer.Len()
	source.File, source.Offset, source.CreatedAt = file.id, 0, 0
	if len(w.queued) == maxQueuedTableCount || w.queuedBytes >= maxQueuedTableBytes {
		return source, w.Finish()
	}
	return source, nil
}

// CopyTable is ImportTable and Finish for a table of this store, which the caller holds.
func (w *OverflowWriter) CopyTable(source Reference) (Reference, error) {
	held := w.store.findTables([]Reference{source}, 0)[0]
	copied, err := w.ImportTable(source, io.NewSectionReader(held, 0, source.Info.Size))
	if err == nil {
		err = w.Finish()
	}
	return copied, held.wrapError(err)
}

// Finish makes all tables imported so far durable. After an error, the caller must adopt none of them.
func (w *OverflowWriter) Finish() error {
	options, queued := &w.store.options, w.queued
	w.queued, w.queuedBytes = nil, 0
	err := sched.RunParallel(options.Scheduler, len(queued), len(queued), func(index int) error {
		return options.Overflow.PutTable(queued[index].id, queued[index].data)
	})
	if err != nil {
		return fmt.Errorf("%w: %s", ErrOverflowUnavailable, err.Error())
	}
	return nil
}

// Close drops the writer's hold on its tables.
func (w *OverflowWriter) Close() {
	w.store.releaseTables(w.tables)
	w.tables = nil
}

func (t *hotTable) readOverflow(buffer []byte, offset int64) (int, error) {
	switch err := t.store.options.Overflow.ReadTable(t.file.id, t.info.Size, buffer, offset); {
	case err == nil:
		return len(buffer), nil
	case errors.Is(err, codec.ErrCorrupt):
		return 0, err
	default:
		return 0, fmt.Errorf("%w: %w", ErrOverflowUnavailable, err)
	}
}
