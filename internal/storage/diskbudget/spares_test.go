package diskbudget

import (
	"math/rand/v2"
	"testing"
	"time"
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
	if usage.TableBytes = 740; usage.GetWALRecyclingLimit(usage.Limit) != 120 {
		t.Errorf("the limit is %d near the peak level, expected 120", usage.GetWALRecyclingLimit(usage.Limit))
	}
}

func TestSparesTakeNothingFromOtherWork(t *testing.T) {
	random, spareCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 10_000 {
		without := Usage{
			Limit: testLimit, Files: Files{TableBytes: random.Int64N(testLimit), WALBytes: 1 + random.Int64N(testLimit/4)},
			UnappliedBytes: random.Int64N(percentBytes), ReservedBytes: random.Int64N(10 * percentBytes),
		}
		without.MemtableBytes = random.Int64N(12 * percentBytes)
		without.ClosedWALBytes, without.EvictableBytes = random.Int64N(without.WALBytes), without.TableBytes/2
		with := without
		if with.ReleasedBytes = without.GetSpareTableLimit(); with.ReleasedBytes == 0 {
			continue
		}
		spareCount, with.SpareTableBytes = spareCount+1, with.ReleasedBytes
		expectedPeakBytes := with.getPeakBytes() - with.getOverlapBytes(with.Limit)
		if with.GetState() != without.GetState() || with.GetWALLimit() != without.GetWALLimit() ||
			with.canHoldOptionalWork() != without.canHoldOptionalWork() || with.GetEvictionTarget() != without.GetEvictionTarget() ||
			expectedPeakBytes > max(with.getShare(spareLevel), without.getPeakBytes()) || with.getPeakBytes() > with.getShare(maxPeakLevel-3) ||
			with.GetWALRecyclingLimit(testLimit) != without.GetWALRecyclingLimit(testLimit) {
			t.Fatalf("the spares change a decision of %+v", with)
		}
	}
	if spareCount < 1000 {
		t.Errorf("only %d cases allowed spares", spareCount)
	}
}

func TestRefusalFreesOnlyTheSparesThatItNeeds(t *testing.T) {
	usage := Usage{Limit: 1000, Files: Files{TableBytes: 600, MemtableBytes: 80, WALBytes: 180}, EvictableBytes: 400}
	tableLimit, walLimit := usage.GetSpareTableLimit(), usage.GetWALRecyclingLimit(usage.Limit)
	usage.RefusedBytes = 10
	if usage.GetSpareTableLimit() != tableLimit-10 || usage.GetWALRecyclingLimit(usage.Limit) != walLimit-10 {
		t.Errorf("the limits are %d and %d, expected 10 less than %d and %d",
			usage.GetSpareTableLimit(), usage.GetWALRecyclingLimit(usage.Limit), tableLimit, walLimit)
	}
}

func TestSpareSegmentsDoNotHastenFlushes(t *testing.T) {
	without := Usage{Limit: 1000, Files: Files{TableBytes: 680, WALBytes: 110, ClosedWALBytes: 100}, EvictableBytes: 400}
	with := without
	with.WALBytes, with.SpareWALBytes = 180, 70
	if with.GetWALLimit() != without.GetWALLimit() || with.isNearPassingPeak() {
		t.Errorf("the WAL's limit is %d with spares and %d without", with.GetWALLimit(), without.GetWALLimit())
	}
}

func TestSparesGiveWayToARefusedSnapshot(t *testing.T) {
	files := Files{TableBytes: 580, MemtableBytes: 80, WALBytes: 180}
	budget := New(func() Files { return files }, time.Second)
	budget.SetLimit(1000)
	budget.SetTierUsage(0, 400)
	fillSpares := func() {
		files.ReleasedBytes = new(budget.MeasureUsage()).GetSpareTableLimit()
		files.SpareTableBytes = files.ReleasedBytes
	}
	if fillSpares(); budget.ReserveSnapshot(100, 0) {
		t.Fatalf("a snapshot fits beside %d spare bytes", files.SpareTableBytes)
	}
	if fillSpares(); !budget.ReserveSnapshot(100, 0) {
		t.Errorf("%d spare bytes still keep out the snapshot", files.SpareTableBytes)
	}
}

func TestOverlapNeverAdmitsAboveMaxPeakLevel(t *testing.T) {
	for _, test := range []struct {
		tableBytes                   int64
		admitsProposal, admitsAppend bool
	}{{610, true, true}, {630, false, true}, {650, false, false}} {
		files := Files{TableBytes: test.tableBytes, MemtableBytes: 80, WALBytes: 170, ReleasedBytes: 70, SpareTableBytes: 70}
		budget := New(func() Files { return files }, time.Second)
		budget.SetLimit(1000)
		budget.MeasureUsage()
		admitter := budget.NewAdmitter()
		if admitter.AdmitProposal(1) != test.admitsProposal || admitter.AdmitAppend(1) != test.admitsAppend {
			t.Errorf("admission differs from %+v", test)
		}
	}
}
