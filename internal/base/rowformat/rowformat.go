// Package rowformat encodes keys and values as the rows of files that other tools read. Every format preserves any bytes.
package rowformat

import (
	"fmt"
	"io"
	"slices"
)

// Format names a file format, and is also the extension of its files.
type Format string

// The formats.
const (
	// Parquet has the required binary columns key and value.
	Parquet Format = "parquet"
	// CSV has a header and the columns key and value, with their bytes unchanged.
	CSV Format = "csv"
	// JSONLines has the strings key and value. Bytes that are not UTF-8 are in key_hex or value_hex instead.
	JSONLines Format = "jsonl"
)

// Options selects the encoding of a file.
type Options struct {
	Format Format `json:"format"`
	// IsHex makes CSV and JSONLines write all rows with key_hex and value_hex. Parquet ignores it.
	IsHex bool `json:"hex,omitempty"`
}

// Validate returns an error unless o.Format is known.
func (o Options) Validate() error {
	if !slices.Contains([]Format{Parquet, CSV, JSONLines}, o.Format) {
		return fmt.Errorf("the format is %.40q, expected parquet, csv or jsonl", o.Format)
	}
	return nil
}

// Writer writes one file. It buffers rows, and is not thread-safe.
type Writer interface {
	// WriteRow does not retain its arguments. Keys must ascend.
	WriteRow(key, value []byte) error
	// IsFull reports whether the file has reached about its target size.
	IsFull() bool
	// Close completes the file, and leaves the output open.
	Close() error
}

// sizedOutput counts the bytes of a file.
type sizedOutput struct {
	writer io.Writer
	// remainingSize is the target size less the bytes written.
	remainingSize int64
}

func (o *sizedOutput) Write(data []byte) (int, error) {
	o.remainingSize -= int64(len(data))
	return o.writer.Write(data)
}

// NewWriter requires valid options. Equal arguments and rows give equal bytes.
func NewWriter(file io.Writer, options Options, targetSize int64) Writer {
	output := &sizedOutput{file, targetSize}
	switch options.Format {
	case Parquet:
		return newParquetWriter(output)
	case CSV:
		return newCSVWriter(output, options.IsHex)
	default:
		return newJSONWriter(output, options.IsHex)
	}
}
