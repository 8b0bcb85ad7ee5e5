package table

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// stagedClass holds the items of one class of the open block, one after another.
type stagedClass struct {
	code      classCode
	itemCount int
	items     []byte
}

// stagedSide holds the keys or the values of the open block.
type stagedSide struct {
	classes    [maxClassCount]stagedClass
	classCount int
	// classNumbers holds the index plus 1 of each code's class, or 0.
	classNumbers [maxClassCode + 1]uint8
	// classIndexes has one byte for each row.
	classIndexes [maxPackedRowCount]uint8
}

func (s *stagedSide) hasRoomFor(code classCode) bool {
	return s.classCount < maxClassCount || s.classNumbers[code] != 0
}

// addItem returns the copy of item.
func (s *stagedSide) addItem(row int, code classCode, item []byte) []byte {
	if s.classNumbers[code] == 0 {
		added := &s.classes[s.classCount]
		added.code, added.itemCount, added.items = code, 0, added.items[:0]
		s.classCount++
		s.classNumbers[code] = uint8(s.classCount)
	}
	s.classIndexes[row] = s.classNumbers[code] - 1
	class := &s.classes[s.classIndexes[row]%maxClassCount]
	class.itemCount++
	class.items = append(class.items, item...)
	return class.items[len(class.items)-len(item):]
}

func (s *stagedSide) resetSide() {
	for i := range s.classCount {
		s.classNumbers[s.classes[i].code] = 0
	}
	s.classCount = 0
}

func (s *stagedSide) sumItemLengths() (total int) {
	for i := range s.classCount {
		total += len(s.classes[i].items)
	}
	return total
}

func (s *stagedSide) appendSide(output []byte, rowCount int) []byte {
	output = append(output, byte(s.classCount))
	if s.classCount > 1 {
		for row := 0; row+1 < rowCount; row += 2 {
			output = append(output, s.classIndexes[row]|s.classIndexes[row+1]<<4)
		}
		if rowCount%2 == 1 {
			output = append(output, s.classIndexes[rowCount-1])
		}
	}
	for i := range s.classCount {
		output = s.classes[i].appendClass(output)
	}
	return output
}

func (c *stagedClass) appendClass(output []byte) []byte {
	output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(c.code)), uint64(c.itemCount))
	length := c.code.getLength()
	if length == 0 {
		return output
	}
	// The bytes after the last item affect only bits and bytes that are ignored.
	items := slices.Grow(c.items, differenceSize)[:len(c.items)+differenceSize]
	c.items = items[:len(c.items)]
	var constant byteMask
	constant.findConstantBytes(items, length, c.itemCount)
	for offset := 0; offset < length; {
		varyingStart := constant.findBit(offset, length, false)
		varyingEnd := constant.findBit(varyingStart, length, true)
		width := varyingEnd - varyingStart
		output = binary.AppendUvarint(codec.AppendBytes(output, items[offset:varyingStart]), uint64(width))
		output = slices.Grow(output, width*c.itemCount+moveSize)
		copyStrided(output[len(output):cap(output)], width, items[varyingStart:], length, width, c.itemCount)
		output = output[:len(output)+width*c.itemCount]
		offset = varyingEnd
	}
	return output
}

// byteMask has a bit for each byte of an item. The bits beyond its length mean nothing.
type byteMask [maxPackedLength / windowSize]uint64

// findConstantBytes sets the bits of the bytes that are equal in all items. differenceSize bytes must follow the last item.
func (m *byteMask) findConstantBytes(items []byte, length, itemCount int) {
	var differences [maxPackedLength]byte
	for offset := 0; offset < length; offset += differenceSize {
		findDifferences((*[differenceSize]byte)(differences[offset:]), items[offset:], length, itemCount)
	}
	var zeros [windowSize]byte
	for offset := 0; offset < length; offset += windowSize {
		m[offset/windowSize] = compareWindows((*[windowSize]byte)(differences[offset:]), &zeros)
	}
}

// findBit returns the first offset in [start, end) whose bit equals isSet, or end.
func (m *byteMask) findBit(start, end int, isSet bool) int {
	for ; start < end; start += windowSize - start%windowSize {
		word := m[start/windowSize]
		if !isSet {
			word = ^word
		}
		if word >>= start % windowSize; word != 0 {
			return min(start+bits.TrailingZeros64(word), end)
		}
	}
	return end
}

// packedEncoder holds the rows of a block that may become a packed one.
type packedEncoder struct {
	keys, values stagedSide
	rowCount     int
	// lastValue is the copy of the last row's value. It is empty after a tombstone.
	lastValue []byte
}

// tryAddRow returns false, and adds nothing, if the block cannot hold the row.
func (e *packedEncoder) tryAddRow(key, value []byte, isTombstone bool) bool {
	if max(len(key), len(value)) > maxPackedLength {
		return false
	}
	keyCode, valueCode := lengthCodeOffset+classCode(len(key)), lengthCodeOffset+classCode(len(value))
	if isTombstone {
		valueCode = codeTombstone
	} else if e.repeatsLastValue(value) {
		valueCode, value = codeRepeat, nil
	}
	if !e.keys.hasRoomFor(keyCode) || !e.values.hasRoomFor(valueCode) {
		return false
	}
	e.keys.addItem(e.rowCount, keyCode, key)
	if copied := e.values.addItem(e.rowCount, valueCode, value); valueCode != codeRepeat {
		e.lastValue = copied
	}
	e.rowCount++
	return true
}

// repeatsLastValue tests the last byte first, which saves most calls for binary values.
func (e *packedEncoder) repeatsLastValue(value []byte) bool {
	last := len(value) - 1
	return last >= 0 && len(e.lastValue) == len(value) && e.lastValue[last] == value[last] && bytes.Equal(e.lastValue, value)
}

func (e *packedEncoder) resetRows() {
	e.keys.resetSide()
	e.values.resetSide()
	e.rowCount, e.lastValue = 0, nil
}

// encodeBlock returns the stored form of the rows, in the memory of buffer.
func (e *packedEncoder) encodeBlock(buffer []byte) []byte {
	output := binary.AppendUvarint(append(buffer[:0], byte(compressionPacked)), uint64(e.rowCount))
	output = binary.AppendUvarint(output, uint64(e.keys.sumItemLengths()+e.values.sumItemLengths()))
	return e.values.appendSide(e.keys.appendSide(output, e.rowCount), e.rowCount)
}

// visitRows calls visit for the rows in order.
func (e *packedEncoder) visitRows(visit func(key, value []byte, isTombstone bool)) {
	var keyOffsets, valueOffsets [maxClassCount]int
	takeItem := func(side *stagedSide, offsets *[maxClassCount]int, row int) ([]byte, classCode) {
		classIndex := side.classIndexes[row]
		class, start := &side.classes[classIndex], offsets[classIndex]
		offsets[classIndex] += class.code.getLength()
		return class.items[start:offsets[classIndex]], class.code
	}
	var value []byte
	for row := range e.rowCount {
		key, _ := takeItem(&e.keys, &keyOffsets, row)
		item, code := takeItem(&e.values, &valueOffsets, row)
		if code != codeRepeat {
			value = item
		}
		visit(key, value, code == codeTombstone)
	}
}
