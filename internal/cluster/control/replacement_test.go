package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestSuccessorWaitsForTheRepairOfAnUnreportedMove(t *testing.T) {
	// The delays cover one report interval.
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 100 * time.Millisecond {
		nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
			coordinator := c.FindSystemLeader()
			others := slices.DeleteFunc(slices.Clone(c.Nodes), func(m *nodetest.Member) bool { return m == coordinator })
			moveRange := func(members []*nodetest.Member) {
				request := nodeapi.ChangeReplicasRequest{RangeID: keyspace.FirstUserRangeID}
				for _, member := range members {
					request.Nodes = append(request.Nodes, member.GetNodeID())
				}
				_, err := router.CallRange(c.Router, nodeapi.ChangeReplicas, "key", request, c.GetDeadline())
				c.RequireNoError(err)
			}
			moveRange(others[:3])
			c.Sleep(10*time.Second + delay)
			moveRange(others[1:])
			wiped, wipedID := others[3], others[3].GetNodeID()
			c.KillNode(wiped)
			wiped.Disk = vfs.NewMemory(c.Process)
			c.StartNode(wiped)
			c.WaitUntil("the successor serves", func() bool { return wiped.CheckServing() == nil })
			route, err := router.CallRange(c.Router, nodeapi.DescribeRange, "key", kv.Empty{}, c.GetDeadline())
			if c.RequireNoError(err); slices.Contains(route.Descriptor.ListNodes(), wipedID) {
				t.Errorf("with delay %s, the wiped node %d is still a member of %v", delay, wipedID, route.Descriptor)
			}
		})
	}
}
