package blockcache

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

// A record is a header and a value. The header holds, little-endian:
//
//	version (1), key object (24), key offset (8), value length (4), value checksum (4), checksum of the preceding fields (4), removed flag (1)
//
// The flag is outside the checksum, so that a one-byte write removes a record.
const (
	formatVersion = version.Cache
	headerSize    = 46
	flagOffset    = headerSize - 1
	maxValueSize  = 1 << 30
)

// Key names an extent by its object and its start. Objects never change, so a key has one value for ever and needs no invalidation.
type Key struct {
	Object [24]byte `cbor:"1,keyasint"`
	Offset int64    `cbor:"2,keyasint"`
}

// CompareKeys orders keys by object and then by offset.
func CompareKeys(a, b Key) int {
	return cmp.Or(bytes.Compare(a.Object[:], b.Object[:]), cmp.Compare(a.Offset, b.Offset))
}

type recordHeader struct {
	key           Key
	valueLength   uint32
	valueChecksum uint32
	isRemoved     bool
}

// encodeRecord reuses the memory of buffer.
func encodeRecord(buffer []byte, key Key, value []byte) []byte {
	record := append(buffer[:0], formatVersion)
	record = append(record, key.Object[:]...)
	record = binary.LittleEndian.AppendUint64(record, uint64(key.Offset))
	record = binary.LittleEndian.AppendUint32(record, uint32(len(value)))
	record = binary.LittleEndian.AppendUint32(record, codec.ComputeChecksum(value))
	record = binary.LittleEndian.AppendUint32(record, codec.ComputeChecksum(record))
	return append(append(record, 0), value...)
}

func decodeHeader(data []byte) (recordHeader, error) {
	var header recordHeader
	reader := codec.NewReader(data)
	foundVersion := reader.ReadUint8()
	copy(header.key.Object[:], reader.ReadFixed(uint64(len(header.key.Object))))
	header.key.Offset = int64(reader.ReadUint64())
	header.valueLength, header.valueChecksum = reader.ReadUint32(), reader.ReadUint32()
	checksum := reader.ReadUint32()
	header.isRemoved = reader.ReadUint8() != 0
	if reader.GetError() != nil || foundVersion != formatVersion || checksum != codec.ComputeChecksum(data[:flagOffset-4]) {
		return header, fmt.Errorf("%w: cache record header", codec.ErrCorrupt)
	}
	return header, nil
}

// decodeRecord returns the value of a record that must have the given key.
func decodeRecord(key Key, record []byte) ([]byte, error) {
	header, err := decodeHeader(record)
	if err != nil {
		return nil, err
	}
	value := record[headerSize:]
	if header.key != key || len(value) != int(header.valueLength) || codec.ComputeChecksum(value) != header.valueChecksum {
		return nil, fmt.Errorf("%w: cache record value", codec.ErrCorrupt)
	}
	return value, nil
}
