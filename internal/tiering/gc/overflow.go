package gc

import (
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/overflow"
)

// releasedFilesTimeout is short, since the objects of a node that does not answer only wait for the next cycle.
const releasedFilesTimeout = 2 * time.Second

// selectReleasedFiles returns those of a node's overflow files that it will never read again.
var selectReleasedFiles = kv.NewQuery[[]engine.FileID, []engine.FileID](
	"gc.select_released_files", kv.ForNodes, kv.MetadataMemory)

func (c *collector) serveSelectReleasedFiles(fileIDs []engine.FileID) ([]engine.FileID, error) {
	if c.Host.GetNodeLoad().IsUnconfirmed {
		return nil, kv.NewError(kv.StatusRetry, "the disk of node %d may be an old copy (I11)", c.NodeID)
	}
	return slices.DeleteFunc(fileIDs, c.Engine.HoldsFile), nil
}

// findOverflowGarbage adds the overflow objects that their node has released, and those of nodes that have left.
// A node holds a file from before its first PUT, and is asked after the listing, so no file in progress counts as released.
func (c *collector) findOverflowGarbage(cycleState *system.State, found *findings) error {
	for _, ancestor := range cycleState.Recovery.Ancestors {
		addGarbage := func(object objstore.ObjectInfo) { found.garbage = append(found.garbage, object) }
		if err := c.visitObjects(overflow.GetPrefix(ancestor.ClusterID), addGarbage); err != nil {
			return err
		}
	}
	objects := map[keyspace.NodeID]map[engine.FileID]objstore.ObjectInfo{}
	err := c.visitObjects(overflow.GetPrefix(c.ClusterID), func(object objstore.ObjectInfo) {
		nodeID, fileID, isValid := overflow.ParseName(c.ClusterID, object.Name)
		if !isValid {
			found.report.ForeignObjects++
			return
		}
		if objects[nodeID] == nil {
			objects[nodeID] = map[engine.FileID]objstore.ObjectInfo{}
		}
		objects[nodeID][fileID] = object
	})
	if err != nil {
		return err
	}
	for _, nodeID := range slices.Sorted(maps.Keys(objects)) {
		released := slices.Sorted(maps.Keys(objects[nodeID]))
		if state := c.Host.GetSystemState(); !state.IsRemoved(nodeID) && !state.IsDecommissioned(nodeID) {
			if released, err = router.CallNode(c.Router, selectReleasedFiles, nodeID, released, c.Scheduler.Now().Add(releasedFilesTimeout)); err != nil {
				c.Logger.Info("kept the overflow objects of a node that did not answer", "owner", nodeID, "error", err)
				found.report.SilentNodeIDs = append(found.report.SilentNodeIDs, nodeID)
				continue
			}
		}
		for _, fileID := range released {
			found.garbage = append(found.garbage, objects[nodeID][fileID])
		}
	}
	return nil
}
