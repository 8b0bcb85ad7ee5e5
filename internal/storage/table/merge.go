package table

import (
	"bytes"
	"slices"
)

// Merge yields each key of its inputs once, with the entry of the first input that has it. Tombstones are kept.
// All inputs must run in the given direction. The first error of any input ends the iteration.
// A LazyIterator is advanced past a bound only when no other input has an earlier entry.
func Merge(direction Direction, newestFirst ...Iterator) Iterator {
	if len(newestFirst) == 1 {
		return newestFirst[0]
	}
	merged := &mergeIterator{inputs: make([]mergeInput, len(newestFirst)), sign: 1}
	if direction == Reverse {
		merged.sign = -1
	}
	for i, iterator := range newestFirst {
		merged.inputs[i].stepper = newStepper(iterator)
	}
	return merged
}

type mergeInput struct {
	stepper
	position    Position
	key, value  []byte
	isTombstone bool
}

type mergeIterator struct {
	inputs    []mergeInput
	heap      []int // indexes of the unfinished inputs; the root has the current entry or bound
	sign      int
	isStarted bool
	// lastKey is the key of the last entry, if hasLastKey is set.
	lastKey    []byte
	hasLastKey bool
	err        error
}

func (it *mergeIterator) Next() bool { return StepToEntry(it) }

func (it *mergeIterator) Step() Position {
	if !it.isStarted {
		it.buildHeap()
	} else if len(it.heap) > 0 {
		if root := &it.inputs[it.heap[0]]; root.position == AtEntry {
			it.lastKey, it.hasLastKey = append(it.lastKey[:0], root.key...), true
		}
		it.advanceRoot()
	}
	for it.err == nil && len(it.heap) > 0 {
		root := &it.inputs[it.heap[0]]
		if root.position == AtBound || !it.hasLastKey || !bytes.Equal(root.key, it.lastKey) {
			return root.position
		}
		it.advanceRoot()
	}
	it.heap = nil
	return AtEnd
}

func (it *mergeIterator) Close() {
	it.heap, it.isStarted = nil, true
	for i := range it.inputs {
		Close(it.inputs[i].iterator)
	}
}

func (it *mergeIterator) GetWriteOrder() int64 { return -int64(it.heap[0]) }

func (it *mergeIterator) buildHeap() {
	it.isStarted = true
	it.heap = make([]int, 0, len(it.inputs))
	for i := 0; i < len(it.inputs) && it.err == nil; i++ {
		if it.advanceInput(&it.inputs[i]) {
			it.heap = append(it.heap, i)
		}
	}
	it.orderHeap()
}

func (it *mergeIterator) orderHeap() {
	for i := len(it.heap)/2 - 1; i >= 0; i-- {
		it.siftDown(i)
	}
}

func (it *mergeIterator) advanceInput(input *mergeInput) bool {
	if input.position = input.stepIterator(); input.position == AtEnd {
		input.key, input.value, it.err = nil, nil, input.iterator.GetError()
		return false
	}
	input.key, input.value, input.isTombstone = input.iterator.GetEntry()
	return true
}

func (it *mergeIterator) advanceRoot() {
	root := &it.inputs[it.heap[0]]
	if !it.advanceInput(root) {
		last := len(it.heap) - 1
		it.heap[0] = it.heap[last]
		it.heap = it.heap[:last]
	} else if root.position == AtEntry && len(root.value) > maxSharedValueSize {
		it.skipOverwrittenEntry()
	}
	it.siftDown(0)
}

// skipOverwrittenEntry advances the older input if another one is at the root's key. Bounds are not exact,
// so all inputs could otherwise load their version of a large value before the first is returned.
func (it *mergeIterator) skipOverwrittenEntry() {
	for _, other := range it.heap[1:] {
		if input := &it.inputs[other]; input.position == AtEntry && bytes.Equal(input.key, it.inputs[it.heap[0]].key) {
			if older := max(other, it.heap[0]); !it.advanceInput(&it.inputs[older]) {
				it.heap = slices.DeleteFunc(it.heap, func(index int) bool { return index == older })
			}
			it.orderHeap()
			return
		}
	}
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
