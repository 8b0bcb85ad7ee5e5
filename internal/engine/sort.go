package engine

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/prefetch"
	"github.com/curlew-grid/tierkv/internal/table"
)

const (
	// A digest is digestKeyBytes of a key, padded with zeros, then the remaining length capped at digestKeyBytes+1.
	// Digests order like their keys, and equal digests mean equal keys unless that cap was reached.
	digestKeyBytes = 7
	// Below minRadixLength a pass over 256 counters costs more than an insertion sort.
	minRadixLength = 40
	yieldPeriod    = 2048
)

type sortItem struct {
	digest uint64
	at     location
}

// recordSorter sorts by fixed-size digests taken after the keys' common prefix, so that comparisons touch no record.
type recordSorter struct {
	arena          *arena
	items, scratch []sortItem
	result         []location
	yield          func()
	visitCount     uint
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
	items := sorter.items[:0]
	sorter.yield = yield
	var prefix []byte
	records.prefetchRecords(start)
	for start.recordCount < records.recordCount {
		sorter.countVisit()
		at, key := records.readRecord(&start)
		if !span.Contains(key) {
			continue
		}
		if len(items) == 0 {
			prefix = key
		}
		items, prefix = append(items, sortItem{at: at}), prefix[:table.CountSharedPrefix(prefix, key)]
	}
	sorter.arena, sorter.items, sorter.result = records, items, locationPool.Take(len(items)+1)
	sorter.scratch = slices.Grow(sorter.scratch[:0], len(items))
	if len(items) > 0 {
		sorter.appendSorted(items, len(prefix))
	}
	run := sortedRun{locations: sorter.result, end: start}
	sorter.arena, sorter.result, sorter.yield = nil, nil, nil
	recordSorters.Put(sorter)
	return run
}

func (s *recordSorter) getKeySuffix(item sortItem, depth int) []byte {
	return getRecordKey(s.arena.getRecord(item.at))[depth:]
}

func (s *recordSorter) prefetchKey(items []sortItem, index int) {
	if index < len(items) {
		prefetch.LoadValue(&s.arena.getRecord(items[index].at)[recordHeaderSize-1])
	}
}

// extendDepth returns the number of key bytes that the items share, which is at least depth.
func (s *recordSorter) extendDepth(items []sortItem, depth int) int {
	prefix := s.getKeySuffix(items[0], depth)
	for _, item := range items[1:] {
		s.countVisit()
		prefix = prefix[:table.CountSharedPrefix(prefix, s.getKeySuffix(item, depth))]
	}
	return depth + len(prefix)
}

// appendSorted appends to s.result the items, which are in write order and share their first depth key bytes.
func (s *recordSorter) appendSorted(items []sortItem, depth int) {
	const keyPrefetchDistance = 16
	// The records of a smaller sort are still in the cache.
	isLarge := len(items) >= minSortedRunLength
	for i := range items {
		if s.countVisit(); isLarge {
			s.prefetchKey(items, i+keyPrefetchDistance)
		}
		items[i].digest = computeDigest(s.getKeySuffix(items[i], depth))
	}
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
		for i := 0; i < tieCount && isLarge; i++ {
			s.prefetchKey(items, i+keyPrefetchDistance)
		}
		if tieCount > 1 && byte(digest) > digestKeyBytes {
			s.appendSorted(items[:tieCount], s.extendDepth(items[:tieCount], depth+digestKeyBytes))
		} else {
			// Both sorts are stable, so the last of equal keys is the newest.
			s.result = append(s.result, items[tieCount-1].at)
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
func sortByRadix(items, scratch []sortItem) {
	var varyingBits uint64
	for _, item := range items {
		varyingBits |= item.digest ^ items[0].digest
	}
	source, target := items, scratch
	for shift := uint(0); shift < 64; shift += 8 {
		if byte(varyingBits>>shift) == 0 {
			continue
		}
		var offsets [256]uint32
		for _, item := range source {
			offsets[byte(item.digest>>shift)]++
		}
		var total uint32
		for i := range offsets {
			offsets[i], total = total, total+offsets[i]
		}
		for _, item := range source {
			offset := &offsets[byte(item.digest>>shift)]
			target[*offset] = item
			*offset++
		}
		source, target = target, source
	}
	copy(items, source)
}
