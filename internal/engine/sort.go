package engine

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/table"
)

const (
	// A digest is digestKeyBytes of a key, padded with zeros, then the remaining length capped at digestKeyBytes+1.
	// Digests order like their keys, and equal digests mean equal keys unless that cap was reached.
	digestKeyBytes = 7
	// Below minRadixLength a pass over 256 counters costs more than an insertion sort.
	minRadixLength = 40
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
}

var recordSorters = sync.Pool{New: func() any { return new(recordSorter) }}

// sortRecords returns, in key order, the newest record of each key in span among the records after start.
func sortRecords(records *arena, start arenaPosition, span keyspace.Span) sortedRun {
	sorter := recordSorters.Get().(*recordSorter)
	items := sorter.items[:0]
	records.prefetchRecords(start)
	for start.recordCount < records.recordCount {
		at, key := records.readRecord(&start)
		if span.Contains(key) {
			items = append(items, sortItem{at: at})
		}
	}
	sorter.arena, sorter.items, sorter.result = records, items, make([]location, 0, len(items))
	sorter.scratch = slices.Grow(sorter.scratch[:0], len(items))
	if len(items) > 0 {
		sorter.appendSorted(items, 0)
	}
	run := sortedRun{locations: sorter.result, end: start}
	sorter.arena, sorter.result = nil, nil
	recordSorters.Put(sorter)
	return run
}

func (s *recordSorter) getKeySuffix(item sortItem, depth int) []byte {
	return getRecordKey(s.arena.getRecord(item.at))[depth:]
}

// appendSorted appends to s.result the items, which are in write order and share their first depth key bytes.
func (s *recordSorter) appendSorted(items []sortItem, depth int) {
	prefix := s.getKeySuffix(items[0], depth)
	for _, item := range items[1:] {
		prefix = prefix[:table.CountSharedPrefix(prefix, s.getKeySuffix(item, depth))]
	}
	depth += len(prefix)
	for i := range items {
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
		if tieCount > 1 && byte(digest) > digestKeyBytes {
			s.appendSorted(items[:tieCount], depth+digestKeyBytes)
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
