package router

import "github.com/curlew-grid/tierkv/internal/base/prefetch"

const (
	// maxInFlightWeight stops a connection from sending more requests of one requestClass. It admits about 16,000 small ones.
	maxInFlightWeight = 8 << 20
	// slotBits is the width of the slot index in a tag. The weight limit keeps the slot count below 1<<slotBits.
	slotBits = 18
	// handshakeTag is never the tag of an operation.
	handshakeTag = 0
)

// inFlightTable finds the operation of a response by its tag. A tag holds a slot number and the count of that slot's abandoned
// attempts, so their late responses match nothing. Most tags therefore take one or two bytes.
type inFlightTable struct {
	slots       []slot
	freeIndexes []uint32
	weights     [classCount]int64
	writeCounts [classCount]int
	writeCount  int
	// sampleTag, unless zero, is a data request whose age stands for that of all, so that no tick searches the slots.
	sampleTag uint64
}

type slot struct {
	operation   *Operation // nil if the slot is free
	tag         uint64
	sentTick    int
	weight      int64
	class       requestClass
	isWrite     bool
	frameNumber uint32 // in the transitWindow
}

func (t *inFlightTable) getCount() int { return len(t.slots) - len(t.freeIndexes) }

func (t *inFlightTable) addOperation(operation *Operation, tick int, frameNumber uint32) (tag uint64) {
	index := len(t.slots)
	if lastIndex := len(t.freeIndexes) - 1; lastIndex >= 0 {
		index, t.freeIndexes = int(t.freeIndexes[lastIndex]), t.freeIndexes[:lastIndex]
	} else {
		t.slots = append(t.slots, slot{tag: uint64(index + 1)})
	}
	tag = t.slots[index].tag
	t.slots[index] = slot{
		operation: operation, tag: tag, sentTick: tick, frameNumber: frameNumber,
		weight: getWeight(&operation.Request), class: operation.getClass(), isWrite: operation.Request.Kind.IsWrite(),
	}
	t.weights[t.slots[index].class] += t.slots[index].weight
	if t.slots[index].isWrite {
		t.writeCounts[t.slots[index].class]++
		t.writeCount++
	}
	if t.sampleTag == 0 && !operation.isMethod() {
		t.sampleTag = tag
	}
	return tag
}

// findSample returns nil if the sample has left the table and no data request has followed.
func (t *inFlightTable) findSample() *slot { return t.findSlot(t.sampleTag) }

func (t *inFlightTable) prefetchSlot(tag uint64) {
	if index := getSlotIndex(tag); int(index) < len(t.slots) {
		prefetch.AcquireValue(&t.slots[index])
	}
}

// prefetchFreeSlots loads the slots of the next count operations. The receiver's core has freed them.
func (t *inFlightTable) prefetchFreeSlots(count int) {
	for _, index := range t.freeIndexes[max(len(t.freeIndexes)-count, 0):] {
		prefetch.AcquireValue(&t.slots[index])
	}
}

func getSlotIndex(tag uint64) uint32 { return uint32((tag - 1) & (1<<slotBits - 1)) }

// findSlot returns nil for a tag that is not in the table.
func (t *inFlightTable) findSlot(tag uint64) *slot {
	index := getSlotIndex(tag)
	if int(index) >= len(t.slots) || t.slots[index].operation == nil || t.slots[index].tag != tag {
		return nil
	}
	return &t.slots[index]
}

// removeOperation returns nil for a tag that is not in the table.
func (t *inFlightTable) removeOperation(tag uint64) *Operation {
	s := t.findSlot(tag)
	if s == nil {
		return nil
	}
	operation := s.operation
	t.weights[s.class] -= s.weight
	if s.isWrite {
		t.writeCounts[s.class]--
		t.writeCount--
	}
	if tag == t.sampleTag {
		t.sampleTag = 0
	}
	*s = slot{tag: tag}
	t.freeIndexes = append(t.freeIndexes, getSlotIndex(tag))
	return operation
}

// abandonAttempts removes and returns the operations that isSelected selects. Their attempts may still take effect.
func (t *inFlightTable) abandonAttempts(isSelected func(slot) bool) []*Operation {
	var operations []*Operation
	if t.getCount() == 0 {
		return nil
	}
	for index, slot := range t.slots {
		if slot.operation != nil && isSelected(slot) {
			slot.operation.markAmbiguous()
			operations = append(operations, t.removeOperation(slot.tag))
			t.slots[index].tag += 1 << slotBits
		}
	}
	return operations
}
