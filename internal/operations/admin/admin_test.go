package admin_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// killNode kills a node by ID. Nodes join in any order, so the index says nothing about it.
func killNode(c *nodetest.Cluster, id keyspace.NodeID) *nodetest.Member {
	node, _ := c.Nodes[slices.IndexFunc(c.Nodes, func(m *nodetest.Member) bool { return m.Node != nil })].GetHost().GetSystemState().FindNode(id)
	member := c.Nodes[slices.IndexFunc(c.Nodes, func(m *nodetest.Member) bool { return m.Address == node.Address })]
	c.KillNode(member)
	return member
}

func findOutsider(nodeIDs []keyspace.NodeID) keyspace.NodeID {
	id := keyspace.NodeID(1)
	for slices.Contains(nodeIDs, id) {
		id++
	}
	return id
}

func requireError(t *testing.T, err error, status kv.Status, text string) {
	t.Helper()
	if kv.GetStatus(err) != status || !strings.Contains(fmt.Sprint(err), text) {
		t.Errorf("error = %v, expected status %q and the text %q", err, status, text)
	}
}

func TestSplitAndMergeAtUnusualKeys(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		keys := []keyspace.Key{"\x00\x00", "\x01", "a", "a\x00", "a" + keyspace.Key(strings.Repeat("\xff", kv.MaxKeySize-1)), "b", "\xff"}
		c.SplitAt(slices.Concat(keys, keys)...)
		for _, index := range []int{5, 3, 0, 2, 1, 1, 0} {
			var boundaries []keyspace.Key
			for _, info := range c.ListRanges()[1:] {
				boundaries = append(boundaries, info.Descriptor.Span.Start)
			}
			if !slices.Equal(boundaries, keys) {
				t.Fatalf("boundaries = %q, expected %q", boundaries, keys)
			}
			c.MergeAt(keys[index])
			keys = slices.Delete(keys, index, index+1)
		}
		requireError(t, admin.MergeAt(c.Router, "a", c.GetDeadline()), kv.StatusInvalid, "not a boundary")
		requireError(t, admin.SplitKeys(c.Router, []keyspace.Key{"c", ""}, c.GetDeadline()), kv.StatusInvalid, "0 bytes")
		if count := len(c.ListRanges()); count != 1 {
			t.Fatalf("%d ranges, expected 1", count)
		}
	})
}

func TestMovedRangeStaysAndMergeMovesItBack(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4}, func(c *nodetest.Cluster) {
		c.SplitAt("m")
		c.PutValue("value", "a", "z")
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		right := c.ListRanges()[1]
		from, to := right.Leader, findOutsider(right.ListVoters())
		c.RequireNoError(admin.MoveReplica(c.Router, right.Descriptor.ID, from, to, c.GetDeadline()))
		c.Sleep(time.Minute)
		if nodeIDs := c.ListRanges()[1].Descriptor.ListNodes(); slices.Contains(nodeIDs, from) || !slices.Contains(nodeIDs, to) {
			t.Fatalf("after a move from %d to %d the range is on %v", from, to, nodeIDs)
		}
		c.MergeAt("m")
		c.RequireIntact()
	})
}

func TestImpossibleRequestsAreRefused(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.SplitAt("m")
		r, deadline, info := c.Router, c.GetDeadline(), c.ListRanges()[0]
		id, members, outsider := info.Descriptor.ID, info.ListVoters(), findOutsider(info.ListVoters())
		requireError(t, admin.MoveReplica(r, 99, members[0], outsider, deadline), kv.StatusInvalid, "range 99")
		requireError(t, admin.MoveReplica(r, id, outsider, members[0], deadline), kv.StatusInvalid, "has no replica")
		requireError(t, admin.MoveReplica(r, id, members[0], members[1], deadline), kv.StatusInvalid, "already has")
		requireError(t, admin.MoveReplica(r, id, members[0], 9, deadline), kv.StatusInvalid, "not a member")
		requireError(t, admin.DecommissionNodes(r, members[:2], nil, deadline), kv.StatusFailed, "add a node first")
		requireError(t, admin.SetSetting(r, "replicas", "5", deadline), kv.StatusFailed, "the cluster has 4")
		requireError(t, admin.SetSetting(r, "replicas", "4", deadline), kv.StatusInvalid, "replicas")
		killNode(c, members[2])
		requireError(t, admin.CheckMerge(r, "m", deadline), kv.StatusRetry, fmt.Sprintf("node %d does not answer", members[2]))
		killNode(c, outsider)
		requireError(t, admin.MoveReplica(r, id, members[0], outsider, deadline), kv.StatusFailed, "is down")
	})
}

