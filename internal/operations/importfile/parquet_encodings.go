package importfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// maxPreallocatedCount bounds the memory that a corrupt count takes.
const maxPreallocatedCount = 1 << 20

// legacyDictionary names the dictionary encodings in files of version 1.
const legacyDictionary = format.PlainDictionary //nolint:staticcheck // Writers still use it.

var errShortPage = errors.New("it has fewer values than its header counts")

// bitCounts has the sizes of the physical types. Type.Length gives 8 for an INT32 with the annotation INT(8).
var bitCounts = map[parquet.Kind]int{parquet.Boolean: 1, parquet.Int32: 32, parquet.Float: 32, parquet.Int64: 64, parquet.Double: 64, parquet.Int96: 96}

// valueList is the content of a page.
type valueList struct {
	count    int
	getValue func(index int) parquet.Value
}

var booleans = valueList{2, func(index int) parquet.Value { return parquet.BooleanValue(index == 1) }}

// decodeValues fails unless data has count values. The result may alias data.
func decodeValues(columnType parquet.Type, encoding format.Encoding, data []byte, count int, dictionary valueList) (valueList, error) {
	switch kind := columnType.Kind(); {
	case encoding == legacyDictionary || encoding == format.RLEDictionary:
		if len(data) == 0 {
			return valueList{}, errShortPage
		}
		return decodeIndexes(data[1:], int(data[0]), count, dictionary)
	case encoding == format.RLE && kind == parquet.Boolean:
		runs, _, err := cutRuns(data)
		if err != nil {
			return valueList{}, err
		}
		return decodeIndexes(runs, 1, count, booleans)
	case encoding == format.DeltaBinaryPacked && (kind == parquet.Int32 || kind == parquet.Int64):
		numbers, _, err := decodeDeltas(data, count)
		if kind == parquet.Int32 {
			return valueList{count, func(index int) parquet.Value { return parquet.Int32Value(int32(numbers[index])) }}, err
		}
		return valueList{count, func(index int) parquet.Value { return parquet.Int64Value(numbers[index]) }}, err
	case (encoding == format.DeltaLengthByteArray || encoding == format.DeltaByteArray) && (kind == parquet.ByteArray || kind == parquet.FixedLenByteArray):
		return decodeDeltaBytes(columnType, encoding == format.DeltaByteArray, data, count)
	case encoding == format.Plain || encoding == format.ByteStreamSplit:
		return decodePlain(columnType, encoding, data, count)
	}
	return valueList{}, fmt.Errorf("the encoding %s is unsupported for %s", encoding, columnType.Kind())
}

func decodePlain(columnType parquet.Type, encoding format.Encoding, data []byte, count int) (valueList, error) {
	var offsets []uint32
	bitCount := bitCounts[columnType.Kind()]
	if columnType.Kind() == parquet.FixedLenByteArray {
		bitCount = 8 * columnType.Length()
	}
	if columnType.Kind() == parquet.ByteArray {
		offsets = make([]uint32, 0, min(max(count, 0), maxPreallocatedCount)+1)
	} else if encoding == format.Plain {
		// fastparquet pads a page. Split streams have no padding, since their offsets depend on the count.
		data = data[:min(len(data), (max(count, 0)*bitCount+7)/8)]
	}
	values, err := columnType.Decode(columnType.NewValues(make([]byte, 0, len(data)), offsets), data, parquet.LookupEncoding(encoding))
	if err != nil {
		return valueList{}, err
	}
	content, offsets := values.Data()
	foundCount := len(offsets) - 1
	if bitCount > 0 {
		foundCount = 8 * len(content) / bitCount
	}
	if count < 0 || foundCount < count || foundCount > count && encoding != format.Plain {
		return valueList{}, fmt.Errorf("it has %d values, and its header counts %d", foundCount, count)
	} else if columnType.Kind() == parquet.ByteArray {
		return valueList{count, func(index int) parquet.Value { return parquet.ByteArrayValue(content[offsets[index]:offsets[index+1]]) }}, nil
	}
	list := columnType.NewDictionary(0, count, values)
	return valueList{count, func(index int) parquet.Value { return list.Index(int32(index)) }}, nil
}

func decodeIndexes(runs []byte, width, count int, dictionary valueList) (valueList, error) {
	indexes, err := decodeRuns(runs, width, count, dictionary.count)
	return valueList{count, func(index int) parquet.Value { return dictionary.getValue(int(indexes[index])) }}, err
}

// cutRuns separates runs that follow their length from the rest of data.
func cutRuns(data []byte) (runs, rest []byte, _ error) {
	if len(data) < 4 || int(binary.LittleEndian.Uint32(data)) > len(data)-4 {
		return nil, nil, errShortPage
	}
	end := 4 + int(binary.LittleEndian.Uint32(data))
	return data[4:end], data[end:], nil
}

// bitReader returns zeros past the end of data, and then sets isShort.
type bitReader struct {
	data      []byte
	bitOffset int
	isShort   bool
}

// readBits takes a width of up to 64, and starts at a byte's lowest bit.
func (r *bitReader) readBits(width int) (number uint64) {
	if r.bitOffset+width > 8*len(r.data) {
		r.isShort = true
		return 0
	}
	if rest := r.getRest(); width <= 56 && len(rest) >= 8 {
		number = binary.LittleEndian.Uint64(rest) >> (r.bitOffset % 8) & (1<<width - 1)
		r.bitOffset += width
		return number
	}
	for doneCount := 0; doneCount < width; {
		count := min(8-r.bitOffset%8, width-doneCount)
		number |= uint64(r.data[r.bitOffset/8]>>(r.bitOffset%8)) & (1<<count - 1) << doneCount
		doneCount, r.bitOffset = doneCount+count, r.bitOffset+count
	}
	return number
}

