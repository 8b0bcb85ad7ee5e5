package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

const valueBatchLength = 1024

type parquetColumn struct {
	name  string
	index int
	// formatValue is nil for bytes.
	formatValue   valueFormatter
	values        parquet.ColumnChunkValueReader
	batch, unread []parquet.Value
	buffer        []byte
}

type parquetReader struct {
	rowGroups      []parquet.RowGroup
	remainingCount int64
	row            int64
	columns        []parquetColumn
	isHex          []bool
}

// openParquet reads file in place if it is regular, and otherwise a copy of content.
func (p *Parser) openParquet(file *os.File, content io.Reader) (_ recordReader, release func(), err error) {
	release = func() {}
	info, statErr := file.Stat()
	if statErr != nil || !info.Mode().IsRegular() {
		if file, err = os.CreateTemp(p.options.TemporaryDirectory, "tierkv-import-"); err != nil {
			return nil, release, err
		}
		release = func() { _ = file.Close() }
		removeErr := os.Remove(file.Name())
		_, copyErr := io.Copy(file, content)
		if info, err = file.Stat(); cmp.Or(removeErr, copyErr, err) != nil {
			return nil, release, cmp.Or(removeErr, copyErr, err)
		}
	}
	records, err := newParquetReader(file, info.Size(), p.columns)
	return records, release, err
}

// convertPanic is deferred around the library, which panics on some corrupt files.
func convertPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the Parquet file is corrupt: %v", cause)
	}
}

func newParquetReader(input io.ReaderAt, size int64, columns []string) (_ *parquetReader, err error) {
	defer convertPanic(&err)
	file, err := parquet.OpenFile(input, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(bufferSize))
	if err != nil {
		return nil, err
	}
	paths := file.Schema().Columns()
	names := make([]string, len(paths))
	for index, path := range paths {
		names[index] = strings.Join(path, ".")
	}
	indexes, isHex, err := findColumns(names, columns)
	r := &parquetReader{rowGroups: file.RowGroups(), isHex: isHex}
	// Groups have no physical type.
	leafElements := slices.DeleteFunc(slices.Clone(file.Metadata().Schema), func(element format.SchemaElement) bool { return !element.Type.Valid })
	for _, index := range indexes {
		leaf, _ := file.Schema().Lookup(paths[index]...)
		formatValue, isSupported := selectFormatter(leaf.Node.Type(), leafElements[index])
		if !isSupported || leaf.MaxRepetitionLevel > 0 {
			return nil, fmt.Errorf("column %q is a list or has the unsupported type %s; cast it to a string", names[index], formatType(leaf.Node.Type(), leafElements[index]))
		}
		r.columns = append(r.columns, parquetColumn{name: names[index], index: index, formatValue: formatValue, batch: make([]parquet.Value, valueBatchLength)})
	}
	return r, err
}

func (r *parquetReader) getPosition() int64 { return r.row }

func (r *parquetReader) readRecord(fields [][]byte, isHex []bool) (err error) {
	defer convertPanic(&err)
	for r.row++; r.remainingCount <= 0; r.rowGroups = r.rowGroups[1:] {
		if len(r.rowGroups) == 0 {
			return io.EOF
		}
		for index := range r.columns {
			column := &r.columns[index]
			if column.values != nil {
				_ = column.values.Close() // It only releases buffers.
			}
			column.values, column.unread = parquet.NewColumnChunkValueReader(r.rowGroups[0].ColumnChunks()[column.index]), nil
		}
		r.remainingCount = r.rowGroups[0].NumRows()
	}
	r.remainingCount--
	for index := range r.columns {
		if fields[index], err = r.columns[index].readField(); err != nil {
			return fmt.Errorf("column %q: %w", r.columns[index].name, err)
		}
	}
	copy(isHex, r.isHex)
	return nil
}

func (c *parquetColumn) readField() ([]byte, error) {
	if len(c.unread) == 0 {
		count, err := c.values.ReadValues(c.batch)
		if count == 0 || err != nil && !errors.Is(err, io.EOF) {
			return nil, cmp.Or(err, io.ErrNoProgress)
		}
		c.unread = c.batch[:count]
	}
	value := c.unread[0]
	if c.unread = c.unread[1:]; value.IsNull() {
		return nil, errors.New("the value is null")
	} else if c.formatValue == nil {
		return value.ByteArray(), nil
	}
	c.buffer = c.formatValue(c.buffer[:0], value)
	return c.buffer, nil
}
