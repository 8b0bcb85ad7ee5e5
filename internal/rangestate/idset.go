package rangestate

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/kv"
)

// idSet is a hash set with linear probing. Its slots hold no pointers, so the garbage collector does not scan them.
type idSet struct {
	// slots uses the zero ID for an empty slot; hasZero records that ID itself.
	slots     []kv.OperationID
	usedCount int32
	hasZero   bool
}

func hashID(id kv.OperationID) uint64 {
	mixed := (id.Client + id.Sequence) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32 ^ id.Client) * 0xd6e8feb86659fd93
}

// findSlot returns the slot that holds id, or the empty slot where it belongs. There must be an empty slot.
func (s *idSet) findSlot(id kv.OperationID) *kv.OperationID {
	index, _ := bits.Mul64(hashID(id), uint64(len(s.slots)))
	for {
		if slot := &s.slots[index]; *slot == id || *slot == (kv.OperationID{}) {
			return slot
		}
		if index++; index == uint64(len(s.slots)) {
			index = 0
		}
	}
}

func (s *idSet) containsID(id kv.OperationID) bool {
	if id == (kv.OperationID{}) {
		return s.hasZero
	}
	return s.usedCount > 0 && *s.findSlot(id) == id
}

// addID reports whether id is new.
func (s *idSet) addID(id kv.OperationID) bool {
	if id == (kv.OperationID{}) {
		isNew := !s.hasZero
		s.hasZero = true
		return isNew
	}
	if int(s.usedCount)*5 >= len(s.slots)*4 {
		s.reserveSlots(2 * int(s.usedCount))
	}
	slot := s.findSlot(id)
	if *slot == id {
		return false
	}
	*slot = id
	s.usedCount++
	return true
}

// reserveSlots resizes the table so that count IDs fill two thirds of it. It grows again at four fifths.
func (s *idSet) reserveSlots(count int) {
	previous := s.slots
	s.slots = make([]kv.OperationID, max(8, count+count/2))
	for _, id := range previous {
		if id != (kv.OperationID{}) {
			*s.findSlot(id) = id
		}
	}
}

func (s *idSet) countIDs() int {
	if s.hasZero {
		return int(s.usedCount) + 1
	}
	return int(s.usedCount)
}

func (s *idSet) listIDs() iter.Seq[kv.OperationID] {
	return func(yield func(kv.OperationID) bool) {
		if s.hasZero && !yield(kv.OperationID{}) {
			return
		}
		for _, id := range s.slots {
			if id != (kv.OperationID{}) && !yield(id) {
				return
			}
		}
	}
}

func (s *idSet) cloneSet() idSet { return idSet{slices.Clone(s.slots), s.usedCount, s.hasZero} }

func (s *idSet) addAll(other *idSet) {
	if other.countIDs() == 0 {
		return
	}
	// IDs arrive in hash order, which would pile up at the start of a table that grew on demand.
	s.reserveSlots(s.countIDs() + other.countIDs())
	for id := range other.listIDs() {
		s.addID(id)
	}
}

// recentIDs is the state that the encoder and decoder share: the last ID seen for each value of the client's low bits.
// An ID is a byte with that index, the client if it differs from the remembered one, and the difference of the sequence numbers.
type recentIDs [newClientFlag]kv.OperationID

const newClientFlag = 0x80

func (s *idSet) appendEncoded(buffer []byte, recent *recentIDs) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(s.countIDs()))
	for id := range s.listIDs() {
		index := byte(id.Client % newClientFlag)
		if recent[index].Client == id.Client {
			buffer = append(buffer, index)
		} else {
			buffer = binary.LittleEndian.AppendUint64(append(buffer, index|newClientFlag), id.Client)
		}
		buffer = binary.AppendVarint(buffer, int64(id.Sequence-recent[index].Sequence))
		recent[index] = id
	}
	return buffer
}

func readIDSet(reader *codec.Reader, recent *recentIDs) (set idSet) {
	count := reader.ReadUvarint()
	if count > uint64(len(reader.GetRemaining())/2) {
		reader.MarkCorrupt()
		return set
	}
	if count > 0 {
		set.reserveSlots(int(count))
	}
	for range count {
		tag := reader.ReadUint8()
		id := &recent[tag%newClientFlag]
		if tag >= newClientFlag {
			id.Client = reader.ReadUint64()
		}
		id.Sequence += uint64(reader.ReadVarint())
		set.addID(*id)
	}
	return set
}
