package columnar

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// A series is a sequence of integers. It is stored as residuals: each value, or its difference from the previous one,
// minus a base and divided by a common factor. All arithmetic wraps at 64 bits.
const (
	flagConstant = 1 << iota
	flagDelta
	// flagSparse stores the lengths of the runs of zero residuals, and the other residuals.
	flagSparse
)

func encodeZigzag(value int64) uint64 { return uint64(value<<1 ^ value>>63) }

func isConstantSeries(values []int64) bool {
	return !slices.ContainsFunc(values, func(value int64) bool { return value != values[0] })
}

// seriesPlan is one way to store a series.
type seriesPlan struct {
	flags               uint8
	first, base, factor int64
	bitCount            int
	residuals, zeroRuns []uint64
	nonzeroResiduals    []uint64
	code, zeroRunCode   prefixCode
}

// chooseDeltaBase returns the median difference of values if they have a trend, and otherwise 0.
func chooseDeltaBase(values []int64) int64 {
	var sample [15]int64
	for i := range sample {
		index := getSampleIndex(i, len(values)-1)
		sample[i] = values[index+1] - values[index]
	}
	if slices.Sort(sample[:]); sample[4] <= 0 && sample[10] >= 0 {
		return 0
	}
	return sample[7]
}

// getSampleIndex spreads samples over [0, length) by the golden ratio, so that they follow no period of the data.
func getSampleIndex(sampleNumber, length int) int {
	return int(uint64(uint32(sampleNumber+1)*0x9e3779b9) * uint64(length) >> 32)
}

// divideByCommonFactor divides residuals, read as signed integers, by their greatest common divisor, which it returns.
func divideByCommonFactor(residuals []uint64) int64 {
	var factor uint64
	for _, residual := range residuals {
		for rest := min(residual, -residual); rest != 0; {
			if factor == 0 {
				factor = rest
			}
			if rest %= factor; rest != 0 {
				factor, rest = rest, factor
			}
		}
		if factor == 1 {
			return 1
		}
	}
	if factor == 0 || factor > math.MaxInt64 {
		return 1
	}
	for i, residual := range residuals {
		if residual != 0 {
			residuals[i] = uint64(int64(residual) / int64(factor))
		}
	}
	return int64(factor)
}

func (p *seriesPlan) planDeltas(values []int64) {
	p.flags, p.first, p.base = flagDelta, values[0], chooseDeltaBase(values)
	residuals := resizeSlice(p.residuals, len(values)-1)
	for i := range residuals {
		residuals[i] = uint64(values[i+1] - values[i] - p.base)
	}
	p.residuals, p.factor = residuals, divideByCommonFactor(residuals)
	for i, residual := range residuals {
		residuals[i] = encodeZigzag(int64(residual))
	}
	p.chooseCodes()
}

func (p *seriesPlan) planOffsets(values []int64) {
	p.flags, p.base = 0, slices.Min(values)
	residuals := resizeSlice(p.residuals, len(values))
	for i, value := range values {
		residuals[i] = uint64(value - p.base)
	}
	p.residuals, p.factor = residuals, divideByCommonFactor(residuals)
	p.chooseCodes()
}

func (p *seriesPlan) chooseCodes() {
	// Runs of zeros can only be shorter if zero has the 1-bit code.
	if p.bitCount = p.code.fitValues(p.residuals); p.code.lengths[0] != 2 {
		return
	}
	zeroRuns, nonzero, runStart := p.zeroRuns[:0], p.nonzeroResiduals[:0], 0
	for i, residual := range p.residuals {
		if residual != 0 {
			zeroRuns, nonzero, runStart = append(zeroRuns, uint64(i-runStart)), append(nonzero, residual-1), i+1
		}
	}
	p.zeroRuns, p.nonzeroResiduals = zeroRuns, nonzero
	var code prefixCode
	if bitCount := code.fitValues(nonzero) + p.zeroRunCode.fitValues(zeroRuns) + 8; bitCount < p.bitCount {
		p.flags, p.code, p.bitCount = p.flags|flagSparse, code, bitCount
	}
}