func TestDrainEmptiesLeadershipUntilUndrain(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("b", "c", "d", "e", "f")
		c.RequireNoError(admin.DrainNodes(c.Router, []keyspace.NodeID{1}, nil, c.GetDeadline()))
		if load := c.GetStatus().Nodes[0].Load; load.LeaderCount != 0 || load.ReplicaCount != 7 {
			t.Fatalf("the drained node has %d leaders and %d replicas, expected 0 and 7", load.LeaderCount, load.ReplicaCount)
		}
		c.RequireNoError(admin.UndrainNodes(c.Router, []keyspace.NodeID{1}, c.GetDeadline()))
		c.WaitUntil("the node leads again", func() bool { return c.GetStatus().Nodes[0].Load.LeaderCount == 2 })
	})
}

func TestStuckDecommissionNamesRangesAndFinishesLater(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		members := c.ListRanges()[0].ListVoters()
		spare := killNode(c, findOutsider(members))
		c.Sleep(5 * time.Second)
		err := admin.DecommissionNodes(c.Router, members[2:], nil, c.Now().Add(10*time.Second))
		requireError(t, err, kv.StatusUnknown, "ranges [1 2]: no node can take the replica")
		c.StartNode(spare)
		c.RequireNoError(admin.DecommissionNodes(c.Router, members[2:], nil, c.GetDeadline()))
		if status := c.GetStatus(); len(status.Nodes) != 3 || status.GetHealth() != admin.HealthOK {
			t.Fatalf("status = %+v, expected three healthy nodes", status)
		}
	})
}

func TestStatusAndListingNeedNoQuorum(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("m")
		c.Sleep(time.Second)
		killNode(c, 1)
		killNode(c, 2)
		c.Sleep(2 * time.Second)
		status := c.GetStatus()
		if status.GetHealth() != admin.HealthUnavailable || status.IsSystemAvailable || status.CountLiveNodes() != 1 || len(status.UnavailableRanges) != 2 {
			t.Fatalf("status = %+v, expected one live node and no leader", status)
		}
		if ranges := c.ListRanges(); len(ranges) != 2 || ranges[0].Leader != 0 {
			t.Fatalf("ranges = %+v, expected two without a leader", ranges)
		}
	})
}

func TestStatusExtrapolatesBacklogDuringOutage(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"disk_limit=256MiB"}}, func(c *nodetest.Cluster) {
		if nodeID := c.GetStatus().EstimateRefusal().NodeID; nodeID != 0 {
			t.Fatalf("the backlog of idle node %d is growing", nodeID)
		}
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		const bytesPerSecond = 100_000
		for second := range 40 {
			c.PutValue(strings.Repeat("v", bytesPerSecond), fmt.Sprint("key", second))
			c.Sleep(time.Second)
		}
		status := c.GetStatus()
		remaining := status.EstimateRefusal().Remaining
		expected := time.Duration(status.Nodes[0].Load.BacklogLimit/bytesPerSecond) * time.Second
		if status.PendingBytes < 40*bytesPerSecond || remaining < expected/2 || remaining > 2*expected {
			t.Fatalf("backlog = %d bytes, time until refusal = %s, expected about 4 MB and %s", status.PendingBytes, remaining, expected)
		}
	})
}
