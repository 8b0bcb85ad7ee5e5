package table

import "bytes"

// Merge yields each key of its inputs once, with the entry of the first input that has it. Tombstones are kept.
// All inputs must run in the given direction. The first error of any input ends the iteration.
func Merge(direction Direction, newestFirst ...Iterator) Iterator {
	if len(newestFirst) == 1 {
		return newestFirst[0]
	}
	merged := &mergeIterator{inputs: make([]mergeInput, len(newestFirst)), sign: 1}
	if direction == Reverse {
		merged.sign = -1
	}
	for i, iterator := range newestFirst {
		merged.inputs[i].iterator = iterator
	}
	return merged
}

type mergeInput struct {
	iterator    Iterator
	key, value  []byte
	isTombstone bool
}

type mergeIterator struct {
	inputs    []mergeInput
	heap      []int // indexes of the unfinished inputs; the root has the current entry
	sign      int
	isStarted bool
	lastKey   []byte
	err       error
}

func (it *mergeIterator) Next() bool {
	if !it.isStarted {
		it.buildHeap()
	} else if len(it.heap) > 0 {
		it.lastKey = append(it.lastKey[:0], it.inputs[it.heap[0]].key...)
		it.advanceRoot()
		for it.err == nil && len(it.heap) > 0 && bytes.Equal(it.inputs[it.heap[0]].key, it.lastKey) {
			it.advanceRoot()
		}
	}
	if it.err != nil {
		it.heap = nil
	}
	return len(it.heap) > 0
}

func (it *mergeIterator) buildHeap() {
	it.isStarted = true
	it.heap = make([]int, 0, len(it.inputs))
	for i := 0; i < len(it.inputs) && it.err == nil; i++ {
		if it.advanceInput(&it.inputs[i]) {
			it.heap = append(it.heap, i)
		}
	}
	for i := len(it.heap)/2 - 1; i >= 0; i-- {
		it.siftDown(i)
	}
}

func (it *mergeIterator) advanceInput(input *mergeInput) bool {
	if !input.iterator.Next() {
		it.err = input.iterator.GetError()
		return false
	}
	input.key, input.value, input.isTombstone = input.iterator.GetEntry()
	return true
}

func (it *mergeIterator) advanceRoot() {
	if !it.advanceInput(&it.inputs[it.heap[0]]) {
		last := len(it.heap) - 1
		it.heap[0] = it.heap[last]
		it.heap = it.heap[:last]
	}
	it.siftDown(0)
}

func (it *mergeIterator) isBefore(a, b int) bool {
	order := it.sign * bytes.Compare(it.inputs[a].key, it.inputs[b].key)
	return order < 0 || order == 0 && a < b
}

func (it *mergeIterator) siftDown(parent int) {
	heap := it.heap
	for child := 2*parent + 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && it.isBefore(heap[child+1], heap[child]) {
			child++
		}
		if !it.isBefore(heap[child], heap[parent]) {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}

func (it *mergeIterator) GetEntry() (key, value []byte, isTombstone bool) {
	input := &it.inputs[it.heap[0]]
	return input.key, input.value, input.isTombstone
}

func (it *mergeIterator) GetError() error { return it.err }
