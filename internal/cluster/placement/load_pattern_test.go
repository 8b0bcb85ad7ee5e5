package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
)

func TestTimeOrderedStreamsSplitBetweenStreams(t *testing.T) {
	const streamWidth = 10_000_000
	for name, test := range map[string]struct {
		// streams has one element for each tenth of the requests.
		streams     [10]int
		expectedKey keyspace.Key
	}{
		"larger first":  {[10]int{1, 1, 1, 1, 1, 1, 1, 2, 2, 2}, "2"},
		"larger last":   {[10]int{1, 1, 1, 2, 2, 2, 2, 2, 2, 2}, "2"},
		"larger middle": {[10]int{1, 2, 2, 2, 2, 2, 2, 3, 3, 3}, "3"},
		"indivisible":   {[10]int{1, 2, 2, 2, 2, 2, 2, 2, 2, 3}, ""},
	} {
		for _, direction := range []int{1, -1} {
			index, tracker := 0, &LoadTracker{}
			key, _ := runLoad(tracker, 8000, time.Minute, func(time.Duration) int {
				index++
				return test.streams[index%10]*streamWidth + streamWidth/2 + direction*index
			})
			if key != test.expectedKey || tracker.GetHotSpot().IsMoving != (key == "") {
				t.Errorf("%s, direction %d: split key = %q, hot spot = %+v, expected key %q",
					name, direction, key, tracker.GetHotSpot(), test.expectedKey)
			}
		}
	}
}

func TestPeriodicBurstsSplitOrAreReported(t *testing.T) {
	const tickInterval, ticksPerPeriod, burstOperationCount = 500 * time.Millisecond, 24, 600_000
	for _, keyCount := range []int{1, 1000} {
		values, random, tracker := settings.GetDefaults(), rand.New(rand.NewPCG(1, 1)), &LoadTracker{}
		var operationCount uint64
		var sample []keyspace.Key
		takeSample := func() []keyspace.Key {
			defer func() { sample = nil }()
			return sample
		}
		isSplit := false
		for tick := 0; tick < 10*ticksPerPeriod && !isSplit; tick++ {
			if tick%ticksPerPeriod == 1 {
				operationCount += burstOperationCount
				for len(sample) < 32 {
					sample = append(sample, keyspace.Key(fmt.Sprintf("%08d", random.IntN(keyCount))))
				}
			}
			now := time.Unix(1e9, 0).Add(time.Duration(tick) * tickInterval)
			_, isSplit = tracker.RecordOperations(now, operationCount, &values, takeSample)
		}
		if isReported := tracker.GetHotSpot().Key != ""; isSplit != (keyCount > 1) || isReported == isSplit {
			t.Errorf("%d keys: isSplit = %t, hot spot = %+v", keyCount, isSplit, tracker.GetHotSpot())
		}
	}
}
