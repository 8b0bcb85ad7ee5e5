package columnar

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

var errMalformed = fmt.Errorf("%w: malformed columnar block", codec.ErrCorrupt)

// allRows holds the rows of a column that every item has.
var allRows = func() (rows [MaxRowCount]uint16) {
	for i := range rows {
		rows[i] = uint16(i)
	}
	return rows
}()

// instruction outputs [literalStart, literalEnd) of storedSide.literals, and then a field of column unless that is nil.
type instruction struct {
	literalStart, literalEnd int32
	column                   *storedColumn
}

// storedSide is the parsed keys or values of a block.
type storedSide struct {
	decodedSize            int
	firstColumn, endColumn int
	// Template i is the instructions from templateStarts[i] to templateStarts[i+1]. Constant columns are part of the literals.
	instructions   []instruction
	templateStarts []int
	literals       []byte
	// hasColumn has, for each column, an element for each template.
	hasColumn         []bool
	storedTemplateIDs storedSeries
	templateIDs       []int64
}

// Decoder holds reusable buffers, whose size the package's limits bound. The zero value is ready.
// A malformed block gives arbitrary entries or an error that wraps codec.ErrCorrupt, so the caller verifies a checksum first.
type Decoder struct {
	padded, opaque []byte
	opaqueOffset   int64
	rowCount       int
	columns        []storedColumn
	sides          [sideCount]storedSide
	// numberArena and rowArena are the memory of the decoded columns.
	numberArena, scratch []int64
	rowArena             []uint16
	item                 []byte
}

// GetDecodedSize returns the total length of the keys and values of the block whose Columns start with header.
func GetDecodedSize(header []byte) int {
	reader := codec.NewReader(header)
	return readCount(&reader, MaxDecodedSize) + readCount(&reader, MaxDecodedSize)
}

// allocateSlice takes length elements from arena. Earlier results stay valid if the arena is replaced by a larger one.
func allocateSlice[T any](arena *[]T, length int) []T {
	if cap(*arena)-len(*arena) < length {
		*arena = make([]T, 0, max(2*cap(*arena), length))
	}
	*arena = (*arena)[:len(*arena)+length]
	return (*arena)[len(*arena)-length:]
}

// parseBlock reads the headers of all columns and the templates.
func (d *Decoder) parseBlock(block Block) bool {
	d.padded = append(append(d.padded[:0], block.Columns...), make([]byte, paddingSize)...)
	d.opaque, d.opaqueOffset = block.Opaque, 0
	d.columns, d.numberArena, d.rowArena = d.columns[:0], d.numberArena[:0], d.rowArena[:0]
	reader := codec.NewReader(d.padded)
	d.sides[keySide].decodedSize = readCount(&reader, MaxDecodedSize)
	d.sides[valueSide].decodedSize = readCount(&reader, MaxDecodedSize-d.sides[keySide].decodedSize)
	d.rowCount = readCount(&reader, MaxRowCount)
	for i := range d.sides {
		side := &d.sides[i]
		side.firstColumn = len(d.columns)
		side.endColumn = side.firstColumn + readCount(&reader, getColumnLimit(d.rowCount)-side.firstColumn)
		if side.endColumn > cap(d.columns) {
			// The instructions of the keys point into d.columns, so parsing starts again.
			d.columns = make([]storedColumn, 0, min(2*side.endColumn+16, maxColumnCount))
			return d.parseBlock(block)
		}
		d.columns = d.columns[:side.endColumn]
		for j := side.firstColumn; j < side.endColumn; j++ {
			d.columns[j].parseColumn(&reader)
		}
		if reader.GetError() != nil || !side.parseTemplates(&reader, d.columns[side.firstColumn:], d.rowCount) {
			return false
		}
		side.storedTemplateIDs.parseSeries(&reader)
	}
	return reader.GetError() == nil && len(reader.GetRemaining()) == paddingSize
}

