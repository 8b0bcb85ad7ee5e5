package codec

import (
	"encoding/binary"
	"fmt"
)

var errTruncated = fmt.Errorf("%w: truncated or malformed field", ErrCorrupt)

// Reader decodes hand-encoded fields. After the first failure every read returns zero, so callers check GetError once.
type Reader struct {
	data []byte
	// offset advances instead of data, since a pointer store needs a write barrier during garbage collection.
	offset    int
	hasFailed bool
}

// NewReader returns a Reader over data. Slices that it returns alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// GetError returns an error that wraps ErrCorrupt if any read failed.
func (r *Reader) GetError() error {
	if r.hasFailed {
		return errTruncated
	}
	return nil
}

// GetRemaining returns the unread bytes, which are none after a failure.
func (r *Reader) GetRemaining() []byte { return r.data[r.offset:] }

// HasMore reports whether unread bytes remain.
func (r *Reader) HasMore() bool { return r.offset < len(r.data) }

// MarkCorrupt fails the Reader, for a field whose value is out of range.
func (r *Reader) MarkCorrupt() { r.offset, r.hasFailed = len(r.data), true }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if !r.HasMore() {
		r.hasFailed = true
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadUint32 reads a little-endian integer.
func (r *Reader) ReadUint32() uint32 {
	if data := r.ReadFixed(4); data != nil {
		return binary.LittleEndian.Uint32(data)
	}
	return 0
}

// ReadUint64 reads a little-endian integer.
func (r *Reader) ReadUint64() uint64 {
	if data := r.ReadFixed(8); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

// ReadUvarint reads what binary.AppendUvarint wrote.
func (r *Reader) ReadUvarint() uint64 {
	offset := r.offset
	if offset < len(r.data) && r.data[offset] < 0x80 {
		r.offset = offset + 1
		return uint64(r.data[offset])
	}
	if offset+1 < len(r.data) && r.data[offset+1] < 0x80 {
		r.offset = offset + 2
		return uint64(r.data[offset]&0x7f) | uint64(r.data[offset+1])<<7
	}
	if remaining := r.GetRemaining(); len(remaining) >= wordSize {
		if value, length := decodeWord(binary.LittleEndian.Uint64(remaining)); length <= wordSize {
			r.offset += length
			return value
		}
	}
	value, length := binary.Uvarint(r.GetRemaining())
	if length <= 0 {
		r.MarkCorrupt()
		return 0
	}
	r.offset += length
	return value
}

// ReadVarint reads what binary.AppendVarint wrote.
func (r *Reader) ReadVarint() int64 {
	return decodeZigzag(r.ReadUvarint())
}

// ReadUvarintAndVarint is ReadUvarint and ReadVarint, but faster for long ones.
func (r *Reader) ReadUvarintAndVarint() (uint64, int64) {
	if remaining := r.GetRemaining(); len(remaining) > 2*wordSize {
		first, firstLength := decodeWord(binary.LittleEndian.Uint64(remaining))
		second, secondLength := decodeWord(binary.LittleEndian.Uint64(remaining[firstLength:]))
		if max(firstLength, secondLength) <= wordSize {
			r.offset += firstLength + secondLength
			return first, decodeZigzag(second)
		}
	}
	return r.ReadUvarint(), r.ReadVarint()
}

// ReadFixed reads length bytes.
func (r *Reader) ReadFixed(length uint64) []byte {
	if length > uint64(len(r.data)-r.offset) {
		r.MarkCorrupt()
		return nil
	}
	start := r.offset
	r.offset += int(length)
	return r.data[start:r.offset:r.offset]
}

// ReadBytes reads what AppendBytes wrote.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadUvarint()) }

// GetOffset returns the number of bytes that were read.
func (r *Reader) GetOffset() int { return r.offset }

// LocateBytes is ReadBytes for data of less than 4 GiB, but returns the offsets of the value.
func (r *Reader) LocateBytes() (start, end uint32) {
	if data, offset := r.data, r.offset; offset+1 < len(data) {
		length, valueOffset := int(data[offset]), offset+1
		if length >= 0x80 {
			length, valueOffset = length&0x7f|int(data[valueOffset])<<7, valueOffset+1
		}
		if length < 1<<14 && valueOffset+length <= len(data) {
			r.offset = valueOffset + length
			return uint32(valueOffset), uint32(r.offset)
		}
	}
	length := len(r.ReadBytes())
	return uint32(r.offset - length), uint32(r.offset)
}

// ReadBytesPair is two calls of ReadBytes, but faster for a short field and one of up to 16 KiB, such as a key and its value.
func (r *Reader) ReadBytesPair() (first, second []byte) {
	data := r.GetRemaining()
	if len(data) == 0 || data[0] >= 0x80 || int(data[0])+3 > len(data) {
		return r.ReadBytes(), r.ReadBytes()
	}
	firstEnd := 1 + int(data[0])
	start, length := firstEnd+1, int(data[firstEnd])
	if length >= 0x80 {
		start, length = start+1, length&0x7f|int(data[start])<<7
	}
	if length >= 1<<14 || start+length > len(data) {
		return r.ReadBytes(), r.ReadBytes()
	}
	r.offset += start + length
	return data[1:firstEnd:firstEnd], data[start : start+length : start+length]
}

// AppendBytes appends the length of value and then value.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}
