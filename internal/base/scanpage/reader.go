package scanpage

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/columnar"
)

var (
	decoders     = sync.Pool{New: func() any { return new(columnar.Decoder) }}
	borrowedRows = sync.Pool{New: func() any { return new(columnar.Rows) }}
)

func isPacked(page []byte) bool { return len(page) >= headerSize && page[0] == packedMarker }

// GetDecodedSize returns about the memory that the entries of page occupy.
func GetDecodedSize(page []byte) int {
	if isPacked(page) {
		return max(len(page), int(binary.LittleEndian.Uint32(page[5:])))
	}
	return len(page)
}

// CountEntries returns the number of entries in page, and leaves its errors to VisitEntries.
func CountEntries(page []byte) (entryCount int) {
	if isPacked(page) {
		return int(binary.LittleEndian.Uint32(page[1:]))
	}
	_, _ = visitList(page, func(_, _ []byte) bool { entryCount++; return true })
	return entryCount
}

// VisitEntries calls visit for each entry until that returns false, and reports whether it did not. isReverse is that of the scan.
// Keys and values stay valid, and may alias page. Errors wrap codec.ErrCorrupt.
func VisitEntries(page []byte, isReverse bool, visit func(key, value []byte) bool) (isComplete bool, err error) {
	segments, err := listSegments(page)
	var rows columnar.Rows
	for _, s := range segments {
		if s.isColumnar {
			// The caller may keep the previous block's entries.
			rows.Keys, rows.Values = nil, nil
			s.rows, s.err = &rows, decodeBlock(&rows, s.payload)
		}
		if isComplete, err := s.visitEntries(isReverse, visit); !isComplete {
			return false, err
		}
	}
	return err == nil, err
}

// VisitBorrowedEntries is VisitEntries for a visit that keeps neither key nor value. It first decodes all blocks into pooled memory,
// through runTasks, which calls runTask once for each index below taskCount and may do so concurrently.
func VisitBorrowedEntries(
	page []byte, isReverse bool, runTasks func(taskCount int, runTask func(index int)), visit func(key, value []byte) bool,
) (isComplete bool, err error) {
	segments, err := listSegments(page)
	var blocks []*segment
	for i := range segments {
		if segments[i].isColumnar {
			segments[i].rows, blocks = borrowedRows.Get().(*columnar.Rows), append(blocks, &segments[i])
			defer borrowedRows.Put(segments[i].rows)
		}
	}
	runTasks(len(blocks), func(i int) { blocks[i].err = decodeBlock(blocks[i].rows, blocks[i].payload) })
	for _, s := range segments {
		if isComplete, err := s.visitEntries(isReverse, visit); !isComplete {
			return false, err
		}
	}
	return err == nil, err
}

type segment struct {
	payload    []byte
	isColumnar bool
	// rows and err are the result of decodeBlock.
	rows *columnar.Rows
	err  error
}

// listSegments treats a plain page as one segment.
func listSegments(page []byte) (segments []segment, _ error) {
	if !isPacked(page) {
		return []segment{{payload: page}}, nil
	}
	for reader := codec.NewReader(page[headerSize:]); reader.HasMore(); {
		flags := reader.ReadUint8()
		payload := reader.ReadFixed(uint64(reader.ReadUint32()))
		if flags&^flagColumnar != 0 {
			reader.MarkCorrupt()
		}
		if err := reader.GetError(); err != nil {
			return nil, err
		}
		segments = append(segments, segment{payload: payload, isColumnar: flags == flagColumnar})
	}
	return segments, nil
}

func (s *segment) visitEntries(isReverse bool, visit func(key, value []byte) bool) (isComplete bool, err error) {
	switch {
	case s.err != nil:
		return false, s.err
	case s.isColumnar:
		return visitRows(s.rows, isReverse, visit)
	}
	return visitList(s.payload, visit)
}

func visitList(list []byte, visit func(key, value []byte) bool) (isComplete bool, err error) {
	for reader := codec.NewReader(list); reader.HasMore(); {
		if key, value := reader.ReadBytes(), reader.ReadBytes(); reader.GetError() != nil || !visit(key, value) {
			return false, reader.GetError()
		}
	}
	return true, nil
}

func decodeBlock(rows *columnar.Rows, payload []byte) error {
	reader := codec.NewReader(payload)
	block := columnar.Block{Columns: reader.ReadBytes(), Opaque: reader.GetRemaining()}
	if err := reader.GetError(); err != nil {
		return err
	}
	decoder := decoders.Get().(*columnar.Decoder)
	defer decoders.Put(decoder)
	return decoder.DecodeRows(rows, block)
}

func visitRows(rows *columnar.Rows, isReverse bool, visit func(key, value []byte) bool) (isComplete bool, err error) {
	for row := range rows.Entries {
		if isReverse {
			row = len(rows.Entries) - 1 - row
		}
		key, value, isTombstone := rows.GetEntry(row)
		if isTombstone {
			return false, fmt.Errorf("%w: row %d of a columnar segment is a tombstone", codec.ErrCorrupt, row)
		}
		if !visit(key, value) {
			return false, nil
		}
	}
	return true, nil
}
