package columnar

import "math"

// A column of binary floats that are mostly short decimals stores each as an integer of 10^-scale units, and a correction:
// its bits minus those of that decimal. The correction keeps NaN, -0 and rounding errors exact.

// computeFloatBits returns the bits of the float of width bytes that number / 10^scale rounds to.
func computeFloatBits(number int64, scale, width int) int64 {
	value := float64(number) / float64(powersOfTen[scale])
	if width == 4 {
		return int64(math.Float32bits(float32(value)))
	}
	return int64(math.Float64bits(value))
}

// splitFloat is the inverse of computeFloatBits plus correction.
func splitFloat(word int64, scale, width int) (number, correction int64) {
	// Above limit, nearly every float is within one unit in the last place of some decimal.
	value, limit := math.Float64frombits(uint64(word)), float64(1<<48)
	if width == 4 {
		value, limit = float64(math.Float32frombits(uint32(word))), 1<<20
	}
	if value *= float64(powersOfTen[scale]); math.Abs(value) < limit {
		number = int64(math.RoundToEven(value))
	}
	return number, word - computeFloatBits(number, scale, width)
}

// findFloatScale returns false unless three quarters of a sample of the nonzero words are floats that are short decimals.
func findFloatScale(words []int64, width int) (scale int, isFound bool) {
	if width < 4 {
		return 0, false
	}
	const sampleCount = 32
	matchCount, mismatchCount := 0, 0
	for i := 0; i < sampleCount && mismatchCount <= matchCount+2; i++ {
		word := words[getSampleIndex(i, len(words))]
		if word == 0 {
			continue
		}
		mismatchCount++
		for candidate := scale; candidate <= maxScale; candidate++ {
			if number, correction := splitFloat(word, candidate, width); number != 0 && correction >= -1 && correction <= 1 {
				scale, matchCount, mismatchCount = candidate, matchCount+1, mismatchCount-1
				break
			}
		}
	}
	return scale, matchCount > 3*mismatchCount
}
