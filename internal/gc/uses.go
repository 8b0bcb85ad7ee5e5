package gc

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
)

const useShardBits = 8

// useIndex holds the references that a walk found, in 24 bytes each: 400 TB has six million.
// It identifies an object by a 64-bit fingerprint. A collision can only keep garbage, never delete a referenced object.
type useIndex struct {
	// Sharding by the fingerprint's high bits keeps each reallocation and each sort small.
	shards [1 << useShardBits][]indexedUse
	// holders has each range that answered.
	holders []holder
}

type holder struct {
	span    keyspace.Span
	nodeIDs []keyspace.NodeID
}

type fingerprint = manifest.Fingerprint

type indexedUse struct {
	fingerprint fingerprint
	// bytes and objectSize cannot overflow, since an object is smaller than 4 GiB.
	bytes, objectSize         uint32
	holderIndex               uint32
	isPartlyErased, isPartial bool
	// isStored is set once the listing has shown the object with objectSize.
	isStored bool
}

func (x *useIndex) getShard(f fingerprint) *[]indexedUse { return &x.shards[f>>(64-useShardBits)] }

func listObjectUses(m manifest.Manifest) (uses []objectUse) {
	for reference := range m.ListReferences() {
		// Without its share of the directory, a tiny table would make its object look mostly dead.
		t := &reference.Table
		uses = append(uses, objectUse{
			Object: t.Object, ObjectSize: t.ObjectSize, Bytes: reference.Bytes * t.ObjectSize / max(t.GetTablesSize(), 1),
			IsPartlyErased: m.HasDeletedKeys(reference), IsPartial: reference.Bytes < t.GetTablesSize() || reference.LacksFirstKey(),
		})
	}
	return uses
}

// addRange records the references of one range.
func (x *useIndex) addRange(added holder, uses []objectUse) {
	for _, use := range uses {
		indexed := indexedUse{
			fingerprint: use.Object.GetFingerprint(), bytes: uint32(use.Bytes), objectSize: uint32(use.ObjectSize),
			holderIndex: uint32(len(x.holders)), isPartlyErased: use.IsPartlyErased, isPartial: use.IsPartial,
		}
		shard := x.getShard(indexed.fingerprint)
		*shard = append(*shard, indexed)
	}
	x.holders = append(x.holders, added)
}

// sortUses must be called between the last addRange and the first findUses.
func (x *useIndex) sortUses() {
	for _, shard := range x.shards {
		slices.SortFunc(shard, func(a, b indexedUse) int { return cmp.Compare(a.fingerprint, b.fingerprint) })
	}
}

// findUses returns the references to an object.
func (x *useIndex) findUses(id manifest.ObjectID) []indexedUse {
	target := id.GetFingerprint()
	shard := *x.getShard(target)
	first, _ := slices.BinarySearchFunc(shard, target, func(use indexedUse, target fingerprint) int { return cmp.Compare(use.fingerprint, target) })
	end := first
	for end < len(shard) && shard[end].fingerprint == target {
		end++
	}
	return shard[first:end]
}

// groupByNode returns, for every node that holds a range, those of ids that its ranges reference.
func (x *useIndex) groupByNode(ids []manifest.ObjectID) map[keyspace.NodeID][]manifest.ObjectID {
	groups := map[keyspace.NodeID][]manifest.ObjectID{}
	for _, current := range x.holders {
		for _, nodeID := range current.nodeIDs {
			groups[nodeID] = nil
		}
	}
	for _, id := range ids {
		for _, use := range x.findUses(id) {
			for _, nodeID := range x.holders[use.holderIndex].nodeIDs {
				if group := groups[nodeID]; len(group) == 0 || group[len(group)-1] != id {
					groups[nodeID] = append(group, id)
				}
			}
		}
	}
	return groups
}

// missingObjects names the objects of one range that are missing or truncated.
type missingObjects struct {
	span         keyspace.Span
	fingerprints []fingerprint
}

// listMissing returns the uses without isStored, by range.
func (x *useIndex) listMissing() []missingObjects {
	missing := make([]missingObjects, len(x.holders))
	for _, shard := range x.shards {
		for _, use := range shard {
			if entry := &missing[use.holderIndex]; !use.isStored {
				entry.span, entry.fingerprints = x.holders[use.holderIndex].span, append(entry.fingerprints, use.fingerprint)
			}
		}
	}
	return slices.DeleteFunc(missing, func(entry missingObjects) bool { return len(entry.fingerprints) == 0 })
}
