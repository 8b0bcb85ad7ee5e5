package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/replication/votebound"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// Each node decodes the replicas of the whole cluster. Omitting these ranges is no fix by itself; see journal/power-loss-recovery.md.
func TestKnownIssueEvidenceGrowsWithCluster(t *testing.T) {
	getEvidence := kv.NewUndeclaredMethod[kv.Empty, votebound.PeerEvidence]("node.get_evidence")
	nodetest.Run(t, nodetest.Options{NodeCount: 6}, func(c *nodetest.Cluster) {
		for index := range 12 {
			c.SplitAt(keyspace.Key(fmt.Sprint("key", index)))
		}
		c.Sleep(time.Minute)
		unsharedCount := 0
		for _, member := range c.Nodes[1:] {
			answer, err := router.CallNode(c.Nodes[0].GetRouter(), getEvidence, member.GetNodeID(), kv.Empty{}, c.GetDeadline())
			c.RequireNoError(err)
			answer, err = votebound.UnpackEvidence(answer)
			c.RequireNoError(err)
			for _, evidence := range answer.Replicas {
				if !evidence.HasMemberOnNode(c.Nodes[0].GetNodeID()) {
					unsharedCount++
				}
			}
		}
		testcheck.ExpectFailure(t, unsharedCount > 0, "each peer sends evidence for ranges that it does not share with the caller")
	})
}
