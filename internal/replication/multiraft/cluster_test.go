package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// The tests split and merge at boundary, which lies between leftKey and rightKey.
const (
	boundary          keyspace.Key = "m"
	leftKey, rightKey              = "a", "z"
	leftID                         = keyspace.FirstUserRangeID
	// quietPeriod is longer than every timeout of a split, merge, move or replica collection.
	quietPeriod = 20 * time.Second
)

// shortLog makes a follower that misses entries for a moment need a snapshot.
var shortLog = node.Tuning{Raft: multiraft.Tuning{LogBudget: 1, MaintenanceInterval: 100 * time.Millisecond}}

type testCluster struct {
	*nodetest.Cluster
	t *testing.T
}

func runCluster(t *testing.T, options nodetest.Options, test func(c testCluster)) {
	t.Helper()
	t.Parallel()
	runSerialCluster(t, options, test)
}

// runSerialCluster calls test with one user range, whose keys on both sides of boundary are cold, in hot tables and in a memtable.
// Afterwards the cluster must settle, and hold every acknowledged write on all replicas.
func runSerialCluster(t *testing.T, options nodetest.Options, test func(c testCluster)) {
	t.Helper()
	options.Settings = append(options.Settings, "auto_balance=false")
	nodetest.Run(t, options, func(cluster *nodetest.Cluster) {
		c := testCluster{cluster, t}
		if options.Tuning.Raft.LogBudget != 0 {
			// A leader keeps its log for a while after the snapshots of the bootstrap.
			c.Sleep(quietPeriod)
		}
		c.PutValue("cold", leftKey, rightKey, "b", "y")
		c.EvictAll()
		c.PutValue("hot", leftKey, rightKey, "c", "x")
		c.TierAll()
		c.PutValue("recent", leftKey, rightKey, "d", "w")
		test(c)
		c.waitUntilSettled()
		c.RequireIntact()
	})
}

func (c testCluster) describeRange(key keyspace.Key) kv.Route {
	c.t.Helper()
	route, err := router.CallRange(c.Router, nodeapi.DescribeRange, key, kv.Empty{}, c.GetDeadline())
	c.RequireNoError(err)
	return route
}

func (c testCluster) findMember(nodeID keyspace.NodeID) *nodetest.Member {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.Node != nil && member.GetNodeID() == nodeID })]
}

// findFollower returns a node that follows in the ranges of both leftKey and rightKey.
func (c testCluster) findFollower() *nodetest.Member {
	left, right := c.describeRange(leftKey), c.describeRange(rightKey)
	nodeIDs := slices.DeleteFunc(left.Descriptor.ListNodes(), func(nodeID keyspace.NodeID) bool { return nodeID == left.Leader || nodeID == right.Leader })
	return c.findMember(nodeIDs[0])
}

// listSpareNodes returns the nodes without a replica of the range that owns key.
func (c testCluster) listSpareNodes(key keyspace.Key) (nodeIDs []keyspace.NodeID) {
	descriptor := c.describeRange(key).Descriptor
	for _, member := range c.Nodes {
		if member.Node != nil && !slices.Contains(descriptor.ListNodes(), member.GetNodeID()) {
			nodeIDs = append(nodeIDs, member.GetNodeID())
		}
	}
	return nodeIDs
}

// getLocalState returns nil unless the node has a replica of the range with data.
func getLocalState(member *nodetest.Member, rangeID keyspace.RangeID) *rangestate.State {
	status, _ := member.GetHost().GetReplica(rangeID)
	return status.State
}

func (c testCluster) changeReplicas(key keyspace.Key, nodeIDs []keyspace.NodeID) error {
	request := nodeapi.ChangeReplicasRequest{RangeID: c.describeRange(key).Descriptor.ID, Nodes: nodeIDs}
	_, err := router.CallRange(c.Router, nodeapi.ChangeReplicas, key, request, c.GetDeadline())
	return err
}

// planMove returns the nodes of key's range with from replaced by to.
func (c testCluster) planMove(key keyspace.Key, from, to keyspace.NodeID) []keyspace.NodeID {
	descriptor := c.describeRange(key).Descriptor
	nodeIDs := descriptor.ListNodes()
	nodeIDs[slices.Index(nodeIDs, from)] = to
	return nodeIDs
}

