package columnar

import (
	"math"
	"math/bits"
	"slices"
)

// A layout is the list of the field types of records that have no tags, such as packed structs and Avro.
const (
	// layoutSampleCount is the number of items, in pairs of neighbours, from which a layout is inferred.
	layoutSampleCount = 32
	// maxLayoutLength is the number of leading bytes of an item that a layout covers at most.
	maxLayoutLength = 512
)

var layoutTypes = [...]fieldType{
	{kindLittleEndian, 8}, {kindLittleEndian, 4}, {kindBigEndian, 8}, {kindBigEndian, 4},
	{kindLittleEndian, 2}, {kindBigEndian, 2}, {kindLittleEndian, 1}, {kindVarint, 0},
}

// layoutPath is the cheapest known list of fields that ends at one offset of the first sampled item.
type layoutPath struct {
	cost, previousOffset int
	lastType             fieldType
	// offsets holds the end of the fields in each sampled item.
	offsets [layoutSampleCount]uint16
}

type layout struct {
	isInferred bool
	// fixedLength is the length of all items that have the layout, or 0 if it varies.
	fixedLength int
	types       []fieldType
	paths       []layoutPath
}

// sampleItems returns pairs of nearby items that no other splitter recognizes, and sets fixedLength.
func (l *layout) sampleItems(items [][]byte, s *splitter) [][]byte {
	sample := make([][]byte, 0, layoutSampleCount)
	for i := 0; i < 4*layoutSampleCount && len(sample) < layoutSampleCount; i++ {
		first, pairEnd := getSampleIndex(i, len(items)), len(sample)+2
		for _, item := range items[first:min(first+3, len(items))] {
			if len(sample) < pairEnd && !s.splitSelfDescribing(item) {
				sample = append(sample, item)
			}
		}
		sample = sample[:len(sample)&^1]
	}
	if l.fixedLength = 0; len(sample) == 0 {
		return nil
	}
	byLength := slices.SortedFunc(slices.Values(sample), func(a, b []byte) int { return len(a) - len(b) })
	// Varints change the length of a record by a few bytes. A greater difference indicates another type of record.
	median, similar := len(byLength[len(sample)/2]), sample[:0]
	isSimilar := func(item []byte) bool { return max(len(item)-median, median-len(item)) <= 2+median/8 }
	for pair := range slices.Chunk(sample, 2) {
		if isSimilar(pair[0]) && isSimilar(pair[1]) {
			similar = append(similar, pair...)
		}
	}
	if !slices.ContainsFunc(items, func(item []byte) bool { return len(item) != median && isSimilar(item) }) {
		l.fixedLength = median
	}
	return similar
}

// inferTypes finds the field types for which neighbouring items differ by the fewest bits.
func (l *layout) inferTypes(items [][]byte, s *splitter) {
	l.isInferred, l.types = true, l.types[:0]
	sample := l.sampleItems(items, s)
	if len(sample) == 0 {
		return
	}
	l.paths = resizeSlice(l.paths, min(len(sample[0]), maxLayoutLength)+1)
	for i := range l.paths {
		l.paths[i].cost = math.MaxInt
	}
	l.paths[0] = layoutPath{}
	lastOffset := 0
	for offset := range l.paths {
		if l.paths[offset].cost != math.MaxInt {
			lastOffset = offset
			for _, candidate := range layoutTypes {
				l.extendPath(offset, candidate, sample)
			}
		}
	}
	for offset := lastOffset; offset > 0; offset = l.paths[offset].previousOffset {
		l.types = append(l.types, l.paths[offset].lastType)
	}
	slices.Reverse(l.types)
}

func (l *layout) extendPath(offset int, candidate fieldType, sample [][]byte) {
	path := l.paths[offset]
	path.previousOffset, path.lastType = offset, candidate
	// A field costs a column. Where the sample allows both, fixed lengths favour words and varying ones varints.
	if path.cost += 4; (candidate.kind == kindVarint) == (l.fixedLength > 0) {
		path.cost += 16
	}
	numbers := make([]int64, len(sample), layoutSampleCount)
	for i, item := range sample {
		var length int
		if numbers[i], _, length = candidate.parseField(item[path.offsets[i]:]); length < 0 {
			return
		}
		path.offsets[i] += uint16(length)
	}
	if scale, isFloat := findFloatScale(numbers, int(candidate.parameter)); isFloat {
		for i, word := range numbers {
			var correction int64
			numbers[i], correction = splitFloat(word, scale, int(candidate.parameter))
			path.cost += bits.Len64(encodeZigzag(correction)) / 2
		}
	}
	for i := 0; i < len(numbers); i += 2 {
		if difference := numbers[i+1] - numbers[i]; difference != 0 {
			path.cost += bits.Len64(encodeZigzag(difference)) + 1
		}
	}
	path.cost += measureMisalignment(&path, sample) - measureMisalignment(&l.paths[offset], sample)
	if end := int(path.offsets[0]); end < len(l.paths) && path.cost < l.paths[end].cost {
		l.paths[end] = path
	}
}

// measureMisalignment returns a cost for the differences in the sampled items' lengths that path has not explained.
func measureMisalignment(path *layoutPath, sample [][]byte) (cost int) {
	for i := 1; i < len(sample); i++ {
		difference := len(sample[i]) - int(path.offsets[i]) - len(sample[i-1]) + int(path.offsets[i-1])
		cost += 16 * max(difference, -difference)
	}
	return cost
}

// splitItem splits the item of s, which has no fields yet. The bytes that the layout does not cover are opaque.
func (l *layout) splitItem(s *splitter) {
	offset, isAdded := 0, l.fixedLength == 0 || l.fixedLength == len(s.item)
	for i := 0; i < len(l.types) && isAdded; i++ {
		offset, isAdded = s.addField(offset, l.types[i].kind, int(l.types[i].parameter))
	}
	if offset < len(s.item) {
		s.addField(offset, kindOpaque, 0)
	}
}
