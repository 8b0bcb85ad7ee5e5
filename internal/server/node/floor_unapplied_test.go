package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// stallFiles blocks the operations of the running member on files whose names contain substring, until resume.
func stallFiles(c *nodetest.Cluster, member *nodetest.Member, substring string) (resume func()) {
	isStalled, previous := true, member.Disk.GetFaults().BeforeOperation
	member.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
		for isStalled && member.Node != nil && strings.Contains(name, substring) {
			c.Sleep(10 * time.Millisecond)
		}
		if previous == nil {
			return nil
		}
		return previous(operation, name)
	}})
	return func() { isStalled = false }
}

// The first follower misses the move, and the second has not applied it. So neither the restored disk nor an answer names the target, which leads.
func TestRollbackBeforeUnappliedMoveLosesNoWrite(t *testing.T) {
	// An outgoing leader selects its successor at random.
	for options, isSelected := spareNodeOptions, false; !isSelected; options.Seed++ {
		if options.Seed == 50 {
			t.Fatal("the target never got the leadership")
		}
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			s := newJointScenario(c)
			// A split pauses apply until its flush has finished.
			resumeApply := stallFiles(c, s.second, "tables/")
			c.SplitAt("z")
			c.Sleep(time.Second)
			resumeFirstSaves, resumeSecondSaves := stallFiles(c, s.first, "checkpoints/"), stallFiles(c, s.second, "checkpoints/")
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			c.SetLinkFaults(nodetest.LinkFaults{DropsHeartbeats: true}, s.leader, s.first, s.second)
			snapshot, hasJointEntry := s.leader.TakeSnapshot(), false
			s.isLost = func(message nodetest.RaftMessage) bool {
				isSelected = isSelected || message.From == s.spare && message.Message.Kind == consensus.MessageAppend
				if message.To == s.second && !hasJointEntry {
					hasJointEntry = slices.ContainsFunc(message.Message.Entries, isJointEntry)
					return false
				}
				return message.To == s.first || message.To == s.second && message.Message.Kind != consensus.MessageVote
			}
			s.startMove(s.first, s.second, s.spare)
			s.pollUntil(t, "the second follower has the joint entry", func() bool { return hasJointEntry })
			if c.Sleep(50 * time.Millisecond); !isSelected {
				return
			}
			// A crash erases the positions that a witness has not saved.
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, s.leader, s.first, s.second)
			c.KillNode(s.first)
			c.KillNode(s.second)
			resumeFirstSaves()
			resumeSecondSaves()
			c.StartNode(s.first)
			c.StartNode(s.second)
			c.Go(func() {
				// The restored node has both answers by then, and the target is still paused.
				c.Sleep(2500 * time.Millisecond)
				resumeApply()
			})
			s.commitAfterRollback(t, s.spare, s.leader, s.second, snapshot, func(consensus.Entry) bool { return false })
		})
	}
}
