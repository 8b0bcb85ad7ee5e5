package table

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// maxMergePrefixLength bounds the prefix that a merge checks in each key.
const maxMergePrefixLength = 64

// Merge yields each key of its inputs once, with the entry of the first input that has it. Tombstones are kept.
// All inputs must run in the given direction. The first error of any input ends the iteration.
// A LazyIterator is advanced past a bound only when no other input has an earlier entry.
func Merge(direction Direction, newestFirst ...Iterator) Iterator {
	if len(newestFirst) == 1 {
		return newestFirst[0]
	}
	merged := &mergeIterator{inputs: make([]mergeInput, len(newestFirst))}
	if direction == Reverse {
		merged.inversionMask = math.MaxUint64
	}
	for i, iterator := range newestFirst {
		merged.inputs[i].stepper = newStepper(iterator)
		merged.inputs[i].table, _ = iterator.(*tableIterator)
	}
	return merged
}

type mergeInput struct {
	stepper
	// table is the iterator, if that reads one table.
	table       *tableIterator
	position    Position
	key, value  []byte
	isTombstone bool
}

// heapEntry is an unfinished input. Keys with different abbreviations are in the order of those.
type heapEntry struct {
	abbreviation uint64
	inputIndex   int
}

type mergeIterator struct {
	inputs []mergeInput
	heap   []heapEntry // the root has the current entry or bound
	// prefix is common to all keys and bounds so far. An abbreviation is the next 8 bytes, inverted for Reverse.
	prefix        []byte
	prefixBuffer  [maxMergePrefixLength]byte
	inversionMask uint64
	isStarted     bool
	// lastKey is the key of the last entry, if hasLastKey is set.
	lastKey          []byte
	lastAbbreviation uint64
	hasLastKey       bool
	err              error
}

func (it *mergeIterator) Next() bool {
	for {
		if position := it.Step(); position != AtBound {
			return position == AtEntry
		}
	}
}

