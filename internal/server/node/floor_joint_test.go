package node_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

var spareNodeOptions = nodetest.Options{NodeCount: 4, Settings: []string{"auto_balance=false"}}

// jointScenario is a range of three voters in a cluster with one spare node.
type jointScenario struct {
	*nodetest.Cluster
	info                         admin.RangeInfo
	leader, first, second, spare *nodetest.Member
	// informed, if set, is a follower from which hideJointCommit withholds only what follows the commit.
	informed *nodetest.Member
	// isLost filters the messages of the range.
	isLost nodetest.MessageFilter
}

func newJointScenario(c *nodetest.Cluster) *jointScenario {
	c.PutValue("stale", "key")
	c.Sleep(5 * time.Second)
	leader, others := splitByLeadership(c)
	s := &jointScenario{Cluster: c, info: c.ListRanges()[0], leader: leader}
	index := slices.IndexFunc(others, func(member *nodetest.Member) bool {
		return !slices.Contains(s.info.Descriptor.ListNodes(), member.GetNodeID())
	})
	s.spare, s.first, s.second = others[index], others[(index+1)%3], others[(index+2)%3]
	c.AddFilter(func(message nodetest.RaftMessage) bool {
		return message.RangeID == s.info.Descriptor.ID && s.isLost != nil && s.isLost(message)
	})
	return s
}

// startMove makes one short request, so that no retry changes the members later.
func (s *jointScenario) startMove(members ...*nodetest.Member) {
	move := admin.Move{Range: s.ListRanges()[0]}
	for _, member := range members {
		move.Nodes = append(move.Nodes, member.GetNodeID())
	}
	s.Go(func() { _ = admin.ExecuteMove(s.Router, move, nil, s.Now().Add(time.Second)) })
}

// pollUntil is WaitUntil with an interval of 1 ms, so that the next step precedes any suspicion.
func (s *jointScenario) pollUntil(t *testing.T, description string, isDone func() bool) {
	for deadline := s.Now().Add(5 * time.Second); !isDone(); s.Sleep(time.Millisecond) {
		if s.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// hideJointCommit moves the range to members. The first and second follower get no append after the entry of the joint configuration,
// and record no later position of restored. It returns a copy of restored that lacks the commit of that entry.
func (s *jointScenario) hideJointCommit(t *testing.T, restored *nodetest.Member, members ...*nodetest.Member) (snapshot nodetest.Snapshot) {
	s.Bucket.SetFaults(objstore.Faults{IsDown: true})
	hasJointEntry := map[*nodetest.Member]bool{}
	s.isLost = func(message nodetest.RaftMessage) bool {
		if hasJointEntry[message.To] && message.To == s.informed {
			s.informed, snapshot = nil, restored.TakeSnapshot()
			return false
		}
		if hasJointEntry[message.To] {
			return message.Message.Kind != consensus.MessageVote
		}
		if (message.To == s.first || message.To == s.second) && slices.ContainsFunc(message.Message.Entries, isJointEntry) {
			hasJointEntry[message.To], snapshot = true, restored.TakeSnapshot()
			s.SetLinkFaults(nodetest.LinkFaults{DropsHeartbeats: true}, restored, message.To)
		}
		return false
	}
	s.startMove(members...)
	s.pollUntil(t, "both followers have the joint entry", func() bool { return len(hasJointEntry) == 2 })
	s.Sleep(50 * time.Millisecond)
	return snapshot
}

// commitAfterRollback makes leader hold an acknowledgement of a put by restored, which then reboots from snapshot while leader is paused.
// Then leader commits the put by sending the first follower the entries that isWithheld does not match, and is killed.
// For the next 5 s, only successor can request the vote of restored.
func (s *jointScenario) commitAfterRollback(
	t *testing.T, leader, restored, successor *nodetest.Member, snapshot nodetest.Snapshot, isWithheld func(consensus.Entry) bool,
) {
	isAcknowledged, isSent, isLost := false, false, s.isLost
	s.isLost = func(message nodetest.RaftMessage) bool {
		isSent = isSent || message.From == leader && message.To == restored && slices.ContainsFunc(message.Message.Entries, hasCurrentValue)
		return isLost(message)
	}
	// This value ends an append.
	s.Go(func() {
		s.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("large"), Value: []byte(strings.Repeat("x", 300<<10))}, s.Now().Add(time.Second))
	})
	s.Sleep(50 * time.Millisecond)
	s.Go(func() {
		request := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("current")}
		isAcknowledged = s.Router.Execute(request, s.Now().Add(6*time.Second)).Status == kv.StatusOK
	})
	s.pollUntil(t, "the leader has sent the put", func() bool { return isSent })
	s.Sleep(20 * time.Millisecond)
	s.PauseNode(leader)
	s.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, restored, leader)
	s.CutPower(restored)
	restored.RestoreSnapshot(snapshot, false)
	s.isLost = func(message nodetest.RaftMessage) bool {
		isOnOpenLink := message.From == leader && message.To == s.first || message.From == s.first && message.To == leader
		return !isOnOpenLink || slices.ContainsFunc(message.Message.Entries, isWithheld)
	}
	s.SetLinkFaults(nodetest.LinkFaults{}, restored, s.first, s.second)
	s.StartNode(restored)
	s.Sleep(3 * time.Second)
	s.ResumeNode(leader)
	s.Sleep(3 * time.Second)
	s.KillNode(leader)
	s.isLost = func(message nodetest.RaftMessage) bool {
		return (message.From != restored || message.To != successor) && (message.From != successor || message.To != restored)
	}
	s.Sleep(5 * time.Second)
	s.isLost, restored.IsStopAllowed = nil, true
	s.Sleep(3 * time.Second)
	s.StartNode(leader)
	if value := readValue(s.Cluster); value != "current" || !isAcknowledged {
		t.Fatalf("a get returns %q, and isAcknowledged is %t, expected %q and true", value, isAcknowledged, "current")
	}
}

