package manifest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// A directory is CBOR and a trailer: the CBOR's length (4), the version (1), a checksum of all that (4), and the magic.
const (
	directoryMagic       = "tierkvod"
	directoryTrailerSize = 9 + len(directoryMagic)
)

// ErrNoDirectory is the error for an object of format version 1.
var ErrNoDirectory = errors.New("the object does not end with a directory")

// DirectoryEntry describes one table of an object, so that the object can be read without a manifest.
// Only a manifest tells which of its keys are still visible.
type DirectoryEntry struct {
	Offset     int64         `cbor:"1,keyasint,omitempty"`
	Info       table.Info    `cbor:"2,keyasint"`
	Span       keyspace.Span `cbor:"3,keyasint"`
	WriteTimes WriteTimes    `cbor:"4,keyasint,omitzero"`
}

// EncodeDirectory returns the end of an object whose tables are entries, in order.
func EncodeDirectory(entries []DirectoryEntry) []byte {
	data := codec.Marshal(entries)
	data = append(binary.LittleEndian.AppendUint32(data, uint32(len(data))), version.ObjectDirectory)
	return append(binary.LittleEndian.AppendUint32(data, codec.ComputeChecksum(data)), directoryMagic...)
}

// DecodeDirectory returns the tables of a whole object. They fill it up to the directory.
func DecodeDirectory(object []byte) ([]DirectoryEntry, error) { return DecodeDirectoryAt(object, 0) }

// DecodeDirectoryAt is DecodeDirectory for an object without its first skippedSize bytes.
func DecodeDirectoryAt(object []byte, skippedSize int64) (entries []DirectoryEntry, _ error) {
	if len(object) < directoryTrailerSize || !bytes.HasSuffix(object, []byte(directoryMagic)) {
		return nil, ErrNoDirectory
	}
	end := int64(len(object) - directoryTrailerSize)
	trailer := codec.NewReader(object[end:])
	start, foundVersion := end-int64(trailer.ReadUint32()), trailer.ReadUint8()
	checkedEnd := len(object) - len(trailer.GetRemaining())
	if start < 0 || codec.ComputeChecksum(object[start:checkedEnd]) != trailer.ReadUint32() {
		return nil, fmt.Errorf("%w: the object's directory has a wrong length or checksum", codec.ErrCorrupt)
	}
	if err := version.CheckFormat("the object's directory", int(foundVersion), version.ObjectDirectory); err != nil {
		return nil, err
	}
	if err := codec.Unmarshal(object[start:end], &entries); err != nil {
		return nil, err
	}
	var offset int64
	for _, entry := range entries {
		if entry.Offset != offset || entry.Info.Validate() != nil {
			return nil, fmt.Errorf("%w: directory entry %+v is no table at offset %d", codec.ErrCorrupt, entry, offset)
		}
		offset += entry.Info.Size
	}
	if start += skippedSize; offset != start {
		return nil, fmt.Errorf("%w: the object's tables have %d bytes, expected %d", codec.ErrCorrupt, offset, start)
	}
	return entries, nil
}
