package gc

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// listingConcurrency is the number of shards in memory. At 2.5 PB, each takes 3.6 MB and 150 pages.
const listingConcurrency = 32

// inspectBucket compares the references with a listing. It finds the unreferenced objects, and repairs missing ones.
func (c *collector) inspectBucket(state *system.State, found *findings) error {
	listed, err := c.classifyObjects(state, found)
	if err != nil {
		return err
	}
	if err := c.repairMissingObjects(state, found, listed); err != nil {
		return fmt.Errorf("the repair of missing objects did not finish: %w", err)
	}
	found.report.IsVersioned = c.detectVersioning(found.newest)
	if err := c.findExpiration(found.extremes); err != nil {
		found.report.Expiration = err.Error()
	}
	pruneErr := c.pruneDamagedObjects(state.BucketDamage.Objects)
	return errors.Join(pruneErr, c.publishFindings(found), c.findOverflowGarbage(state, found))
}

// classifyObjects needs one listing if all references are in memory, and otherwise one for each shard.
// Those do not show a foreign object unless its name starts with two hexadecimal digits. listed is empty unless state has a snapshot.
func (c *collector) classifyObjects(state *system.State, found *findings) (listed []fingerprint, _ error) {
	listingCount := 1
	if len(found.allUses.segments) > 0 {
		listingCount = shardCount
	}
	var mutex sync.Mutex
	err := sched.RunParallel(c.Scheduler, listingCount, listingConcurrency, func(index int) error {
		first, end, shardPrefix := 0, shardCount, ""
		if listingCount > 1 {
			first, end, shardPrefix = index, index+1, fmt.Sprintf("%02x", index)
		}
		uses, err := found.allUses.loadShards(first, end)
		if err != nil {
			return err
		}
		for _, clusterID := range state.ListObjectClusters() {
			prefix := manifest.GetObjectPrefix(clusterID)
			err := c.visitObjects(prefix+shardPrefix, func(object objstore.ObjectInfo) {
				text, hasPrefix := strings.CutPrefix(object.Name, prefix)
				id, err := manifest.ParseObjectID(text)
				mutex.Lock()
				defer mutex.Unlock()
				// An object of another shard would look unreferenced.
				if !hasPrefix || err != nil || int(id.Random[0]) < first || int(id.Random[0]) >= end {
					found.report.ForeignObjects++
				} else {
					found.classifyObject(listedObject{id: id, size: object.Size, clusterID: &clusterID}, uses.findUses(id))
					if len(state.Snapshots.Published) > 0 {
						listed = append(listed, id.GetFingerprint())
					}
				}
			})
			if err != nil {
				return err
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, use := range uses {
			if !use.isStored {
				found.uses.missing = append(found.uses.missing, use)
			}
		}
		return nil
	})
	found.uses.rewritable.sortUses()
	return listed, err
}

func (c *collector) visitObjects(prefix string, visit func(objstore.ObjectInfo)) error {
	return c.Objects.VisitObjects(objstore.PriorityCollection, prefix, c.getDeadline, visit)
}

// classifyObject takes all references to the object, and sets their isStored.
func (f *findings) classifyObject(object listedObject, uses useList) {
	id := object.id
	isFenced := f.report.Epoch > 1 && id.GCEpoch < f.report.Epoch-1
	if isFenced && len(uses) == 0 {
		f.unreferenced = append(f.unreferenced, object)
		return
	}
	var bytes int64
	// An erasure leaves the referenced bytes overestimated by an unknown amount.
	isPartlyErased, isPartial := false, false
	for i, use := range uses {
		uses[i].isStored = object.size >= int64(use.objectSize)
		bytes, isPartlyErased, isPartial = bytes+int64(use.bytes), isPartlyErased || use.isPartlyErased, isPartial || use.isPartial
	}
	if len(uses) > 0 && id.Compare(f.newest) > 0 {
		f.newest = id
	}
	if len(uses) > 0 {
		f.extremes.addObject(object.size, func() string { return object.getInfo().Name })
	}
	f.report.KeptObjects++
	f.report.KeptBytes += object.size
	f.report.ReferencedBytes += bytes
	// A young object is left alone: ordinary compaction is still releasing its tables.
	if !isFenced {
		return
	}
	share := float64(bytes) / float64(max(1, object.size))
	isShared, isSparse := isPartial || isPartlyErased, share < minLiveShare || isPartlyErased
	if isShared {
		f.shared = append(f.shared, id)
	}
	if isSparse {
		f.sparse = append(f.sparse, sparseObject{id, share})
	}
	if isShared || isSparse {
		f.uses.rewritable = append(f.uses.rewritable, uses...)
	}
}
