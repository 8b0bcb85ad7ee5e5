package test

import (
	"context"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

// The leader of a frozen range serves reads until its node reports, which a slow replica postpones.
func TestHistoryIsLinearizableDuringSlowMergesAndLeaderFailures(t *testing.T) {
	skipUnlessLong(t)
	if err := devcluster.CheckSyncInterception(); err != nil {
		t.Skip(err)
	}
	const failureCount = 4
	c := startCluster(t, clusterOptions{})
	slowNode := c.Nodes[2]
	slowNode.Stop()
	slowNode.InterceptsSyncs = true
	c.restartNodes(slowNode)
	slowDisk := devcluster.GrayFailures[slices.IndexFunc(devcluster.GrayFailures, func(g devcluster.GrayFailure) bool { return g.DelaysSyncs })]
	faultContext, endFault := context.WithCancel(t.Context())
	faultResult := make(chan error, 1)
	go func() { faultResult <- slowDisk.Inject(faultContext, nil, slowNode, nil) }()

	load, changes := c.startLoad(loadOptions{}), c.startRangeChanges()
	for round := range failureCount {
		changes.waitForProgress()
		// Without this delay, each failure would directly follow the end of a merge.
		load.waitForProgress(20 * round)
		leader := c.findLeader(getLoadKey((round + 1) * (loadKeyCount - 1) / failureCount))
		if round%2 == 0 {
			leader.Kill()
			load.waitForProgress(200)
			c.restartNodes(leader)
		} else {
			requireNoError(t, leader.Pause())
			load.waitForProgress(200)
			requireNoError(t, leader.Resume())
		}
	}
	endFault()
	requireNoError(t, <-faultResult)
	changes.stopAndCheck()
	if failures := load.stopAndCheck(); len(failures) > 0 {
		t.Errorf("%d calls failed although a majority was always up; the first: %v", len(failures), failures[0])
	}
}
