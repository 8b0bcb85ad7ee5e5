package rangestate

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestRecordSnapshotIgnoresLaterWritesAndExpiry(t *testing.T) {
	const window = 1000
	random := rand.New(rand.NewPCG(1, 2))
	var d, unshared Deduplicator
	var step kv.DeduplicationTime
	recordWrites := func(count int) {
		for range count {
			step++
			now := window + step/8
			stamp := now - kv.DeduplicationTime(random.IntN(2)*random.IntN(window))
			for _, target := range []*Deduplicator{&d, &unshared} {
				target.raiseHorizon(now - window)
				target.recordWrite(stamp, kv.OperationID{Client: 1, Sequence: uint64(step)}, false)
			}
		}
	}
	if recordWrites(chunkLength); d.TakeSnapshot() != nil {
		t.Fatal("a short list has a snapshot, expected none")
	}
	recordWrites(8 * window)
	for round := range 20 {
		expected, snapshot := unshared.AppendEncoded(nil), d.TakeSnapshot()
		if snapshot == nil || d.TakeSnapshot() != nil {
			t.Fatalf("round %d: expected exactly one snapshot of %d chunks", round, len(d.closed))
		}
		if actual := snapshot.Encode(func() { recordWrites(20 * round) }); !bytes.Equal(actual, expected) {
			t.Fatalf("round %d: the snapshot's %d bytes differ from the expected %d", round, len(actual), len(expected))
		}
	}
	if !bytes.Equal(d.AppendEncoded(nil), unshared.AppendEncoded(nil)) {
		t.Error("the snapshots changed the records")
	}
}