func (it *mergeIterator) Step() Position {
	if !it.isStarted {
		it.buildHeap()
	} else if len(it.heap) > 0 {
		if root := it.getRoot(); root.position == AtEntry {
			it.lastKey, it.lastAbbreviation, it.hasLastKey = append(it.lastKey[:0], root.key...), it.heap[0].abbreviation, true
		}
		it.advanceRoot()
	}
	for it.err == nil && len(it.heap) > 0 {
		root := it.getRoot()
		if it.heap[0].abbreviation != it.lastAbbreviation || root.position == AtBound || !it.hasLastKey || !bytes.Equal(root.key, it.lastKey) {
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

func (it *mergeIterator) GetWriteOrder() int64 { return -int64(it.heap[0].inputIndex) }

func (it *mergeIterator) getRoot() *mergeInput { return &it.inputs[it.heap[0].inputIndex] }

func (it *mergeIterator) buildHeap() {
	it.isStarted = true
	it.heap = make([]heapEntry, 0, len(it.inputs))
	for i := 0; i < len(it.inputs) && it.err == nil; i++ {
		if it.advanceInput(&it.inputs[i]) {
			it.heap = append(it.heap, heapEntry{inputIndex: i})
		}
	}
	if len(it.heap) > 0 {
		it.prefix = it.prefixBuffer[:copy(it.prefixBuffer[:], it.getRoot().key)]
	}
	it.orderHeap()
}

func (it *mergeIterator) orderHeap() {
	it.refreshAbbreviations()
	for i := len(it.heap)/2 - 1; i >= 0; i-- {
		it.siftDown(i)
	}
}

// refreshAbbreviations shortens the prefix to what the inputs' current keys share with it.
func (it *mergeIterator) refreshAbbreviations() {
	for _, entry := range it.heap {
		it.prefix = it.prefix[:CountSharedPrefix(it.prefix, it.inputs[entry.inputIndex].key)]
	}
	for i := range it.heap {
		it.heap[i].abbreviation = it.abbreviateKey(it.inputs[it.heap[i].inputIndex].key)
	}
	if it.hasLastKey {
		it.lastAbbreviation = it.abbreviateKey(it.lastKey)
	}
}

// abbreviateKey takes a key that starts with the prefix.
func (it *mergeIterator) abbreviateKey(key []byte) uint64 {
	suffix := key[len(it.prefix):]
	if len(suffix) >= 8 {
		return binary.BigEndian.Uint64(suffix) ^ it.inversionMask
	}
	var padded [8]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint64(padded[:]) ^ it.inversionMask
}

func (it *mergeIterator) advanceInput(input *mergeInput) bool {
	// This is Step and GetEntry inside a block, without their dynamic calls.
	if t := input.table; t != nil && !t.isAtBound && t.firstEntry < t.endEntry {
		t.currentEntry, input.position = takeIndex(&t.firstEntry, &t.endEntry, t.cursor.direction), AtEntry
		input.key, input.value, input.isTombstone = t.decoder.GetEntry(t.currentEntry)
		return true
	}
	if input.position = input.stepIterator(); input.position == AtEnd {
		input.key, input.value, it.err = nil, nil, input.iterator.GetError()
		return false
	}
	input.key, input.value, input.isTombstone = input.iterator.GetEntry()
	return true
}

func (it *mergeIterator) advanceRoot() {
	root := it.getRoot()
	if !it.advanceInput(root) {
		last := len(it.heap) - 1
		it.heap[0] = it.heap[last]
		if it.heap = it.heap[:last]; last == 0 {
			return
		}
	} else if CountSharedPrefix(it.prefix, root.key) == len(it.prefix) {
		it.heap[0].abbreviation = it.abbreviateKey(root.key)
	} else {
		it.refreshAbbreviations()
	}
	if root.position == AtEntry && len(root.value) > maxSharedValueSize {
		it.skipOverwrittenEntry()
	}
	it.siftDown(0)
}

// skipOverwrittenEntry advances the older input if another one is at the root's key. Bounds are not exact,
// so all inputs could otherwise load their version of a large value before the first is returned.
func (it *mergeIterator) skipOverwrittenEntry() {
	for _, other := range it.heap[1:] {
		if input := &it.inputs[other.inputIndex]; input.position == AtEntry && bytes.Equal(input.key, it.getRoot().key) {
			if older := max(other.inputIndex, it.heap[0].inputIndex); !it.advanceInput(&it.inputs[older]) {
				it.heap = slices.DeleteFunc(it.heap, func(entry heapEntry) bool { return entry.inputIndex == older })
			}
			it.orderHeap()
			return
		}
	}
}

// isKeyBefore orders two inputs with equal abbreviations.
func (it *mergeIterator) isKeyBefore(a, b int) bool {
	order := bytes.Compare(it.inputs[a].key, it.inputs[b].key)
	if order == 0 {
		return a < b
	}
	return (order < 0) == (it.inversionMask == 0)
}

func (it *mergeIterator) siftDown(parent int) {
	heap := it.heap
	moved := heap[parent]
	for child := 2*parent + 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) {
			left, right := heap[child], heap[child+1]
			// The borrow avoids a branch that no predictor can learn.
			_, isRightFirst := bits.Sub64(right.abbreviation, left.abbreviation, 0)
			if left.abbreviation == right.abbreviation && it.isKeyBefore(right.inputIndex, left.inputIndex) {
				isRightFirst = 1
			}
			child += int(isRightFirst)
		}
		first := heap[child]
		if first.abbreviation > moved.abbreviation || first.abbreviation == moved.abbreviation && !it.isKeyBefore(first.inputIndex, moved.inputIndex) {
			break
		}
		heap[parent] = first
	}
	heap[parent] = moved
}

func (it *mergeIterator) GetEntry() (key, value []byte, isTombstone bool) {
	input := it.getRoot()
	return input.key, input.value, input.isTombstone
}

func (it *mergeIterator) GetError() error { return it.err }
