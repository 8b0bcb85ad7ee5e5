package recovery_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
)

// feedRollback returns the replicas of all user keys to old copies of their disks. The system range has its own nodes.
type feedRollback struct {
	*nodetest.Cluster
	t                    *testing.T
	systemNodes, members []*nodetest.Member
	// restoredCount is the number of members that return to a copy. The last of three stays down otherwise.
	restoredCount int
	diskCopies    []*vfs.Memory
	copied        *nodetest.FeedCopy
}

var feedRollbackLayouts = []struct {
	name                        string
	replicaCount, restoredCount int
}{{"sole voter", 1, 1}, {"all of three voters", 3, 3}, {"one voter beside a lagging one", 3, 1}}

func runFeedRollbacks(t *testing.T, prefix keyspace.Key, run func(*feedRollback)) {
	for _, layout := range feedRollbackLayouts {
		t.Run(layout.name, func(t *testing.T) {
			options := newRangeOptions(2 * layout.replicaCount)
			options.Settings = append(options.Settings, fmt.Sprintf("replicas=%d", layout.replicaCount), "repair_delay=1h")
			nodetest.Run(t, options, func(c *nodetest.Cluster) {
				r := &feedRollback{
					Cluster: c, t: t, systemNodes: c.Nodes[:layout.replicaCount], members: c.Nodes[layout.replicaCount:], restoredCount: layout.restoredCount,
				}
				moveRange(c, keyspace.SystemKey, r.systemNodes...)
				moveRange(c, "a", r.members...)
				r.copied = c.CreateFeed("all", prefix)
				run(r)
			})
		})
	}
}

func (r *feedRollback) hasLaggingVoter() bool { return r.restoredCount < len(r.members) }

// copyDisks also cuts off the nodes of the system range, which would otherwise witness the later writes and retire the copies.
func (r *feedRollback) copyDisks() {
	r.copied.TakeLog()
	r.Sleep(5 * time.Second)
	r.setSystemLinks(nodetest.LinkFaults{IsCut: len(r.members) > 1})
	if r.hasLaggingVoter() {
		r.KillNode(r.members[1])
	}
	for _, member := range r.members[:r.restoredCount] {
		r.diskCopies = append(r.diskCopies, member.Disk.Clone())
	}
}

func (r *feedRollback) setSystemLinks(faults nodetest.LinkFaults) {
	for _, member := range r.members {
		r.SetLinkFaults(faults, member, r.systemNodes...)
	}
}

// acceptLoss restores and confirms the disks. Their nodes crash after uptime, before they can interrupt the feed.
func (r *feedRollback) acceptLoss(uptime time.Duration) {
	restored := r.members[:r.restoredCount]
	if r.hasLaggingVoter() {
		r.KillNode(r.members[2])
	}
	// Without the records of their machines, voters that are restored together would confirm each other.
	killNodes(r.Cluster, restored...)
	for _, object := range r.Bucket.ListObjects("nodes/") {
		r.RequireNoError(r.Bucket.Delete([]string{object.Name}, r.GetDeadline()))
	}
	r.setSystemLinks(nodetest.LinkFaults{})
	var nodeIDs []keyspace.NodeID
	for i, member := range restored {
		member.Disk = r.diskCopies[i]
		r.StartNode(member)
	}
	if r.hasLaggingVoter() {
		r.StartNode(r.members[1])
	}
	r.Sleep(5 * time.Second)
	for _, member := range restored {
		nodeIDs = append(nodeIDs, member.GetNodeID())
	}
	r.setSystemLinks(nodetest.LinkFaults{IsCut: true})
	r.RequireNoError(admin.ConfirmDisks(r.Router, nodeIDs, true, r.GetDeadline()))
	r.Sleep(uptime)
	killNodes(r.Cluster, restored...)
	r.setSystemLinks(nodetest.LinkFaults{})
	for _, member := range restored {
		r.StartNode(member)
	}
}

// requireGap reads through both methods, with a cursor that only its epoch can refuse.
func (r *feedRollback) requireGap(options feedapi.ReadOptions) {
	r.t.Helper()
	r.Sleep(time.Minute)
	if feed, _ := r.ReadSystemState().Feeds.FindByName("all"); feed.IsInterrupted {
		r.t.Fatal("the feed is interrupted, expected that the crash prevents that")
	}
	for _, options.ShouldFollow = range []bool{false, true} {
		old := r.NewFeedCopy("all", options)
		if err := old.CatchUp(nil); !errors.Is(err, feedapi.ErrGap) || len(old.Log) > 0 {
			r.t.Fatalf("the old cursor gave %q and error %v with ShouldFollow=%t, expected only a gap", old.Log, err, options.ShouldFollow)
		}
	}
}

