package engine

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	// A digest is digestKeyBytes of a key, padded with zeros, then the remaining length capped at digestKeyBytes+1.
	// Digests order like their keys, and equal digests mean equal keys unless that cap was reached.
	digestKeyBytes = 7
	// Below minRadixLength a pass over 256 counters costs more than an insertion sort.
	minRadixLength = 40
	// A radix sort of n items first covers log2(n) + spareRadixBits varying bits.
	spareRadixBits      = 4
	yieldPeriod         = 2048
	keyPrefetchDistance = 16
)

type sortItem struct {
	digest uint64
	// at holds the item's index in write order above the locationBits of its record.
	at location
}

// recordSorter sorts by fixed-size digests taken after the keys' common prefix, so that comparisons touch no record.
type recordSorter struct {
	arena          *arena
	items, scratch []sortItem
	// nextDigests, in write order, continues the first digests of a large sort. They resolve most ties, whose records
	// have left the CPU cache. It is empty for a small sort.
	nextDigests []uint64
	firstDepth  int
	result      []location
	yield       func()
	visitCount  uint
}

// countVisit precedes each access to a record.
func (s *recordSorter) countVisit() {
	if s.visitCount++; s.visitCount%yieldPeriod == 0 {
		s.yield()
	}
}

var recordSorters = sync.Pool{New: func() any { return new(recordSorter) }}

// sortRecords returns, in key order, the newest record of each key in span among the records after start.
func sortRecords(records *arena, start arenaPosition, span keyspace.Span, yield func()) sortedRun {
	sorter := recordSorters.Get().(*recordSorter)
	items, nextDigests := sorter.items[:0], sorter.nextDigests[:0]
	isLarge := records.recordCount-start.recordCount >= minSortedRunLength
	sorter.yield = yield
	// The prefix soon stops shrinking, so only the first staleCount digests must be computed again.
	var prefix []byte
	staleCount, hasBounds := 0, span != keyspace.Span{}
	records.prefetchRecords(start)
	for start.recordCount < records.recordCount {
		chunk := records.enterChunk(&start)
		offset, chunkLocation, recordCount := start.offset, location(start.chunkIndex)<<chunkOffsetBits, 0
		for ; offset < len(chunk); recordCount++ {
			key, size := measureRecord(chunk[offset:])
			at := chunkLocation | location(offset)
			if offset += size; hasBounds && !span.Contains(key) {
				continue
			}
			if len(items) == 0 {
				prefix = key
			} else if !bytes.HasPrefix(key, prefix) {
				prefix, staleCount = prefix[:table.CountSharedPrefix(prefix, key)], len(items)
			}
			items = append(items, sortItem{computeDigest(key[len(prefix):]), at | location(len(items))<<locationBits})
			if isLarge {
				sorter.countVisit()
				nextDigests = append(nextDigests, computeNextDigest(key[len(prefix):]))
			}
		}
		start.offset, start.recordCount = offset, start.recordCount+recordCount
	}
	sorter.arena, sorter.items, sorter.result = records, items, locationPool.Take(len(items)+1)
	sorter.scratch, sorter.nextDigests, sorter.firstDepth = slices.Grow(sorter.scratch[:0], len(items)), nextDigests, len(prefix)
	sorter.setDigests(items[:staleCount], len(prefix))
	sorter.appendSorted(items, len(prefix))
	run := sortedRun{locations: sorter.result, end: start}
	sorter.arena, sorter.result, sorter.yield = nil, nil, nil
	recordSorters.Put(sorter)
	return run
}

func (s *recordSorter) getKeySuffix(item sortItem, depth int) []byte {
	return getRecordKey(s.arena.getRecord(item.at & locationMask))[depth:]
}

func (s *recordSorter) prefetchKey(items []sortItem, index int) {
	if index < len(items) {
		prefetch.LoadValue(&s.arena.getRecord(items[index].at & locationMask)[recordHeaderSize-1])
	}
}

// extendDepth returns the number of key bytes that the items share, which is at least depth.
func (s *recordSorter) extendDepth(items []sortItem, depth int) int {
	prefix := s.getKeySuffix(items[0], depth)
	for i, item := range items[1:] {
		if s.countVisit(); len(s.nextDigests) > 0 {
			s.prefetchKey(items, i+keyPrefetchDistance)
		}
		prefix = prefix[:table.CountSharedPrefix(prefix, s.getKeySuffix(item, depth))]
	}
	return depth + len(prefix)
}

// setDigests takes the digests after depth key bytes.
func (s *recordSorter) setDigests(items []sortItem, depth int) {
	for i := range items {
		if s.countVisit(); len(items) >= minSortedRunLength {
			s.prefetchKey(items, i+keyPrefetchDistance)
		}
		suffix := s.getKeySuffix(items[i], depth)
		if items[i].digest = computeDigest(suffix); depth == s.firstDepth && len(s.nextDigests) > 0 {
			s.nextDigests[i] = computeNextDigest(suffix)
		}
	}
}

