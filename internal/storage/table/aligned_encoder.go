package table

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"
)

// Values of a fixed layout repeat bytes of earlier values at the same offsets. An alignedEncoder writes an S2 block
// from those matches alone, twice as fast as a search would (journal/flush-cpu.md).
const (
	// One block in alignedTrialPeriod is encoded both ways, and so is any whose rows differ in size from those of the
	// last trial by more than 1/maxSizeChangeDivisor.
	alignedTrialPeriod   = 64
	maxSizeChangeDivisor = 8
	// A trial accepts up to 1/maxExcessDivisor more bytes than the search gives.
	maxExcessDivisor = 32
	// maxAlignedBlockSize keeps offsets and lengths within 16 bits.
	maxAlignedBlockSize = 1<<16 - 1

	minAlignedRowCount = 4
	rowShapeBits       = 4
	minMatchLength     = 4
	// windowSize bytes are compared at once.
	windowSize         = 64
	shortLiteralLength = 16
)

// The tags and limits of the S2 block format.
const (
	tagShortCopy, tagCopy                                 = 1, 2
	tagLiteralWithByte, tagLiteralWithTwoBytes            = 60 << 2, 61 << 2
	maxShortCopyLength, maxShortCopyOffset, maxCopyLength = 11, 2047, 64
)

// alignedRow is an entry of the open block. Entries with the same shape probably have the same layout.
type alignedRow struct {
	end   uint32
	shape uint8
}

// alignedEncoder compresses the row blocks of a Writer.
type alignedEncoder struct {
	rows    []alignedRow
	trial   alignedTrial
	scratch []byte
}

// alignedTrial is the last block that was encoded both ways. It decides for remainingCount further blocks.
type alignedTrial struct {
	remainingCount     int
	isAlignedPreferred bool
	// The sizes are per row, in 1/256 of a byte.
	entrySize, alignedSize int
}

func isSimilarSize(a, b int) bool { return max(a-b, b-a) <= b/maxSizeChangeDivisor }

// addRow records an entry that ends at offset end of the open block.
func (e *alignedEncoder) addRow(end, keyLength, valueLength int) {
	shape := uint32(keyLength<<16+valueLength) * 0x9e3779b1 >> (32 - rowShapeBits)
	e.rows = append(e.rows, alignedRow{uint32(end), uint8(shape)})
}

// encodeBlock returns the stored form of *block, whose capacity it may raise, in the memory of buffer or in exchange for it.
// isFull is false for the last block of a table, whose first row weighs too much for a trial.
func (e *alignedEncoder) encodeBlock(buffer []byte, block *[]byte, compression Compression, isFull bool) []byte {
	entries, rows, trial := *block, e.rows, &e.trial
	e.rows, trial.remainingCount = rows[:0], trial.remainingCount-1
	entrySize := len(entries) << 8 / len(rows)
	isCovered := trial.remainingCount >= 0 && isSimilarSize(entrySize, trial.entrySize)
	if compression != CompressionFast || len(rows) < minAlignedRowCount || len(entries) > maxAlignedBlockSize ||
		trial.remainingCount >= 0 && !trial.isAlignedPreferred || !isCovered && !isFull {
		return appendBlock(buffer[:0], entries, compression)
	}
	*block = slices.Grow(entries, windowSize)
	aligned := encodeAligned(buffer, *block, rows)
	alignedSize, isSmaller := len(aligned)<<8/len(rows), len(aligned) <= len(entries)
	if isCovered && isSmaller && (isSimilarSize(alignedSize, trial.alignedSize) || !isFull) {
		return aligned
	}
	searched := appendBlock(e.scratch[:0], entries, compression)
	isPreferred := isSmaller && len(aligned) <= len(searched)+len(searched)/maxExcessDivisor
	*trial = alignedTrial{alignedTrialPeriod - 1, isPreferred, entrySize, alignedSize}
	e.scratch = aligned
	return searched
}

