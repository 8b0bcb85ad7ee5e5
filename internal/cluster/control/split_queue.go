package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	// A split that has run for slowSplitDuration is probably waiting for a member, so another starts beside it.
	slowSplitDuration = time.Second
	maxSplitTaskCount = 8
	maxSplitInterval  = slowSplitDuration / 2
)

// dueSplit is an automatic split that has not started. findKey may read from disk.
type dueSplit struct {
	rangeID   keyspace.RangeID
	monitored *monitoredRange
	reason    string
	load      float64
	findKey   func() (keyspace.Key, bool)
	// interval is the least time from the start of this split to that of the next.
	interval time.Duration
}

// setSplitIntervals spreads the splits of all ranges that a node leads, whose load is nodeLoad, over splitDelay.
// A split flushes its range's share of the memtables, so an unpaced series would multiply the rate of flushes.
func setSplitIntervals(splits []dueSplit, nodeLoad float64, splitDelay time.Duration) {
	for i := range splits {
		splits[i].interval = min(time.Duration(float64(splitDelay)*splits[i].load/max(nodeLoad, 1)), maxSplitInterval)
	}
}

// splitQueue makes a node's splits run one after another, busiest range first. Ranges with an even load pass
// split_load together, and their flushes would slow each other while apply is paused. It is not thread-safe.
type splitQueue struct {
	splits        []dueSplit
	taskCount     int
	lastStartTime time.Time
}

// replaceSplits reports whether the caller must start a task that calls takeSplit until none is left.
func (q *splitQueue) replaceSplits(now time.Time, splits []dueSplit) (needsTask bool) {
	slices.SortStableFunc(splits, func(a, b dueSplit) int { return cmp.Compare(b.load, a.load) })
	q.splits = splits
	isBlocked := q.taskCount < maxSplitTaskCount && now.Sub(q.lastStartTime).Abs() >= slowSplitDuration
	if needsTask = len(splits) > 0 && (q.taskCount == 0 || isBlocked); needsTask {
		q.taskCount++
	}
	return needsTask
}

func (q *splitQueue) takeSplit(now time.Time) (split dueSplit, isFound bool) {
	if len(q.splits) == 0 {
		q.taskCount--
		return split, false
	}
	split, q.splits, q.lastStartTime = q.splits[0], q.splits[1:], now
	return split, true
}