// appendSorted appends to s.result the items, which are in write order and have their digests at depth.
func (s *recordSorter) appendSorted(items []sortItem, depth int) {
	if len(items) < minRadixLength {
		sortByInsertion(items)
	} else {
		sortByRadix(items, s.scratch[:len(items)])
	}
	for len(items) > 0 {
		digest, tieCount := items[0].digest, 1
		for tieCount < len(items) && items[tieCount].digest == digest {
			tieCount++
		}
		switch ties := items[:tieCount]; {
		case tieCount == 1 || byte(digest) <= digestKeyBytes:
			// Both sorts are stable, so the last of equal keys is the newest.
			s.result = append(s.result, ties[tieCount-1].at&locationMask)
		case depth == s.firstDepth && len(s.nextDigests) > 0:
			for i := range ties {
				s.countVisit()
				ties[i].digest = s.nextDigests[ties[i].at>>locationBits]
			}
			s.appendSorted(ties, depth+digestKeyBytes)
		default:
			// The keys of later items are loaded too, since their ties may also be short.
			for i := 0; i < keyPrefetchDistance && len(s.nextDigests) > 0; i++ {
				s.prefetchKey(items, i)
			}
			tieDepth := s.extendDepth(ties, depth+digestKeyBytes)
			s.setDigests(ties, tieDepth)
			s.appendSorted(ties, tieDepth)
		}
		items = items[tieCount:]
	}
}

func computeDigest(suffix []byte) uint64 {
	if len(suffix) > digestKeyBytes {
		return binary.BigEndian.Uint64(suffix)&^0xff | (digestKeyBytes + 1)
	}
	var padded [8]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint64(padded[:]) | uint64(len(suffix))
}

func computeNextDigest(suffix []byte) uint64 {
	return computeDigest(suffix[min(len(suffix), digestKeyBytes):])
}

func sortByInsertion(items []sortItem) {
	for i := 1; i < len(items); i++ {
		item, j := items[i], i
		for ; j > 0 && items[j-1].digest > item.digest; j-- {
			items[j] = items[j-1]
		}
		items[j] = item
	}
}

// sortByRadix makes one counting pass per digest byte that varies, least significant first.
// It omits low bytes if the others leave few ties, which an insertion sort then orders.
func sortByRadix(items, scratch []sortItem) {
	var varyingBits uint64
	for _, item := range items {
		varyingBits |= item.digest ^ items[0].digest
	}
	firstShift := uint(0)
	for firstShift < 56 && bits.OnesCount64(varyingBits>>(firstShift+8)) >= bits.Len(uint(len(items)))+spareRadixBits {
		firstShift += 8
	}
	sortByBytes(items, scratch, varyingBits>>firstShift<<firstShift)
	omittedBits := varyingBits & (1<<firstShift - 1)
	for len(items) > 0 && omittedBits != 0 {
		tieCount := 1
		for tieCount < len(items) && (items[tieCount].digest^items[0].digest)>>firstShift == 0 {
			tieCount++
		}
		if tieCount < minRadixLength {
			sortByInsertion(items[:tieCount])
		} else {
			sortByBytes(items[:tieCount], scratch[:tieCount], omittedBits)
		}
		items = items[tieCount:]
	}
}

// sortByBytes is a stable sort by the digest bytes in which varyingBits is not zero. Two bytes that vary only in their
// low halves, as decimal digits do, share a pass.
func sortByBytes(items, scratch []sortItem, varyingBits uint64) {
	source, target := items, scratch
	for varyingBits != 0 {
		digit := radixDigit{lowShift: uint8(bits.TrailingZeros64(varyingBits) &^ 7), lowMask: 0xff}
		isLowHalf := byte(varyingBits>>digit.lowShift) < 16
		varyingBits &^= 0xff << digit.lowShift
		if shift := uint8(bits.TrailingZeros64(varyingBits) &^ 7); varyingBits != 0 && isLowHalf && byte(varyingBits>>shift) < 16 {
			digit.lowMask, digit.highShift, digit.highMask = 0x0f, shift-4, 0xf0
			varyingBits &^= 0xff << shift
		}
		digit.distributeItems(source, target)
		source, target = target, source
	}
	if &source[0] != &items[0] {
		copy(items, source)
	}
}

// radixDigit selects eight bits of a digest.
type radixDigit struct{ lowShift, lowMask, highShift, highMask uint8 }

func (d radixDigit) getValue(digest uint64) byte {
	return byte(digest>>(d.lowShift%64))&d.lowMask | byte(digest>>(d.highShift%64))&d.highMask
}

// distributeItems is a counting sort of source into target.
func (d radixDigit) distributeItems(source, target []sortItem) {
	var offsets [256]uint32
	for i := range source {
		offsets[d.getValue(source[i].digest)]++
	}
	var total uint32
	for i := range &offsets {
		offsets[i], total = total, total+offsets[i]
	}
	for _, item := range source {
		offset := &offsets[d.getValue(item.digest)]
		target[*offset] = item
		*offset++
	}
}
