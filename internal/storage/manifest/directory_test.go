package manifest

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

var testDirectory = []DirectoryEntry{
	{Info: table.Info{Size: 10, MetadataSize: 5}, Span: keyspace.Span{Start: "a", End: "\xff"}},
	{Offset: 10, Info: table.Info{Size: 20, MetadataSize: 5, RootSize: 5}, WriteTimes: WriteTimes{3, 4}},
}

const testTablesSize = 30

func encodeTestObject() []byte {
	return append(make([]byte, testTablesSize), EncodeDirectory(testDirectory)...)
}

func TestDirectoryDetectsEveryBitFlipAndTruncation(t *testing.T) {
	object := encodeTestObject()
	if entries, err := DecodeDirectory(object); err != nil || !slices.Equal(entries, testDirectory) {
		t.Fatalf("decoded %+v, %v", entries, err)
	}
	for bit := 8 * testTablesSize; bit < 8*len(object); bit++ {
		damaged := bytes.Clone(object)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, data := range [][]byte{damaged, object[:bit/8], object[1:]} {
			if _, err := DecodeDirectory(data); err == nil {
				t.Fatalf("bit %d, length %d: the directory was accepted", bit, len(data))
			}
		}
	}
}

func FuzzDecodeDirectory(f *testing.F) {
	f.Add(encodeTestObject())
	f.Fuzz(func(t *testing.T, object []byte) {
		// A valid checksum lets the input reach the parser.
		if end := len(object) - len(directoryMagic) - 4; end >= testTablesSize {
			binary.LittleEndian.PutUint32(object[end:], codec.ComputeChecksum(object[testTablesSize:end]))
		}
		entries, _ := DecodeDirectory(object)
		for _, entry := range entries {
			if entry.Offset < 0 || entry.Offset+entry.Info.Size > int64(len(object)) {
				t.Fatalf("entry %+v is outside the object of %d bytes", entry, len(object))
			}
		}
	})
}
