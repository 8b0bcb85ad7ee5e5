package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// A stream is a sequence of unsigned integers. Each is stored as the prefix code of its class, which is its bit length,
// and then its bits below the highest.
const (
	classCount    = 65
	maxCodeLength = 8
	// maxNarrowBits is the number of bits that one unaligned 64-bit load always provides.
	maxNarrowBits = 56
	// paddingSize is the number of bytes that a load or store may touch after the end of the data.
	paddingSize = 32
)

func countExtraBits(class int) int { return max(class-1, 0) }

// prefixCode holds the code length of each class plus 1, or 0 for an unused class.
type prefixCode struct {
	lengths              [classCount + 1]uint8
	firstClass, endClass int
}

// fitValues chooses the code for values, and returns the size of their stream in bits.
func (c *prefixCode) fitValues(values []uint64) (bitCount int) {
	var counts [classCount]int
	for _, value := range values {
		counts[bits.Len64(value)]++
	}
	*c = prefixCode{}
	classes := make([]int, 0, classCount)
	for class, count := range &counts {
		if count > 0 {
			classes = append(classes, class)
			c.lengths[class], c.firstClass, c.endClass = maxCodeLength+1, classes[0], class+1
		}
	}
	// Each step shortens the code that saves the most bits per unit of code space.
	for freeSpace := 1<<maxCodeLength - len(classes); ; {
		best, bestGain := 0, 0
		for _, class := range classes {
			if gain := counts[class] << c.lengths[class]; gain > bestGain && 2<<maxCodeLength>>c.lengths[class] <= freeSpace {
				best, bestGain = class, gain
			}
		}
		if bestGain == 0 {
			break
		}
		freeSpace -= 2 << maxCodeLength >> c.lengths[best]
		c.lengths[best]--
	}
	for _, class := range classes {
		bitCount += counts[class] * (int(c.lengths[class]) - 1 + countExtraBits(class))
	}
	return bitCount + 24 + 4*(c.endClass-c.firstClass)
}

// assignCodes returns the canonical code of each class, first bit lowest, or false if the lengths exceed the code space.
func (c *prefixCode) assignCodes() (codes [classCount]uint8, isValid bool) {
	var starts [maxCodeLength + 2]int
	for _, length := range c.lengths[c.firstClass:c.endClass] {
		if length > maxCodeLength+1 {
			return codes, false
		} else if length > 0 {
			starts[length] += 2 << maxCodeLength >> length
		}
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	for class := c.firstClass; class < c.endClass; class++ {
		if length := c.lengths[class]; length > 0 {
			codes[class] = bits.Reverse8(uint8(starts[length-1]))
			starts[length-1] += 2 << maxCodeLength >> length
		}
	}
	return codes, starts[maxCodeLength+1] <= 1<<maxCodeLength
}

// appendStream appends values, which were passed to fitValues.
func (c *prefixCode) appendStream(output []byte, values []uint64) []byte {
	output = append(output, byte(c.firstClass), byte(c.endClass))
	for class := c.firstClass; class < c.endClass; class += 2 {
		output = append(output, c.lengths[class]|c.lengths[class+1]<<4)
	}
	codes, _ := c.assignCodes()
	// The bits are written behind the space for their length, and moved once that is known.
	output = slices.Grow(output, binary.MaxVarintLen32+9*len(values)+paddingSize)
	data := output[len(output)+binary.MaxVarintLen32 : cap(output)]
	var word uint64
	var offset, bitCount uint
	writeBits := func(value uint64, width uint) {
		word, bitCount = word|value<<(bitCount&7), bitCount+width
		binary.LittleEndian.PutUint64(data[offset:], word)
		word, offset, bitCount = word>>(bitCount&56), offset+bitCount>>3, bitCount&7
	}
	for _, value := range values {
		class := bits.Len64(value)
		code, length, extraBits := uint64(codes[class]), uint(c.lengths[class]-1), uint(countExtraBits(class))
		if value &= classMasks[class]; length+extraBits <= maxNarrowBits {
			writeBits(code|value<<(length&63), length+extraBits)
		} else {
			writeBits(code|value&(1<<32-1)<<length, length+32)
			writeBits(value>>32, extraBits-32)
		}
	}
	return codec.AppendBytes(output, data[:offset+(bitCount+7)/8])
}

// classMasks selects the stored bits of each class, and classBases holds its least value.
var classMasks, classBases = func() (masks, bases [256]uint64) {
	for class := 1; class < classCount; class++ {
		masks[class], bases[class] = 1<<(class-1)-1, 1<<(class-1)
	}
	return masks, bases
}()

// storedStream is a parsed stream. data extends to the end of the padded block.
type storedStream struct {
	firstClass, endClass uint8
	lengths, data        []byte
}

func (s *storedStream) parseStream(reader *codec.Reader) {
	s.firstClass, s.endClass = reader.ReadUint8(), reader.ReadUint8()
	if s.firstClass > s.endClass || s.endClass > classCount {
		reader.MarkCorrupt()
	}
	s.lengths = reader.ReadFixed(uint64(s.endClass-s.firstClass+1) / 2)
	length := reader.ReadUvarint()
	s.data = reader.GetRemaining()
	reader.ReadFixed(length)
}

// decodeStream fills output with the first values. It returns false if the stream is malformed.
func (s *storedStream) decodeStream(output []int64) bool {
	code := prefixCode{firstClass: int(s.firstClass), endClass: int(s.endClass)}
	for i, pair := range s.lengths {
		code.lengths[code.firstClass+2*i], code.lengths[code.firstClass+2*i+1] = pair&15, pair>>4
	}
	codes, isValid := code.assignCodes()
	if !isValid {
		return false
	}
	// An entry has one byte each for the total bit count, the code length and the class.
	var table [1 << maxCodeLength]uint32
	for class := code.firstClass; class < code.endClass; class++ {
		if length := int(code.lengths[class]) - 1; length >= 0 {
			entry := uint32(length + countExtraBits(class) | length<<8 | class<<16)
			for i := int(codes[class]); i < len(table); i += 1 << length {
				table[i] = entry
			}
		}
	}
	data, position := s.data, uint(0)
	for i := 0; i < len(output); {
		if position>>3+16 > uint(len(data)) {
			return false
		}
		word := binary.LittleEndian.Uint64(data[position>>3:]) >> (position & 7)
		entry := table[uint8(word)]
		if uint8(entry) > maxNarrowBits {
			start, class := position+uint(uint8(entry>>8)), uint8(entry>>16)
			word = binary.LittleEndian.Uint64(data[start>>3:])>>(start&7) | uint64(data[start>>3+8])<<(64-start&7)
			output[i], position = int64(word&classMasks[class]|classBases[class]), position+uint(uint8(entry))
			i++
			continue
		}
		// An entry whose bits all lie within the loaded ones was selected by valid bits.
		for limit := position + maxNarrowBits; i < len(output) && position+uint(uint8(entry)) <= limit; i++ {
			class := uint8(entry >> 16)
			output[i] = int64(word>>(entry>>8&63)&classMasks[class] | classBases[class])
			word, position = word>>(entry&63), position+uint(uint8(entry))
			entry = table[uint8(word)]
		}
	}
	return true
}
