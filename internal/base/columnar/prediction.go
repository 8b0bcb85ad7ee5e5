package columnar

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

const (
	// multiplierShift is the number of fraction bits of a prediction's multiplier.
	multiplierShift = 24
	// A column is compared with the columns of the keys, and with those up to maxSourceDistance before and after it.
	maxSourceDistance     = 16
	predictionSampleCount = 16
)

// prediction is a multiple of another column, which is subtracted from a column's numbers. It removes a time that is
// in both key and value and, if isCumulative is set, a register that is the running sum of a measurement.
type prediction struct {
	// sourceIndex is the index of a column that has no prediction.
	sourceIndex  int
	isCumulative bool
	multiplier   int64
}

// cells is the content of a column: the ascending rows that have it, and the number of each.
type cells struct {
	rows    []uint16
	numbers []int64
}

// alignSource returns, for each of rows, the running sum of source up to that row, or its latest number minus its first.
func alignSource(buffer []int64, rows []uint16, source cells, isCumulative bool) []int64 {
	aligned, next, value := resizeSlice(buffer, len(rows)), 0, int64(0)
	for i, row := range rows {
		for ; next < len(source.rows) && source.rows[next] <= row; next++ {
			if isCumulative {
				value += source.numbers[next]
			} else {
				value = source.numbers[next] - source.numbers[0]
			}
		}
		aligned[i] = value
	}
	return aligned
}

// scaleValue returns the low 64 bits of the product of value and the fixed-point multiplier, rounded down.
func scaleValue(value, multiplier int64) int64 {
	high, low := bits.Mul64(uint64(value), uint64(multiplier))
	high -= uint64(value>>63&multiplier + multiplier>>63&value)
	return int64(high<<(64-multiplierShift) | low>>multiplierShift)
}

// computeMultiplier returns 0 if the ratio is undefined or too large.
func computeMultiplier(numerator, denominator int64) int64 {
	if ratio := float64(numerator) / float64(denominator) * (1 << multiplierShift); math.Abs(ratio) < 1<<62 {
		return int64(math.Round(ratio))
	}
	return 0
}

// predictionSearch holds a sample of the differences of one column, and the best prediction for them so far.
type predictionSearch struct {
	samples  [predictionSampleCount]differenceSample
	best     prediction
	bestCost int
}

type differenceSample struct {
	row        uint16
	difference int64
}

// startSearch returns false if the differences of target are too regular to gain from a prediction.
func (s *predictionSearch) startSearch(target cells) bool {
	if len(target.rows) <= predictionSampleCount {
		return false
	}
	for i := range s.samples {
		index := 1 + getSampleIndex(i, len(target.rows)-1)
		s.samples[i] = differenceSample{target.rows[index], target.numbers[index] - target.numbers[index-1]}
	}
	slices.SortFunc(s.samples[:], func(a, b differenceSample) int { return cmp.Compare(a.difference, b.difference) })
	// A prediction must save half a bit per row.
	s.best, s.bestCost = prediction{}, s.estimateCost(new([predictionSampleCount]int64), 0)-predictionSampleCount/2
	return s.bestCost > 0
}

// estimateCost returns the bits of the sample's residuals, relative to the residual of the median difference.
func (s *predictionSearch) estimateCost(inputs *[predictionSampleCount]int64, multiplier int64) (cost int) {
	const median = predictionSampleCount / 2
	for i := range s.samples {
		predicted := (scaleValue(2*(inputs[i]-inputs[median]), multiplier) + 1) >> 1
		cost += bits.Len64(encodeZigzag(s.samples[i].difference - s.samples[median].difference - predicted))
	}
	return cost
}

func (s *predictionSearch) trySource(sourceIndex int, source cells) {
	var differences, numbers [predictionSampleCount]int64
	for i, sample := range &s.samples {
		index, isFound := int(sample.row), true
		if index >= len(source.rows) || source.rows[index] != sample.row {
			index, isFound = slices.BinarySearch(source.rows, sample.row)
		}
		if isFound {
			numbers[i], differences[i] = source.numbers[index], source.numbers[index]-source.numbers[max(index-1, 0)]
		}
	}
	// The slope is taken between two samples that are far apart, but no outliers.
	const low, high = 2, predictionSampleCount - 3
	for _, inputs := range [...]*[predictionSampleCount]int64{&differences, &numbers} {
		multiplier := computeMultiplier(s.samples[high].difference-s.samples[low].difference, inputs[high]-inputs[low])
		if cost := s.estimateCost(inputs, multiplier); cost < s.bestCost {
			s.best, s.bestCost = prediction{sourceIndex, inputs == &numbers, multiplier}, cost
		}
	}
}

// refineMultiplier fits the multiplier to all differences of numbers that the estimate predicts approximately.
func refineMultiplier(numbers, aligned []int64, estimate int64) int64 {
	var numerator, denominator int64
	for i := 1; i < len(numbers); i++ {
		difference, input := numbers[i]-numbers[i-1], aligned[i]-aligned[i-1]
		if encodeZigzag(difference-scaleValue(input, estimate)) <= 4+encodeZigzag(difference)/4 {
			sign := input>>63 | 1
			numerator, denominator = numerator+sign*difference, denominator+sign*input
		}
	}
	return computeMultiplier(numerator, denominator)
}