func (s *storedSide) parseTemplates(reader *codec.Reader, columns []storedColumn, rowCount int) bool {
	templateCount, fieldBudget := 1+readCount(reader, rowCount), maxTemplateFieldCount
	s.instructions, s.templateStarts, s.literals = s.instructions[:0], append(s.templateStarts[:0], 0, 0), s.literals[:0]
	s.hasColumn = resizeSlice(s.hasColumn, len(columns)*templateCount)
	clear(s.hasColumn)
	var formatted [maxFieldLength]byte
	for id := tombstoneTemplate + 1; id < templateCount; id++ {
		fieldCount, literalStart := readCount(reader, fieldBudget), int32(len(s.literals))
		fieldBudget -= fieldCount
		for range fieldCount {
			columnIndex := readCount(reader, len(columns)-1)
			// Every template has an item, so the literals are no longer than the items.
			if reader.GetError() != nil || len(s.literals) > s.decodedSize {
				return false
			}
			column := &columns[columnIndex]
			s.hasColumn[columnIndex*templateCount+id] = true
			if s.literals = append(s.literals, column.prefix...); column.isConstant() {
				s.literals = append(s.literals, formatted[:column.putNumber(formatted[:], column.storedNumbers.base, 0)]...)
			} else {
				s.instructions = append(s.instructions, instruction{literalStart, int32(len(s.literals)), column})
				literalStart = int32(len(s.literals))
			}
		}
		if int(literalStart) < len(s.literals) {
			s.instructions = append(s.instructions, instruction{literalStart, int32(len(s.literals)), nil})
		}
		s.templateStarts = append(s.templateStarts, len(s.instructions))
	}
	s.literals = append(s.literals, make([]byte, paddingSize)...)
	return true
}

// decodeSide decodes the columns of the first rowCount rows. The keys are decoded before the values.
func (d *Decoder) decodeSide(side *storedSide, rowCount int) bool {
	templateCount := len(side.templateStarts) - 1
	side.templateIDs = allocateSlice(&d.numberArena, rowCount)
	if !side.storedTemplateIDs.decodeSeries(side.templateIDs, &d.scratch) {
		return false
	}
	firstID := int64(templateCount)
	for _, id := range side.templateIDs {
		if firstID = min(firstID, id); uint64(id) >= uint64(templateCount) {
			return false
		}
	}
	// The sources of predictions come first.
	for _, predictionFlag := range [...]uint8{0, flagHasPrediction} {
		for i := range side.endColumn - side.firstColumn {
			column := &d.columns[side.firstColumn+i]
			if column.flags&flagHasPrediction != predictionFlag || column.isConstant() {
				continue
			}
			hasColumn := side.hasColumn[i*templateCount:][:templateCount]
			if column.rows = allRows[:rowCount]; slices.Contains(hasColumn[firstID:], false) {
				column.rows = selectRows(allocateSlice(&d.rowArena, rowCount), side.templateIDs, hasColumn)
			}
			if !d.decodeNumbers(column, rowCount) || !d.decodeCorrections(column, rowCount) {
				return false
			}
		}
	}
	return true
}

func selectRows(rows []uint16, templateIDs []int64, hasColumn []bool) []uint16 {
	count := 0
	for row, id := range templateIDs {
		if rows[count] = uint16(row); hasColumn[id] {
			count++
		}
	}
	return rows[:count]
}

func (d *Decoder) decodeNumbers(c *storedColumn, rowCount int) bool {
	numbers := allocateSlice(&d.numberArena, len(c.rows))
	if !c.storedNumbers.decodeSeries(numbers, &d.scratch) {
		return false
	}
	if p := c.prediction; c.flags&flagHasPrediction != 0 {
		if p.sourceIndex >= len(d.columns) || d.columns[p.sourceIndex].flags&flagHasPrediction != 0 {
			return false
		}
		d.scratch = alignSource(d.scratch, c.rows, d.columns[p.sourceIndex].cells, p.isCumulative)
		for i, value := range d.scratch {
			numbers[i] += scaleValue(value, p.multiplier)
		}
	}
	c.numbers, c.rowNumbers = numbers, d.indexByRow(numbers, c.rows, rowCount)
	return true
}

func (d *Decoder) decodeCorrections(c *storedColumn, rowCount int) bool {
	if c.kind != kindOpaque && c.flags&flagHasCorrections == 0 {
		return true
	}
	corrections := allocateSlice(&d.numberArena, len(c.rows))
	if c.kind == kindOpaque {
		for i, length := range c.numbers {
			if length < 0 || length > int64(len(d.opaque))-d.opaqueOffset {
				return false
			}
			corrections[i], d.opaqueOffset = d.opaqueOffset, d.opaqueOffset+length
		}
	} else if !c.storedCorrections.decodeSeries(corrections, &d.scratch) {
		return false
	}
	c.rowCorrections = d.indexByRow(corrections, c.rows, rowCount)
	return true
}

