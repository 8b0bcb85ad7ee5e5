package table

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

const (
	// formatVersion is that of the pages that need version.Cluster6: those with flagDelimiter, and those of a table with a packed block.
	formatVersion = version.Table
	// columnarFormatVersion is that of the other pages of a table that can have columnar blocks.
	columnarFormatVersion = 3
	// rowFormatVersion is that of a table that cannot have columnar blocks.
	rowFormatVersion = 2
)

// The flags of a page.
const (
	// flagPageDirectory marks a root whose intervals map to index pages. It has no filter.
	flagPageDirectory = 1 << iota
	flagRibbonFilter
	flagUnfilteredInterval
	flagNoPrefixes
	// flagIrregularKeys marks a filter that has whole hashes of some keys with a stem. It needs format version 3.
	flagIrregularKeys
	// flagInlineEntries needs format version 3 too.
	flagInlineEntries
	// flagDelimiter marks a page that names its delimiter. It needs format version 4.
	flagDelimiter
)

var errMalformedIndex = fmt.Errorf("%w: malformed table index or filter", codec.ErrCorrupt)

// indexPage is a view of a root or an index page. Parsing one reads only its header.
type indexPage struct {
	isDirectory, hasUnfilteredInterval bool
	boundaries                         boundaryList
	filter                             filter
	inlineGroups                       []byte
}

func (p *indexPage) parsePage(info *Info, data []byte) error {
	reader := codec.NewReader(data)
	found, flags := reader.ReadUint8(), reader.ReadUint8()
	if (found < rowFormatVersion || found > formatVersion) && reader.GetError() == nil {
		return version.CheckFormat("the table", int(found), formatVersion)
	}
	p.isDirectory, p.hasUnfilteredInterval = flags&flagPageDirectory != 0, flags&flagUnfilteredInterval != 0
	if p.isDirectory {
		p.boundaries.readList(&reader, info.GetMetadataOffset(), info.GetRoot().Offset)
		return reader.GetError()
	}
	p.filter.isRibbon, p.filter.headDepth = flags&flagRibbonFilter != 0, int(reader.ReadUint8())
	p.filter.delimiter = defaultDelimiter
	if flags&flagDelimiter != 0 {
		p.filter.delimiter = delimiter(reader.ReadUint8())
	}
	p.filter.omitsPrefixes, p.filter.hasIrregularKeys = flags&flagNoPrefixes != 0, flags&flagIrregularKeys != 0
	blockOffset := reader.ReadUvarint()
	if p.filter.stems, p.inlineGroups = reader.ReadBytes(), nil; flags&flagInlineEntries != 0 {
		p.inlineGroups = reader.ReadBytes()
	}
	p.boundaries.readList(&reader, int64(blockOffset), info.GetMetadataOffset())
	p.filter.lines = reader.GetRemaining()
	if len(p.filter.lines) == 0 || len(p.filter.lines)%filterLineSize != 0 || blockOffset > maxTableSize {
		return errMalformedIndex
	}
	return nil
}

// findBlock returns the block, or for a directory the page, that can hold the probe's key.
func (p *indexPage) findBlock(probe *Probe) (Block, bool, error) {
	passesFilter := p.isDirectory || p.filter.mayContainKey(probe)
	if !passesFilter && !p.hasUnfilteredInterval {
		return Block{}, false, nil
	}
	kind, block, err := p.boundaries.findInterval(probe.key)
	return block, err == nil && (kind == intervalUnfiltered || kind == intervalFiltered && passesFilter), err
}
