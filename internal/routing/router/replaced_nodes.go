package router

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// checkNotReplaced fails for a node that a known recovery has replaced. A majority of such nodes serves while it
// reaches neither a survivor nor the bucket.
func (r *Router) checkNotReplaced(c *connection) error {
	known, nodeID := r.recoveries.Load(), keyspace.NodeID(c.nodeID.Load())
	if known == nil || nodeID == 0 || c.isLocal {
		return nil
	}
	// A member of release 0.3 reports no rebuilds, and may have joined after known was stored.
	mayBeMember := slices.Contains(known.Members, nodeID) || nodeID >= known.NextNodeID
	// LostNodes lacks the nodes that joined the old majority without the knowledge of any survivor.
	if slices.Contains(known.LostNodes, nodeID) || c.rebuildCount.Load() < known.RebuildCount && !mayBeMember {
		return fmt.Errorf("`tierkv recover range` has replaced node %d", nodeID)
	}
	return nil
}

// learnRecoveries closes the connections to replaced nodes. reported is nil, or belongs to the router's cluster.
func (r *Router) learnRecoveries(reported *kv.Recoveries) {
	if reported == nil {
		return
	}
	r.mutex.Lock()
	known := r.recoveries.Load()
	isNewer := known == nil || reported.RebuildCount > known.RebuildCount ||
		reported.RebuildCount == known.RebuildCount && len(reported.LostNodes) > len(known.LostNodes)
	if isNewer {
		r.recoveries.Store(reported)
	}
	r.mutex.Unlock()
	if !isNewer {
		return
	}
	for _, c := range r.listConnections() {
		if err := r.checkNotReplaced(c); err != nil {
			c.closeWithError(err)
		}
	}
}
