package gc

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
)

const useShardBits = 8

// useIndex holds the references that a walk found, in 16 bytes each: 400 TB has six million.
// It identifies an object by a 64-bit fingerprint. A collision can only keep garbage, never delete a referenced object.
type useIndex struct {
	// Sharding by the fingerprint's high bits keeps each reallocation and each sort small.
	shards [1 << useShardBits][]indexedUse
	// holders has the nodes of each range that answered.
	holders [][]keyspace.NodeID
}

type indexedUse struct {
	fingerprint uint64
	// bytes cannot overflow, since a table is smaller than 4 GiB.
	bytes uint32
	// holderAndFlag is twice the index into holders, plus one if the reference is partly erased.
	holderAndFlag uint32
}

func (u indexedUse) getHolderIndex() uint32 { return u.holderAndFlag >> 1 }
func (u indexedUse) isPartlyErased() bool   { return u.holderAndFlag&1 != 0 }

func getFingerprint(id manifest.ObjectID) uint64 {
	return binary.BigEndian.Uint64(id.Random[:8]) ^ binary.BigEndian.Uint64(id.Random[8:]) ^ uint64(id.GCEpoch)
}

func (x *useIndex) getShard(fingerprint uint64) *[]indexedUse {
	return &x.shards[fingerprint>>(64-useShardBits)]
}

// addRange records the references of one range, which has replicas on nodeIDs.
func (x *useIndex) addRange(nodeIDs []keyspace.NodeID, uses []objectUse) {
	for _, use := range uses {
		indexed := indexedUse{fingerprint: getFingerprint(use.Object), bytes: uint32(use.Bytes), holderAndFlag: uint32(2 * len(x.holders))}
		if use.IsPartlyErased {
			indexed.holderAndFlag++
		}
		shard := x.getShard(indexed.fingerprint)
		*shard = append(*shard, indexed)
	}
	x.holders = append(x.holders, nodeIDs)
}

// sortUses must be called between the last addRange and the first findUses.
func (x *useIndex) sortUses() {
	for _, shard := range x.shards {
		slices.SortFunc(shard, func(a, b indexedUse) int { return cmp.Compare(a.fingerprint, b.fingerprint) })
	}
}

// findUses returns the references to an object.
func (x *useIndex) findUses(id manifest.ObjectID) []indexedUse {
	fingerprint := getFingerprint(id)
	shard := *x.getShard(fingerprint)
	first, _ := slices.BinarySearchFunc(shard, fingerprint, func(use indexedUse, target uint64) int { return cmp.Compare(use.fingerprint, target) })
	end := first
	for end < len(shard) && shard[end].fingerprint == fingerprint {
		end++
	}
	return shard[first:end]
}

// groupByNode returns, for every node that holds a range, those of ids that its ranges reference.
func (x *useIndex) groupByNode(ids []manifest.ObjectID) map[keyspace.NodeID][]manifest.ObjectID {
	groups := map[keyspace.NodeID][]manifest.ObjectID{}
	for _, nodeIDs := range x.holders {
		for _, nodeID := range nodeIDs {
			groups[nodeID] = nil
		}
	}
	for _, id := range ids {
		for _, use := range x.findUses(id) {
			for _, nodeID := range x.holders[use.getHolderIndex()] {
				if group := groups[nodeID]; len(group) == 0 || group[len(group)-1] != id {
					groups[nodeID] = append(group, id)
				}
			}
		}
	}
	return groups
}
