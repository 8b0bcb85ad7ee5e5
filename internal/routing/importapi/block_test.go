package importapi

import (
	"bytes"
	"testing"
)

func FuzzRowReader(f *testing.F) {
	f.Add([]byte("\x00\x02ab\x01v\x01\x01c\x00"))
	f.Add([]byte("\x00\x01b\x00\x00\x01a\x00"))
	f.Add([]byte("\x05\x01b\x00"))
	f.Fuzz(func(t *testing.T, rows []byte) {
		blocks := [][]byte{getEncoder().EncodeAll(rows, nil), rows}
		var lastKey []byte
		for reader := NewRowReader(len(blocks), func(index int) ([]byte, error) { return blocks[index], nil }); reader.Next(); {
			key, _, _ := reader.GetEntry()
			if bytes.Compare(key, lastKey) <= 0 {
				t.Fatalf("key %q follows %q", key, lastKey)
			}
			lastKey = bytes.Clone(key)
		}
	})
}