func hasCurrentValue(entry consensus.Entry) bool {
	return bytes.Contains(entry.Data, []byte("current"))
}

func isJointEntry(entry consensus.Entry) bool {
	if !entry.IsMembershipChange {
		return false
	}
	command, err := rangestate.DecodeCommand(entry.Data)
	return err == nil && (&keyspace.Descriptor{Replicas: command.ChangeReplicas.Replicas}).IsJoint()
}

func TestRollbackDuringChangeFromFourVotersLosesNoWrite(t *testing.T) {
	nodetest.Run(t, spareNodeOptions, func(c *nodetest.Cluster) {
		s := newJointScenario(c)
		nodeIDs := append(s.info.Descriptor.ListNodes(), s.spare.GetNodeID())
		c.RequireNoError(admin.ExecuteMove(c.Router, admin.Move{Range: s.info, Nodes: nodeIDs}, nil, c.GetDeadline()))
		snapshot := s.hideJointCommit(t, s.spare, s.leader, s.first, s.spare)
		s.commitAfterRollback(t, s.leader, s.spare, s.first, snapshot, hasCurrentValue)
	})
}

// The target of the move leads, and the restored node has no answer from it.
func TestRollbackOfOutgoingLeaderLosesNoWrite(t *testing.T) {
	for name, isPromotionKnown := range map[string]bool{"the target is a learner in all answers": false, "the target is a voter in one answer": true} {
		t.Run(name, func(t *testing.T) {
			// An outgoing leader selects its successor at random.
			for options, isSelected := spareNodeOptions, false; !isSelected; options.Seed++ {
				if options.Seed == 50 {
					t.Fatal("the target never got the leadership")
				}
				nodetest.Run(t, options, func(c *nodetest.Cluster) {
					s := newJointScenario(c)
					c.AddFilter(func(message nodetest.RaftMessage) bool {
						isSelected = isSelected || message.RangeID == s.info.Descriptor.ID && message.From == s.spare && message.Message.Kind == consensus.MessageAppend
						return false
					})
					if isPromotionKnown {
						s.informed = s.first
					}
					if snapshot := s.hideJointCommit(t, s.leader, s.first, s.second, s.spare); isSelected {
						s.commitAfterRollback(t, s.spare, s.leader, s.second, snapshot, func(consensus.Entry) bool { return false })
					}
				})
			}
		})
	}
}

// holdRepairInJoint replaces the second follower, which is dead, and keeps the joint configuration from ending until isLost is cleared.
func (s *jointScenario) holdRepairInJoint() {
	// The dead node must not be a witness that the system range lacks too.
	if slices.Contains(s.GetStatus().SystemVoters, s.second.GetNodeID()) {
		s.RequireNoError(admin.MoveReplica(s.Router, keyspace.SystemRangeID, s.second.GetNodeID(), s.spare.GetNodeID(), s.GetDeadline()))
	}
	s.KillNode(s.second)
	var jointIndex keyspace.LogIndex
	s.isLost = func(message nodetest.RaftMessage) bool {
		return slices.ContainsFunc(message.Message.Entries, func(entry consensus.Entry) bool {
			if isJointEntry(entry) {
				jointIndex = entry.Index
			}
			return jointIndex != 0 && entry.Index > jointIndex
		})
	}
	s.startMove(s.leader, s.first, s.spare)
	s.WaitUntil("the configuration is joint", func() bool { return s.ListRanges()[0].Descriptor.IsJoint() })
}

func TestRebootOfIncomingVoterBlocksNoReplacementOfDeadVoter(t *testing.T) {
	nodetest.Run(t, spareNodeOptions, func(c *nodetest.Cluster) {
		s := newJointScenario(c)
		s.holdRepairInJoint()
		c.CutPower(s.spare)
		c.StartNode(s.spare)
		c.Sleep(3 * time.Second)
		s.isLost = nil
		c.WaitUntil("the move has finished", func() bool { return !c.ListRanges()[0].Descriptor.IsJoint() })
		c.PutValue("after", "key")
		c.KillNode(s.leader)
		if value := readValue(c); value != "after" {
			t.Fatalf("a majority with the new voter returns %q, expected %q", value, "after")
		}
	})
}

