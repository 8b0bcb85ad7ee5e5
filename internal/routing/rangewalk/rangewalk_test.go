package rangewalk

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const keyCount = 26

func getKey(index int) keyspace.Key { return keyspace.Key(rune('a' + index)) }

// layout holds the boundaries of ranges over the keys from "a" to "z".
type layout [keyCount]bool

func (l *layout) findRange(key keyspace.Key) keyspace.Span {
	start, end := int(key[0]-'a'), int(key[0]-'a')+1
	for start > 0 && !l[start] {
		start--
	}
	for end < keyCount && !l[end] {
		end++
	}
	if end == keyCount {
		return keyspace.Span{Start: getKey(start)}
	}
	return keyspace.Span{Start: getKey(start), End: getKey(end)}
}

// A walk over the initial list of ranges would miss the child of a split, and keys that merge into a range that it has passed.
func TestEveryKeyIsCoveredWhileRangesSplitAndMerge(t *testing.T) {
	for seed := range uint64(100) {
		runInSimulation(t, seed, func(process *sched.Process) {
			random := process.Random()
			var ranges layout
			var hints []keyspace.Key
			for index := range keyCount {
				if ranges[index] = random.IntN(4) == 0; ranges[index] {
					hints = append(hints, getKey(index))
				}
			}
			var isCovered [keyCount]bool
			err := coverSpan(process, keyspace.Span{Start: "c"}, hints, 3, func(key keyspace.Key) (keyspace.Span, error) {
				routed := ranges.findRange(key)
				process.Sleep(time.Duration(random.IntN(100)))
				changeBoundaries(random, &ranges)
				answered := ranges.findRange(routed.Start)
				for index := range keyCount {
					isCovered[index] = isCovered[index] || answered.ContainsKey(getKey(index))
				}
				return answered, nil
			})
			for index := 2; index < keyCount; index++ {
				if err != nil || !isCovered[index] {
					t.Fatalf("seed %d: key %q is not covered; error %v", seed, getKey(index), err)
				}
			}
		})
	}
}

func changeBoundaries(random *rand.Rand, ranges *layout) {
	for range 5 {
		ranges[random.IntN(keyCount)] = random.IntN(3) == 0
	}
}

func TestFirstErrorEndsTheWalk(t *testing.T) {
	runInSimulation(t, 1, func(process *sched.Process) {
		expected, visitCount := errors.New("no quorum"), 0
		err := coverSpan(process, keyspace.UserSpan, []keyspace.Key{"a", "b", "c"}, 1, func(keyspace.Key) (keyspace.Span, error) {
			visitCount++
			return keyspace.UserSpan, expected
		})
		if !errors.Is(err, expected) || visitCount != 1 {
			t.Fatalf("got error %v after %d visits, expected %q after one", err, visitCount, expected)
		}
	})
}

func runInSimulation(t *testing.T, seed uint64, run func(*sched.Process)) {
	t.Helper()
	if err := sched.NewSimulation(seed).Run(run); err != nil {
		t.Fatal(err)
	}
}
