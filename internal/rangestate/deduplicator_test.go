package rangestate

import (
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/kv"
)

// TestDeduplicatorMatchesMapAcrossChunks keeps hundreds of live records, so that late writes and retries land in closed chunks.
func TestDeduplicatorMatchesMapAcrossChunks(t *testing.T) {
	type write struct {
		stamp kv.Stamp
		id    kv.OperationID
	}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		d, failures := &Deduplicator{}, map[write]bool{}
		for step := range kv.Stamp(20000) {
			now := step / 8
			d.raiseHorizon(now - 100)
			lag := kv.Stamp(random.IntN(1 + random.IntN(2)*random.IntN(100)))
			current := write{max(now-lag, 0), kv.OperationID{Client: random.Uint64N(3), Sequence: random.Uint64N(6)}}
			expectedFailure, isRepeat := failures[current]
			if _, isFound := d.FindOutcome(current.id, current.stamp); isFound != isRepeat {
				t.Fatalf("seed %d step %d: %+v is found: %t, expected %t", seed, step, current, isFound, isRepeat)
			}
			hasFailed := random.IntN(2) == 0
			if !isRepeat {
				expectedFailure, failures[current] = hasFailed, hasFailed
			}
			if actualFailure, isNew := d.recordWrite(current.stamp, current.id, hasFailed); actualFailure != expectedFailure || isNew == isRepeat {
				t.Fatalf("seed %d step %d: %+v has failed: %t, is new: %t; expected %t, %t", seed, step, current, actualFailure, isNew, expectedFailure, !isRepeat)
			}
			if step%1000 == 0 {
				var err error
				if d, err = DecodeDeduplicator(d.AppendEncoded(nil)); err != nil {
					t.Fatal(err)
				}
			}
		}
		if chunkCount := len(d.closed); chunkCount < 4 || chunkCount > 40 {
			t.Fatalf("seed %d: %d closed chunks hold about 600 live records", seed, chunkCount)
		}
	}
}
