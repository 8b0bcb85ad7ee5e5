package control

import (
	"testing"
	"time"
)

func TestSplitsRunInOrderOfLoadAndPassOnlyASlowOne(t *testing.T) {
	var queue splitQueue
	now := time.Unix(1e9, 0)
	if !queue.replaceSplits(now, []dueSplit{{rangeID: 2, load: 3000}, {rangeID: 3, load: 9000}}) {
		t.Fatal("the first splits got no task")
	}
	if split, _ := queue.takeSplit(now); split.rangeID != 3 {
		t.Fatalf("range %d splits first, expected 3", split.rangeID)
	}
	remaining := []dueSplit{{rangeID: 2}}
	if queue.replaceSplits(now.Add(slowSplitDuration/2), remaining) {
		t.Fatal("a second task starts beside a recent split")
	}
	if !queue.replaceSplits(now.Add(slowSplitDuration), remaining) {
		t.Fatal("a slow split blocks the queue")
	}
}

func TestSplitsOfAnEvenLoadAreSpreadOverSplitDelay(t *testing.T) {
	splits := []dueSplit{{load: 1000}, {load: 50_000}, {load: 0}}
	setSplitIntervals(splits, 100_000, 10*time.Second)
	for index, expected := range []time.Duration{100 * time.Millisecond, maxSplitInterval, 0} {
		if split := splits[index]; split.interval != expected {
			t.Errorf("the interval at load %.0f is %s, expected %s", split.load, split.interval, expected)
		}
	}
}
