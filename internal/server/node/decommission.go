package node

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const copyPollInterval, copyWarningInterval = time.Second, 30 * time.Second

// exitAfterDecommission stops a decommissioned node, whose directory the operator may then delete.
// If the node was silent when its decommission ended, nothing has checked the objects of its hot copies yet (I15).
func (n *Node) exitAfterDecommission(m *member, isRestart bool) {
	scheduler := n.environment.Scheduler
	if !isRestart {
		// A client that knows only this node must first learn of the others.
		scheduler.Sleep(2 * router.AddressRefreshInterval)
	}
	for waited := time.Duration(0); m.GetLastCopies().HasUncheckedCopies(); waited += copyPollInterval {
		if waited%copyWarningInterval == 0 {
			m.Logger.Warn("this node is decommissioned, but may hold the last copies of keys; keep its data directory "+
				"until it exits, or see \"Last copies\" in docs/runbooks.md",
				"damaged_object", m.GetNodeLoad().UnrebuiltObject)
		}
		scheduler.Sleep(copyPollInterval)
	}
	n.reportFailure(ErrDecommissioned)
}
