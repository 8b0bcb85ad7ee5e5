package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// createMeterEntries returns sorted history keys with 128-byte values, half of each random.
func createMeterEntries(count int) (keys, values [][]byte) {
	random := rand.NewPCG(1, 0)
	for i := range count {
		key, value := fmt.Appendf(nil, "m/0123/%08d/h/20270106/12%02d00", i/2*11, i%2*2), make([]byte, 128)
		copy(value, key)
		for offset := 64; offset < len(value); offset += 8 {
			binary.LittleEndian.PutUint64(value[offset:], random.Uint64())
		}
		keys, values = append(keys, key), append(values, value)
	}
	return keys, values
}

func BenchmarkTable(b *testing.B) {
	b.Run("hot", func(b *testing.B) { benchmarkTable(b, HotOptions, 600) })
	b.Run("cold", func(b *testing.B) { benchmarkTable(b, ColdOptions, 20000) })
}

func benchmarkTable(b *testing.B, options WriterOptions, entryCount int) {
	keys, values := createMeterEntries(entryCount)
	var output bytes.Buffer
	writer := NewWriter(&output, options)
	writeTable := func(b *testing.B) Info {
		output.Reset()
		for i, key := range keys {
			writer.Add(key, values[i], false)
		}
		info, err := writer.Finish()
		testcheck.RequireNoError(b, err)
		return info
	}
	info := writeTable(b)
	reader := bytes.NewReader(bytes.Clone(output.Bytes()))
	metadata, err := ReadMetadata(info, reader)
	testcheck.RequireNoError(b, err)

	benchmarkWrite := func(b *testing.B) {
		for b.Loop() {
			writeTable(b)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entryCount), "ns/entry")
		b.ReportMetric(float64(info.Size)/float64(entryCount), "B/entry")
		b.ReportMetric(float64(info.MetadataSize)/float64(entryCount), "metadata-B/entry")
	}
	b.Run("write", benchmarkWrite)
	if !options.HasCompactIndex {
		writer.SetOmitsPrefixes(true)
		b.Run("write-without-prefixes", benchmarkWrite)
	}
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			_, err := ReadMetadata(info, reader)
			testcheck.RequireNoError(b, err)
		}
	})
	b.Run("get", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			key := keys[i*7919%entryCount]
			probe := NewProbe(key)
			block, _, _ := metadata.FindBlock(&probe)
			_, _, err := block.ReadAndGet(reader, key, nil)
			testcheck.RequireNoError(b, err)
		}
	})
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			iterator := NewIterator(metadata.NewCursor(keyspace.Span{}, Forward), NewReadAhead(reader, nil))
			for iterator.Next() {
				iterator.GetEntry()
			}
			testcheck.RequireNoError(b, iterator.GetError())
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entryCount), "ns/entry")
	})
}
