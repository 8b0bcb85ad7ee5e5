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
