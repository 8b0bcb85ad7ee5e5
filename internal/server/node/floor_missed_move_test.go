package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// isolateFirst cuts the first follower off, also from the bucket, and returns a copy of its disk.
func (s *jointScenario) isolateFirst() nodetest.Snapshot {
	s.Bucket.SetFaults(objstore.Faults{IsDown: true})
	s.setLinksOfFirst(nodetest.LinkFaults{IsCut: true})
	s.Sleep(time.Second)
	return s.first.TakeSnapshot()
}

func (s *jointScenario) setLinksOfFirst(faults nodetest.LinkFaults) {
	for _, member := range s.Nodes {
		if member != s.first {
			s.SetLinkFaults(faults, s.first, member)
		}
	}
}

func (s *jointScenario) moveReplica(rangeID keyspace.RangeID, from, to *nodetest.Member) {
	s.RequireNoError(admin.MoveReplica(s.Router, rangeID, from.GetNodeID(), to.GetNodeID(), s.GetDeadline()))
}

// rollBackPut commits a put on the first follower and the spare node, stops both, and restores snapshot on the former.
func (s *jointScenario) rollBackPut(snapshot nodetest.Snapshot) {
	s.SetLinkFaults(nodetest.LinkFaults{}, s.first, s.spare)
	s.PutValue("current", "key")
	s.KillNode(s.spare)
	s.CutPower(s.first)
	s.first.RestoreSnapshot(snapshot, false)
	s.setLinksOfFirst(nodetest.LinkFaults{})
	s.Bucket.SetFaults(objstore.Faults{})
}

func TestDeposedLeaderEndsNoFloorOfCopyBeforeMove(t *testing.T) {
	for name, test := range map[string]struct{ hasTwoMoves, shouldCrashAgain bool }{
		"the leader confirms the disk":              {},
		"the leader answers after the confirmation": {hasTwoMoves: true},
		"the leader answers a later boot":           {hasTwoMoves: true, shouldCrashAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, spareNodeOptions, func(c *nodetest.Cluster) {
				s, added := newJointScenario(c), c.AddNode()
				c.Sleep(5 * time.Second)
				snapshot := s.isolateFirst()
				if s.moveReplica(s.info.Descriptor.ID, s.second, s.spare); test.hasTwoMoves {
					s.moveReplica(s.info.Descriptor.ID, s.leader, added)
					if s.leader = added; c.ListRanges()[0].Leader != added.GetNodeID() {
						s.leader, s.spare = s.spare, added
					}
				}
				c.Sleep(time.Second)
				c.PauseNode(s.leader)
				c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, s.leader, s.spare)
				s.rollBackPut(snapshot)
				c.StartNode(s.first)
				if c.Sleep(4 * time.Second); test.shouldCrashAgain {
					c.KillNode(s.first)
					c.StartNode(s.first)
					c.Sleep(3 * time.Second)
				}
				c.ResumeNode(s.leader)
				requireUnavailable(t, c)
				s.first.IsStopAllowed = true
				c.SetLinkFaults(nodetest.LinkFaults{}, s.leader, s.spare)
				c.StartNode(s.spare)
				c.RequireContents()
			})
		})
	}
}

func TestReplayedSplitWhoseChildHasMovedLosesNoWrite(t *testing.T) {
	for name, shouldCrashAgain := range map[string]bool{"one start": false, "crash before the split": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, spareNodeOptions, func(c *nodetest.Cluster) {
				s, lagging := newJointScenario(c), c.AddNode()
				c.Sleep(5 * time.Second)
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				s.setLinksOfFirst(nodetest.LinkFaults{DropsHeartbeats: true})
				removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool { return message.From == s.first })
				snapshot := s.first.TakeSnapshot()
				c.SplitAt("b")
				c.Sleep(200 * time.Millisecond)
				s.isolateFirst()
				removeFilter()
				childID := c.ListRanges()[1].Descriptor.ID
				s.moveReplica(childID, s.second, s.spare)
				s.moveReplica(childID, s.leader, lagging)
				c.Sleep(3 * time.Second)
				c.KillNode(lagging)
				s.rollBackPut(snapshot)
				s.isLost = func(nodetest.RaftMessage) bool { return shouldCrashAgain }
				c.StartNode(s.first)
				if c.Sleep(4 * time.Second); shouldCrashAgain {
					c.KillNode(s.first)
					s.isLost = nil
					c.StartNode(s.first)
					c.Sleep(4 * time.Second)
				}
				c.StartNode(lagging)
				requireUnavailable(t, c)
				s.first.IsStopAllowed = true
				c.StartNode(s.spare)
				c.RequireContents()
			})
		})
	}
}
