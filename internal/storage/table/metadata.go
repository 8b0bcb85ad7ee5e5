package table

import (
	"errors"
	"fmt"
	"io"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/storage/pagecache"
)

// Info locates and authenticates a table's root. The table has no footer: whoever refers to it stores its Info.
// The root has each page's checksum, and a page each block's, so bytes of any other table or offset are rejected.
type Info struct {
	// Size is the length of the whole table; the last MetadataSize bytes are the index pages and then the root.
	Size         int64 `cbor:"1,keyasint"`
	MetadataSize int64 `cbor:"2,keyasint"`
	// Checksum covers the root.
	Checksum uint32 `cbor:"3,keyasint"`
	// RootSize is 0 in format version 1, whose root is all of the metadata.
	RootSize   uint32 `cbor:"5,keyasint,omitempty"`
	EntryCount int64  `cbor:"4,keyasint"`
}

// IsVersion1 reports whether the table has format version 1, whose metadata can only be read whole.
func (info Info) IsVersion1() bool { return info.RootSize == 0 }

// GetMetadataOffset returns the offset of the metadata in the table, which is also the length of the data blocks.
func (info Info) GetMetadataOffset() int64 { return info.Size - info.MetadataSize }

// GetRoot returns the page at which every lookup starts.
func (info Info) GetRoot() Block {
	length := int64(info.RootSize)
	if info.IsVersion1() {
		length = info.MetadataSize
	}
	return Block{Offset: info.Size - length, Length: length, Checksum: info.Checksum}
}

// Validate returns an error that wraps codec.ErrCorrupt if no table can have these sizes.
func (info Info) Validate() error {
	if info.MetadataSize < max(1, int64(info.RootSize)) || info.MetadataSize > info.Size || info.Size > maxTableSize {
		return fmt.Errorf("%w: table size %d with metadata size %d and root size %d",
			codec.ErrCorrupt, info.Size, info.MetadataSize, info.RootSize)
	}
	return nil
}

// PageSource supplies the root and the index pages of one table.
type PageSource interface {
	// AcquirePage returns bytes that page.Verify has accepted. The caller releases them.
	AcquirePage(page Block) (pagecache.Page, error)
}

// Metadata searches a table's index and filter. It holds no page between calls.
type Metadata struct {
	Info  Info
	Pages PageSource
}

// loadedPages is the PageSource of metadata that is verified and in memory. data starts at offset in the table.
type loadedPages struct {
	data   []byte
	offset int64
}

func (p *loadedPages) AcquirePage(page Block) (pagecache.Page, error) {
	return pagecache.Page{Data: page.Slice(p.data, p.offset)}, nil
}

// ParseMetadata verifies the last info.MetadataSize bytes of a table. The result aliases data.
func ParseMetadata(info Info, data []byte) (Metadata, error) {
	if err := info.Validate(); err != nil {
		return Metadata{}, err
	}
	if int64(len(data)) != info.MetadataSize {
		return Metadata{}, fmt.Errorf("%w: table metadata has %d bytes, expected %d",
			codec.ErrCorrupt, len(data), info.MetadataSize)
	}
	offset := info.GetMetadataOffset()
	root := info.GetRoot().Slice(data, offset)
	if err := info.GetRoot().Verify(root); err != nil {
		return Metadata{}, err
	}
	if err := VisitPages(info, root, func(page Block) error { return page.Verify(page.Slice(data, offset)) }); err != nil {
		return Metadata{}, err
	}
	return Metadata{Info: info, Pages: &loadedPages{data, offset}}, nil
}

// VisitPages calls visit for each index page below root, until the first error.
func VisitPages(info Info, root []byte, visit func(page Block) error) error {
	if info.IsVersion1() {
		_, err := parseVersion1Index(&info, root)
		return err
	}
	var parsed indexPage
	if err := parsed.parsePage(&info, root); err != nil || !parsed.isDirectory {
		return err
	}
	reader := parsed.boundaries.newReader()
	for reader.readBoundary() {
		if reader.kind == intervalGap {
			continue
		}
		if err := visit(reader.block); err != nil {
			return err
		}
	}
	return reader.GetError()
}

// ReadMetadata reads and verifies all metadata of the table that starts at offset 0 of reader.
func ReadMetadata(info Info, reader io.ReaderAt) (Metadata, error) {
	if err := info.Validate(); err != nil {
		return Metadata{}, err
	}
	data := make([]byte, info.MetadataSize)
	if err := ReadExtent(reader, data, info.GetMetadataOffset()); err != nil {
		return Metadata{}, err
	}
	return ParseMetadata(info, data)
}

// ReadExtent fills buffer from offset of reader. A truncated source gives an error that wraps codec.ErrCorrupt.
func ReadExtent(reader io.ReaderAt, buffer []byte, offset int64) error {
	length, err := reader.ReadAt(buffer, offset)
	if length == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: read %d of %d table bytes at offset %d", codec.ErrCorrupt, length, len(buffer), offset)
	}
	return err
}

// FindBlock returns the only block that can hold the probe's key, or false if the table has no entry for it.
// It acquires the root and at most one index page.
func (m *Metadata) FindBlock(probe *Probe) (Block, bool, error) {
	block, isFound, isPage, err := m.searchPage(m.Info.GetRoot(), probe)
	if isFound && isPage {
		if block, isFound, isPage, err = m.searchPage(block, probe); isPage {
			return Block{}, false, errMalformedIndex
		}
	}
	return block, isFound, err
}

func (m *Metadata) searchPage(location Block, probe *Probe) (block Block, isFound, isPage bool, err error) {
	page, err := m.Pages.AcquirePage(location)
	if err != nil {
		return Block{}, false, false, err
	}
	defer page.Release()
	var parsed indexPage
	if m.Info.IsVersion1() {
		block, isFound, err = findVersion1Block(&m.Info, page.Data, probe)
	} else if err = parsed.parsePage(&m.Info, page.Data); err == nil {
		block, isFound, err = parsed.findBlock(probe)
	}
	return block, isFound, parsed.isDirectory, err
}
