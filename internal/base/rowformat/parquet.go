package rowformat

import (
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
)

const (
	// rowGroupBytes of keys and values end a row group, which is the unit that a reader decodes in parallel or skips.
	rowGroupBytes = 32 << 20
	// batchBytes of keys and values are passed to the library at once.
	batchBytes = 32 << 10
)

type parquetRow struct {
	Key   []byte `parquet:"key,delta"`
	Value []byte `parquet:"value"`
}

var parquetCompression = &zstd.Codec{Level: zstd.SpeedFastest}

type parquetWriter struct {
	rows *parquet.GenericWriter[parquetRow]
	// batch aliases data.
	batch      []parquetRow
	data       []byte
	groupBytes int
}

func newParquetWriter(output io.Writer) *parquetWriter {
	// The bounds of the values would select nothing, and would put whole values into the footer.
	rows := parquet.NewGenericWriter[parquetRow](output, parquet.Compression(parquetCompression), parquet.SkipPageBounds("value"),
		parquet.DataPageStatistics(false), parquet.SortingWriterConfig(parquet.SortingColumns(parquet.Ascending("key"))))
	return &parquetWriter{rows: rows, data: make([]byte, 0, 2*batchBytes)}
}

func (w *parquetWriter) WriteRow(key, value []byte) error {
	start := len(w.data)
	w.data = append(append(w.data, key...), value...)
	w.batch = append(w.batch, parquetRow{Key: w.data[start : start+len(key)], Value: w.data[start+len(key):]})
	if len(w.data) < batchBytes {
		return nil
	}
	if err := w.writeBatch(); err != nil || w.groupBytes < rowGroupBytes {
		return err
	}
	w.groupBytes = 0
	return w.rows.Flush()
}

func (w *parquetWriter) writeBatch() error {
	_, err := w.rows.Write(w.batch)
	w.groupBytes += len(w.data)
	w.batch, w.data = w.batch[:0], w.data[:0]
	return err
}

func (w *parquetWriter) Close() error {
	if err := w.writeBatch(); err != nil {
		return err
	}
	return w.rows.Close()
}
