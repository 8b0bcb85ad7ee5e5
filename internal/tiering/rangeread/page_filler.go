package rangeread

import (
	"bytes"
	"errors"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/columnar"
	"github.com/curlew-grid/tierkv/internal/base/scanpage"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// pageFiller moves the entries of one iterator into a page.
type pageFiller struct {
	*pageReader
	page scanpage.Builder
	// lastKey is the key of the last entry that the page covers, which may be a tombstone.
	lastKey []byte
	// visitCount excludes the entries of exported blocks, of which the last had lastBlockSize decoded bytes.
	visitCount, lastBlockSize int
}

// readEntries is readPage for entries, which it closes. The page ends early before an entry for which there is no
// memory, or if it starts with many tombstones and shouldStop, unless it is nil, accepts the last of them.
func (r *pageReader) readEntries(entries table.Iterator, shouldStop func(key []byte) bool) (page, lastKey []byte, err error) {
	defer table.Close(entries)
	filler := pageFiller{pageReader: r, page: scanpage.NewBuilder(r.isPacked)}
	hasMore, err := filler.fillPage(entries, shouldStop)
	r.totalVisitCount += filler.visitCount
	// The response budget assumes that a large page has no spare capacity.
	if page = filler.page.FinishPage(); cap(page) > maxPageBytes {
		grown := page
		page = bytes.Clone(page)
		bytepool.Reset(grown)
	}
	if hasMore || len(page) > 0 && errors.Is(err, table.ErrNotAdmitted) {
		return page, filler.lastKey, nil
	}
	return page, nil, err
}

// fillPage reports whether the next page starts after f.lastKey.
func (f *pageFiller) fillPage(entries table.Iterator, shouldStop func(key []byte) bool) (hasMore bool, err error) {
	export := table.BlockExport{Accept: f.addBlock}
	for {
		position := table.Step(entries)
		if position == table.AtEnd {
			return false, entries.GetError()
		}
		key, value, isTombstone := entries.GetEntry()
		entryCount := f.page.GetEntryCount()
		if position == table.AtBound {
			// Range deletions can hide any number of blocks between two entries.
			if f.isLate && (entryCount > 0 || f.resumeAtBound(key)) {
				return entryCount > 0, nil
			}
			if f.isPacked && export.ExportBlock(entries) {
				// A block that does not fit would be decoded for this page and for the next.
				if f.isFull() || !f.hasRoom(f.lastBlockSize+f.lastBlockSize/8) {
					return true, nil
				}
				if !f.pacer.awaitExportedBlock() || f.memory.isAbandoned() {
					return false, table.ErrNotAdmitted
				}
			}
			continue
		}
		if f.visitCount++; !isTombstone {
			if entryCount > 0 && !f.hasRoom(len(key)+len(value)) {
				return true, nil
			}
			if !f.admitBytes(len(key) + len(value)) {
				return false, table.ErrNotAdmitted
			}
			f.page.AddEntry(key, value)
		}
		f.lastKey = append(f.lastKey[:0], key...)
		if f.isFull() || f.visitCount == manyTombstonesCount && f.page.GetEntryCount() == 0 && shouldStop != nil && shouldStop(key) {
			return true, nil
		}
		if f.visitCount%pacedVisitCount == 0 && (!f.pacer.awaitVisits(f.visitCount) || f.memory.isAbandoned()) {
			return false, table.ErrNotAdmitted
		}
	}
}

func (f *pageFiller) isFull() bool {
	return f.limit > 0 && f.page.GetEntryCount() == f.limit || f.page.GetEncodedSize() >= fullPageBytes ||
		f.visitCount == maxPageVisitCount || f.isLate
}

func (f *pageFiller) hasRoom(decodedSize int) bool {
	return f.page.GetDecodedSize()+decodedSize <= f.maxDecodedSize
}

func (f *pageFiller) admitBytes(byteCount int) bool {
	return f.memory.admitPage(f.page.GetEncodedSize()+byteCount+scanpage.MaxEntryOverhead, f.isCold)
}

// addBlock implements table.BlockExport.Accept.
func (f *pageFiller) addBlock(block columnar.Block, summary *columnar.Summary) bool {
	if f.limit > 0 && f.page.GetEntryCount()+summary.RowCount > f.limit || !f.hasRoom(summary.DecodedSize) ||
		!f.admitBytes(len(block.Columns)+len(block.Opaque)) {
		return false
	}
	f.page.AddBlock(block, summary)
	lastKey := summary.LastKey
	if f.direction == table.Reverse {
		lastKey = summary.FirstKey
	}
	f.lastKey, f.lastBlockSize = append(f.lastKey[:0], lastKey...), summary.DecodedSize
	return true
}
