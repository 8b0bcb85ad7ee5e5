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

// DuplicateRule decides between rows with one key.
type DuplicateRule uint8

// Rows are ordered by the source of their Writer, and then as they were added.
const (
	// RequireEqual counts equal rows as one, and fails with a *DuplicateError otherwise.
	RequireEqual DuplicateRule = iota
	KeepFirst
	KeepLast
)

// DuplicateError reports two rows with one key and different values.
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

type sourceRun struct {
	blocks      run
	sourceIndex int
}

// Sorter collects the rows of several Writers. It is thread-safe.
type Sorter struct {
	// Duplicates and CheckDuplicate are set before the first Writer is created.
	Duplicates DuplicateRule
	// CheckDuplicate, unless it is nil, is called for each row with the key of another, and may fail the sort.
	CheckDuplicate func(key []byte) error

	file  *os.File
	size  atomic.Int64
	mutex sync.Mutex
	runs  []sourceRun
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

// joinRuns concatenates the runs that need no merge. If the order of rows matters, the result keeps it.
func (s *Sorter) joinRuns() (runs []run) {
	compareStarts := func(a, b sourceRun) int { return cmp.Compare(a.blocks[0].Span.Start, b.blocks[0].Span.Start) }
	if s.Duplicates == RequireEqual {
		slices.SortFunc(s.runs, compareStarts)
	} else {
		slices.SortStableFunc(s.runs, func(a, b sourceRun) int { return cmp.Compare(a.sourceIndex, b.sourceIndex) })
	}
	for _, next := range s.runs {
		last := len(runs) - 1
		if last >= 0 && runs[last][len(runs[last])-1].Span.End <= next.blocks[0].Span.Start {
			runs[last] = append(runs[last], next.blocks...)
		} else {
			runs = append(runs, next.blocks)
		}
	}
	return runs
}

// Finish follows the Flush of every Writer. The result is valid until Close. checkCanceled is called for each merged block.
func (s *Sorter) Finish(checkCanceled func() error) (importapi.Input, error) {
	runs := s.joinRuns()
	for len(runs) > 1 {
		// Only neighbours are merged, which keeps the order of rows with one key.
		var mergedRuns []run
		for neighbours := range slices.Chunk(runs, maxMergedRunCount) {
			merged, err := s.mergeRuns(neighbours, checkCanceled)
			if err != nil {
				return importapi.Input{}, err
			}
			mergedRuns = append(mergedRuns, merged)
		}
		runs = mergedRuns
	}
	blocks, rowHashSum := slices.Concat(runs...), uint64(0)
	input := importapi.Input{ReadBlock: func(index int) ([]byte, error) { return s.readBlock(&blocks[index]) }}
	for _, block := range blocks {
		input.Blocks = append(input.Blocks, block.BlockInfo)
		rowHashSum += block.rowHashSum
	}
	input.ID = max(rowHashSum<<1, importapi.EmptyInputID)
	return input, nil
}

// runWriter stores ascending rows.
type runWriter struct {
	sorter *Sorter
	block  importapi.BlockWriter
	blocks run
	// The last row is not in block, since a later one may replace its value. No key is empty.
	lastKey, lastValue []byte
	rowHashSum         uint64
}

// addRow takes a key that does not precede the last.
func (w *runWriter) addRow(key, value []byte) error {
	if bytes.Equal(key, w.lastKey) {
		return w.addDuplicate(value)
	}
	err := w.writeLastRow()
	w.lastKey = append(w.lastKey[:0], key...)
	w.lastValue = append(w.lastValue[:0], value...)
	return err
}

func (w *runWriter) addDuplicate(value []byte) error {
	if w.sorter.CheckDuplicate != nil {
		if err := w.sorter.CheckDuplicate(w.lastKey); err != nil {
			return err
		}
	}
	if w.sorter.Duplicates == RequireEqual && !bytes.Equal(value, w.lastValue) {
		return &DuplicateError{string(w.lastKey)}
	}
	if w.sorter.Duplicates == KeepLast {
		w.lastValue = append(w.lastValue[:0], value...)
	}
	return nil
}

func (w *runWriter) writeLastRow() error {
	if len(w.lastKey) == 0 {
		return nil
	}
	w.rowHashSum += xxh3.HashSeed(w.lastValue, xxh3.Hash(w.lastKey))
	if isFull := w.block.AddRow(w.lastKey, w.lastValue); isFull {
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
	err = w.writeLastRow()
	if err == nil && !w.block.IsEmpty() {
		err = w.storeBlock()
	}
	finished, w.blocks, w.lastKey = w.blocks, nil, w.lastKey[:0]
	return finished, err
}
