package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// runWithSystemLeaderFirst passes the IDs of all nodes, beginning with that of the system leader.
func runWithSystemLeaderFirst(t *testing.T, nodeCount, replicaCount int, test func(c *nodetest.Cluster, ids []keyspace.NodeID)) {
	options := nodetest.Options{NodeCount: nodeCount, Settings: []string{"auto_balance=false", fmt.Sprint("replicas=", replicaCount)}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.Sleep(10 * time.Second)
		leaderIndex := slices.Index(c.Nodes, c.FindSystemLeader())
		var ids []keyspace.NodeID
		for _, member := range slices.Concat(c.Nodes[leaderIndex:], c.Nodes[:leaderIndex]) {
			member.IsStopAllowed = true
			ids = append(ids, member.GetNodeID())
		}
		test(c, ids)
	})
}

func TestDecommissionFinishesWithCutLinkOfSystemLeader(t *testing.T) {
	runWithSystemLeaderFirst(t, 4, 3, func(c *nodetest.Cluster, ids []keyspace.NodeID) {
		c.RequireNoError(moveFirstRange(c, ids[:3]...))
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, findMember(c, ids[0]), findMember(c, ids[1]))
		c.RequireNoError(admin.DecommissionNodes(c.Router, ids[2:3], nil, c.GetDeadline()))
	})
}

func TestRangeGrowsWithCutLink(t *testing.T) {
	for name, test := range map[string]struct {
		voterIndexes []int
		replicaCount int
	}{
		"between the receivers":            {[]int{0}, 3},
		"between only voter and receiver":  {[]int{1}, 3},
		"between a receiver and any voter": {[]int{0, 1, 3}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSystemLeaderFirst(t, test.replicaCount, len(test.voterIndexes), func(c *nodetest.Cluster, ids []keyspace.NodeID) {
				var voterIDs []keyspace.NodeID
				for _, index := range test.voterIndexes {
					voterIDs = append(voterIDs, ids[index])
				}
				c.RequireNoError(moveFirstRange(c, voterIDs...))
				c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, findMember(c, ids[1]), findMember(c, ids[2]))
				c.SetSetting("replicas", fmt.Sprint(test.replicaCount))
				c.WaitUntil("the range has all voters", func() bool {
					route := describeFirstRange(c)
					return route.Descriptor.HasOnlyVoters() && len(route.Descriptor.Replicas) == test.replicaCount
				})
				c.PutValue("value", "key")
			})
		})
	}
}
