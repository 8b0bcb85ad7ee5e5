package gc

import (
	"cmp"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// useIndex holds those references of a walk that the cycle needs after its listing.
type useIndex struct {
	// holders has each range that answered.
	holders []holder
	// rewritable has the references to the shared and the mostly dead objects.
	rewritable useList
	// missing has the references to the objects that are missing or truncated.
	missing useList
}

// useList identifies an object by a 64-bit fingerprint. A collision can only keep garbage, never delete a referenced object.
type useList []indexedUse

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

// sortUses must precede findUses.
func (l useList) sortUses() {
	slices.SortFunc(l, func(a, b indexedUse) int {
		if a.fingerprint != b.fingerprint {
			return cmp.Compare(a.fingerprint, b.fingerprint)
		}
		return cmp.Compare(a.holderIndex, b.holderIndex)
	})
}

// findUses returns the references to an object.
func (l useList) findUses(id manifest.ObjectID) useList {
	target := id.GetFingerprint()
	first := sort.Search(len(l), func(index int) bool { return l[index].fingerprint >= target })
	end := first
	for end < len(l) && l[end].fingerprint == target {
		end++
	}
	return l[first:end]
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
		for _, use := range x.rewritable.findUses(id) {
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

// listMissing groups the missing objects by range.
func (x *useIndex) listMissing() []missingObjects {
	missing := make([]missingObjects, len(x.holders))
	for _, use := range x.missing {
		entry := &missing[use.holderIndex]
		entry.span, entry.fingerprints = x.holders[use.holderIndex].span, append(entry.fingerprints, use.fingerprint)
	}
	return slices.DeleteFunc(missing, func(entry missingObjects) bool { return len(entry.fingerprints) == 0 })
}
