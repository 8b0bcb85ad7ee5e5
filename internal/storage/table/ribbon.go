package table

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A homogeneous ribbon filter (Dillinger and Walzer, 2021) has the false positive rate of the Bloom filter in three
// quarters of its space, and takes several times as long to build. Each hash selects 64 adjacent slots and a subset
// of them, whose values XOR to zero. A line stores 64 slots as one 64-bit word for each bit of the value.
const (
	ribbonWidth       = 64
	ribbonValueBits   = filterLineSize * 8 / ribbonWidth
	ribbonBitsPerHash = ribbonValueBits + 1
)

// selectSlots returns the first slot of hash, and a mask of the slots from there on.
func selectSlots(hash keyHash, slotCount int) (start int, mask uint64) {
	return int(uint64(hash>>32) * uint64(slotCount-ribbonWidth+1) >> 32), mixBits(uint64(hash)) | 1
}

func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value, 0x9e3779b97f4a7c15)
	return high ^ low
}

// ribbonBuilder holds the equations, each at the index of its first slot.
type ribbonBuilder struct{ masks []uint64 }

func (b *ribbonBuilder) appendFilter(buffer []byte, hashes []keyHash) []byte {
	lineCount := (len(hashes)*ribbonBitsPerHash/ribbonValueBits+ribbonWidth/4)/ribbonWidth + 1
	masks := slices.Grow(b.masks[:0], lineCount*ribbonWidth)[:lineCount*ribbonWidth]
	clear(masks)
	b.masks = masks
	// Gaussian elimination. An equation that reduces to zero follows from the others.
	for _, hash := range hashes {
		for slot, mask := selectSlots(hash, len(masks)); mask != 0; {
			if masks[slot] == 0 {
				masks[slot] = mask
				break
			}
			mask ^= masks[slot]
			shift := bits.TrailingZeros64(mask)
			slot, mask = slot+shift, mask>>shift
		}
	}
	start := len(buffer)
	buffer = append(buffer, make([]byte, lineCount*filterLineSize)...)
	var words [ribbonValueBits]uint64
	for slot, mask := range slices.Backward(masks) {
		// A slot without an equation takes a pseudo-random value, or every query would match.
		var freeValue uint64
		if mask == 0 {
			freeValue = mixBits(mixBits(uint64(slot + 1)))
		}
		for bit := range words {
			word := words[bit] << 1
			words[bit] = word | (uint64(bits.OnesCount64(word&mask))^freeValue>>bit)&1
		}
		if slot%ribbonWidth == 0 {
			for bit, word := range words {
				binary.LittleEndian.PutUint64(buffer[start+slot/ribbonWidth*filterLineSize+8*bit:], word)
			}
		}
	}
	return buffer
}

func queryRibbonFilter(filter []byte, hash keyHash) bool {
	slot, mask := selectSlots(hash, len(filter)/filterLineSize*ribbonWidth)
	lines, shift := filter[slot/ribbonWidth*filterLineSize:], slot%ribbonWidth
	for bit := range ribbonValueBits {
		word := binary.LittleEndian.Uint64(lines[8*bit:]) >> shift
		if shift > 0 {
			word |= binary.LittleEndian.Uint64(lines[filterLineSize+8*bit:]) << (ribbonWidth - shift)
		}
		if bits.OnesCount64(word&mask)%2 != 0 {
			return false
		}
	}
	return true
}
