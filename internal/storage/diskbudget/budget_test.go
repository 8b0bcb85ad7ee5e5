package diskbudget

import (
	"math/rand/v2"
	"testing"
	"time"
)

const (
	percentBytes = 1 << 20
	testLimit    = 100 * percentBytes
)

func newTestBudget(files *Files) *Budget {
	budget := New(func() Files { return *files }, time.Second)
	budget.SetLimit(testLimit)
	budget.MeasureUsage()
	return budget
}

func TestStateDependsOnWhatOnlyUploadsCanFree(t *testing.T) {
	for name, test := range map[string]struct {
		usage    Usage
		expected State
	}{
		"uploaded tables":     {Usage{Files: Files{TableBytes: 90}, EvictableBytes: 80}, Normal},
		"dead tables":         {Usage{Files: Files{TableBytes: 60, ReleasedBytes: 30}}, Normal},
		"closed WAL segments": {Usage{Files: Files{WALBytes: 95, ClosedWALBytes: 90}}, Normal},
		"backlog":             {Usage{Files: Files{TableBytes: 40}, BacklogBytes: 40}, Pressure},
		"empty caches":        {Usage{Files: Files{TableBytes: 66, CacheLimit: 10}}, AtLimit},
		"open WAL segments":   {Usage{Files: Files{TableBytes: 50, WALBytes: 38}}, AtLimit},
		"retained tables":     {Usage{Files: Files{TableBytes: 84}}, Full},
		"uncommitted entries": {Usage{Files: Files{WALBytes: 32, ClosedWALBytes: 32}, UnappliedBytes: 30}, Full},
		"ballast in use":      {Usage{Files: Files{IsBallastInUse: true}}, OutOfSpace},
	} {
		if test.usage.Limit = 100; test.usage.GetState() != test.expected {
			t.Errorf("%s: the state is %d, expected %d", name, test.usage.GetState(), test.expected)
		}
	}
}

func TestGrantedReservationsFitTheLimitTogether(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		files := Files{TableBytes: random.Int64N(testLimit / 2)}
		budget, worstBytes := newTestBudget(&files), files.TableBytes
		admitters, batchBytes := []Admitter{budget.NewAdmitter(), budget.NewAdmitter()}, make([]int64, 2)
		for range 500 {
			worker, byteCount := random.IntN(2), random.Int64N(2*percentBytes)
			switch admitter, choice := &admitters[worker], random.IntN(5); {
			case choice == 0 && admitter.AdmitProposal(byteCount), choice == 1 && admitter.AdmitAppend(byteCount):
				// The entry can be in two WAL records and a table.
				batchBytes[worker], worstBytes = batchBytes[worker]+byteCount, worstBytes+3*byteCount
			case choice == 2 && budget.ReserveOptional(byteCount), choice == 3 && budget.ReserveSnapshot(byteCount, byteCount):
				worstBytes += byteCount
			case choice == 4:
				files.WALBytes += batchBytes[worker]
				admitter.SettleBatch(batchBytes[worker])
				batchBytes[worker] = 0
			}
		}
		if worstBytes > testLimit || worstBytes < 90*percentBytes {
			t.Fatalf("seed %d granted %d bytes, expected just under %d", seed, worstBytes, testLimit)
		}
	}
}

func TestRefusedWriteFreesSpaceUntilItExpires(t *testing.T) {
	budget := newTestBudget(&Files{TableBytes: 65 * percentBytes})
	if admitter := budget.NewAdmitter(); admitter.AdmitAppend(10 * percentBytes) {
		t.Fatal("three copies of the entry do not fit, but it was admitted")
	}
	if usage := budget.MeasureUsage(); usage.GetEvictionTarget() < 3*percentBytes || usage.GetWALLimit() != 0 {
		t.Errorf("the eviction target is %d and the WAL limit %d", usage.GetEvictionTarget(), usage.GetWALLimit())
	}
	budget.AdvanceTime(time.Second)
	if usage := budget.MeasureUsage(); usage.GetEvictionTarget() != 0 {
		t.Errorf("the eviction target is still %d", usage.GetEvictionTarget())
	}
}

