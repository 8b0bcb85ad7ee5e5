package overflow

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

// An object is a series of pages, each with its own checksum. A damaged transfer is therefore repeated here, before the table's own checksums
// would take it for a corrupt replica.
const (
	formatVersion = version.Overflow
	checksumSize  = 4
	headerSize    = checksumSize + 1
	payloadSize   = 4096
	pageSize      = headerSize + payloadSize
)

func countPages(byteCount int64) int64 { return (byteCount + payloadSize - 1) / payloadSize }

// encodePages pads the last page with zeros, so that a reader need not know the size of the file.
func encodePages(data []byte) []byte {
	pages := make([]byte, countPages(int64(len(data)))*pageSize)
	for page := range slices.Chunk(pages, pageSize) {
		page[checksumSize] = formatVersion
		data = data[copy(page[headerSize:], data):]
		binary.LittleEndian.PutUint32(page, codec.ComputeChecksum(page[checksumSize:]))
	}
	return pages
}

// findPages returns the extent of the object that holds length bytes from offset of the file.
func findPages(offset, length int64) (objectOffset, objectLength int64) {
	objectOffset = offset / payloadSize * pageSize
	return objectOffset, countPages(offset+length)*pageSize - objectOffset
}

// decodePages fills buffer with the payload of pages, without its first skipCount bytes.
func decodePages(buffer, pages []byte, skipCount int64) error {
	for page := range slices.Chunk(pages, pageSize) {
		if int64(len(page)) < headerSize+skipCount || binary.LittleEndian.Uint32(page) != codec.ComputeChecksum(page[checksumSize:]) {
			return fmt.Errorf("%w: an overflow page of %d bytes fails its checksum", codec.ErrCorrupt, len(page))
		}
		if err := version.CheckFormat("an overflow page", int(page[checksumSize]), formatVersion); err != nil {
			return err
		}
		buffer, skipCount = buffer[copy(buffer, page[headerSize+skipCount:]):], 0
	}
	if len(buffer) > 0 {
		return fmt.Errorf("%w: %d bytes of overflow pages lack %d bytes of the read", codec.ErrCorrupt, len(pages), len(buffer))
	}
	return nil
}
