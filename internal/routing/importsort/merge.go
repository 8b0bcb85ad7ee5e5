package importsort

import (
	"bytes"
	"container/heap"

	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

// maxMergedRunCount bounds the memory of a merge, which holds one block of each run.
const maxMergedRunCount = 128

type runReader struct {
	*importapi.RowReader
	runIndex int
}

// readerHeap orders readers by their current keys, and then by their runs.
type readerHeap []runReader

func (h *readerHeap) Len() int      { return len(*h) }
func (h *readerHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *readerHeap) Push(item any) { *h = append(*h, item.(runReader)) }

func (h *readerHeap) Less(i, j int) bool {
	first, _, _ := (*h)[i].GetEntry()
	second, _, _ := (*h)[j].GetEntry()
	order := bytes.Compare(first, second)
	return order < 0 || (order == 0 && (*h)[i].runIndex < (*h)[j].runIndex)
}

func (h *readerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (s *Sorter) mergeRuns(runs []run, checkCanceled func() error) (run, error) {
	if len(runs) == 1 {
		return runs[0], nil
	}
	var readers readerHeap
	for runIndex, blocks := range runs {
		reader := importapi.NewRowReader(len(blocks), func(index int) ([]byte, error) {
			if err := checkCanceled(); err != nil {
				return nil, err
			}
			return s.readBlock(&blocks[index])
		})
		if !reader.Next() {
			return nil, reader.GetError()
		}
		heap.Push(&readers, runReader{reader, runIndex})
	}
	output := runWriter{sorter: s}
	for len(readers) > 0 {
		key, value, _ := readers[0].GetEntry()
		if err := output.addRow(key, value); err != nil {
			return nil, err
		}
		if readers[0].Next() {
			heap.Fix(&readers, 0)
		} else if err := heap.Pop(&readers).(runReader).GetError(); err != nil {
			return nil, err
		}
	}
	return output.finishRun()
}
