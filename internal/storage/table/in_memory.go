package table

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// InMemory is the bytes of a whole table. As a BlockSource it copies nothing.
type InMemory []byte

// ReadBlock implements BlockSource.
func (t InMemory) ReadBlock(cursor *Cursor) ([]byte, error) {
	block := cursor.PeekBlock(0).Block
	if block.Offset < 0 || block.Length < 0 || block.Length > int64(len(t))-block.Offset {
		return nil, fmt.Errorf("%w: the block of %d bytes at offset %d is outside the table of %d bytes", codec.ErrCorrupt, block.Length, block.Offset, len(t))
	}
	return block.Slice(t, 0), nil
}

// WrapError implements BlockSource.
func (t InMemory) WrapError(err error) error { return err }

// Release implements BlockSource.
func (t InMemory) Release() {}

// ParseMetadata is ReadMetadata without a copy.
func (t InMemory) ParseMetadata(info Info) (Metadata, error) {
	if err := info.Validate(); err != nil {
		return Metadata{}, err
	}
	return ParseMetadata(info, t[min(info.GetMetadataOffset(), int64(len(t))):])
}

// Verify is VerifyTable without copies.
func (t InMemory) Verify(info Info) error {
	metadata, err := t.ParseMetadata(info)
	if err != nil {
		return err
	}
	return verifyBlocks(metadata, t)
}
