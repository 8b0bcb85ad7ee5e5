package columnar

import (
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// maxFieldLength bounds the bytes that putNumber touches.
const maxFieldLength = 32

// storedColumn is a parsed column.
type storedColumn struct {
	fieldType
	flags uint8
	style decimalStyle
	// rowNumbers and rowCorrections are indexed by row, and undefined in the rows that lack the column.
	// For kindOpaque, rowCorrections holds offsets in Block.Opaque. Otherwise it is nil without flagHasCorrections.
	rowNumbers, rowCorrections []int64
	date                       dateCache

	cells
	prefix                           []byte
	prediction                       prediction
	storedNumbers, storedCorrections storedSeries
}

func (c *storedColumn) parseColumn(reader *codec.Reader) {
	*c = storedColumn{flags: reader.ReadUint8(), prefix: reader.ReadBytes()}
	if c.kind = fieldKind(c.flags & kindMask); c.flags == byte(kindLiteral) {
		return
	}
	if c.flags&flagHasParameter != 0 {
		c.parameter = uint32(readCount(reader, 1<<24-1))
	}
	if c.flags&flagHasStyle != 0 {
		scales := int(reader.ReadUint8())
		c.style = decimalStyle{scale: scales & 15, minFractionDigits: scales >> 4, minIntegerDigits: int(reader.ReadUint8())}
	}
	if c.flags&flagHasCorrections != 0 {
		c.storedCorrections.parseSeries(reader)
	}
	if c.flags&flagHasPrediction != 0 {
		sourceCode := readCount(reader, 2*maxColumnCount)
		c.prediction = prediction{sourceCode >> 1, sourceCode&1 != 0, reader.ReadVarint()}
	}
	c.storedNumbers.parseSeries(reader)
	if c.kind == kindLiteral || c.kind >= kindCount || c.isWord() && c.parameter > 8 ||
		c.style.scale > maxScale || c.style.minFractionDigits > c.style.scale {
		reader.MarkCorrupt()
	}
}

// isConstant reports whether all fields of the column have the same bytes. Such a column is never decoded.
func (c *storedColumn) isConstant() bool {
	return c.kind == kindLiteral || c.kind != kindOpaque && c.storedNumbers.isConstant() && c.flags&(flagHasCorrections|flagHasPrediction) == 0
}

// putNumber formats one field without its prefix, and returns its length. It needs maxFieldLength bytes of output.
func (c *storedColumn) putNumber(output []byte, number, correction int64) int {
	switch c.kind {
	case kindLiteral, kindOpaque:
		return 0
	case kindDecimal:
		if correction == 0 {
			return c.style.putDecimal(output, number)
		}
		integerDigits, fractionDigits := decimalFormat(correction).getDigitCounts()
		return decimalStyle{fractionDigits, integerDigits, fractionDigits}.putDecimal(output, number)
	case kindTimestamp:
		return c.date.putTimestamp(output, uint64(number), c.parameter)
	case kindVarint:
		return binary.PutUvarint(output, uint64(number))
	case kindCBOR:
		return putCBORInteger(output, number)
	case kindMessagePack:
		return putMessagePackInteger(output, number)
	default:
		width := int(c.parameter)
		if c.flags&flagHasStyle != 0 {
			number = computeFloatBits(number, c.style.scale, width) + correction
		}
		if c.kind == kindBigEndian {
			return putBigEndian(output, uint64(number), width)
		}
		binary.LittleEndian.PutUint64(output, uint64(number))
		return width
	}
}