func (d *Decoder) indexByRow(values []int64, rows []uint16, rowCount int) []int64 {
	if len(rows) == rowCount {
		return values
	}
	indexed := allocateSlice(&d.numberArena, rowCount)
	for i, row := range rows {
		indexed[row] = values[i]
	}
	return indexed
}

// allocateOutput returns a buffer in which putItem can write all items of the side.
func (s *storedSide) allocateOutput(buffer []byte) []byte {
	return resizeSlice(buffer, s.decodedSize+max(paddingSize, maxFieldLength))
}

// putItem writes an item at offset of output and returns its end, which exceeds side.decodedSize only if the block is malformed.
func (d *Decoder) putItem(output []byte, offset int, side *storedSide, row int) int {
	id, literals, limit := side.templateIDs[row], side.literals, side.decodedSize
	for _, step := range side.instructions[side.templateStarts[id]:side.templateStarts[id+1]] {
		length := int(step.literalEnd - step.literalStart)
		if offset+length > limit {
			return limit + 1
		}
		if length <= 16 {
			*(*[16]byte)(output[offset:]) = [16]byte(literals[step.literalStart:])
		} else {
			copy(output[offset:], literals[step.literalStart:step.literalEnd])
		}
		offset += length
		switch c := step.column; {
		case c == nil:
		case c.rowCorrections == nil:
			offset += c.putNumber(output[offset:], c.rowNumbers[row], 0)
		case c.kind == kindOpaque:
			offset += copy(output[offset:], d.opaque[c.rowCorrections[row]:][:c.rowNumbers[row]])
		default:
			offset += c.putNumber(output[offset:], c.rowNumbers[row], c.rowCorrections[row])
		}
	}
	return offset
}

// DecodeRows overwrites rows, which is empty after an error.
func (d *Decoder) DecodeRows(rows *Rows, block Block) error {
	rows.Reset()
	keys, values := &d.sides[keySide], &d.sides[valueSide]
	if !d.parseBlock(block) || !d.decodeSide(keys, d.rowCount) || !d.decodeSide(values, d.rowCount) {
		return errMalformed
	}
	decoded := Rows{keys.allocateOutput(rows.Keys), values.allocateOutput(rows.Values), resizeSlice(rows.Entries, d.rowCount)}
	keyStart, valueStart := 0, 0
	for row := range decoded.Entries {
		keyEnd, valueEnd := d.putItem(decoded.Keys, keyStart, keys, row), d.putItem(decoded.Values, valueStart, values, row)
		entry := &decoded.Entries[row]
		entry.KeyStart, entry.KeyEnd, entry.ValueStart, entry.ValueEnd = uint32(keyStart), uint32(keyEnd), uint32(valueStart), uint32(valueEnd)
		entry.IsTombstone = values.templateIDs[row] == tombstoneTemplate
		keyStart, valueStart = keyEnd, valueEnd
	}
	if keyStart != keys.decodedSize || valueStart != values.decodedSize || d.opaqueOffset != int64(len(d.opaque)) {
		return errMalformed
	}
	*rows = Rows{decoded.Keys[:keyStart], decoded.Values[:valueStart], decoded.Entries}
	return nil
}

// FindKey searches a block whose keys ascend. It formats only the keys of a binary search and one value,
// which is valid until the next use of d.
func (d *Decoder) FindKey(block Block, key []byte) (value []byte, isFound, isTombstone bool, err error) {
	keys, values := &d.sides[keySide], &d.sides[valueSide]
	if !d.parseBlock(block) || !d.decodeSide(keys, d.rowCount) {
		return nil, false, false, errMalformed
	}
	formatItem := func(side *storedSide, row int) []byte {
		d.item = side.allocateOutput(d.item)
		length := d.putItem(d.item, 0, side, row)
		if length > side.decodedSize {
			err = errMalformed
		}
		return d.item[:length]
	}
	row, isFound := sort.Find(d.rowCount, func(row int) int { return bytes.Compare(key, formatItem(keys, row)) })
	if !isFound || err != nil {
		return nil, false, false, err
	}
	// The offset of an opaque column is the sum of all lengths of those before it.
	rowCount := row + 1
	if d.opaqueOffset < int64(len(d.opaque)) {
		rowCount = d.rowCount
	}
	if !d.decodeSide(values, rowCount) {
		return nil, false, false, errMalformed
	}
	value = formatItem(values, row)
	return value, true, values.templateIDs[row] == tombstoneTemplate, err
}
