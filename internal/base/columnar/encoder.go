package columnar

import (
	"encoding/binary"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// The first byte of a stored column is its kind and these flags.
const (
	flagHasParameter = 16 << iota
	// flagHasStyle marks a column of decimals, or of words that are stored as scaled floats.
	flagHasStyle
	flagHasCorrections
	flagHasPrediction

	kindMask = flagHasParameter - 1
)

// Encoder holds reusable buffers. Its output depends only on its input. The zero value is ready.
type Encoder struct {
	builder            templateBuilder
	series             seriesEncoder
	items              [][]byte
	aligned, residuals []int64
	alternative        []byte
}

// Block is an encoded block.
type Block struct {
	Columns []byte
	// Opaque holds the bytes that are neither numbers nor part of a template. The caller compresses them.
	Opaque []byte
}

// EncodeRows overwrites block. It returns false if rows is empty, exceeds a limit or has too few common templates.
func (e *Encoder) EncodeRows(block *Block, rows *Rows) bool {
	rowCount, keyBytes, valueBytes := len(rows.Entries), 0, 0
	for _, entry := range rows.Entries {
		keyBytes, valueBytes = keyBytes+int(entry.KeyEnd-entry.KeyStart), valueBytes+int(entry.ValueEnd-entry.ValueStart)
	}
	if rowCount == 0 || rowCount > MaxRowCount || keyBytes+valueBytes > MaxDecodedSize {
		return false
	}
	block.Columns, block.Opaque = block.Columns[:0], block.Opaque[:0]
	for _, count := range [...]int{keyBytes, valueBytes, rowCount} {
		block.Columns = binary.AppendUvarint(block.Columns, uint64(count))
	}
	e.builder.columns, e.builder.columnLimit = e.builder.columns[:0], getColumnLimit(rowCount)
	for side := range sideCount {
		firstColumn := len(e.builder.columns)
		if e.listItems(rows, side); !e.builder.addSide(e.items) {
			return false
		}
		e.appendSide(block, firstColumn)
	}
	return true
}

func getColumnLimit(rowCount int) int { return min(maxColumnCount, maxCellCount/max(rowCount, 1)) }

// listItems sets e.items, in which only a tombstone is nil.
func (e *Encoder) listItems(rows *Rows, side int) {
	e.items = resizeSlice(e.items, len(rows.Entries))
	for row := range e.items {
		item, value, isTombstone := rows.GetEntry(row)
		if side == valueSide {
			item = value
		}
		if side == valueSide && isTombstone {
			item = nil
		} else if item == nil {
			item = []byte{}
		}
		e.items[row] = item
	}
}

func (e *Encoder) appendSide(block *Block, firstColumn int) {
	columns, templates := e.builder.columns[firstColumn:], e.builder.templates[tombstoneTemplate+1:]
	for i := range columns {
		columns[i].normalizeNumbers()
	}
	output := binary.AppendUvarint(block.Columns, uint64(len(columns)))
	for i := range columns {
		output, block.Opaque = e.appendColumn(output, firstColumn+i, firstColumn), append(block.Opaque, columns[i].opaque...)
	}
	output = binary.AppendUvarint(output, uint64(len(templates)))
	for _, template := range templates {
		output = binary.AppendUvarint(output, uint64(len(template.columnIndexes)))
		for _, columnIndex := range template.columnIndexes {
			output = binary.AppendUvarint(output, uint64(int(columnIndex)-firstColumn))
		}
	}
	block.Columns = e.series.appendSeries(output, e.builder.templateIDs)
}

// normalizeNumbers converts decimals and floats to integers of one scale.
func (c *openColumn) normalizeNumbers() {
	if c.kind == kindDecimal {
		c.style = normalizeDecimals(c.numbers, c.corrections)
	} else if c.isWord() {
		if c.style.scale, c.isFloat = findFloatScale(c.numbers, int(c.parameter)); c.isFloat {
			c.corrections = resizeSlice(c.corrections, len(c.numbers))
			for i, word := range c.numbers {
				c.numbers[i], c.corrections[i] = splitFloat(word, c.style.scale, int(c.parameter))
			}
		}
	}
	c.isConstant = isConstantSeries(c.numbers)
}

func (e *Encoder) appendColumn(output []byte, columnIndex, firstColumn int) []byte {
	c, flagsOffset := &e.builder.columns[columnIndex], len(output)
	if output = codec.AppendBytes(append(output, byte(c.kind)), c.prefix); c.kind == kindLiteral {
		return output
	}
	if c.parameter != 0 {
		output[flagsOffset] |= flagHasParameter
		output = binary.AppendUvarint(output, uint64(c.parameter))
	}
	if c.kind == kindDecimal || c.isFloat {
		output[flagsOffset] |= flagHasStyle
		output = append(output, byte(c.style.scale|c.style.minFractionDigits<<4), byte(c.style.minIntegerDigits))
	}
	if slices.ContainsFunc(c.corrections, func(correction int64) bool { return correction != 0 }) {
		output[flagsOffset] |= flagHasCorrections
		output = e.series.appendSeries(output, c.corrections)
	}
	numbersOffset := len(output)
	output = e.series.appendSeries(output, c.numbers)
	found := e.findPrediction(columnIndex, firstColumn)
	if found.multiplier == 0 {
		return output
	}
	source := &e.builder.columns[found.sourceIndex]
	e.aligned = alignSource(e.aligned, c.rows, source.cells, found.isCumulative)
	// An integer multiplier is probably exact, and outliers would only distort it.
	if found.multiplier%(1<<multiplierShift) != 0 {
		found.multiplier = refineMultiplier(c.numbers, e.aligned, found.multiplier)
	}
	if e.encodePrediction(found, c.numbers); len(e.alternative) < len(output)-numbersOffset {
		output[flagsOffset] |= flagHasPrediction
		output, c.isPredicted, source.isSource = append(output[:numbersOffset], e.alternative...), true, true
	}
	return output
}

// findPrediction returns the zero prediction if none seems to gain.
func (e *Encoder) findPrediction(columnIndex, firstColumn int) prediction {
	var search predictionSearch
	columns := e.builder.columns
	if target := &columns[columnIndex]; target.isConstant || target.isSource || !search.startSearch(target.cells) {
		return prediction{}
	}
	for i := range columns[:min(len(columns), columnIndex+maxSourceDistance+1)] {
		isNear := i < min(firstColumn, maxSourceDistance) || i >= columnIndex-maxSourceDistance
		if source := &columns[i]; isNear && i != columnIndex && !source.isConstant && !source.isPredicted {
			search.trySource(i, source.cells)
		}
	}
	return search.best
}

// encodePrediction sets e.alternative to p and the residuals of numbers. e.aligned holds the source of p.
func (e *Encoder) encodePrediction(p prediction, numbers []int64) {
	e.residuals = resizeSlice(e.residuals, len(numbers))
	for i, number := range numbers {
		e.residuals[i] = number - scaleValue(e.aligned[i], p.multiplier)
	}
	sourceCode := uint64(p.sourceIndex) << 1
	if p.isCumulative {
		sourceCode |= 1
	}
	e.alternative = e.series.appendSeries(binary.AppendVarint(binary.AppendUvarint(e.alternative[:0], sourceCode), p.multiplier), e.residuals)
}
