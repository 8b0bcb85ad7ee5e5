package multiraft_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func (c testCluster) listFollowers(key keyspace.Key) []*nodetest.Member {
	leader := c.findMember(c.describeRange(key).Leader)
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(member *nodetest.Member) bool { return member == leader })
}

func (c testCluster) transferLeadership(key keyspace.Key, to *nodetest.Member) {
	c.WaitUntil("the leadership has moved", func() bool {
		route := c.describeRange(key)
		request := nodeapi.TransferRequest{NodeID: to.GetNodeID()}
		_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, key, request, c.GetDeadline())
		return err == nil && route.Leader == to.GetNodeID()
	})
}

func submitInBackground(r *router.Router, request kv.Request, deadline time.Time) {
	r.Submit(&router.Operation{Request: request, Deadline: deadline, Completer: router.CompleterFunc(func(*router.Operation) {})})
}

// measureMergeStall returns how long puts of rightKey wait in total, while a merge is repeated in vain for quietPeriod.
func (c testCluster) measureMergeStall() (total time.Duration) {
	deadline := c.Now().Add(quietPeriod)
	defer c.startTask(func() error {
		c.tryMerge(quietPeriod)
		return nil
	})()
	for ; c.Now().Before(deadline); c.Sleep(50 * time.Millisecond) {
		startTime := c.Now()
		c.PutValue("during the merge", rightKey)
		total += max(c.Now().Sub(startTime)-50*time.Millisecond, 0)
	}
	return total
}

func TestMergeDoesNotFreezeARangeWithACutLink(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.SplitAt(boundary)
		followers := c.listFollowers(leftKey)
		c.transferLeadership(rightKey, followers[0])
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, followers[0], followers[1])
		c.Sleep(3 * time.Second)
		if stall := c.measureMergeStall(); stall > time.Second {
			t.Errorf("puts waited for %s", stall)
		}
		c.SetLinkFaults(nodetest.LinkFaults{}, followers[0], followers[1])
	})
}

func TestRepeatedMergeAbortsLeaveTheRightRangeServing(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.SplitAt(boundary)
		follower := c.findFollower()
		// The follower acknowledges everything, but its flush for the freeze outlasts the attempt.
		follower.Disk.SetFaults(vfs.Faults{BeforeOperation: func(_ vfs.Operation, name string) error {
			if strings.HasPrefix(name, "checkpoints/") {
				c.Sleep(3 * time.Second)
			}
			return nil
		}})
		if stall := c.measureMergeStall(); stall > quietPeriod*2/5 {
			t.Errorf("puts waited for %s of %s", stall, quietPeriod)
		}
		follower.Disk.SetFaults(vfs.Faults{})
	})
}

// refuseTableFiles fails every flush for lack of space, while the WAL still has its ballast.
func refuseTableFiles(member *nodetest.Member) {
	member.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationCreate && strings.HasPrefix(name, "tables/") {
			return vfs.ErrNoSpace
		}
		return nil
	}})
}

func TestSplitIsRefusedWhileTheFollowersDisksAreFull(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		followers := c.listFollowers(leftKey)
		for _, member := range followers {
			refuseTableFiles(member)
		}
		err := admin.SplitKeys(c.Router, []keyspace.Key{boundary}, c.Now().Add(quietPeriod))
		if err == nil || kv.NewErrorResponse(err).Status != kv.StatusDiskLimit {
			t.Errorf("the split ended with %v, expected a refusal for the disk limit", err)
		}
		c.RequireContents()
		for _, member := range followers {
			member.Disk.SetFaults(vfs.Faults{})
		}
		c.Sleep(quietPeriod)
		c.SplitAt(boundary)
	})
}