// startTask runs operation concurrently. The result waits for it and fails the test on an error.
func (c testCluster) startTask(operation func() error) (wait func()) {
	result := sched.NewFuture[kv.Empty](c)
	c.Go(func() { result.Resolve(kv.Empty{}, operation()) })
	return func() {
		c.t.Helper()
		_, err := result.Wait(c.GetDeadline())
		c.RequireNoError(err)
	}
}

func (c testCluster) startSplit() (wait func()) {
	return c.startTask(func() error { return admin.SplitKeys(c.Router, []keyspace.Key{boundary}, c.GetDeadline()) })
}

func (c testCluster) startMerge() (wait func()) {
	return c.startTask(func() error { return admin.MergeAt(c.Router, boundary, c.GetDeadline()) })
}

// tryMerge asks for a merge for as long as timeout. The last attempt may still be running afterwards.
func (c testCluster) tryMerge(timeout time.Duration) {
	c.t.Helper()
	if admin.MergeAt(c.Router, boundary, c.Now().Add(timeout)) == nil {
		c.t.Fatal("the merge committed")
	}
}

// startWorkload overwrites and reads a key on each side of boundary until stop is called.
func (c testCluster) startWorkload() (stop func()) {
	isStopped, keys := false, []string{leftKey, rightKey}
	wait := c.startTask(func() error {
		return sched.RunParallel(c, len(keys), len(keys), func(index int) error {
			for round := 0; !isStopped; round++ {
				value := fmt.Sprint("round ", round)
				c.PutValue(value, keys[index])
				if response := c.GetKey(keys[index]); string(response.Value) != value {
					return fmt.Errorf("key %q has status %q and value %q, expected %q", keys[index], response.Status, response.Value, value)
				}
				c.Sleep(time.Duration(round) * time.Millisecond)
			}
			return nil
		})
	})
	return func() {
		isStopped = true
		wait()
	}
}

type commandSelector func(*rangestate.Command) bool

func isFreeze(command *rangestate.Command) bool      { return command.Freeze != nil }
func isCommitMerge(command *rangestate.Command) bool { return command.CommitMerge != nil }
func isAbortMerge(command *rangestate.Command) bool  { return command.AbortMerge != nil }

func carriesCommand(message nodetest.RaftMessage, isSelected commandSelector) bool {
	return slices.ContainsFunc(multiraft.ListCommands(message.Message), isSelected)
}

// cutReplica loses the messages of one range to member. The node itself stays alive for its peers.
func (c testCluster) cutReplica(member *nodetest.Member, rangeID keyspace.RangeID) (restore func()) {
	return c.AddFilter(func(message nodetest.RaftMessage) bool { return message.To == member && message.RangeID == rangeID })
}

// cutReplicaAt is cutReplica from the first append of a selected command on, in the range that logs it.
func (c testCluster) cutReplicaAt(member *nodetest.Member, isSelected commandSelector) (restore func()) {
	var rangeID keyspace.RangeID
	return c.AddFilter(func(message nodetest.RaftMessage) bool {
		if rangeID == 0 && carriesCommand(message, isSelected) {
			rangeID = message.RangeID
		}
		return message.To == member && message.RangeID == rangeID
	})
}

// waitUntilSettled waits until no change is unfinished, and each node has exactly the replicas that the descriptors name.
func (c testCluster) waitUntilSettled() {
	c.t.Helper()
	c.WaitUntil("all replicas are current and no change is unfinished", func() bool {
		missingCount := 0
		for key := keyspace.SystemKey; missingCount == 0 || key != ""; {
			descriptor := c.describeRange(key).Descriptor
			missingCount, key = missingCount+len(descriptor.Replicas), descriptor.Span.End
		}
		for _, member := range c.Nodes {
			for _, status := range member.GetHost().ListReplicas() {
				state := status.State
				isChanging := state.HasMerge() || state.IsFrozen() || state.HasUnsettledSplit() || !state.Descriptor.HasOnlyVoters()
				if isChanging || fmt.Sprint(state.Descriptor) != fmt.Sprint(c.describeRange(state.Descriptor.Span.Start).Descriptor) {
					return false
				}
				missingCount--
			}
		}
		return missingCount == 0
	})
}

func (c testCluster) requireBoundary(isExpected bool) {
	c.t.Helper()
	if span := c.describeRange(rightKey).Descriptor.Span; (span.Start == boundary) != isExpected {
		c.t.Fatalf("key %q is in span %s; a boundary at %q is expected: %t", rightKey, span, boundary, isExpected)
	}
}

func (c testCluster) restartNode(member *nodetest.Member) {
	c.KillNode(member)
	c.StartNode(member)
}
