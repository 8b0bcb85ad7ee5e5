package importfile

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

type parquetColumn struct {
	name   string
	source columnSource
	// formatValue is nil for bytes.
	formatValue valueFormatter
	values      chunkReader
	buffer      []byte
}

type parquetReader struct {
	file           *parquet.File
	rowGroups      []format.RowGroup
	remainingCount int64
	row            int64
	columns        []parquetColumn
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
	records, err := newParquetReader(file, info.Size(), p.fileColumns)
	return records, release, err
}

// convertPanic is deferred around the library, which panics on some corrupt files.
func convertPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the Parquet file is corrupt: %v", cause)
	}
}

func newParquetReader(input io.ReaderAt, size int64, columns []fileColumn) (_ *parquetReader, err error) {
	defer convertPanic(&err)
	file, err := parquet.OpenFile(input, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, err
	}
	leaves := listLeaves(file.Root())
	names := make([]string, len(leaves))
	for index, leaf := range leaves {
		names[index] = strings.Join(leaf.Path(), ".")
	}
	sources, err := findColumns(names, columns)
	r := &parquetReader{file: file, rowGroups: file.Metadata().RowGroups}
	// Groups have no physical type.
	leafElements := slices.DeleteFunc(slices.Clone(file.Metadata().Schema), func(element format.SchemaElement) bool { return !element.Type.Valid })
	for _, source := range sources {
		index := source.fieldIndex
		leaf := leaves[index]
		formatValue, isSupported := selectFormatter(leaf.Type(), leafElements[index])
		if !isSupported || leaf.MaxRepetitionLevel() > 0 {
			return nil, fmt.Errorf("column %q is a list or has the unsupported type %s; cast it to a string", names[index], formatType(leafElements[index]))
		}
		r.columns = append(r.columns, parquetColumn{name: names[index], source: source, formatValue: formatValue, values: chunkReader{column: leaf, input: bufio.NewReader(nil)}})
	}
	return r, err
}

// listLeaves returns the columns that have values, in the order of a row group's chunks.
func listLeaves(column *parquet.Column) (leaves []*parquet.Column) {
	if column.Leaf() {
		return []*parquet.Column{column}
	}
	for _, child := range column.Columns() {
		leaves = append(leaves, listLeaves(child)...)
	}
	return leaves
}

func (r *parquetReader) getPosition() int64 { return r.row }

func (*parquetReader) getText() []byte { return nil }

func (r *parquetReader) readRecord(record *rowtemplate.Record) (err error) {
	defer convertPanic(&err)
	for r.row++; r.remainingCount == 0; r.rowGroups = r.rowGroups[1:] {
		if len(r.rowGroups) == 0 && r.row <= r.file.NumRows() {
			return fmt.Errorf("the row groups end here, and the footer counts %d rows", r.file.NumRows())
		} else if len(r.rowGroups) == 0 {
			return io.EOF
		}
		r.remainingCount = r.rowGroups[0].NumRows
		for index := range r.columns {
			values := &r.columns[index].values
			if err := values.openChunk(r.file, &r.rowGroups[0].Columns[values.column.Index()], r.remainingCount); err != nil {
				return fmt.Errorf("column %q: %w", r.columns[index].name, err)
			}
		}
	}
	r.remainingCount--
	// An invalid value fails only its row, so the other columns must advance too.
	var firstErr error
	for index := range r.columns {
		column := &r.columns[index]
		value, err := column.values.readValue()
		if err != nil {
			return fmt.Errorf("column %q: %w", column.name, err)
		}
		if err := column.setField(record, value); err != nil && firstErr == nil {
			firstErr = newRowError("column %q: %w", column.name, err)
		}
	}
	return firstErr
}

func (c *parquetColumn) setField(record *rowtemplate.Record, value parquet.Value) (err error) {
	if value.IsNull() {
		record.SetNull(c.source.columnIndex)
		return nil
	}
	if c.formatValue == nil {
		return c.source.setField(record, value.ByteArray())
	}
	c.buffer, err = c.formatValue(c.buffer[:0], value)
	if err != nil {
		return err
	}
	return c.source.setField(record, c.buffer)
}
