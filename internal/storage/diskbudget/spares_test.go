package diskbudget

import (
	"math/rand/v2"
	"testing"
)

func TestSparesCanHoldOneEviction(t *testing.T) {
	usage := Usage{Limit: 1000, Files: Files{TableBytes: 670, WALBytes: 140, ClosedWALBytes: 120}, EvictableBytes: 400}
	evictedBytes := usage.GetEvictionTarget()
	usage.TableBytes, usage.ReleasedBytes = usage.TableBytes-evictedBytes, evictedBytes
	if limit := usage.GetSpareTableLimit(); evictedBytes == 0 || limit < evictedBytes {
		t.Errorf("the limit is %d after an eviction of %d bytes", limit, evictedBytes)
	}
}

func TestTruncationLeavesTheWALItsSpares(t *testing.T) {
	usage := Usage{Limit: 1000, Files: Files{TableBytes: 660, WALBytes: 165, ClosedWALBytes: 80}, EvictableBytes: 400}
	if limit := usage.GetWALRecyclingLimit(usage.Limit); limit < usage.WALBytes {
		t.Errorf("the limit is %d, expected at least %d", limit, usage.WALBytes)
	}
	if usage.TableBytes = 740; usage.GetWALRecyclingLimit(usage.Limit) != 100 {
		t.Errorf("the limit is %d near the peak level, expected 100", usage.GetWALRecyclingLimit(usage.Limit))
	}
}

func TestSparesTakeNothingFromOtherWork(t *testing.T) {
	random, spareCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 10_000 {
		without := Usage{
			Limit: testLimit, Files: Files{TableBytes: random.Int64N(testLimit), WALBytes: 1 + random.Int64N(testLimit/4)},
			UnappliedBytes: random.Int64N(percentBytes), ReservedBytes: random.Int64N(10 * percentBytes),
		}
		without.ClosedWALBytes, without.EvictableBytes = random.Int64N(without.WALBytes), without.TableBytes/2
		with := without
		if with.ReleasedBytes = without.GetSpareTableLimit(); with.ReleasedBytes == 0 {
			continue
		}
		spareCount, with.SpareTableBytes = spareCount+1, with.ReleasedBytes
		if with.GetState() != without.GetState() || with.GetWALLimit() != without.GetWALLimit() || !with.canHoldOptionalWork() ||
			with.GetEvictionTarget() != without.GetEvictionTarget() || with.getPeakBytes() > with.getShare(peakLevel-margin/2) ||
			with.GetWALRecyclingLimit(testLimit) != without.GetWALRecyclingLimit(testLimit) {
			t.Fatalf("the spares change a decision of %+v", with)
		}
	}
	if spareCount < 1000 {
		t.Errorf("only %d cases allowed spares", spareCount)
	}
}
