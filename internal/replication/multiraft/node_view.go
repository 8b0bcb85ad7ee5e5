package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

// nodeView caches a node's health, which every write consults for each member of its range.
type nodeView struct {
	nodeID   keyspace.NodeID
	isAlive  bool
	headroom replica.Headroom
	// diskLimit is the smallest possible one until the node has reported it.
	diskLimit int64
}

// refreshView starts a hold of the worker's mutex.
func (w *worker) refreshView() {
	w.now, w.stamp, w.nodeViews = w.manager.Scheduler.Now(), 0, w.nodeViews[:0]
	w.timer.current.DeliveredAt = w.manager.getUptime(w.now)
}

// getNodeView returns a view that is valid until the next call.
func (w *worker) getNodeView(nodeID keyspace.NodeID) *nodeView {
	for i := range w.nodeViews {
		if view := &w.nodeViews[i]; view.nodeID == nodeID {
			return view
		}
	}
	return w.addNodeView(nodeID)
}

func (w *worker) addNodeView(nodeID keyspace.NodeID) *nodeView {
	view := nodeView{nodeID: nodeID, isAlive: w.manager.IsNodeAlive(nodeID), headroom: w.manager.getHeadroom(nodeID)}
	health := w.manager.getNodeHealth(nodeID)
	if view.diskLimit = health.DiskLimit; health.Disk != diskbudget.Normal {
		if w.pressureTimes == nil {
			w.pressureTimes = map[keyspace.NodeID]time.Time{}
		}
		w.pressureTimes[nodeID] = w.now
	}
	if view.diskLimit == 0 {
		view.diskLimit, w.unknownLimitTime = settings.MinDiskLimit, w.now
	} else if w.smallestDiskLimit == 0 || view.diskLimit < w.smallestDiskLimit {
		w.smallestDiskLimit = view.diskLimit
	}
	w.nodeViews = append(w.nodeViews, view)
	return &w.nodeViews[len(w.nodeViews)-1]
}

// hasSpaceForDeferredWrites keeps the unapplied entries far below the amount at which leaders refuse writes.
func (w *worker) hasSpaceForDeferredWrites() bool {
	const marginDivisor = 4
	if w.now.Sub(w.unknownLimitTime) < stepTimeout && !w.admitter.HasTailSpace(settings.MinDiskLimit/marginDivisor) {
		return false
	}
	return w.admitter.HasTailSpace(w.smallestDiskLimit / marginDivisor)
}

func (s *hostedReplica) AreHealthy(members []keyspace.Replica) bool {
	for i := range members {
		if view := s.worker.getNodeView(members[i].NodeID); !view.isAlive || view.headroom != replica.HeadroomNormal {
			return false
		}
	}
	return true
}