// encodeAligned returns a stored block. It compares each row with the last one of its shape, or else with the previous
// one, with their ends aligned. It compares the first row with itself, which finds runs of one byte.
// entries needs windowSize bytes of spare capacity, whose contents do not matter.
func encodeAligned(buffer, entries []byte, rows []alignedRow) []byte {
	output := slices.Grow(buffer[:0], s2.MaxEncodedLen(len(entries))+len(entries)/32+windowSize)
	output = binary.AppendUvarint(append(output, byte(CompressionFast)), uint64(len(entries)))
	length, data := len(output), entries[:len(entries)+windowSize]
	output = output[:cap(output)]
	var lastEnds [1 << rowShapeBits]uint32
	var previousEnd uint32
	literalStart := 0
	for _, row := range rows {
		lastEnd, distance := &lastEnds[row.shape%(1<<rowShapeBits)], 1
		if *lastEnd > 0 {
			distance = int(row.end - *lastEnd)
		} else if previousEnd > 0 {
			distance = int(row.end - previousEnd)
		}
		position, end := max(int(previousEnd), distance), int(row.end)
		*lastEnd, previousEnd = row.end, row.end
		for position+minMatchLength <= end {
			equalBits := compareAt(data, position, distance)
			// Each of startBits begins minMatchLength equal bytes.
			startBits := equalBits & (equalBits >> 1)
			if startBits &= startBits >> 2; startBits == 0 {
				position += windowSize - minMatchLength + 1
				continue
			}
			skipped := bits.TrailingZeros64(startBits)
			start := position + skipped
			if start+minMatchLength > end {
				break
			}
			// The match ends at the first difference after its start.
			matched := bits.TrailingZeros64(^(equalBits | (startBits-1)&^startBits))
			for position += matched; matched == windowSize && position < end; position += matched {
				matched = bits.TrailingZeros64(^compareAt(data, position, distance))
			}
			position = min(position, end)
			if count := start - literalStart; uint(count-1) < shortLiteralLength {
				// A copy of constant size needs no call.
				target := (*[1 + shortLiteralLength]byte)(output[length:])
				target[0], *(*[shortLiteralLength]byte)(target[1:]) = byte((count-1)<<2), [shortLiteralLength]byte(data[literalStart:])
				length += 1 + count
			} else {
				length = putLiteral(output, length, data[literalStart:start])
			}
			length, literalStart = putCopy(output, length, distance, position-start), position
		}
	}
	return output[:putLiteral(output, length, entries[literalStart:])]
}

func compareAt(data []byte, position, distance int) uint64 {
	return compareWindows((*[windowSize]byte)(data[position:position+windowSize]), (*[windowSize]byte)(data[position-distance:position-distance+windowSize]))
}

// putLiteral writes at offset of output, and returns the next offset.
func putLiteral(output []byte, offset int, literal []byte) int {
	switch code := len(literal) - 1; {
	case code < 0:
		return offset
	case code < tagLiteralWithByte>>2:
		output[offset], offset = byte(code<<2), offset+1
	case code < 1<<8:
		output[offset], output[offset+1], offset = tagLiteralWithByte, byte(code), offset+2
	default:
		output[offset], output[offset+1], output[offset+2], offset = tagLiteralWithTwoBytes, byte(code), byte(code>>8), offset+3
	}
	return offset + copy(output[offset:], literal)
}

// putCopy is like putLiteral.
func putCopy(output []byte, offset, distance, length int) int {
	for ; length > 0; length, offset = length-maxCopyLength, offset+3 {
		if uint(length-minMatchLength) <= maxShortCopyLength-minMatchLength && distance <= maxShortCopyOffset {
			binary.LittleEndian.PutUint16(output[offset:], uint16(distance<<8|distance>>8<<5|(length-minMatchLength)<<2|tagShortCopy))
			return offset + 2
		}
		binary.LittleEndian.PutUint32(output[offset:], uint32(distance<<8|(min(length, maxCopyLength)-1)<<2|tagCopy))
	}
	return offset
}
