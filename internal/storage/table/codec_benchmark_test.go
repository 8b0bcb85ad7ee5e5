package table

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/columnar"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

var batchFiles = flag.String("batch-files", "", "glob of sorted inputs of `tierkv batch write` for BenchmarkCodecs")

func readBatchFile(b *testing.B, path string) *columnar.Rows {
	data, err := os.ReadFile(path)
	if err != nil {
		b.Fatal(err)
	}
	rows := new(columnar.Rows)
	for line := range bytes.Lines(data) {
		var fields map[string]string
		if err := json.Unmarshal(line, &fields); err != nil {
			b.Fatal(err)
		}
		value, err := hex.AppendDecode([]byte(fields["value"]), []byte(fields["value_hex"]))
		if err != nil {
			b.Fatal(err)
		}
		rows.AddEntry([]byte(fields["key"]), value, false)
	}
	return rows
}

// BenchmarkCodecs compares cold tables with and without columnar blocks.
func BenchmarkCodecs(b *testing.B) {
	paths, err := filepath.Glob(*batchFiles)
	if len(paths) == 0 {
		b.Skipf("-batch-files %q matches no file (error: %v)", *batchFiles, err)
	}
	for _, path := range paths {
		b.Run(filepath.Base(path), func(b *testing.B) {
			rows, options := readBatchFile(b, path), ColdOptions
			options.OnCodecMismatch = func(err error) { b.Errorf("codec mismatch: %v", err) }
			b.Run("columnar", func(b *testing.B) { benchmarkCodec(b, rows, options) })
			options.ColumnarBlockSize = 0
			b.Run("zstd", func(b *testing.B) { benchmarkCodec(b, rows, options) })
		})
	}
}

func benchmarkCodec(b *testing.B, rows *columnar.Rows, options WriterOptions) {
	var output bytes.Buffer
	writer, rowCount := NewWriter(&output, options), len(rows.Entries)
	writeTable := func() testTable {
		output.Reset()
		for row := range rowCount {
			writer.Add(rows.GetEntry(row))
		}
		return finishTestTable(b, writer, &output)
	}
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			writeTable()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/op")
		b.ReportMetric(float64(output.Len())/float64(rowCount), "bytes/row")
	})
	table := writeTable()
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			for iterator := table.newIterator(keyspace.Span{}, Forward); iterator.Next(); {
				iterator.GetEntry()
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/op")
	})
	b.Run("get", func(b *testing.B) {
		for row := 0; b.Loop(); row += 7919 {
			key, expected, _ := rows.GetEntry(row % rowCount)
			if value, _, err := table.getValue(string(key)); err != nil || !bytes.Equal(value, expected) {
				b.Fatalf("get %q returned %q and %v, expected %q", key, value, err, expected)
			}
		}
	})
}
