package table

import (
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// A Cursor lists few blocks at first, since most scans stop early, and more with each further search of the index.
const (
	initialBatchLength = 16
	maxBatchLength     = 256
	// pooledBlockCount covers the whole of a small table, whose list then needs no allocation.
	pooledBlockCount = 64
)

// BoundedBlock is a block, with a span that holds all its keys that the Cursor's span holds.
type BoundedBlock struct {
	Block
	Span keyspace.Span
}

// GetBound returns the key of span that none of its keys precedes in the given direction.
// For Reverse, span must have an upper bound.
func GetBound(span keyspace.Span, direction Direction) keyspace.Key {
	if direction == Reverse {
		return span.End
	}
	return span.Start
}

// Cursor is a queue of the blocks that can hold keys of a span, in scan order. It reads index pages as it needs them.
type Cursor struct {
	metadata  Metadata
	span      keyspace.Span
	direction Direction
	blocks    []BoundedBlock
	// pooledBlocks is the memory in which blocks started.
	pooledBlocks []BoundedBlock
	// unlisted is the part of span whose blocks were not yet added to blocks, unless isListed is set.
	unlisted              keyspace.Span
	isListed, isExhausted bool
	batchLength           int
	err                   error
	// mayUseInline is cleared once a block is listed. inlineEntries, unless it is nil, replaces all blocks.
	mayUseInline  bool
	inlineEntries []byte
	isSelected    func(keyspace.Span) bool
}

// NewCursor returns a Cursor before the first block of span. It reads nothing.
func (m *Metadata) NewCursor(span keyspace.Span, direction Direction) *Cursor {
	return &Cursor{
		metadata: *m, span: span, direction: direction,
		unlisted: span, isListed: span.IsEmpty(), batchLength: initialBatchLength,
	}
}

// SetFilter lets the cursor omit the blocks whose keys all lie in spans that isSelected rejects. It precedes the first PeekBlock.
// A block's Span, and so an iterator's bound, then need not hold its keys in rejected spans.
func (c *Cursor) SetFilter(isSelected func(keyspace.Span) bool) { c.isSelected = isSelected }

// PeekBlock returns the block at queueIndex, or nil if the queue ends before it or the index is unreadable.
func (c *Cursor) PeekBlock(queueIndex int) *BoundedBlock {
	for queueIndex >= len(c.blocks) {
		if c.isListed || c.err != nil {
			c.isExhausted = len(c.blocks) == 0
			return nil
		}
		c.err = c.listBlocks()
		c.batchLength = min(4*c.batchLength, maxBatchLength)
	}
	return &c.blocks[queueIndex]
}

// PeekBlocks returns the blocks from queueIndex on that lie end to end, up to the one that completes byteCount bytes.
// The result stays valid until the cursor's iterator is closed.
func (c *Cursor) PeekBlocks(queueIndex int, byteCount int64) BlockList {
	end := queueIndex
	for ; byteCount > 0 && c.PeekBlock(end) != nil; end++ {
		if end > queueIndex {
			pair := BlockList(c.blocks[end-1 : end+1])
			if _, length := pair.GetExtent(); length != pair[0].Length+pair[1].Length {
				break
			}
		}
		byteCount -= c.blocks[end].Length
	}
	if end == queueIndex {
		return nil
	}
	return c.blocks[queueIndex:end:end]
}

// SkipBlocks removes the first blockCount blocks, which the caller has peeked.
func (c *Cursor) SkipBlocks(blockCount int) { c.blocks = c.blocks[blockCount:] }

// IsExhausted reports whether the queue was peeked after its last block had been skipped.
func (c *Cursor) IsExhausted() bool { return c.isExhausted }

// GetError returns the error that made PeekBlock return nil, if any.
func (c *Cursor) GetError() error { return c.err }

var blockListPool bytepool.Sized[BoundedBlock]

// recycleBlocks ends the use of the cursor and of all its results.
func (c *Cursor) recycleBlocks() {
	blockListPool.Recycle(c.pooledBlocks)
	c.blocks, c.pooledBlocks = nil, nil
}

// markListed removes listed, and all that precedes it in scan order, from c.unlisted.
func (c *Cursor) markListed(listed keyspace.Span) {
	if c.direction == Reverse {
		c.isListed = c.isListed || listed.Start <= c.unlisted.Start
		c.unlisted = c.unlisted.Intersect(keyspace.Span{End: listed.Start})
	} else {
		c.unlisted.Start = max(c.unlisted.Start, listed.End)
		c.isListed = c.isListed || c.unlisted.IsEmpty()
	}
}

// listBlocks shortens c.unlisted, and appends the blocks of the part that it removed.
func (c *Cursor) listBlocks() error {
	info := &c.metadata.Info
	root, err := c.metadata.Pages.AcquirePage(info.GetRoot())
	if err != nil {
		return err
	}
	defer root.Release()
	if info.IsVersion1() {
		return c.listVersion1Blocks(root.Data)
	}
	var parsed indexPage
	if err := parsed.parsePage(info, root.Data); err != nil {
		return err
	}
	decoder := intervalDecoders.Get().(*intervalDecoder)
	defer intervalDecoders.Put(decoder)
	if !parsed.isDirectory {
		hasMore, err := c.listPageBlocks(&parsed, decoder)
		c.isListed = c.isListed || !hasMore
		return err
	}
	pages, hasMorePages, err := decoder.selectIntervals(parsed.boundaries, c.unlisted, c.direction, 1)
	if len(pages) == 0 {
		c.isListed = true
		return err
	}
	location := pages[0]
	page, err := c.metadata.Pages.AcquirePage(location.Block)
	if err != nil {
		return err
	}
	defer page.Release()
	if err := parsed.parsePage(info, page.Data); err != nil {
		return err
	}
	if parsed.isDirectory {
		return errMalformedIndex
	}
	hasMore, err := c.listPageBlocks(&parsed, decoder)
	if !hasMore {
		c.markListed(location.Span)
		c.isListed = c.isListed || !hasMorePages
	}
	return err
}

// listPageBlocks appends a batch of the page's blocks, and reports whether the page has more.
func (c *Cursor) listPageBlocks(page *indexPage, decoder *intervalDecoder) (hasMore bool, err error) {
	if c.mayUseInline && len(page.inlineGroups) > 0 {
		if c.inlineEntries, err = findInlineEntries(page.inlineGroups, c.span); c.inlineEntries != nil || err != nil {
			c.isListed = true
			return false, err
		}
	}
	span := c.unlisted
	filteredSpan, passesFilter := page.filter.narrowSpan(span)
	if !passesFilter && !page.hasUnfilteredInterval {
		return false, nil
	}
	intervals, hasMore, err := decoder.selectIntervals(page.boundaries, span, c.direction, c.batchLength)
	for _, listed := range intervals {
		c.markListed(listed.Span)
		bounds := listed.Span.Intersect(span)
		if listed.kind == intervalFiltered {
			if bounds = bounds.Intersect(filteredSpan); !passesFilter || bounds.IsEmpty() {
				continue
			}
		}
		if c.isSelected != nil && !c.isSelected(bounds) {
			continue
		}
		if last := len(c.blocks) - 1; last >= 0 && c.blocks[last].Block == listed.Block {
			c.blocks[last].Span = c.blocks[last].Span.Enclose(bounds)
		} else {
			if c.blocks == nil {
				c.pooledBlocks = blockListPool.Take(pooledBlockCount)[:pooledBlockCount]
				c.blocks = c.pooledBlocks[:0]
			}
			c.blocks, c.mayUseInline = append(c.blocks, BoundedBlock{listed.Block, bounds}), false
		}
	}
	return hasMore, err
}

// interval is a decoded interval that is no gap. Its bounds are adjacent in intervalDecoder.keys.
type interval struct {
	BoundedBlock
	kind                        intervalKind
	keyStart, keyMiddle, keyEnd int
}

// intervalDecoder is the scratch memory for decoding a boundary list.
type intervalDecoder struct {
	keys      []byte
	intervals []interval
}

var intervalDecoders = sync.Pool{New: func() any { return new(intervalDecoder) }}

// selectIntervals returns, in scan order, the intervals of the first blockCount blocks that overlap span,
// and whether further ones do. The slice is valid until the next call.
func (d *intervalDecoder) selectIntervals(
	list boundaryList, span keyspace.Span, direction Direction, blockCount int,
) (selected []interval, hasMore bool, err error) {
	if err := d.decodeIntervals(list, span, direction, blockCount); err != nil || len(d.intervals) == 0 {
		return nil, false, err
	}
	if selected = d.intervals; direction == Reverse {
		slices.Reverse(selected)
	}
	for i := 1; i < len(selected); i++ {
		if selected[i].Block != selected[i-1].Block {
			if blockCount--; blockCount == 0 {
				selected = selected[:i]
			}
		}
	}
	// All bounds share one allocation.
	first, last := &selected[0], &selected[len(selected)-1]
	start := min(first.keyStart, last.keyStart)
	keys := keyspace.Key(d.keys[start:max(first.keyEnd, last.keyEnd)])
	for i := range selected {
		s := &selected[i]
		s.Span.Start, s.Span.End = keys[s.keyStart-start:s.keyMiddle-start], keys[s.keyMiddle-start:s.keyEnd-start]
	}
	return selected, len(selected) < len(d.intervals), nil
}

// decodeIntervals decodes the intervals that overlap span, without their Span. For Forward it stops at the first
// one beyond blockCount blocks.
func (d *intervalDecoder) decodeIntervals(
	list boundaryList, span keyspace.Span, direction Direction, blockCount int,
) error {
	d.keys, d.intervals = d.keys[:0], d.intervals[:0]
	reader := seekRestart(&list, span.Start)
	// open is the interval that the next boundary ends. Its start is the last key of d.keys.
	var open interval
	for reader.readBoundary() {
		open.keyMiddle = len(d.keys)
		d.keys = append(append(d.keys, d.keys[open.keyStart:][:reader.sharedLength]...), reader.suffix...)
		open.keyEnd = len(d.keys)
		key := d.keys[open.keyMiddle:]
		if open.kind != intervalGap && string(key) <= string(d.keys[open.keyStart:open.keyMiddle]) {
			return errMalformedIndex
		}
		isLast := span.End != "" && string(key) >= string(span.End)
		if open.kind != intervalGap && string(key) > string(span.Start) {
			if count := len(d.intervals); direction == Forward && count > 0 && d.intervals[count-1].Block != open.Block {
				blockCount--
			}
			d.intervals = append(d.intervals, open)
		} else if len(d.intervals) == 0 {
			d.keys, open.keyMiddle = append(d.keys[:0], key...), 0
		}
		if isLast || blockCount == 0 {
			break
		}
		open.keyStart, open.kind, open.Block = open.keyMiddle, reader.kind, reader.block
	}
	return reader.GetError()
}
