package importfile

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// chunkReader reads the values of one column in one row group. The library's page reader returns values that a page
// lacks: it misreads 33-bit deltas, and fills missing dictionary indexes with zeros.
type chunkReader struct {
	column  *parquet.Column
	codec   compress.Codec
	input   *bufio.Reader
	headers *thrift.Decoder
	// size bounds a page's bytes, and remainingCount its values.
	size, remainingCount int64
	dictionary           valueList
	// values are those of the current page. If it has a null, levels holds the definition levels of its unread rows.
	values         valueList
	index          int
	levels         []uint32
	stored, buffer []byte
}

// openChunk keeps the buffers of the previous chunk.
func (r *chunkReader) openChunk(file *parquet.File, chunk *format.ColumnChunk, rowCount int64) error {
	metadata := &chunk.MetaData
	offset := metadata.DataPageOffset
	if metadata.DictionaryPageOffset > 0 {
		offset = min(offset, metadata.DictionaryPageOffset)
	}
	switch {
	case chunk.FilePath != "":
		return fmt.Errorf("the values are in another file, %.200q", chunk.FilePath)
	case parquet.Kind(metadata.Type) != r.column.Type().Kind():
		return fmt.Errorf("the row group has the type %s, and the schema %s", metadata.Type, r.column.Type().Kind())
	case metadata.NumValues != rowCount:
		return fmt.Errorf("the row group has %d values in %d rows", metadata.NumValues, rowCount)
	}
	r.codec, r.size, r.remainingCount = parquet.LookupCompressionCodec(metadata.Codec), min(metadata.TotalCompressedSize, file.Size()), rowCount
	r.dictionary, r.values, r.index = valueList{}, valueList{}, 0
	r.levels = nil
	r.input.Reset(io.NewSectionReader(file, offset, r.size))
	r.headers = thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(r.input))
	return nil
}

// readValue returns a value that is valid until the next call. A null is the zero value.
func (r *chunkReader) readValue() (parquet.Value, error) {
	for r.index == r.values.count && len(r.levels) == 0 {
		if err := r.readPage(); err != nil {
			return parquet.Value{}, fmt.Errorf("cannot decode the page: %w", err)
		}
	}
	if len(r.levels) > 0 {
		isNull := int(r.levels[0]) != r.column.MaxDefinitionLevel()
		r.levels = r.levels[1:]
		if isNull {
			return parquet.Value{}, nil
		}
	}
	r.index++
	return r.values.getValue(r.index - 1), nil
}

func (r *chunkReader) readPage() error {
	var header format.PageHeader
	if err := r.headers.Decode(&header); err != nil {
		return fmt.Errorf("its header is missing or corrupt: %w", err)
	}
	size := int(header.CompressedPageSize)
	if size < 0 || int64(size) > r.size {
		return fmt.Errorf("it has %d bytes, and the column %d", size, r.size)
	}
	r.stored = slices.Grow(r.stored[:0], size)[:size]
	if _, err := io.ReadFull(r.input, r.stored); err != nil {
		return err
	} else if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(r.stored) {
		return errors.New("its checksum is wrong")
	}
	switch {
	case header.Type == format.DataPage && header.DataPageHeader.Valid:
		return r.decodeVersion1(&header.DataPageHeader.V, int(header.UncompressedPageSize))
	case header.Type == format.DataPageV2 && header.DataPageHeaderV2.Valid:
		return r.decodeVersion2(&header.DataPageHeaderV2.V, int(header.UncompressedPageSize))
	case header.Type == format.DictionaryPage && header.DictionaryPageHeader.Valid && r.dictionary.getValue == nil:
		data, err := r.decompressPage(r.stored, int(header.UncompressedPageSize))
		encoding := header.DictionaryPageHeader.V.Encoding
		if encoding == legacyDictionary {
			encoding = format.Plain
		}
		if err == nil {
			r.dictionary, err = decodeValues(r.column.Type(), encoding, slices.Clone(data), int(header.DictionaryPageHeader.V.NumValues), valueList{})
		}
		return err
	}
	return fmt.Errorf("its type %s is unexpected", header.Type)
}

func (r *chunkReader) decompressPage(stored []byte, size int) (_ []byte, err error) {
	if size == 0 {
		// Some writers store no compressed stream for a page of nulls.
		return nil, nil
	}
	if r.buffer, err = r.codec.Decode(r.buffer, stored); err == nil && len(r.buffer) != size {
		err = fmt.Errorf("it has %d bytes, expected %d", len(r.buffer), size)
	}
	return r.buffer, err
}

func (r *chunkReader) decodeVersion1(header *format.DataPageHeader, size int) error {
	data, err := r.decompressPage(r.stored, size)
	var levels []byte
	if err == nil && r.column.MaxDefinitionLevel() > 0 {
		if header.DefinitionLevelEncoding != format.RLE {
			return fmt.Errorf("its levels have the unsupported encoding %s", header.DefinitionLevelEncoding)
		}
		levels, data, err = cutRuns(data)
	}
	if err != nil {
		return err
	}
	return r.decodeData(header.Encoding, levels, data, int(header.NumValues))
}

func (r *chunkReader) decodeVersion2(header *format.DataPageHeaderV2, size int) (err error) {
	start := int(header.RepetitionLevelsByteLength)
	end := start + int(header.DefinitionLevelsByteLength)
	if start < 0 || end < start || end > len(r.stored) {
		return fmt.Errorf("its levels end at byte %d of %d", end, len(r.stored))
	}
	data := r.stored[end:]
	if !header.IsCompressed.Valid || header.IsCompressed.V {
		if data, err = r.decompressPage(data, size-end); err != nil {
			return err
		}
	}
	if err := r.decodeData(header.Encoding, r.stored[start:end], data, int(header.NumValues)); err != nil || (len(r.levels) > 0) == (header.NumNulls != 0) {
		return err
	}
	return fmt.Errorf("its count of %d nulls contradicts its levels", header.NumNulls)
}

// decodeData takes the definition levels and the values of a page with rowCount rows.
func (r *chunkReader) decodeData(encoding format.Encoding, levelData, data []byte, rowCount int) (err error) {
	if r.remainingCount -= int64(rowCount); rowCount < 0 || r.remainingCount < 0 {
		return fmt.Errorf("its %d values exceed the row group", rowCount)
	}
	valueCount := rowCount
	if maxLevel := uint32(r.column.MaxDefinitionLevel()); maxLevel > 0 {
		levels, err := decodeRuns(levelData, bits.Len32(maxLevel), rowCount, int(maxLevel)+1)
		if err != nil {
			return err
		}
		for _, level := range levels {
			if level != maxLevel {
				valueCount--
				r.levels = levels
			}
		}
	}
	if valueCount > 0 {
		r.values, err = decodeValues(r.column.Type(), encoding, data, valueCount, r.dictionary)
	}
	r.values.count, r.index = valueCount, 0
	return err
}
