package blockcache

import (
	"cmp"
	"slices"
)

// recordIndex holds each object's entries in the order of their offsets, at 24 bytes each.
type recordIndex map[objectName][]packedEntry

type objectName = [len(Key{}.Object)]byte

type packedEntry struct {
	keyOffset      int64
	segment        *segment
	offset, length uint32
}

func (p packedEntry) unpackEntry(object objectName) entry {
	return entry{key: Key{object, p.keyOffset}, segment: p.segment, offset: int64(p.offset), length: int64(p.length)}
}

// searchKey returns the entries of the key's object, and where the key is or belongs among them.
func (x recordIndex) searchKey(key Key) (entries []packedEntry, index int, isFound bool) {
	entries = x[key.Object]
	index, isFound = slices.BinarySearchFunc(entries, key.Offset, func(e packedEntry, offset int64) int {
		return cmp.Compare(e.keyOffset, offset)
	})
	return entries, index, isFound
}

func (x recordIndex) findEntry(key Key) (entry, bool) {
	if entries, index, isFound := x.searchKey(key); isFound {
		return entries[index].unpackEntry(key.Object), true
	}
	return entry{}, false
}

func (x recordIndex) setEntry(e entry) {
	packed := packedEntry{e.key.Offset, e.segment, uint32(e.offset), uint32(e.length)}
	if entries, index, isFound := x.searchKey(e.key); isFound {
		entries[index] = packed
	} else {
		x[e.key.Object] = slices.Insert(entries, index, packed)
	}
}

func (x recordIndex) deleteEntry(key Key) {
	if entries, index, isFound := x.searchKey(key); isFound && len(entries) == 1 {
		delete(x, key.Object)
	} else if isFound {
		x[key.Object] = slices.Delete(entries, index, index+1)
		// Each object of a long scan would otherwise keep its peak capacity for the few records that are hit again.
		if len(entries) < cap(entries)/4 {
			x[key.Object] = slices.Clone(x[key.Object])
		}
	}
}

// listEntries returns the entries whose keys lie in the length bytes from start.
func (x recordIndex) listEntries(start Key, length int64) (listed []entry) {
	entries, index, _ := x.searchKey(start)
	for ; index < len(entries) && entries[index].keyOffset < start.Offset+length; index++ {
		listed = append(listed, entries[index].unpackEntry(start.Object))
	}
	return listed
}
