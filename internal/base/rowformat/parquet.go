package rowformat

import (
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
)

const (
	// rowGroupBytes of keys and values end a row group, which is the unit that a reader decodes in parallel or skips.
	rowGroupBytes = 32 << 20
	// batchBytes of keys and values are passed to the library at once.
	batchBytes = 32 << 10
	// groupFooterBytes is about what a row group adds to the footer, without its first and last key.
	groupFooterBytes = 256
)

type parquetRow struct {
	Key   []byte `parquet:"key,delta"`
	Value []byte `parquet:"value"`
}

var parquetCompression = &zstd.Codec{Level: zstd.SpeedFastest}

type parquetWriter struct {
	output *sizedOutput
	rows   *parquet.GenericWriter[parquetRow]
	// batch aliases data.
	batch      []parquetRow
	data       []byte
	groupBytes int64
	// minGroupBytes bounds both the count of row groups and the bytes by which the file exceeds its target.
	minGroupBytes int64
}

func newParquetWriter(output *sizedOutput) *parquetWriter {
	// The bounds of the values would select nothing, and would put whole values into the footer. Without them, the column has no page index.
	rows := parquet.NewGenericWriter[parquetRow](output, parquet.Compression(parquetCompression), parquet.SkipPageBounds("value"),
		parquet.WriteBufferSize(0), parquet.DataPageStatistics(false), parquet.SortingWriterConfig(parquet.SortingColumns(parquet.Ascending("key"))))
	return &parquetWriter{output: output, rows: rows, data: make([]byte, 0, 2*batchBytes), minGroupBytes: output.remainingSize / 8}
}

func (w *parquetWriter) WriteRow(key, value []byte) error {
	start := len(w.data)
	w.data = append(append(w.data, key...), value...)
	w.batch = append(w.batch, parquetRow{Key: w.data[start : start+len(key)], Value: w.data[start+len(key):]})
	// The compressed size is known only once a row group ends, so that ends when it could fill the file.
	w.groupBytes += int64(len(key) + len(value))
	isGroupFull := w.groupBytes >= min(rowGroupBytes, max(w.output.remainingSize, w.minGroupBytes))
	if len(w.data) < batchBytes && !isGroupFull {
		return nil
	}
	if err := w.writeBatch(); err != nil || !isGroupFull {
		return err
	}
	w.groupBytes = 0
	w.output.remainingSize -= int64(groupFooterBytes + 2*len(key))
	return w.rows.Flush()
}

func (w *parquetWriter) IsFull() bool { return w.output.remainingSize <= 0 }

func (w *parquetWriter) writeBatch() error {
	_, err := w.rows.Write(w.batch)
	w.batch, w.data = w.batch[:0], w.data[:0]
	return err
}

func (w *parquetWriter) Close() error {
	if err := w.writeBatch(); err != nil {
		return err
	}
	return w.rows.Close()
}