// seriesEncoder holds reusable buffers.
type seriesEncoder struct{ deltas, offsets seriesPlan }

// appendSeries appends the smallest encoding of values, which must not be empty.
func (e *seriesEncoder) appendSeries(output []byte, values []int64) []byte {
	if isConstantSeries(values) {
		return binary.AppendVarint(append(output, flagConstant), values[0])
	}
	plan := &e.deltas
	if plan.planDeltas(values); 2*plan.bitCount > len(values) {
		if e.offsets.planOffsets(values); e.offsets.bitCount <= plan.bitCount+8 {
			plan = &e.offsets
		}
	}
	output = binary.AppendVarint(binary.AppendVarint(append(output, plan.flags), plan.base), plan.factor)
	if plan.flags&flagDelta != 0 {
		output = binary.AppendVarint(output, plan.first)
	}
	if plan.flags&flagSparse == 0 {
		return plan.code.appendStream(output, plan.residuals)
	}
	output = plan.zeroRunCode.appendStream(binary.AppendUvarint(output, uint64(len(plan.zeroRuns))), plan.zeroRuns)
	return plan.code.appendStream(output, plan.nonzeroResiduals)
}

// storedSeries is a parsed series. The value of a constant one is base.
type storedSeries struct {
	flags               uint8
	first, base, factor int64
	nonzeroCount        int
	residuals, zeroRuns storedStream
}

// readCount reads a uvarint, and marks the input as corrupt if it exceeds limit.
func readCount(reader *codec.Reader, limit int) int {
	count := reader.ReadUvarint()
	if limit < 0 || count > uint64(limit) {
		reader.MarkCorrupt()
		return 0
	}
	return int(count)
}

func (s *storedSeries) isConstant() bool { return s.flags == flagConstant }

func (s *storedSeries) parseSeries(reader *codec.Reader) {
	if s.flags, s.base = reader.ReadUint8(), reader.ReadVarint(); s.isConstant() {
		return
	}
	if s.flags&^(flagDelta|flagSparse) != 0 {
		reader.MarkCorrupt()
	}
	if s.factor = reader.ReadVarint(); s.flags&flagDelta != 0 {
		s.first = reader.ReadVarint()
	}
	if s.flags&flagSparse != 0 {
		s.nonzeroCount = readCount(reader, MaxRowCount)
		s.zeroRuns.parseStream(reader)
	}
	s.residuals.parseStream(reader)
}

// decodeSeries fills output with the first values. It returns false if the series is malformed.
func (s *storedSeries) decodeSeries(output []int64, scratch *[]int64) (isValid bool) {
	base, factor, value := s.base, s.factor, s.first
	if s.isConstant() || len(output) == 0 {
		for i := range output {
			output[i] = base
		}
		return true
	}
	if s.flags&flagDelta != 0 {
		output[0], output = value, output[1:]
	}
	if s.flags&flagSparse != 0 {
		isValid = s.decodeSparseResiduals(output, scratch)
	} else {
		isValid = s.residuals.decodeStream(output)
	}
	if s.flags&flagDelta == 0 {
		for i, residual := range output {
			output[i] = residual*factor + base
		}
		return isValid
	}
	for i, residual := range output {
		value += (int64(uint64(residual)>>1)^-(residual&1))*factor + base
		output[i] = value
	}
	return isValid
}

func (s *storedSeries) decodeSparseResiduals(output []int64, scratch *[]int64) bool {
	count := min(s.nonzeroCount, len(output))
	*scratch = resizeSlice(*scratch, 2*count)
	zeroRuns, nonzero := (*scratch)[:count], (*scratch)[count:]
	if !s.zeroRuns.decodeStream(zeroRuns) || !s.residuals.decodeStream(nonzero) {
		return false
	}
	clear(output)
	for i, runLength := range zeroRuns {
		if uint64(runLength) >= uint64(len(output)) {
			break
		}
		output[runLength], output = nonzero[i]+1, output[runLength+1:]
	}
	return true
}
