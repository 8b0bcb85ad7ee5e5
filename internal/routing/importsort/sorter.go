// Package importsort puts the rows of an import in key order, within a memory limit, in a temporary file.
package importsort

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

// DefaultMemoryLimit is for the rows that wait to be sorted.
const DefaultMemoryLimit = 256 << 20

// DuplicateError reports two rows with one key and different values. Equal rows count as one.
type DuplicateError struct{ Key string }

func (e *DuplicateError) Error() string {
	return fmt.Sprintf("key %.200q has two rows with different values", e.Key)
}

type storedBlock struct {
	importapi.BlockInfo
	offset int64
	// rowHashSum does not depend on how rows are divided into blocks, which varies with the files and the number of Writers.
	rowHashSum uint64
}

// run is a non-empty list of blocks in key order.
type run []storedBlock

// Sorter collects the rows of several Writers. It is thread-safe.
type Sorter struct {
	file  *os.File
	size  atomic.Int64
	mutex sync.Mutex
	runs  []run
}

// NewSorter creates a file without a name in directory, so that not even a kill leaves it behind. "" is the system's temporary directory.
func NewSorter(directory string) (*Sorter, error) {
	file, err := os.CreateTemp(directory, "tierkv-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Sorter{file: file}, nil
}

// Close frees the file.
func (s *Sorter) Close() error { return s.file.Close() }

func (s *Sorter) readBlock(block *storedBlock) ([]byte, error) {
	data := make([]byte, block.Size)
	_, err := s.file.ReadAt(data, block.offset)
	return data, err
}

// Finish follows the Flush of every Writer. The result is valid until Close. checkCanceled is called for each merged block.
func (s *Sorter) Finish(checkCanceled func() error) (importapi.Input, error) {
	slices.SortFunc(s.runs, func(a, b run) int { return cmp.Compare(a[0].Span.Start, b[0].Span.Start) })
	var runs []run
	for _, next := range s.runs {
		if last := len(runs) - 1; last >= 0 && runs[last][len(runs[last])-1].Span.End <= next[0].Span.Start {
			runs[last] = append(runs[last], next...)
		} else {
			runs = append(runs, next)
		}
	}
	for len(runs) > 1 {
		count := min(len(runs), maxMergedRunCount)
		merged, err := s.mergeRuns(runs[:count], checkCanceled)
		if err != nil {
			return importapi.Input{}, err
		}
		runs = append(runs[count:], merged)
	}
	blocks, rowHashSum := slices.Concat(runs...), uint64(0)
	input := importapi.Input{ReadBlock: func(index int) ([]byte, error) { return s.readBlock(&blocks[index]) }}
	for _, block := range blocks {
		input.Blocks = append(input.Blocks, block.BlockInfo)
		rowHashSum += block.rowHashSum
	}
	input.ID = max(rowHashSum<<1, 2)
	return input, nil
}

// runWriter stores ascending rows.
type runWriter struct {
	sorter             *Sorter
	block              importapi.BlockWriter
	blocks             run
	lastKey, lastValue []byte
	rowHashSum         uint64
}

// addRow takes a key that does not precede the last.
func (w *runWriter) addRow(key, value []byte) error {
	if bytes.Equal(key, w.lastKey) {
		if !bytes.Equal(value, w.lastValue) {
			return &DuplicateError{string(key)}
		}
		return nil
	}
	w.rowHashSum += xxh3.HashSeed(value, xxh3.Hash(key))
	if w.lastKey, w.lastValue = append(w.lastKey[:0], key...), append(w.lastValue[:0], value...); w.block.AddRow(key, value) {
		return w.storeBlock()
	}
	return nil
}

func (w *runWriter) storeBlock() error {
	info, data := w.block.FinishBlock()
	offset := w.sorter.size.Add(int64(len(data))) - int64(len(data))
	w.blocks, w.rowHashSum = append(w.blocks, storedBlock{info, offset, w.rowHashSum}), 0
	if _, err := w.sorter.file.WriteAt(data, offset); err != nil {
		return fmt.Errorf("store sorted rows: %w", err)
	}
	return nil
}

// finishRun returns nil if the run has no row.
func (w *runWriter) finishRun() (finished run, err error) {
	if !w.block.IsEmpty() {
		err = w.storeBlock()
	}
	finished, w.blocks, w.lastKey = w.blocks, nil, w.lastKey[:0]
	return finished, err
}
