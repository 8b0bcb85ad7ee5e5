package columnar

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// fieldKind is the syntax of a field after its prefix. Its values are stored.
type fieldKind uint8

const (
	// kindLiteral has only a prefix.
	kindLiteral fieldKind = iota
	// kindOpaque is as many bytes as the parameter says, or for 0 the rest of the item. Its number is their length.
	kindOpaque
	kindDecimal
	// kindTimestamp has its three separators in the parameter.
	kindTimestamp
	// kindVarint, kindCBOR and kindMessagePack are integers in their shortest encoding.
	kindVarint
	kindCBOR
	kindMessagePack
	// kindLittleEndian and kindBigEndian are words of as many bytes as the parameter says.
	kindLittleEndian
	kindBigEndian
	kindCount
)

type fieldType struct {
	kind      fieldKind
	parameter uint32
}

func (t fieldType) isWord() bool { return t.kind == kindLittleEndian || t.kind == kindBigEndian }

// parseField reads the field at the start of data. The length is -1 unless formatting the result gives the same bytes.
func (t fieldType) parseField(data []byte) (number int64, format decimalFormat, length int) {
	switch length = int(t.parameter); t.kind {
	case kindLiteral:
		return 0, 0, 0
	case kindDecimal:
		return parseDecimal(data)
	case kindTimestamp:
		number, length = parseTimestamp(data, t.parameter)
		return number, 0, length
	case kindVarint:
		if value, length := binary.Uvarint(data); length == 1 || length > 1 && data[length-1] != 0 {
			return int64(value), 0, length
		}
	case kindCBOR, kindMessagePack:
		var formatted [9]byte
		if t.kind == kindCBOR {
			number = readCBORInteger(data)
			length = putCBORInteger(formatted[:], number)
		} else {
			number = readMessagePackInteger(data)
			length = putMessagePackInteger(formatted[:], number)
		}
		if bytes.HasPrefix(data, formatted[:length]) {
			return number, 0, length
		}
	case kindOpaque:
		if length == 0 {
			length = len(data)
		}
		if length <= len(data) {
			return int64(length), 0, length
		}
	default:
		if length <= len(data) {
			return int64(readWord(data, length, t.kind == kindBigEndian)), 0, length
		}
	}
	return 0, 0, -1
}

// readWord reads 1, 2, 4 or 8 bytes. It returns 0 if data is shorter than width.
func readWord(data []byte, width int, isBigEndian bool) (word uint64) {
	switch {
	case len(data) < width:
	case width == 1:
		return uint64(data[0])
	case width == 2:
		word = uint64(binary.LittleEndian.Uint16(data))
	case width == 4:
		word = uint64(binary.LittleEndian.Uint32(data))
	default:
		word = binary.LittleEndian.Uint64(data)
	}
	if isBigEndian {
		return bits.ReverseBytes64(word) >> (uint(64-8*width) & 63)
	}
	return word
}

// putBigEndian writes the low width bytes of word. It needs 8 bytes of output.
func putBigEndian(output []byte, word uint64, width int) int {
	binary.BigEndian.PutUint64(output, word<<(uint(64-8*width)&63))
	return width
}

// getWidthExponent returns the binary logarithm of the size of the smallest word that holds value, which is not 0.
func getWidthExponent(value uint64) int { return bits.Len(uint(bits.Len64(value)-1) / 8) }

// readCBORHead returns the argument and the length of the head that starts data, which must not be empty.
func readCBORHead(data []byte) (argument uint64, length int) {
	if information := data[0] & 31; information < 24 || information > 27 {
		return uint64(information), 1
	}
	width := 1 << (data[0] & 3)
	return readWord(data[1:], width, true), 1 + width
}

// readCBORInteger returns an arbitrary number if data does not start with an integer.
func readCBORInteger(data []byte) int64 {
	if len(data) == 0 {
		return 0
	}
	argument, _ := readCBORHead(data)
	return int64(argument) ^ -int64(data[0]>>5&1)
}

func putCBORInteger(output []byte, number int64) int {
	majorType, argument := byte(number>>63)&0x20, uint64(number^number>>63)
	if argument < 24 {
		output[0] = majorType | byte(argument)
		return 1
	}
	exponent := getWidthExponent(argument)
	output[0] = majorType | byte(24+exponent)
	return 1 + putBigEndian(output[1:], argument, 1<<exponent)
}

// The first bytes of MessagePack's 8-bit integers. The three wider types follow each.
const (
	messagePackUint8 = 0xcc
	messagePackInt8  = 0xd0
)

// readMessagePackInteger returns an arbitrary number if data does not start with an integer.
func readMessagePackInteger(data []byte) int64 {
	if len(data) == 0 {
		return 0
	}
	switch width := 1 << (data[0] & 3); data[0] &^ 3 {
	case messagePackUint8:
		return int64(readWord(data[1:], width, true))
	case messagePackInt8:
		return int64(readWord(data[1:], width, true)) << (64 - 8*width) >> (64 - 8*width)
	}
	return int64(int8(data[0]))
}

func putMessagePackInteger(output []byte, number int64) int {
	if number >= -32 && number <= math.MaxInt8 {
		output[0] = byte(number)
		return 1
	}
	head, exponent := messagePackUint8, getWidthExponent(uint64(number))
	if number < 0 {
		head, exponent = messagePackInt8, getWidthExponent(uint64(^number)<<1)
	}
	output[0] = byte(head + exponent)
	return 1 + putBigEndian(output[1:], uint64(number), 1<<exponent)
}