// One survivor has the split in its log but not its commit. The other has only the child, which has left the first.
func TestSurvivorsCompleteASplitWhoseChildHasMoved(t *testing.T) {
	runCluster(t, nodetest.Options{Tuning: shortLog, NodeCount: 5, Settings: []string{"repair_delay=1h"}}, func(c testCluster) {
		childHolder := c.findFollower()
		restoreLeft := c.cutReplica(childHolder, leftID)
		c.SplitAt("f")
		c.Sleep(quietPeriod)
		parent := c.describeRange("f")
		holderID := childHolder.GetNodeID()
		c.KillNode(childHolder)
		restoreParent := c.cutReplica(childHolder, parent.Descriptor.ID)
		c.Sleep(quietPeriod)
		restoreLeft()

		var splitIndex keyspace.LogIndex
		restoreCommit := c.AddFilter(func(message nodetest.RaftMessage) bool {
			if splitIndex == 0 && carriesCommand(message, func(command *rangestate.Command) bool { return command.Split != nil }) {
				splitIndex = message.Message.Index + 1
			}
			return splitIndex != 0 && message.RangeID == parent.Descriptor.ID && message.Message.Commit >= splitIndex
		})
		followerID := slices.DeleteFunc(parent.Descriptor.ListNodes(), func(id keyspace.NodeID) bool { return id == holderID || id == parent.Leader })[0]
		follower, leader := c.findMember(followerID), c.findMember(parent.Leader)
		restoreChild := c.AddFilter(func(message nodetest.RaftMessage) bool {
			return message.To == follower && message.RangeID > parent.Descriptor.ID
		})
		c.SplitAt(boundary)
		c.StartNode(childHolder)
		c.PutValue("in the child", rightKey)
		spareIDs := c.listSpareNodes(rightKey)
		c.RequireNoError(c.changeReplicas(rightKey, c.planMove(rightKey, followerID, spareIDs[0])))

		c.KillNode(leader)
		restoreParent()
		restoreCommit()
		restoreChild()
		c.PutValue("without the leader", "f", rightKey)
		c.StartNode(leader)
	})
}

func TestWaitersOfOneColdKeyLeaveTheCallBudgetToOthers(t *testing.T) {
	runCluster(t, nodetest.Options{Settings: []string{"disk_limit=256MiB"}}, func(c testCluster) {
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Minute})
		swap := kv.Request{Kind: kv.KindPut, Key: []byte("b"), Value: make([]byte, 64<<10), Condition: kv.ConditionAbsent}
		for range 100 {
			submitInBackground(c.Router, swap, c.Now().Add(2*time.Second))
		}
		c.Sleep(100 * time.Millisecond)
		response := c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte(rightKey), Value: []byte("recent")}, c.Now().Add(500*time.Millisecond))
		c.RequireNoError(response.GetError())
		c.Bucket.SetFaults(objstore.Faults{})
	})
}

func TestUnknownDiskLimitBoundsTheUncommittedEntries(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runCluster(t, nodetest.Options{MemoryLimit: 4 << 30}, func(c testCluster) {
		absent, others := c.Nodes[2], c.Nodes[:2]
		c.KillNode(absent)
		for _, member := range others {
			c.restartNode(member)
		}
		const writeCount = 40
		value := newRandomValue(1 << 20)
		var keys []string
		for index := range writeCount {
			keys = append(keys, fmt.Sprint("large", index))
		}
		c.PutValue("small", keys...)
		leader := c.findMember(c.describeRange(leftKey).Leader)
		restore := c.AddFilter(func(message nodetest.RaftMessage) bool {
			return message.From == leader && len(message.Message.Entries) > 0
		})
		allocatedBytes := leader.Disk.GetAllocatedBytes()
		for _, key := range keys {
			submitInBackground(c.NewRouter(), kv.Request{Kind: kv.KindPut, Key: []byte(key), Value: []byte(value)}, c.Now().Add(time.Second))
		}
		c.Sleep(time.Second)
		if addedBytes := leader.Disk.GetAllocatedBytes() - allocatedBytes; addedBytes > settings.MinDiskLimit/10 {
			t.Errorf("the leader logged %d bytes that it cannot commit", addedBytes)
		}
		restore()
		c.Sleep(quietPeriod)
		c.PutValue("small", keys...)
		c.StartNode(absent)
	})
}