func TestOnlyCursorsThatHaveReadLostWritesHaveAGap(t *testing.T) {
	for _, uptime := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprint("crash after ", uptime), func(t *testing.T) {
			runFeedRollbacks(t, "", func(r *feedRollback) {
				r.PutValue("kept", "a")
				requireFeedLog(t, r.copied, "a=kept")
				earlier := r.NewFeedCopy("all", r.copied.Options)
				r.copyDisks()
				r.PutValue("lost", "a")
				requireFeedLog(t, r.copied, "a=lost")
				r.acceptLoss(uptime)
				r.PutValue("new", "b")
				r.requireGap(r.copied.Options)
				r.PutValue("new", "c")
				r.requireGap(r.copied.Options)
				requireFeedLog(t, earlier, "b=new", "c=new")
			})
		})
	}
}

func TestGapOfLostWritesOutlastsSplitsMergesAndUploads(t *testing.T) {
	runFeedRollbacks(t, "", func(r *feedRollback) {
		r.copyDisks()
		r.TierAll()
		r.PutValue("lost", "z")
		r.TierAll()
		requireFeedLog(t, r.copied, "z=lost")
		r.acceptLoss(time.Second)
		if r.hasLaggingVoter() {
			// A merge needs all voters.
			moveRange(r.Cluster, "a", r.systemNodes...)
		}
		for _, change := range []func(){r.EvictAll, func() { r.SplitAt("m") }, r.EvictAll, func() { r.MergeAt("m") }, r.EvictAll} {
			r.PutValue("new", "a", "z")
			change()
			r.requireGap(r.copied.Options)
		}
	})
}

func TestCursorOfALostSplitHasAGap(t *testing.T) {
	runFeedRollbacks(t, "z", func(r *feedRollback) {
		// This gives the leader range IDs for the second split.
		r.SplitAt("c")
		r.copyDisks()
		r.SplitAt("m")
		r.PutValue("lost", "z")
		requireFeedLog(t, r.copied, "z=lost")
		r.acceptLoss(time.Second)
		r.PutValue("new", "z1", "z2")
		r.requireGap(r.copied.Options)
	})
}

func TestSnapshotOfLostWritesHasAGap(t *testing.T) {
	runFeedRollbacks(t, "", func(r *feedRollback) {
		if len(r.members) > 1 {
			r.t.Skip("a snapshot needs the system range, whose nodes would witness the lost writes")
		}
		r.copyDisks()
		r.PutValue("lost", "a")
		r.CreateSnapshot("lost")
		r.acceptLoss(time.Second)
		r.PutValue("new", "b")
		r.CreateSnapshot("new")
		r.PutValue("new", "c")
		r.requireGap(feedapi.ReadOptions{Snapshot: "lost"})
		requireFeedLog(t, r.NewFeedCopy("all", feedapi.ReadOptions{Snapshot: "new"}), "c=new")
	})
}

func TestTermGapsWithoutALossAreNoGapOfAFeed(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		copied := c.CreateFeed("all", "")
		c.PutValue("0", "a")
		requireFeedLog(t, copied, "a=0")
		c.KillNode(c.Nodes[2])
		for _, value := range []string{"1", "2"} {
			c.PutValue(value, "a")
			c.KillNode(c.Nodes[0])
			c.StartNode(c.Nodes[0])
		}
		c.PutValue("3", "a")
		replica, _ := c.Nodes[0].GetHost().GetReplica(keyspace.FirstUserRangeID)
		if forks := replica.State.Feeds.Forks; len(forks) != 2 {
			t.Fatalf("the range has the forks %+v, expected 2", forks)
		}
		requireFeedLog(t, copied, "a=1", "a=2", "a=3")
	})
}

func TestKnownIssueManyTermGapsEndFeedCursor(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		absent := c.CreateFeed("all", "")
		c.PutValue("first", "a")
		requireFeedLog(t, absent, "a=first")
		c.KillNode(c.Nodes[2])
		testcheck.ExpectTriggeredFailure(t, "a cursor within feed_retention has a gap", func(exceedsForkLimit bool) bool {
			for range map[bool]int{false: 64, true: 1}[exceedsForkLimit] {
				c.KillNode(c.Nodes[0])
				c.StartNode(c.Nodes[0])
				c.PutValue("later", "a")
			}
			err := c.NewFeedCopy("all", absent.Options).CatchUp(nil)
			if !errors.Is(err, feedapi.ErrGap) {
				c.RequireNoError(err)
			}
			return err != nil
		})
	})
}
