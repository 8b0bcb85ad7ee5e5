package importsort

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// bufferedRow is a row in Writer.data. digest holds the first key bytes that differ between rows, so most comparisons read no key.
type bufferedRow struct {
	digest                 [2]uint64
	offset                 int
	keyLength, valueLength int32
}

const bufferedRowSize = 32

// Writer takes valid rows in any order. Ascending ones go straight to the file. It is not thread-safe.
type Writer struct {
	// SourceIndex orders the rows of different Writers. It may change after each Flush.
	SourceIndex int

	output      runWriter
	memoryLimit int
	data        []byte
	rows        []bufferedRow
}

// NewWriter returns a Writer that buffers about memoryLimit bytes.
func (s *Sorter) NewWriter(memoryLimit int) *Writer {
	return &Writer{output: runWriter{sorter: s}, memoryLimit: memoryLimit}
}

// AddRow does not retain its arguments.
func (w *Writer) AddRow(key, value []byte) error {
	if len(w.rows) == 0 && bytes.Compare(key, w.output.lastKey) >= 0 {
		return w.output.addRow(key, value)
	}
	if w.data == nil {
		// Untouched pages take no memory, whereas growth would copy.
		w.data = make([]byte, 0, w.memoryLimit)
	}
	w.rows = append(w.rows, bufferedRow{offset: len(w.data), keyLength: int32(len(key)), valueLength: int32(len(value))})
	if w.data = append(append(w.data, key...), value...); len(w.data)+len(w.rows)*2*bufferedRowSize >= w.memoryLimit {
		return w.Flush()
	}
	return nil
}

func (w *Writer) getKey(row *bufferedRow) []byte { return w.data[row.offset:][:row.keyLength] }

func (w *Writer) sortRows() {
	shared := w.getKey(&w.rows[0])
	for index := range w.rows {
		for key := w.getKey(&w.rows[index]); !bytes.HasPrefix(key, shared); {
			shared = shared[:len(shared)-1]
		}
	}
	for index := range w.rows {
		var digest [16]byte
		copy(digest[:], w.getKey(&w.rows[index])[len(shared):])
		w.rows[index].digest = [2]uint64{binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:])}
	}
	slices.SortFunc(w.rows, func(a, b bufferedRow) int {
		if a.digest != b.digest {
			return cmp.Or(cmp.Compare(a.digest[0], b.digest[0]), cmp.Compare(a.digest[1], b.digest[1]))
		}
		return cmp.Or(bytes.Compare(w.getKey(&a), w.getKey(&b)), cmp.Compare(a.offset, b.offset))
	})
}

// Flush hands all rows to the Sorter.
func (w *Writer) Flush() error {
	if err := w.finishRun(); err != nil || len(w.rows) == 0 {
		return err
	}
	w.sortRows()
	for _, row := range w.rows {
		if err := w.output.addRow(w.getKey(&row), w.data[row.offset+int(row.keyLength):][:row.valueLength]); err != nil {
			return err
		}
	}
	w.data, w.rows = w.data[:0], w.rows[:0]
	return w.finishRun()
}

func (w *Writer) finishRun() error {
	finished, err := w.output.finishRun()
	if s := w.output.sorter; len(finished) > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.runs = append(s.runs, sourceRun{finished, w.SourceIndex})
	}
	return err
}
