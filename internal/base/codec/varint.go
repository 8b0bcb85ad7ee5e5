package codec

import (
	"encoding/binary"
	"math/bits"
)

// Varints of up to wordSize bytes are converted in one word, without a loop or a branch on their length.
const (
	wordSize         = 8
	continuationBits = 0x8080808080808080
)

// decodeWord returns the varint at the start of word. Its length is wordSize+1 if it does not end there.
func decodeWord(word uint64) (value uint64, length int) {
	endBits := ^word & continuationBits
	word &= (endBits ^ (endBits - 1)) &^ continuationBits
	word -= word & 0x7f007f007f007f00 >> 1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word>>32<<28, bits.TrailingZeros64(endBits)/8 + 1
}

func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

// AppendLongUvarint is binary.AppendUvarint, but faster from three bytes on. It may overwrite up to eight bytes of unused capacity.
func AppendLongUvarint(buffer []byte, value uint64) []byte {
	if value >= 1<<(7*wordSize) || cap(buffer)-len(buffer) < wordSize {
		return binary.AppendUvarint(buffer, value)
	}
	lastIndex := (bits.Len64(value|1) - 1) * 37 >> 8 // divides by 7
	word := value&0x000000000fffffff | value>>28<<32
	word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
	word += word & 0x3f803f803f803f80
	binary.LittleEndian.PutUint64(buffer[len(buffer):cap(buffer)], word|continuationBits&(1<<(8*lastIndex&63)-1))
	return buffer[:len(buffer)+lastIndex+1]
}

// AppendLongVarint is binary.AppendVarint in the manner of AppendLongUvarint.
func AppendLongVarint(buffer []byte, value int64) []byte {
	return AppendLongUvarint(buffer, uint64(value<<1^value>>63))
}

// GetUvarintSize returns the number of bytes that binary.AppendUvarint appends.
func GetUvarintSize(value uint64) int { return (bits.Len64(value|1)-1)*37>>8 + 1 }

// GetVarintSize returns the number of bytes that binary.AppendVarint appends.
func GetVarintSize(value int64) int { return GetUvarintSize(uint64(value<<1 ^ value>>63)) }
