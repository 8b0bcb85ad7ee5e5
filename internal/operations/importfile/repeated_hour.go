package importfile

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

// seriesTime is the time of one row of a series.
type seriesTime struct {
	*rowtemplate.RepeatedTime
	// fieldHash is equal for copies of a row.
	fieldHash uint64
}

// chooseOccurrences decides on the times of one series in and near one repeated hour, which are in the order of their
// file. It sets Chosen, and leaves it unknown where nothing decides. fallback is for an hour that the series has
// only once.
func chooseOccurrences(series []seriesTime, fallback rowtemplate.Occurrence) {
	mayAscend, mayDescend := findDirections(series)
	times := slices.DeleteFunc(slices.Clone(series), seriesTime.IsNeighbour)
	reversed := slices.Clone(times)
	slices.Reverse(reversed)
	isOnce := (mayAscend && isStrictlyAscending(times)) || (mayDescend && isStrictlyAscending(reversed))
	forwardRestart, isForwardValid := findRestart(times)
	backwardRestart, isBackwardValid := findRestart(reversed)
	isForwardValid = isForwardValid && mayAscend
	isBackwardValid = isBackwardValid && mayDescend
	isForwardSorted := mayAscend && slices.IsSortedFunc(times, compareTimes)
	isBackwardSorted := mayDescend && slices.IsSortedFunc(reversed, compareTimes)
	isOneTime := len(countByTime(times)) == 1
	isUnordered := !mayAscend && !mayDescend
	switch {
	case isOnce, isUnordered && !hasRepeatedTime(times):
		for _, single := range times {
			single.Chosen = cmp.Or(single.Default, fallback)
		}
	case isOneTime && times[0].Default != rowtemplate.OccurrenceUnknown:
		// Without another row, nothing suggests that a time with one instant is the label of two.
	case isForwardValid && !isBackwardValid:
		splitAtRestart(times, forwardRestart)
	case isBackwardValid && !isForwardValid:
		splitAtRestart(reversed, backwardRestart)
	case isForwardSorted && isBackwardSorted && times[0].fieldHash != times[1].fieldHash:
		// Nothing shows the direction, and the rows differ.
	case isForwardSorted:
		splitPairs(times)
	case isBackwardSorted:
		splitPairs(reversed)
	}
}

// findDirections reports the directions that fit the neighbours. The whole hour counts as one position among them.
func findDirections(series []seriesTime) (mayAscend, mayDescend bool) {
	var positions []int64
	for _, next := range series {
		if next.IsNeighbour() {
			positions = append(positions, next.Elapsed)
		} else {
			positions = append(positions, 0)
		}
	}
	mayAscend = slices.IsSorted(positions)
	slices.Reverse(positions)
	return mayAscend, slices.IsSorted(positions)
}

func compareTimes(a, b seriesTime) int { return cmp.Compare(a.Elapsed, b.Elapsed) }

func countByTime(times []seriesTime) map[int64]int {
	counts := map[int64]int{}
	for _, next := range times {
		counts[next.Elapsed]++
	}
	return counts
}

func hasRepeatedTime(times []seriesTime) bool { return len(countByTime(times)) < len(times) }

// countAscending returns the length of the strictly ascending prefix of times.
func countAscending(times []seriesTime) int {
	for index := 1; index < len(times); index++ {
		if times[index].Elapsed <= times[index-1].Elapsed {
			return index
		}
	}
	return len(times)
}

func isStrictlyAscending(times []seriesTime) bool {
	return countAscending(times) == len(times)
}

// findRestart returns the index at which the clock goes back. It is valid if all instants then ascend.
func findRestart(times []seriesTime) (restartIndex int, isValid bool) {
	restartIndex = countAscending(times)
	if restartIndex == len(times) {
		return 0, false
	}
	lastEarlier, firstLater := times[restartIndex-1], times[restartIndex]
	return restartIndex, isStrictlyAscending(times[restartIndex:]) && lastEarlier.Elapsed < firstLater.Elapsed+firstLater.Shift
}

// mayRestartWithCopy reports whether the row at restartIndex may repeat an earlier row of an hour that the series has
// only once. As the later occurrence, it would have to follow a gap in the readings.
func mayRestartWithCopy(times []seriesTime, restartIndex int) bool {
	lastEarlier, firstLater := times[restartIndex-1], times[restartIndex]
	interval := firstLater.Shift
	for index := 1; index < len(times); index++ {
		if step := times[index].Elapsed - times[index-1].Elapsed; step > 0 {
			interval = min(interval, step)
		}
	}
	hasGap := firstLater.Elapsed+firstLater.Shift-lastEarlier.Elapsed > interval
	isOriginal := func(earlier seriesTime) bool { return earlier.fieldHash == firstLater.fieldHash }
	// A correction follows its original with another value.
	mayBeCopy := lastEarlier.Elapsed == firstLater.Elapsed || slices.ContainsFunc(times[:restartIndex], isOriginal)
	return hasGap && mayBeCopy
}

func splitAtRestart(times []seriesTime, restartIndex int) {
	if mayRestartWithCopy(times, restartIndex) {
		return
	}
	for index, next := range times {
		next.Chosen = rowtemplate.OccurrenceEarlier
		if index >= restartIndex {
			next.Chosen = rowtemplate.OccurrenceLater
		}
	}
}

// splitPairs takes times that are sorted by the local clock, so that both occurrences of each are neighbours.
func splitPairs(times []seriesTime) {
	counts := countByTime(times)
	// The later start and the earlier end are one instant, so these are copies of rows.
	shift := times[0].Shift
	if counts[0] > 1 && counts[shift] > 1 {
		return
	}
	// If another time inside the hour occurs once, the pairs may be copies too.
	isSingle := func(next seriesTime) bool { return counts[next.Elapsed] == 1 && next.Elapsed%shift != 0 }
	if slices.ContainsFunc(times, isSingle) {
		return
	}
	for index, next := range times {
		switch count := counts[next.Elapsed]; {
		case count == 2 && index > 0 && times[index-1].Elapsed == next.Elapsed:
			next.Chosen = rowtemplate.OccurrenceLater
		case count == 2, count == 1 && next.Elapsed == 0 && counts[shift] == 2:
			next.Chosen = rowtemplate.OccurrenceEarlier
		case count == 1 && next.Elapsed == shift && counts[0] == 2:
			next.Chosen = rowtemplate.OccurrenceLater
		case count == 1:
			next.Chosen = next.Default
		}
	}
}
