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
