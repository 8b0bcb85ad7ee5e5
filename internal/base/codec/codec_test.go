package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"
)

func TestMarshalKeepsKeysThatAreNotUTF8(t *testing.T) {
	type record struct{ Key string }
	var decoded record
	if err := Unmarshal(Marshal(record{Key: "\xff\x00"}), &decoded); err != nil || decoded.Key != "\xff\x00" {
		t.Fatalf("got %q, %v", decoded.Key, err)
	}
	if err := Unmarshal([]byte{0xff}, &decoded); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v, expected ErrCorrupt", err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("value"), int64(-7), uint16(3))
	f.Add([]byte{}, int64(1<<62), uint16(0))
	f.Fuzz(func(t *testing.T, value []byte, number int64, cutLength uint16) {
		data := binary.LittleEndian.AppendUint64(binary.AppendVarint(AppendBytes(nil, value), number), uint64(number))
		reader := NewReader(data[:len(data)-int(cutLength)%len(data)])
		isEqual := bytes.Equal(reader.ReadBytes(), value) && reader.ReadVarint() == number && reader.ReadUint64() == uint64(number)
		reader.ReadFixed(uint64(len(reader.GetRemaining())))
		if isWhole := int(cutLength)%len(data) == 0; isWhole != (isEqual && reader.GetError() == nil) {
			t.Fatalf("input is whole: %t; fields are equal: %t; error: %v", isWhole, isEqual, reader.GetError())
		}
	})
}

func FuzzReadUvarint(f *testing.F) {
	for bitCount := range 65 {
		encoded := binary.AppendUvarint(nil, 0xd1b54a32d192ed03>>(64-bitCount))
		f.Add(encoded)
		f.Add(append(encoded, bytes.Repeat([]byte{0xff}, 8)...))
	}
	f.Add(bytes.Repeat([]byte{0x80}, 12))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, length := binary.Uvarint(data)
		reader := NewReader(data)
		actual := reader.ReadUvarint()
		if actual != expected || (reader.GetError() == nil) != (length > 0) || length > 0 && len(reader.GetRemaining()) != len(data)-length {
			t.Fatalf("read %d and left %d bytes, expected %d with length %d", actual, len(reader.GetRemaining()), expected, length)
		}
	})
}