func (r *bitReader) getRest() []byte { return r.data[min(r.bitOffset/8, len(r.data)):] }

func (r *bitReader) readUvarint() uint64 {
	number, size := binary.Uvarint(r.getRest())
	r.bitOffset, r.isShort = r.bitOffset+8*max(size, 0), r.isShort || size <= 0
	return number
}

func (r *bitReader) readVarint() int64 {
	zigzag := r.readUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// decodeRuns reads count numbers below limit in the RLE/bit-packing hybrid encoding.
func decodeRuns(data []byte, width, count, limit int) (numbers []uint32, _ error) {
	if width > 32 {
		return nil, fmt.Errorf("its indexes have %d bits", width)
	}
	numbers = make([]uint32, 0, min(count, maxPreallocatedCount))
	for input := (bitReader{data: data}); len(numbers) < count; {
		// Some writers omit the runs of width 0.
		runLength, isPacked, number := uint64(count), false, uint64(0)
		if width > 0 {
			header := input.readUvarint()
			runLength, isPacked = min(header>>1, math.MaxInt32), header&1 == 1
		}
		if isPacked {
			runLength *= 8
		} else {
			number = input.readBits((width + 7) / 8 * 8)
		}
		for range min(runLength, uint64(count-len(numbers))) {
			if isPacked {
				number = input.readBits(width)
			}
			if input.isShort {
				break
			} else if number >= uint64(limit) {
				return nil, fmt.Errorf("it has the index or level %d, expected one below %d", number, limit)
			}
			numbers = append(numbers, uint32(number))
		}
		if input.isShort {
			return nil, errShortPage
		}
	}
	return numbers, nil
}

// decodeDeltas reads DELTA_BINARY_PACKED with 64 bits, since DuckDB gives the deltas of 32-bit numbers up to 33.
// The low 32 bits of each result are also right for the writers whose deltas wrap around.
func decodeDeltas(data []byte, count int) (numbers []int64, rest []byte, _ error) {
	const maxBlockLength = 1 << 20
	input := bitReader{data: data}
	blockLength, miniblockCount, totalCount, number := input.readUvarint(), input.readUvarint(), input.readUvarint(), input.readVarint()
	if input.isShort || count < 0 || totalCount != uint64(count) {
		return nil, nil, fmt.Errorf("it has %d values, and its header counts %d", totalCount, count)
	} else if blockLength > maxBlockLength || miniblockCount == 0 || miniblockCount > blockLength || blockLength%(8*miniblockCount) != 0 {
		return nil, nil, fmt.Errorf("it has blocks of %d deltas in %d miniblocks", blockLength, miniblockCount)
	}
	miniblockLength := int(blockLength / miniblockCount)
	for numbers = append(make([]int64, 0, min(count, maxPreallocatedCount)), number); len(numbers) < count; {
		minDelta, widths := input.readVarint(), input.getRest()
		if input.bitOffset += 8 * int(miniblockCount); input.isShort || len(widths) < int(miniblockCount) {
			return nil, nil, errShortPage
		}
		// The widths of the miniblocks after the last value are arbitrary.
		for index := 0; index < int(miniblockCount) && len(numbers) < count; index++ {
			width := int(widths[index])
			if width > 64 {
				return nil, nil, fmt.Errorf("its deltas have %d bits", width)
			}
			endOffset := input.bitOffset + width*miniblockLength
			for range min(miniblockLength, count-len(numbers)) {
				number += minDelta + int64(input.readBits(width))
				numbers = append(numbers, number)
			}
			if input.bitOffset = endOffset; input.isShort {
				return nil, nil, errShortPage
			}
		}
	}
	return numbers[:count], input.getRest(), nil
}

// decodeDeltaBytes reads DELTA_BYTE_ARRAY if hasPrefixes is set, and otherwise DELTA_LENGTH_BYTE_ARRAY.
func decodeDeltaBytes(columnType parquet.Type, hasPrefixes bool, data []byte, count int) (_ valueList, err error) {
	var prefixLengths, lengths []int64
	if hasPrefixes {
		prefixLengths, data, err = decodeDeltas(data, count)
	}
	if err == nil {
		lengths, data, err = decodeDeltas(data, count)
	}
	if err != nil {
		return valueList{}, err
	}
	content, offsets, previous := make([]byte, 0, len(data)), make([]int, 1, count+1), []byte(nil)
	for index := range lengths {
		length, prefixLength := int(int32(lengths[index])), 0
		if hasPrefixes {
			prefixLength = int(int32(prefixLengths[index]))
		}
		if length < 0 || length > len(data) || prefixLength < 0 || prefixLength > len(previous) || len(content) > math.MaxInt32 ||
			columnType.Kind() == parquet.FixedLenByteArray && prefixLength+length != columnType.Length() {
			return valueList{}, fmt.Errorf("value %d has the invalid length %d after a prefix of %d", index+1, length, prefixLength)
		}
		content, data = append(append(content, previous[:prefixLength]...), data[:length]...), data[length:]
		previous, offsets = content[offsets[index]:], append(offsets, len(content))
	}
	return valueList{count, func(index int) parquet.Value { return parquet.ByteArrayValue(content[offsets[index]:offsets[index+1]]) }}, nil
}
