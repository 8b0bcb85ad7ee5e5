package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
)

const (
	// sampleBatchCount is the number of key samples that a busy range takes per split_delay.
	sampleBatchCount = 8
	// minSampleCount is the fewest keys, in each half of the window, that support a decision.
	minSampleCount = 24
	// minSideFraction is the share of the load that each side of a split must get.
	minSideFraction = 0.2
	// hotKeyFraction is the share of the load at which one key is blamed for an indivisible range.
	hotKeyFraction = 0.5
)

// HotSpot explains why a range above split_load is not split. It is zero for any other range.
type HotSpot struct {
	// Key is the key or key group that takes most requests or, if IsMoving is set, a recent key.
	Key keyspace.Key `cbor:"1,keyasint,omitempty"`
	// IsMoving is set if the load moves through the keys, as with timestamps, so that it would leave any boundary behind.
	IsMoving bool `cbor:"2,keyasint,omitempty"`
}

// RateEstimator smooths the rate of change of a value exponentially. Its zero value is ready for use.
type RateEstimator struct {
	rate      float64
	value     float64
	sampledAt time.Time
	// coveredTime is the length of the history behind rate.
	coveredTime time.Duration
}

// AddSample records the value at now. Until it has timeConstant of history, the estimate is the plain mean.
func (e *RateEstimator) AddSample(now time.Time, value float64, timeConstant time.Duration) {
	if elapsed := now.Sub(e.sampledAt); !e.sampledAt.IsZero() && elapsed > 0 {
		e.coveredTime = min(e.coveredTime+elapsed, max(timeConstant, elapsed))
		e.rate += ((value-e.value)/elapsed.Seconds() - e.rate) * elapsed.Seconds() / e.coveredTime.Seconds()
	}
	e.value, e.sampledAt = value, now
}

// GetRate returns the change per second, and whether two samples have been seen.
func (e *RateEstimator) GetRate() (float64, bool) { return e.rate, e.coveredTime > 0 }

// LoadTracker decides whether and where one range splits by load. Its leader uses a new one after each change of bounds or term.
type LoadTracker struct {
	RateEstimator
	busySince   time.Time
	lastBatchAt time.Time
	batches     [][]keyspace.Key
	hotSpot     HotSpot
	// lastBatchOperationCount is the range's operation count at lastBatchAt.
	lastBatchOperationCount uint64
}

// RecordOperations takes the range's cumulative operation count, and returns a key if the range should split there.
// It calls sampleKeys only while the range is above split_load.
func (t *LoadTracker) RecordOperations(now time.Time, operationCount uint64, values *settings.Settings, sampleKeys func() []keyspace.Key) (keyspace.Key, bool) {
	t.AddSample(now, float64(operationCount), values.SplitDelay/2)
	if t.rate <= float64(values.SplitLoad) {
		*t = LoadTracker{RateEstimator: t.RateEstimator}
		return "", false
	}
	if t.busySince.IsZero() {
		t.busySince = now
	}
	batchInterval := values.SplitDelay / sampleBatchCount
	if now.Sub(t.lastBatchAt) < batchInterval {
		return "", false
	}
	// A batch stays open between bursts, since nearly empty batches would displace the samples of the load.
	minOperationCount := float64(values.SplitLoad) * batchInterval.Seconds() / 2
	if float64(operationCount-t.lastBatchOperationCount) < minOperationCount {
		return "", false
	}
	// The first call only starts the sampling: what it returns is from an earlier busy period.
	if batch := sampleKeys(); !t.lastBatchAt.IsZero() {
		t.batches = append(t.batches[max(len(t.batches)-sampleBatchCount+1, 0):], batch)
	}
	t.lastBatchAt, t.lastBatchOperationCount = now, operationCount
	middle := len(t.batches) / 2
	earlier, later := slices.Concat(t.batches[:middle]...), slices.Concat(t.batches[middle:]...)
	if now.Sub(t.busySince) < values.SplitDelay || min(len(earlier), len(later)) < minSampleCount {
		return "", false
	}
	var key keyspace.Key
	key, t.hotSpot = selectLoadSplitKey(earlier, later)
	return key, key != ""
}

// GetHotSpot returns why the last decision was against a split.
func (t *LoadTracker) GetHotSpot() HotSpot { return t.hotSpot }

// splitCandidate is a boundary with the numbers of earlier and later samples below it.
type splitCandidate struct {
	key                      keyspace.Key
	earlierCount, laterCount int
	// smallerSide is the lowest share that either side has in either sample.
	smallerSide float64
}

