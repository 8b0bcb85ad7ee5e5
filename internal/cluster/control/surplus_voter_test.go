package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// The coordinator plans the removal of a surplus voter before it knows of the failure, so some of these plans keep the failed node.
func TestRemovalOfSurplusVoterIsReplannedAfterFailure(t *testing.T) {
	for index := range 3 {
		runWithEmptyNodes(t, 0, func(c *nodetest.Cluster, holderIDs, emptyIDs []keyspace.NodeID) {
			nodeIDs := append(holderIDs, emptyIDs[0])
			c.RequireNoError(moveFirstRange(c, nodeIDs...))
			failedID, failureTime := nodeIDs[1+index], c.Now()
			c.KillNode(findMember(c, failedID))
			c.WaitUntil("the range has three members", func() bool { return len(describeFirstRange(c).Descriptor.Replicas) == 3 })
			route := describeFirstRange(c)
			if duration := c.Now().Sub(failureTime); duration > 10*time.Second || slices.Contains(route.Descriptor.ListNodes(), failedID) {
				t.Errorf("the range is on nodes %v after %s, expected none on node %d within 10s", route.Descriptor.ListNodes(), duration, failedID)
			}
		})
	}
}
