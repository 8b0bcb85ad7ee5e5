package client

import (
	"bytes"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

const (
	minSlotCount = 64
	// maxReusedBufferSize keeps unused writes from holding the buffers of large values.
	maxReusedBufferSize = 1 << 10
	// maxIdleWriteCount is the most unused writes that a Writer keeps while none is pending.
	maxIdleWriteCount = 4096
	// After a backlog, every discardInterval-th write discards an excess one, so that the collector and the CPU cache do not keep paying for it.
	discardInterval = 4
	// The slots are halved while fewer than one in sparseSlotDivisor is used.
	sparseSlotDivisor = 16
)

// writeTable finds the newest pending write of a key, and reuses the writes that have had their result.
//
// A write stays in the table until it is reused, so only submitters touch the slots. With a Go map, from which the receiving goroutines
// deleted, the cache misses under the Writer's mutex limited a client to 350,000 writes a second (journal/client-batching.md).
type writeTable struct {
	// slots is an open-addressing hash table with linear probing, at most half full.
	slots     []writeSlot
	usedCount int
	// released collects writes until unused is empty. Then they swap, so that the next writes to reuse are known early enough to be prefetched.
	unused, released []*pendingWrite
	// The difference of these counts is the number of pending writes.
	takenCount, releasedCount uint64
}

type writeSlot struct {
	keyHash uint64
	write   *pendingWrite
}

func (t *writeTable) getSlot(index uint64) *writeSlot { return &t.slots[index&uint64(len(t.slots)-1)] }

// takeUnused returns a write that is not in the table, and starts loading the slot of keyHash.
func (t *writeTable) takeUnused(keyHash uint64) *pendingWrite {
	if t.takenCount++; t.takenCount%discardInterval == 0 && t.hasExcessWrites() {
		t.popUnused()
		if len(t.slots) > max(sparseSlotDivisor*t.usedCount, minSlotCount) {
			t.resizeSlots(len(t.slots) / 2)
		}
	}
	if len(t.slots) > 0 {
		prefetch.LoadValue(t.getSlot(keyHash))
	}
	return t.popUnused()
}

func (t *writeTable) hasExcessWrites() bool {
	return len(t.unused)+len(t.released) > maxIdleWriteCount+int(t.takenCount-t.releasedCount)
}

func (t *writeTable) popUnused() *pendingWrite {
	if len(t.unused) == 0 {
		t.unused, t.released = t.released, t.unused
	}
	last := len(t.unused) - 1
	if last < 0 {
		return new(pendingWrite)
	}
	if last >= 2 {
		prefetch.AcquireValue(t.unused[last-2])
		prefetch.AcquireSlice(t.unused[last-1].buffer)
		prefetch.LoadValue(t.getSlot(t.unused[last-1].keyHash))
	}
	write := t.unused[last]
	t.unused[last], t.unused = nil, t.unused[:last]
	t.removeWrite(write)
	return write
}

// replaceNewest makes write the newest of its key, and returns the previous one if that is pending.
func (t *writeTable) replaceNewest(write *pendingWrite) (previous *pendingWrite) {
	if 2*t.usedCount >= len(t.slots) {
		t.resizeSlots(max(2*len(t.slots), minSlotCount))
	}
	for index := write.keyHash; ; index++ {
		slot := t.getSlot(index)
		if slot.write == nil {
			*slot = writeSlot{write.keyHash, write}
			t.usedCount++
			return nil
		}
		if slot.keyHash != write.keyHash {
			continue
		}
		if previous = slot.write; previous.isReleased {
			// The slot is free for any key with this hash, but a pending write of this key may follow it.
			t.removeWrite(previous)
			index--
		} else if bytes.Equal(previous.operation.Request.Key, write.operation.Request.Key) {
			slot.write = write
			return previous
		}
	}
}

func (t *writeTable) resizeSlots(slotCount int) {
	previous := t.slots
	t.slots = make([]writeSlot, slotCount)
	for _, slot := range previous {
		for index := slot.keyHash; slot.write != nil; index++ {
			if target := t.getSlot(index); target.write == nil {
				*target = slot
				break
			}
		}
	}
}

// removeWrite deletes the write's slot, if it still has one, and moves later slots back to close the gap.
func (t *writeTable) removeWrite(write *pendingWrite) {
	gap := write.keyHash
	for ; t.getSlot(gap).write != write; gap++ {
		if t.getSlot(gap).write == nil {
			return
		}
	}
	for index := gap + 1; t.getSlot(index).write != nil; index++ {
		if slot := t.getSlot(index); (index-slot.keyHash)&uint64(len(t.slots)-1) >= index-gap {
			*t.getSlot(gap), gap = *slot, index
		}
	}
	*t.getSlot(gap) = writeSlot{}
	t.usedCount--
}

// releaseWrite makes a write that has had its result available for reuse.
func (t *writeTable) releaseWrite(write *pendingWrite) {
	write.isReleased, write.operation.Response = true, kv.Response{}
	if cap(write.buffer) > maxReusedBufferSize {
		write.buffer, write.operation.Request = nil, kv.Request{}
	}
	t.released, t.releasedCount = append(t.released, write), t.releasedCount+1
}

// releaseExcessMemory frees what a burst has left. No write may be pending.
func (t *writeTable) releaseExcessMemory() {
	if len(t.unused)+len(t.released) > maxIdleWriteCount {
		*t = writeTable{}
	}
}
