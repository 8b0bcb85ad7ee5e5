package importfile

import (
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/importsort"
)

// rowStore sorts entries on disk. The zero value is empty, and has no file.
type rowStore struct {
	sorter *importsort.Sorter
	writer *importsort.Writer
}

func (s *rowStore) isEmpty() bool { return s.sorter == nil }

func (s *rowStore) close() {
	if !s.isEmpty() {
		_ = s.sorter.Close() // The file has no name, and is not needed again.
	}
}

func (s *rowStore) addEntry(temporaryDirectory string, key, value []byte) (err error) {
	if s.isEmpty() {
		s.sorter, err = importsort.NewSorter(temporaryDirectory)
		if err != nil {
			return err
		}
		s.writer = s.sorter.NewWriter(repeatedRowMemory)
	}
	return s.writer.AddRow(key, value)
}

// sortEntries follows the last addEntry.
func (s *rowStore) sortEntries() (*importapi.RowReader, error) {
	if s.isEmpty() {
		return importapi.NewRowReader(0, nil), nil
	}
	if err := s.writer.Flush(); err != nil {
		return nil, err
	}
	input, err := s.sorter.Finish(func() error { return nil })
	return importapi.NewRowReader(len(input.Blocks), input.ReadBlock), err
}

// addRow passes on the built row. If the handler needs the order of the file, each row from the first deferred one on
// waits for passOrderedRows instead.
func (r *fileReader) addRow(rowNumber uint64, position int64) error {
	if !r.handler.NeedsOrder || r.repeatedRows.isEmpty() {
		return r.handler.AddRow(r.key, r.value, position)
	}
	// The key and the value are two entries, since together they may exceed the limit of one.
	directory := r.parser.options.TemporaryDirectory
	r.entryKey = binary.BigEndian.AppendUint64(r.entryKey[:0], rowNumber)
	if err := r.orderedRows.addEntry(directory, r.entryKey, r.key); err != nil {
		return err
	}
	r.entryKey = binary.AppendUvarint(r.entryKey, uint64(position))
	return r.orderedRows.addEntry(directory, r.entryKey, r.value)
}

func (r *fileReader) passOrderedRows() error {
	entries, err := r.orderedRows.sortEntries()
	if err != nil {
		return err
	}
	for entries.Next() {
		entryKey, content, _ := entries.GetEntry()
		if len(entryKey) == rowNumberSize {
			r.key = append(r.key[:0], content...)
			continue
		}
		position, _ := binary.Uvarint(entryKey[rowNumberSize:])
		if err := r.handler.AddRow(r.key, content, int64(position)); err != nil {
			return err
		}
	}
	return entries.GetError()
}