// No voter's log promotes the learner, so it cannot lead.
func TestDeadLearnerBlocksNoRecoveryFromPowerLoss(t *testing.T) {
	nodetest.Run(t, spareNodeOptions, func(c *nodetest.Cluster) {
		s := newJointScenario(c)
		s.isLost = func(message nodetest.RaftMessage) bool { return message.From == s.spare }
		s.startMove(s.leader, s.first, s.spare)
		c.WaitUntil("the range has a learner", func() bool { return !c.ListRanges()[0].Descriptor.HasOnlyVoters() })
		c.PutValue("current", "key")
		for _, member := range c.Nodes {
			c.CutPower(member)
		}
		for _, member := range []*nodetest.Member{s.leader, s.first, s.second} {
			c.StartNode(member)
		}
		if value := readValue(c); value != "current" {
			t.Fatalf("all three voters return %q, expected %q", value, "current")
		}
	})
}

// cutPowerDuringMove reboots all nodes but the target or the source of a move, while that one is a learner.
func (s *jointScenario) cutPowerDuringMove(t *testing.T, isTargetDead bool) {
	// A move adds a learner, enters and leaves the joint configuration, and removes a learner.
	dead, changeCount := s.second, 4
	if isTargetDead {
		dead, changeCount = s.spare, 2
	}
	survivors, systemVoters := slices.DeleteFunc(slices.Clone(s.Nodes), func(member *nodetest.Member) bool { return member == dead }), s.GetStatus().SystemVoters
	for _, member := range survivors {
		if !slices.Contains(systemVoters, member.GetNodeID()) {
			s.moveReplica(keyspace.SystemRangeID, dead, member)
		}
	}
	var changeIndexes []keyspace.LogIndex
	s.isLost = func(message nodetest.RaftMessage) bool {
		for _, entry := range message.Message.Entries {
			if entry.IsMembershipChange && !slices.Contains(changeIndexes, entry.Index) {
				changeIndexes = append(changeIndexes, entry.Index)
			}
		}
		return len(changeIndexes) == changeCount && message.To == s.leader
	}
	s.startMove(s.leader, s.first, s.spare)
	s.pollUntil(t, "the change is proposed", func() bool { return len(changeIndexes) == changeCount })
	s.Sleep(50 * time.Millisecond)
	for _, member := range s.Nodes {
		s.CutPower(member)
	}
	s.isLost = nil
	for _, member := range survivors {
		s.StartNode(member)
	}
}

// No voter has voted for the dead member, so it has not led.
func TestDeadSourceOrTargetBlocksNoRecoveryFromPowerLoss(t *testing.T) {
	for name, isTargetDead := range map[string]bool{"a log promotes the target": true, "the source is demoted": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, spareNodeOptions, func(c *nodetest.Cluster) {
				s := newJointScenario(c)
				s.cutPowerDuringMove(t, isTargetDead)
				if value := readValue(c); value != "stale" {
					t.Fatalf("all three voters return %q, expected %q", value, "stale")
				}
			})
		})
	}
}

// The new leader commits the joint configuration, in which the rebooted voters abstain until the target has seen them.
func TestKnownIssuePowerLossPromotesDeadTarget(t *testing.T) {
	nodetest.RunKnownIssue(t, spareNodeOptions, "all three voters serve no reads", func(c *nodetest.Cluster, isTargetDead bool) bool {
		s := newJointScenario(c)
		s.cutPowerDuringMove(t, isTargetDead)
		readValue(c)
		c.Sleep(5 * time.Second)
		return readValue(c) != "stale"
	})
}

// The last votes do not show who led the term of the voter that missed an election.
func TestKnownIssueVotersWaitForDeadLearner(t *testing.T) {
	nodetest.RunKnownIssue(t, spareNodeOptions, "all three voters serve no reads", func(c *nodetest.Cluster, isElectionMissed bool) bool {
		s := newJointScenario(c)
		firstBoot := s.second.Node
		c.AddFilter(func(message nodetest.RaftMessage) bool {
			return isElectionMissed && message.RangeID == s.info.Descriptor.ID && message.To.Node == firstBoot
		})
		_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "key", nodeapi.TransferRequest{NodeID: s.first.GetNodeID()}, c.GetDeadline())
		c.RequireNoError(err)
		s.leader, s.first = s.first, s.leader
		c.Sleep(time.Second)
		s.cutPowerDuringMove(t, true)
		hasFailed := readValue(c) != "stale"
		c.StartNode(s.spare)
		c.RequireContents()
		return hasFailed
	})
}

func TestKnownIssueRepairWaitsAfterPowerLoss(t *testing.T) {
	nodetest.RunKnownIssue(t, spareNodeOptions, "all three new voters serve no reads", func(c *nodetest.Cluster, isRebooted bool) bool {
		s := newJointScenario(c)
		if s.holdRepairInJoint(); isRebooted {
			c.CutPower(s.first)
		} else {
			c.KillNode(s.first)
		}
		s.isLost = nil
		c.StartNode(s.first)
		return readValue(c) != "stale"
	})
}
