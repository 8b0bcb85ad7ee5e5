package gc

import (
	"errors"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const snapshotRepairConcurrency = 64

// repairSnapshotObjects has the objects rebuilt that a snapshot references and that listed, which is sorted, lacks.
// It calls report for each such reference. A snapshot that is deleted meanwhile, or whose manifests are damaged, has none.
func (c *collector) repairSnapshotObjects(snapshot snapshotmeta.Descriptor, listed []fingerprint, report func(id manifest.ObjectID, isRepaired bool)) error {
	store, location := c.getSnapshotStore(), snapshotstore.GetLocation(snapshot)
	isUnlisted := map[fingerprint]bool{}
	err := store.VisitFingerprints(location, func(named fingerprint) {
		if _, isListed := slices.BinarySearch(listed, named); !isListed {
			isUnlisted[named] = true
		}
	})
	if err != nil || len(isUnlisted) == 0 {
		return ignoreDamage(err)
	}
	index, err := store.ReadIndex(snapshot)
	if err != nil {
		return ignoreDamage(err)
	}
	var isMissing sync.Map
	return sched.RunParallel(c.Scheduler, len(index.Entries), snapshotRepairConcurrency, func(entryIndex int) error {
		content, err := store.ReadContent(location, index.Entries[entryIndex])
		if err != nil {
			return ignoreDamage(err)
		}
		for reference := range content.Manifest.ListReferences() {
			object := reference.Table.Object
			if !isUnlisted[object.GetFingerprint()] {
				continue
			}
			// A listing can end early, so only a request for the object proves that it is missing.
			if _, isChecked := isMissing.Load(object); !isChecked {
				_, err := c.Objects.GetAttributes(objstore.PriorityCollection, index.GetObjectName(object), c.getDeadline())
				if err != nil && !errors.Is(err, objstore.ErrNotFound) {
					return err
				}
				isMissing.Store(object, err != nil)
			}
			if result, _ := isMissing.Load(object); result == false {
				continue
			}
			err := tiering.RepairSnapshots(c.Services, *reference, snapshot)
			if _, isPublished := c.getSystemState().Snapshots.FindByID(snapshot.ID); isPublished {
				report(object, err == nil)
			}
		}
		return nil
	})
}

func ignoreDamage(err error) error {
	if objstore.IsDamage(err) {
		return nil
	}
	return err
}
