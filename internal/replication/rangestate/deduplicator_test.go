package rangestate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// TestDeduplicatorMatchesMapAcrossChunks keeps thousands of live records, so that late writes and retries land in closed chunks.
func TestDeduplicatorMatchesMapAcrossChunks(t *testing.T) {
	type write struct {
		stamp kv.DeduplicationTime
		id    kv.OperationID
	}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		d, failures := &Deduplicator{}, map[write]bool{}
		for step := range kv.DeduplicationTime(20000) {
			now := step / 8
			d.raiseHorizon(now - 400)
			lag := kv.DeduplicationTime(random.IntN(1 + random.IntN(2)*random.IntN(400)))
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
			t.Fatalf("seed %d: %d closed chunks hold about 2,400 live records", seed, chunkCount)
		}
	}
}

func TestEncodingKeepsDifferencesOfEverySize(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var d Deduplicator
	var stamp kv.DeduplicationTime
	var sequence uint64
	for range 5000 {
		stamp += 1 + kv.DeduplicationTime(random.Uint64()>>(40+random.IntN(25)))
		sequence += random.Uint64()>>random.IntN(65) ^ -random.Uint64N(2)
		d.recordWrite(stamp, kv.OperationID{Client: random.Uint64N(10) / 9 * random.Uint64(), Sequence: sequence}, random.IntN(2) == 0)
	}
	d.raiseHorizon(stamp / 10)
	decoded, err := DecodeDeduplicator(d.AppendEncoded(nil))
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := slices.Collect(decoded.listRecords()), slices.Collect(d.listRecords()); !slices.Equal(actual, expected) {
		t.Errorf("the %d decoded records differ from the %d encoded ones", len(actual), len(expected))
	}
}

func TestMinSuccessStampFollowsFailedConditionsThroughCheckpointsAndMerges(t *testing.T) {
	d := NewDeduplicator(10)
	d.recordWrite(30, kv.OperationID{Client: 1}, false)
	d.recordWrite(20, kv.OperationID{Client: 2}, true)
	decoded, err := DecodeDeduplicator(d.AppendEncoded(nil))
	if err != nil {
		t.Fatal(err)
	}
	merged := NewDeduplicator(5)
	merged.Merge(d)
	for name, actual := range map[string]*Deduplicator{"original": d, "decoded": decoded, "merged": merged} {
		if stamp := actual.GetMinSuccessStamp(); stamp != 21 {
			t.Errorf("the %s records have the stamp %d, expected 21", name, stamp)
		}
	}
}
