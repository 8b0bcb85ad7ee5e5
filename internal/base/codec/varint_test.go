package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestLongVarintsMatchTheStandardLibrary(t *testing.T) {
	for shift := range 64 {
		for _, value := range []uint64{1<<shift - 1, 1 << shift, 0xa5c3f00f5a3c0ff0 >> shift, ^uint64(0) >> shift} {
			for _, capacity := range []int{1, 8, 9, 32} {
				expected := binary.AppendVarint(binary.AppendUvarint([]byte{7}, value), -int64(value))
				actual := AppendLongVarint(AppendLongUvarint(append(make([]byte, 0, capacity), 7), value), -int64(value))
				if !bytes.Equal(actual, expected) {
					t.Fatalf("%d with capacity %d is encoded as %x, expected %x", value, capacity, actual, expected)
				}
				reader := NewReader(append(actual[1:], make([]byte, capacity)...))
				if first, second := reader.ReadUvarintAndVarint(); first != value || second != -int64(value) || len(reader.GetRemaining()) != capacity {
					t.Fatalf("%x is decoded as %d and %d, expected %d and its negation", actual, first, second, value)
				}
			}
		}
	}
}

func FuzzPairsMatchSingleReads(f *testing.F) {
	for _, length := range []int{0, 127, 128, 1<<14 - 1, 1 << 14} {
		f.Add(AppendBytes(AppendBytes(nil, "key"), make([]byte, length)))
		f.Add(AppendBytes([]byte{0, 0}, make([]byte, length)))
		f.Add(AppendBytes(AppendBytes(nil, make([]byte, length)), "value")[:length+3])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		actual, expected := NewReader(data), NewReader(data)
		first, second := actual.ReadBytesPair()
		isEqual := bytes.Equal(first, expected.ReadBytes()) && bytes.Equal(second, expected.ReadBytes())
		start, end := actual.LocateBytes()
		isEqual = isEqual && bytes.Equal(data[start:end], expected.ReadBytes())
		unsigned, signed := actual.ReadUvarintAndVarint()
		isEqual = isEqual && unsigned == expected.ReadUvarint() && signed == expected.ReadVarint()
		if !isEqual || actual.offset != expected.offset || actual.hasFailed != expected.hasFailed {
			t.Fatalf("the pairs of %x differ from single reads", data)
		}
	})
}
