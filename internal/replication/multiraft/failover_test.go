package multiraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// commandProgress is how far a command gets before its leader fails.
type commandProgress string

const (
	progressUnreplicated commandProgress = "only in the leader's log"
	progressReplicated   commandProgress = "on a majority without the leader's knowledge"
	progressApplied      commandProgress = "applied only by the leader"
)

// failure stops the leader of a command's range. That leader's messages are lost until failure returns.
type failure func(c testCluster, leader *nodetest.Member)

var failures = map[string]failure{
	"leader is down for a while": func(c testCluster, leader *nodetest.Member) {
		c.KillNode(leader)
		c.Sleep(3 * time.Second)
		c.StartNode(leader)
	},
	"leader restarts at once": testCluster.restartNode,
	"all nodes restart": func(c testCluster, _ *nodetest.Member) {
		for _, member := range c.Nodes {
			c.restartNode(member)
		}
	},
}

// failLeaderAt waits for the first selected command, lets it get as far as progress, and causes the failure.
func (c testCluster) failLeaderAt(isSelected commandSelector, progress commandProgress, fail failure) {
	// replicationTime is many round trips.
	const replicationTime = 20 * time.Millisecond
	var leader *nodetest.Member
	var rangeID keyspace.RangeID
	var index keyspace.LogIndex
	reached := c.NewSignal()
	defer c.AddFilter(func(message nodetest.RaftMessage) bool {
		if leader == nil && carriesCommand(message, isSelected) {
			leader, rangeID, index = message.From, message.RangeID, message.Message.Entries[len(message.Message.Entries)-1].Index
			reached.Notify()
		}
		switch {
		case message.RangeID != rangeID:
			return false
		case progress == progressUnreplicated:
			return message.From == leader
		case progress == progressReplicated:
			return message.To == leader && message.Message.Kind == consensus.MessageAppendResponse
		default:
			return message.From == leader && message.Message.Commit >= index
		}
	})()
	if !reached.Wait(c.GetDeadline()) {
		c.t.Fatal("no leader proposed the command")
	}
	c.Sleep(replicationTime)
	if status, _ := leader.GetHost().GetReplica(rangeID); (status.AppliedIndex >= index) != (progress == progressApplied) {
		c.t.Fatalf("the leader has applied index %d, and the command at index %d must be %s", status.AppliedIndex, index, progress)
	}
	fail(c, leader)
}

// forEachFailure runs test for each failure at each progress of each step. The test calls failLeader once it has started its change.
func forEachFailure(t *testing.T, nodeCount int, steps map[string]commandSelector, test func(c testCluster, failLeader func())) {
	for stepName, isSelected := range steps {
		for _, progress := range []commandProgress{progressUnreplicated, progressReplicated, progressApplied} {
			for failureName, fail := range failures {
				t.Run(stepName+"/"+string(progress)+"/"+failureName, func(t *testing.T) {
					runCluster(t, nodetest.Options{NodeCount: nodeCount}, func(c testCluster) {
						defer c.startWorkload()()
						test(c, func() { c.failLeaderAt(isSelected, progress, fail) })
					})
				})
			}
		}
	}
}

func TestLeaderFailsAtEachStepOfASplit(t *testing.T) {
	forEachFailure(t, 3, map[string]commandSelector{
		"Split":       func(command *rangestate.Command) bool { return command.Split != nil },
		"SettleSplit": func(command *rangestate.Command) bool { return command.SettleSplit != nil },
	}, func(c testCluster, failLeader func()) {
		waitForSplit := c.startSplit()
		failLeader()
		waitForSplit()
		c.requireBoundary(true)
	})
}

func TestLeaderFailsAtEachStepOfAMerge(t *testing.T) {
	forEachFailure(t, 3, map[string]commandSelector{
		"PrepareMerge": func(command *rangestate.Command) bool { return command.PrepareMerge != nil },
		"Freeze":       isFreeze,
		"CommitMerge":  isCommitMerge,
	}, func(c testCluster, failLeader func()) {
		c.SplitAt(boundary)
		waitForMerge := c.startMerge()
		failLeader()
		waitForMerge()
		c.requireBoundary(false)
	})
}

func TestLeaderFailsAtEachStepOfAMergeAbort(t *testing.T) {
	forEachFailure(t, 3, map[string]commandSelector{
		"AbortMerge":  isAbortMerge,
		"Unfreeze":    func(command *rangestate.Command) bool { return command.Unfreeze != nil },
		"FinishMerge": func(command *rangestate.Command) bool { return command.FinishMerge != nil },
	}, func(c testCluster, failLeader func()) {
		c.SplitAt(boundary)
		restore := c.cutReplicaAt(c.findFollower(), isFreeze)
		// No request is left when the abort begins, so only the replicated state can finish it.
		c.tryMerge(time.Second)
		failLeader()
		restore()
		c.waitUntilSettled()
		// A lost AbortMerge lets the attempt commit after all. Either way, both ranges can change again.
		c.SplitAt(boundary)
		c.MergeAt(boundary)
	})
}

func selectMembers(isSelected func(descriptor *keyspace.Descriptor, last keyspace.Replica) bool) commandSelector {
	return func(command *rangestate.Command) bool {
		change := command.ChangeReplicas
		return change != nil && isSelected(&keyspace.Descriptor{Replicas: change.Replicas}, change.Replicas[len(change.Replicas)-1])
	}
}

func TestLeaderFailsAtEachStepOfAMove(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	steps := map[string]commandSelector{
		"add the learner":               selectMembers(func(_ *keyspace.Descriptor, last keyspace.Replica) bool { return last.Role == keyspace.RoleLearner }),
		"enter the joint configuration": selectMembers(func(next *keyspace.Descriptor, _ keyspace.Replica) bool { return next.IsJoint() }),
		"leave the joint configuration": selectMembers(func(_ *keyspace.Descriptor, last keyspace.Replica) bool { return last.Role == keyspace.RoleVoter }),
		"remove the old voter":          selectMembers(func(next *keyspace.Descriptor, _ keyspace.Replica) bool { return next.HasOnlyVoters() }),
	}
	for name, findSource := range map[string]func(c testCluster) keyspace.NodeID{
		"of the leader": func(c testCluster) keyspace.NodeID { return c.describeRange(leftKey).Leader },
		"of a follower": func(c testCluster) keyspace.NodeID { return c.findFollower().GetNodeID() },
	} {
		t.Run(name, func(t *testing.T) {
			forEachFailure(t, 4, steps, func(c testCluster, failLeader func()) {
				nodeIDs := slices.Sorted(slices.Values(c.planMove(leftKey, findSource(c), c.listSpareNodes(leftKey)[0])))
				waitForMove := c.startTask(func() error { return c.changeReplicas(leftKey, nodeIDs) })
				failLeader()
				waitForMove()
				if descriptor := c.describeRange(leftKey).Descriptor; !slices.Equal(descriptor.ListNodes(), nodeIDs) {
					c.t.Errorf("the range has members %v, expected nodes %v", descriptor.Replicas, nodeIDs)
				}
			})
		})
	}
}
