package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestKeysFollowTheSchema(t *testing.T) {
	s := schema{meterCount: DefaultMeterCount}
	for expected, r := range map[string]record{
		"m/0000/00000000/state":             {kindState, 0, 0},
		"m/0999/39999999/state":             {kindState, DefaultMeterCount - 1, 0},
		"m/0001/00040000/h/20260102/000200": {kindHistory, 40_000, readingsPerDay + 1},
		"m/0000/00039999/h/20200115/235800": {kindTiered, 39_999, readingsPerDay - 1},
	} {
		if key := string(s.appendKey(nil, r)); key != expected {
			t.Errorf("key of %+v is %q, expected %q", r, key, expected)
		}
	}
}

func FuzzParseValue(f *testing.F) {
	s, r := schema{meterCount: 10, runID: 1}, record{kindTiered, 3, 4}
	f.Add(s.appendValue(nil, r, 5))
	f.Add(s.appendValue(nil, record{kindTiered, 3, 5}, 5))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, value []byte) {
		runID, v, err := s.parseValue(value, r)
		if err == nil && !slices.Equal(value, schema{runID: runID}.appendValue(nil, r, v)) {
			t.Fatalf("accepted %x as version %d of run %d", value, v, runID)
		}
	})
}

func TestPermutationIsBijective(t *testing.T) {
	for _, size := range []uint32{1, 2, 3, 16, 17, 1000, 65_537} {
		p, isSeen := newPermutation(size, uint64(size)), make([]bool, size)
		for index := range size {
			isSeen[p.getElement(index)] = true
		}
		if missing := slices.Index(isSeen, false); missing >= 0 {
			t.Errorf("permutation of size %d never yields %d", size, missing)
		}
	}
}

func TestRegisterIndexesAreDistinct(t *testing.T) {
	for _, tieredMeterCount := range []uint32{1, 7, 333, 1000} {
		c := newChecker(schema{meterCount: 1000}, tieredMeterCount, wholeJob, wholeJob)
		for tieredIndex := range tieredMeterCount {
			index := c.getRegisterIndex(record{kindTiered, c.getTieredMeter(tieredIndex), 1})
			if expected := 1000 + tieredIndex*readingsPerDay + 1; index != expected {
				t.Fatalf("tiered meter %d of %d has register %d, expected %d", tieredIndex, tieredMeterCount, index, expected)
			}
		}
	}
}

func TestReportsFollowTheDistribution(t *testing.T) {
	const reportCount = 200_000
	w, random := newWorkload(DefaultMeterCount, 1, wholeJob, wholeJob), rand.New(rand.NewPCG(1, 2))
	findBusyRegions := func(elapsed time.Duration) (regions []int, share float64) {
		var counts [regionCount]int
		for range reportCount {
			counts[w.pickReportingMeter(random, elapsed)/(DefaultMeterCount/regionCount)]++
		}
		for region, count := range counts {
			if count > 5*reportCount/regionCount {
				regions, share = append(regions, region), share+float64(count)/reportCount
			}
		}
		return regions, share
	}
	firstRegions, share := findBusyRegions(0)
	// The window gets its 19%, and 2% of the other 81%.
	if len(firstRegions) != hotRegionCount || math.Abs(share-0.206) > 0.01 {
		t.Errorf("%d busy regions take %.3f of the reports, expected %d and 0.206", len(firstRegions), share, hotRegionCount)
	}
	if cycleShare := float64(w.cycleReportCount.Load()) / reportCount; math.Abs(cycleShare-0.8) > 0.01 {
		t.Errorf("the cycle takes %.3f of the reports, expected 0.8", cycleShare)
	}
	if laterRegions, _ := findBusyRegions(hotWindowPeriod); slices.Equal(firstRegions, laterRegions) {
		t.Errorf("busy regions are still %v after %v", laterRegions, hotWindowPeriod)
	}
}
