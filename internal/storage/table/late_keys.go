package table

import (
	"bytes"
	"math/bits"
	"slices"
)

// The bounds of a series and a factored filter both match keys that the table lacks. That is harmless while each table
// holds a period of its own, but a late key lies among those of an older table, whose every get would then read a block
// here. This file finds such keys from their spacing and frequency, so that the filter hashes them whole.
const (
	// Two times are adjacent if their distance is below maxAdjacentPercent of the least one in the group.
	maxAdjacentPercent = 175
	// Times lie on a grid if most distances are within maxGridFactor of the least one. Random times have closer pairs.
	maxGridFactor = 16
	// A series extends back while it has over holePenalty adjacent pairs for each hole.
	holePenalty = 2
	// A tail is factored only if minTailCount heads have it, and at least 1/rareTailDivisor as many as have the average key's tail.
	minTailCount    = 3
	rareTailDivisor = 4
)

// findSeriesStart returns the index from which the group [first, end) has few holes, or end if it has mostly holes.
func (b *keyBatch) findSeriesStart(first, end int) int {
	distances := b.computeDistances(first, end)
	if len(distances) == 0 {
		return first
	}
	least, gridCount := slices.Min(distances), 0
	start, score, bestScore := end, 0, minSeriesLength/2
	for i, distance := range slices.Backward(distances) {
		if distance <= least*maxGridFactor {
			gridCount++
		}
		if 100*distance >= least*maxAdjacentPercent {
			score -= holePenalty
		} else if score++; score > bestScore {
			start, bestScore = first+i, score
		}
	}
	if least <= 0 || 2*gridCount < len(distances) {
		return first
	}
	return start
}

// computeDistances reads the digits in the last part of each key as a number, and returns the differences between
// neighbours. Each of the last two pairs of digits counts as seconds or minutes if it never reaches 60.
// The result is empty unless all keys have the same length.
func (b *keyBatch) computeDistances(first, end int) []int64 {
	const maxDigitCount = 15
	firstKey := b.getKey(first)
	var positionBuffer [maxDigitCount]int
	positions := positionBuffer[:0]
	for position, start := len(firstKey)-1, len(b.delimiter.trimLastPart(firstKey)); position >= start && len(positions) < maxDigitCount; position-- {
		if isDigit(firstKey[position]) {
			positions = append(positions, position)
		}
	}
	slices.Reverse(positions)
	numbers, lowRadix, highRadix := b.distances[:0], int64(60), int64(60)
	for i := first; i < end; i++ {
		key, number := b.getKey(i), int64(0)
		if len(key) != len(firstKey) {
			return nil
		}
		for _, position := range positions {
			number = 10*number + int64(key[position]&0xf)
		}
		if numbers = append(numbers, number); number%100 >= 60 {
			lowRadix = 100
		}
		if number/100%100 >= 60 {
			highRadix = 100
		}
	}
	for i, number := range numbers {
		if numbers[i] = (number/10_000*highRadix+number/100%100)*lowRadix + number%100; i > 0 {
			numbers[i-1] = numbers[i] - numbers[i-1]
		}
	}
	b.distances = numbers
	return numbers[:len(numbers)-1]
}

// tailStatistics describes one tail in a batch. The heads on one schedule have the same tails in the same order.
type tailStatistics struct {
	tag, lastPredecessorTag, lastSuccessorTag uint32
	headCount                                 uint32
	// These count the heads in which the tail has the same neighbour as in the previous head.
	samePredecessorCount, sameSuccessorCount uint32
}

func recordPair(predecessor, successor *tailStatistics) {
	if predecessor.lastSuccessorTag == successor.tag {
		predecessor.sameSuccessorCount++
	}
	if successor.lastPredecessorTag == predecessor.tag {
		successor.samePredecessorCount++
	}
	predecessor.lastSuccessorTag, successor.lastPredecessorTag = successor.tag, predecessor.tag
	successor.headCount++
}

// tailCounter is the scratch space of markIrregularTails.
type tailCounter struct {
	// slots is a hash table with linear probing.
	slots []tailStatistics
	keys  []countedKey
}

type countedKey struct {
	keyIndex, slotIndex uint32
	stemIndex           uint8
}

func (c *tailCounter) findSlot(tail []byte) uint32 {
	hash, mask := hashTail(tail), uint32(len(c.slots)-1)
	index, tag := uint32(hash)&mask, uint32(hash>>32)|1
	for c.slots[index].tag != 0 && c.slots[index].tag != tag {
		index = (index + 1) & mask
	}
	c.slots[index].tag = tag
	return index
}

// markIrregularTails sets isIrregular in the keys whose tail few heads have, or that has no usual neighbours
// although many heads lack it.
func (b *keyBatch) markIrregularTails(headDepth int, stems []stem) {
	counter, slotCount := &b.tails, 1<<bits.Len(uint(len(b.keys)*5/4))
	counter.slots, counter.keys = slices.Grow(counter.slots[:0], slotCount)[:slotCount], counter.keys[:0]
	clear(counter.slots)
	// headBound precedes the first tail of each head, and follows the last one. No tail has an even tag.
	headBound := tailStatistics{tag: 2}
	previous, headLength := &headBound, 0
	for i := range b.keys {
		key := b.getKey(i)
		if headLength == 0 || int(b.keys[i].sharedLength) < headLength {
			recordPair(previous, &headBound)
			previous, headLength = &headBound, b.delimiter.findHeadLength(key, headDepth)
		}
		if headLength == 0 || b.keys[i].isInSeries {
			continue
		}
		tail := key[headLength:]
		if stemIndex := slices.IndexFunc(stems, func(s stem) bool { return bytes.HasPrefix(tail, s.prefix) }); stemIndex >= 0 {
			slotIndex := counter.findSlot(tail)
			recordPair(previous, &counter.slots[slotIndex])
			previous, counter.keys = &counter.slots[slotIndex], append(counter.keys, countedKey{uint32(i), slotIndex, uint8(stemIndex)})
		}
	}
	recordPair(previous, &headBound)
	var keyCounts, headCountSums [maxStemCount]int
	for _, key := range counter.keys {
		keyCounts[key.stemIndex]++
		headCountSums[key.stemIndex] += int(counter.slots[key.slotIndex].headCount)
	}
	for _, key := range counter.keys {
		slot := &counter.slots[key.slotIndex]
		headCount := int(slot.headCount)
		if 100*headCount >= coldSampling.minHeadPercent*int(headBound.headCount-1) && headCount > 1 {
			continue
		}
		b.keys[key.keyIndex].isIrregular = headCount < minTailCount || 2*int(min(slot.samePredecessorCount, slot.sameSuccessorCount)) < headCount ||
			rareTailDivisor*headCount*keyCounts[key.stemIndex] < headCountSums[key.stemIndex]
	}
}
