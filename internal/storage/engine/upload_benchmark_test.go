package engine

import (
	"io"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// BenchmarkUploadTables merges the small hot tables of a range into a cold table, as an upload under disk pressure does.
func BenchmarkUploadTables(b *testing.B) {
	const rangeCount, tableCount, recordCount = 64, 8, 200
	store, workload, versions := openDiskStore(b, Options{}), newMeterWorkload(), make([]*Version, rangeCount)
	for i := range versions {
		versions[i] = flushMemtables(b, store, workload.createMemtables(tableCount, recordCount))
	}
	writer, byteCount := table.NewWriter(io.Discard, table.ColdOptions), int64(0)
	writer.SetBlockFormat(table.ColdOptions.BlockSize/2, table.CompressionFast)
	b.ReportAllocs()
	for b.Loop() {
		for _, version := range versions {
			requireNoError(b, writer.AddAll(version.NewIterator(keyspace.Span{}, table.Forward)))
			info, err := writer.Finish()
			requireNoError(b, err)
			byteCount += info.Size
		}
	}
	reportPerRecord(b, rangeCount*tableCount*recordCount)
	b.ReportMetric(float64(byteCount)/float64(b.N*rangeCount*tableCount*recordCount), "B/record")
}
