package importfile

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

// chooseOccurrences decides on the times of one series in one repeated hour, which are in the order of their file.
// It sets Chosen, and leaves it unknown where nothing decides. fallback is for times that the series has only once.
func chooseOccurrences(times []*rowtemplate.RepeatedTime, fallback rowtemplate.Occurrence) {
	reversed := slices.Clone(times)
	slices.Reverse(reversed)
	forwardRestart, isForwardValid := findRestart(times)
	backwardRestart, isBackwardValid := findRestart(reversed)
	switch {
	case isStrictlyAscending(times) || isStrictlyAscending(reversed):
		for _, single := range times {
			single.Chosen = single.Default
			if single.Default == rowtemplate.OccurrenceUnknown {
				single.Chosen = fallback
			}
		}
	case isForwardValid && !isBackwardValid:
		splitAtRestart(times, forwardRestart)
	case isBackwardValid && !isForwardValid:
		splitAtRestart(reversed, backwardRestart)
	case slices.IsSortedFunc(times, compareTimes):
		splitPairs(times)
	case slices.IsSortedFunc(reversed, compareTimes):
		splitPairs(reversed)
	}
}

func compareTimes(a, b *rowtemplate.RepeatedTime) int { return int(a.Elapsed - b.Elapsed) }

// countAscending returns the length of the strictly ascending prefix of times.
func countAscending(times []*rowtemplate.RepeatedTime) int {
	for index := 1; index < len(times); index++ {
		if times[index].Elapsed <= times[index-1].Elapsed {
			return index
		}
	}
	return len(times)
}

func isStrictlyAscending(times []*rowtemplate.RepeatedTime) bool {
	return countAscending(times) == len(times)
}

// findRestart returns the index at which the clock goes back. It is valid if all instants then ascend.
func findRestart(times []*rowtemplate.RepeatedTime) (restartIndex int, isValid bool) {
	restartIndex = countAscending(times)
	if restartIndex == len(times) {
		return 0, false
	}
	lastEarlier, firstLater := times[restartIndex-1], times[restartIndex]
	return restartIndex, isStrictlyAscending(times[restartIndex:]) && lastEarlier.Elapsed < firstLater.Elapsed+firstLater.Shift
}

func splitAtRestart(times []*rowtemplate.RepeatedTime, restartIndex int) {
	for index, next := range times {
		next.Chosen = rowtemplate.OccurrenceEarlier
		if index >= restartIndex {
			next.Chosen = rowtemplate.OccurrenceLater
		}
	}
}

// splitPairs takes times that are sorted by the local clock, so that both occurrences of each are neighbours.
func splitPairs(times []*rowtemplate.RepeatedTime) {
	counts := map[int64]int{}
	for _, next := range times {
		counts[next.Elapsed]++
	}
	// The later start and the earlier end are one instant, so these are copies of rows.
	shift := times[0].Shift
	if counts[0] > 1 && counts[shift] > 1 {
		return
	}
	// Without another row, nothing suggests that a time with one instant is the label of two.
	if len(counts) == 1 && times[0].Default != rowtemplate.OccurrenceUnknown {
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