func TestShortagesExpireIndependently(t *testing.T) {
	budget := newTestBudget(&Files{})
	budget.ReportShortage(Full)
	budget.AdvanceTime(time.Second / 2)
	budget.ReportShortage(Pressure)
	for _, expected := range []State{Full, Pressure, Normal} {
		if budget.MeasureUsage(); budget.GetState() != expected {
			t.Errorf("the state is %d, expected %d", budget.GetState(), expected)
		}
		budget.AdvanceTime(time.Second / 2)
	}
}

func TestWALLimitFallsGradually(t *testing.T) {
	for tableBytes, expectedLimit := range map[int64]int64{0: 125, 700: 125, 730: 110, 740: 100, 741: 99, 755: 85, 760: 31, 830: 10, 840: 0} {
		usage := Usage{Limit: 1000, Files: Files{TableBytes: tableBytes, WALBytes: 100, ClosedWALBytes: 100}}
		if limit := usage.GetWALLimit(); limit != expectedLimit {
			t.Errorf("GetWALLimit with TableBytes %d returned %d, expected %d", tableBytes, limit, expectedLimit)
		}
	}
}

func TestDeadTablesCountOnlyTowardsThePeak(t *testing.T) {
	files := Files{TableBytes: 60 * percentBytes, ReleasedBytes: 28 * percentBytes}
	budget := newTestBudget(&files)
	if admitter := budget.NewAdmitter(); admitter.AdmitProposal(1) {
		t.Error("a write was admitted with 88% of the limit allocated")
	}
	if usage := budget.MeasureUsage(); usage.GetEvictionTarget() != 0 {
		t.Errorf("the eviction target is %d, expected 0", usage.GetEvictionTarget())
	}
	files.ReleasedBytes = 10 * percentBytes
	if usage := budget.MeasureUsage(); usage.GetWALLimit() != testLimit/8 {
		t.Errorf("the WAL limit after a small refusal is %d, expected %d", usage.GetWALLimit(), testLimit/8)
	}
}

func TestCatchUpWaitsOnlyForAPeakThatPasses(t *testing.T) {
	for name, test := range map[string]struct {
		tablePercent, releasedPercent, walPercent int64
		expected                                  bool
	}{
		"a full WAL":                 {66, 5, 13, false},
		"dead tables and a full WAL": {66, 8, 12, true},
		"no headroom":                {78, 0, 8, false},
	} {
		walBytes := test.walPercent * percentBytes
		budget := newTestBudget(&Files{
			TableBytes: test.tablePercent * percentBytes, ReleasedBytes: test.releasedPercent * percentBytes, WALBytes: walBytes, ClosedWALBytes: walBytes,
		})
		if budget.IsNearPassingPeak() != test.expected {
			t.Errorf("%s: IsNearPassingPeak is not %v", name, test.expected)
		}
		budget.AdvanceTime(maxPassingPeakDuration)
		if budget.MeasureUsage(); budget.IsNearPassingPeak() {
			t.Errorf("%s: IsNearPassingPeak is true after maxPassingPeakDuration", name)
		}
	}
}

func TestSpareTablesDoNotStopACatchUp(t *testing.T) {
	const spareBytes, walBytes = 7 * percentBytes, 13 * percentBytes
	files := Files{TableBytes: 66 * percentBytes, ReleasedBytes: spareBytes, SpareTableBytes: spareBytes, WALBytes: walBytes, ClosedWALBytes: walBytes}
	if newTestBudget(&files).IsNearPassingPeak() {
		t.Error("IsNearPassingPeak is true at a peak of 86% that includes the spares")
	}
}

func TestRaisedLimitForgetsOnlyAvoidedRefusals(t *testing.T) {
	for _, test := range []struct {
		limit, refusedBytes int64
		shortage            State
		isUrgent            bool
	}{
		{testLimit, percentBytes, AtLimit, true},
		{2 * testLimit, percentBytes, Full, false},
		{2 * testLimit, 2 * testLimit, Normal, true},
		{2 * testLimit, 0, OutOfSpace, true},
	} {
		usage := Usage{Limit: testLimit, RefusedBytes: test.refusedBytes, Shortage: test.shortage}
		if usage.RaiseLimit(test.limit); usage.IsEvictionUrgent() != test.isUrgent {
			t.Errorf("IsEvictionUrgent() is %t for %+v, expected %t", !test.isUrgent, test, test.isUrgent)
		}
	}
}
