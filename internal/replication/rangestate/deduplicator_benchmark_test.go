package rangestate

import (
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// BenchmarkEncodeDeduplicator encodes the records of one of many ranges, none of which is in the CPU's cache.
func BenchmarkEncodeDeduplicator(b *testing.B) {
	const rangeCount, recordsPerRange, clientCount, writesPerStamp = 12000, 550, 8, 667
	deduplicators, random := make([]Deduplicator, rangeCount), rand.New(rand.NewPCG(1, 1))
	for i := range uint64(rangeCount * recordsPerRange) {
		id := kv.OperationID{Client: random.Uint64N(clientCount), Sequence: i / clientCount}
		deduplicators[random.IntN(rangeCount)].recordWrite(kv.DeduplicationTime(i/writesPerStamp), id, false)
	}
	var buffer []byte
	for i := 0; b.Loop(); i++ {
		buffer = deduplicators[i%rangeCount].AppendEncoded(buffer[:0])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*recordsPerRange), "ns/record")
}
