package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
)

// runLoad feeds a tracker requests at rate for up to duration, and returns its first split key with the time that it took.
func runLoad(tracker *LoadTracker, rate float64, duration time.Duration, drawKey func(elapsed time.Duration) int) (keyspace.Key, time.Duration) {
	values := settings.GetDefaults()
	for elapsed := time.Duration(0); elapsed < duration; elapsed += 500 * time.Millisecond {
		key, shouldSplit := tracker.RecordOperations(time.Unix(1e9, 0).Add(elapsed), uint64(rate*elapsed.Seconds()), &values, func() (keys []keyspace.Key) {
			for range 32 {
				keys = append(keys, keyspace.Key(fmt.Sprintf("%08d/state", drawKey(elapsed))))
			}
			return keys
		})
		if shouldSplit {
			return key, elapsed
		}
	}
	return "", duration
}

func TestLoadSplitDividesRequestsRatherThanKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	key, elapsed := runLoad(&LoadTracker{}, 5000, time.Minute, func(time.Duration) int {
		if random.IntN(10) == 0 {
			return random.IntN(1_000_000)
		}
		return 900_000 + random.IntN(1000)
	})
	if key < "00900300" || key > "00900700" || len(key) > 8 || elapsed < settings.GetDefaults().SplitDelay {
		t.Fatalf("split at %q after %s, expected a short key near 00900500 after split_delay", key, elapsed)
	}
}

func TestLoadBelowThresholdOrBriefDoesNotSplit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func(time.Duration) int { return random.IntN(1000) }
	steadyKey, _ := runLoad(&LoadTracker{}, 2400, time.Hour, drawKey)
	briefKey, _ := runLoad(&LoadTracker{}, 50000, 9*time.Second, drawKey)
	if steadyKey != "" || briefKey != "" {
		t.Fatalf("split keys = %q and %q, expected none", steadyKey, briefKey)
	}
}

func TestHotKeyIsNamedInsteadOfSplit(t *testing.T) {
	random, tracker := rand.New(rand.NewPCG(1, 1)), &LoadTracker{}
	key, _ := runLoad(tracker, 5000, time.Hour, func(time.Duration) int {
		if random.IntN(10) == 0 {
			return random.IntN(1000)
		}
		return 500
	})
	if expected := (HotSpot{Key: "00000500/state"}); key != "" || tracker.GetHotSpot() != expected {
		t.Fatalf("split key = %q, hot spot = %+v, expected none and %+v", key, tracker.GetHotSpot(), expected)
	}
}

func TestTwoHotKeysAreSeparated(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	if key, _ := runLoad(&LoadTracker{}, 5000, time.Minute, func(time.Duration) int { return 1 + random.IntN(2) }); key != "00000002" {
		t.Fatalf("split key = %q, expected 00000002", key)
	}
}

func TestMovingHotSpotDoesNotSplit(t *testing.T) {
	random, tracker := rand.New(rand.NewPCG(1, 1)), &LoadTracker{}
	key, _ := runLoad(tracker, 5000, time.Hour, func(elapsed time.Duration) int { return int(elapsed.Milliseconds()) + random.IntN(2000) })
	if key != "" || !tracker.GetHotSpot().IsMoving {
		t.Fatalf("split key = %q, hot spot = %+v, expected none and a moving one", key, tracker.GetHotSpot())
	}
}

func TestSizeSplitKeyDividesBytes(t *testing.T) {
	newPiece := func(start, end keyspace.Key, bytes int64) SizedSpan {
		return SizedSpan{Span: keyspace.Span{Start: start, End: end}, Bytes: bytes}
	}
	pieces := []SizedSpan{newPiece("a", "z", 10), newPiece("a", "c", 30), newPiece("c", "f", 30), newPiece("f", "p", 30), newPiece("p", "", 30)}
	if key, isFound := SelectSizeSplitKey(pieces); key != "f" || !isFound {
		t.Fatalf("split key = %q, %t, expected f", key, isFound)
	}
	for _, indivisible := range [][]SizedSpan{nil, pieces[:2], {newPiece("a", "b", 100), newPiece("b", "c", 1)}} {
		if key, isFound := SelectSizeSplitKey(indivisible); isFound {
			t.Fatalf("split key of %v = %q, expected none", indivisible, key)
		}
	}
}

// newMergeCluster returns a balanced cluster in which every tenth boundary is manual.
func newMergeCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 9, 3, 100, 3)
	c.runUntilSettled()
	for i := range c.Ranges[1:] {
		c.Ranges[i+1].Descriptor.IsManualBoundary = i%10 == 0
	}
	return c
}

func (c *testCluster) requireRangeCountAfter(duration time.Duration, expected int) {
	c.t.Helper()
	c.advanceTime(duration)
	if c.runUntilSettled(); len(c.Ranges)-1 != expected {
		c.t.Fatalf("%d user ranges, expected %d", len(c.Ranges)-1, expected)
	}
}

func TestIdleRangesMergeUpToManualBoundaries(t *testing.T) {
	c := newMergeCluster(t)
	c.requireRangeCountAfter(0, 100)
	c.requireRangeCountAfter(c.Settings.MergeDelay-time.Second, 100)
	c.requireRangeCountAfter(time.Second, 10)
	c.requireReplicated(1)
}

func TestLoadRestartsMergeDelay(t *testing.T) {
	c := newMergeCluster(t)
	for _, load := range []float64{0, 1000, 0} {
		for i := range c.Ranges[1:] {
			c.Ranges[i+1].Stats.Load = load
		}
		c.requireRangeCountAfter(c.Settings.MergeDelay-time.Second, 100)
	}
	c.requireRangeCountAfter(c.Settings.MergeDelay, 10)
}

func TestMergedRangeStaysUnderHalfOfSplitThresholds(t *testing.T) {
	c := newMergeCluster(t)
	for i := range c.Ranges[1:] {
		c.Ranges[i+1].Stats.Load, c.Ranges[i+1].Stats.HotBytes = float64(i%50*10), int64(i)<<20
	}
	for range 10 {
		c.runUntilSettled()
		c.advanceTime(c.Settings.MergeDelay)
	}
	for _, r := range c.Ranges {
		if r.Stats.Load >= float64(c.Settings.SplitLoad)/2 || r.Stats.HotBytes >= c.Settings.SplitSize/2 || len(c.Ranges) > 60 {
			t.Fatalf("range %d of %d has %+v", r.Descriptor.ID, len(c.Ranges), r.Stats)
		}
	}
}

func TestMergeWaitsForAllReplicas(t *testing.T) {
	c := newTestCluster(t, 3, 1, 2, 3)
	c.Ranges[2].Descriptor.IsManualBoundary = false
	c.setLive(false, 3)
	c.requireRangeCountAfter(0, 2)
	c.requireRangeCountAfter(time.Hour, 2)
	c.setLive(true, 3)
	c.Settings.AutoMerge = false
	c.requireRangeCountAfter(time.Hour, 2)
	c.Settings.AutoMerge = true
	c.requireRangeCountAfter(0, 2)
	c.requireRangeCountAfter(time.Hour, 1)
}