// findDividingKey returns a boundary that divides both the earlier and the later keys, or an empty key.
// A hot spot that moves has none. The arguments are sorted, and all is their union.
func findDividingKey(earlier, later, all []keyspace.Key) keyspace.Key {
	var candidates []splitCandidate
	for i := 1; i < len(all); i++ {
		earlierCount, _ := slices.BinarySearch(earlier, all[i])
		laterCount, _ := slices.BinarySearch(later, all[i])
		smallerSide := min(getSmallerSide(earlierCount, len(earlier)), getSmallerSide(laterCount, len(later)))
		if all[i] != all[i-1] && smallerSide >= minSideFraction {
			candidates = append(candidates, splitCandidate{shortenKey(all[i-1], all[i]), earlierCount, laterCount, smallerSide})
		}
	}
	if len(candidates) == 0 {
		return ""
	}
	best := slices.MaxFunc(candidates, func(a, b splitCandidate) int { return cmp.Compare(a.smallerSide, b.smallerSide) })
	// The most even boundary may lie inside a stream of advancing keys, which would pass it. Only keys of one sample
	// then separate it from the end of the stream's prefix, where the boundary is shorter.
	candidates = slices.DeleteFunc(candidates, func(c splitCandidate) bool {
		return c.earlierCount != best.earlierCount && c.laterCount != best.laterCount
	})
	return slices.MinFunc(candidates, func(a, b splitCandidate) int {
		return cmp.Or(cmp.Compare(len(a.key), len(b.key)), cmp.Compare(b.smallerSide, a.smallerSide))
	}).key
}

// selectLoadSplitKey returns a boundary that divides the load, or else the hot spot.
func selectLoadSplitKey(earlier, later []keyspace.Key) (keyspace.Key, HotSpot) {
	slices.Sort(earlier)
	slices.Sort(later)
	all := slices.Sorted(slices.Values(slices.Concat(earlier, later)))
	if key := findDividingKey(earlier, later, all); key != "" {
		return key, HotSpot{}
	}
	// A key that takes half of the requests is the median.
	median := all[len(all)/2]
	first, _ := slices.BinarySearch(all, median)
	end, _ := slices.BinarySearch(all, median+"\x00")
	if float64(end-first) >= hotKeyFraction*float64(len(all)) {
		return "", HotSpot{Key: median}
	}
	return "", HotSpot{Key: later[len(later)/2], IsMoving: true}
}

func getSmallerSide(leftCount, totalCount int) float64 {
	return math.Min(float64(leftCount), float64(totalCount-leftCount)) / float64(totalCount)
}

// shortenKey returns the shortest prefix of key that is above previous, which must be below key. Every node caches every boundary.
func shortenKey(previous, key keyspace.Key) keyspace.Key {
	length := 0
	for length < len(previous) && previous[length] == key[length] {
		length++
	}
	return key[:length+1]
}

// SizedSpan is a piece of a range's data.
type SizedSpan struct {
	Span  keyspace.Span
	Bytes int64
}

// SelectSizeSplitKey returns the start of a piece that divides the pieces' bytes most evenly, unless it leaves either side almost empty.
// The pieces may overlap; one that straddles a key counts half on each side.
func SelectSizeSplitKey(pieces []SizedSpan) (keyspace.Key, bool) {
	type edge struct {
		key   keyspace.Key
		bytes int64
		isEnd bool
	}
	var edges []edge
	var totalBytes, leftBytes, bestBytes int64
	for _, piece := range pieces {
		totalBytes += 2 * piece.Bytes
		edges = append(edges, edge{key: piece.Span.Start, bytes: piece.Bytes})
		if piece.Span.End != "" {
			edges = append(edges, edge{key: piece.Span.End, bytes: piece.Bytes, isEnd: true})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.key, b.key), compareBools(b.isEnd, a.isEnd)) })
	var bestKey keyspace.Key
	for i, current := range edges {
		isFirstStart := !current.isEnd && (i == 0 || edges[i-1].isEnd || edges[i-1].key != current.key)
		if smaller := min(leftBytes, totalBytes-leftBytes); isFirstStart && smaller > bestBytes {
			bestKey, bestBytes = current.key, smaller
		}
		leftBytes += current.bytes
	}
	return bestKey, bestBytes > 0 && float64(bestBytes) >= minSideFraction*float64(totalBytes)
}
