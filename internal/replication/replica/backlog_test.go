package replica

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// deferBacklog lets replica c miss a write, and return while the leader's node has no allowance for backlogs.
func (g *testGroup) deferBacklog() {
	g.isolateHost(g.c)
	g.a.suspectedNode, g.a.isBacklogRefused = 3, true
	g.a.HandlePeerChange(3, false)
	g.requireResponse(g.a.submitRequest(g.newPut("k", "missed")), kv.StatusOK, "")
	g.isLost, g.a.suspectedNode = nil, 0
	g.broadcastCommit(g.a)
	if member := g.a.state.Descriptor.Replicas[2]; g.c.GetRaftStatus().LastIndex == g.a.GetRaftStatus().LastIndex || g.a.IsCaughtUp(member) {
		g.t.Fatal("replica 3 received its backlog, or counts as caught up, although the host refused the append")
	}
}

func TestDeferredBacklogIsSentOnResume(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.deferBacklog()
		g.a.isBacklogRefused = false
		g.a.ResumeBacklog()
		g.runUntilIdle()
		if actual, expected := g.c.GetRaftStatus().LastIndex, g.a.GetRaftStatus().LastIndex; actual != expected {
			t.Fatalf("replica 3 has last index %d, expected %d", actual, expected)
		}
	})
}

func TestBacklogThatTheQuorumNeedsIsNotDeferred(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.deferBacklog()
		g.isolateHost(g.b)
		g.a.suspectedNode = 2
		g.a.HandlePeerChange(2, false)
		g.requireResponse(g.a.submitRequest(g.newPut("k", "needs replica 3")), kv.StatusOK, "")
	})
}

func TestLogIsKeptOnlyFromTheSnapshotThatAMemberNeeds(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.isolateHost(g.c)
		g.a.suspectedNode = 3
		if g.a.submitRequest(g.newPut("k", "kept")); g.a.GetLogBytes() == 0 {
			t.Fatal("the leader dropped an entry that replica 3 can still use")
		}
		g.a.CompactAppliedLog()
		if g.a.submitRequest(g.newPut("k", "dropped")); g.a.GetLogBytes() != 0 {
			t.Fatalf("the leader keeps %d bytes of log after a gap, expected none", g.a.GetLogBytes())
		}
		g.a.CaptureSnapshot().View.Release()
		if g.a.submitRequest(g.newPut("k", "follows the snapshot")); g.a.GetLogBytes() == 0 {
			t.Fatal("the leader dropped an entry that follows the snapshot")
		}
	})
}

func TestLateAcknowledgementDoesNotReleaseTheBacklog(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.c.isDiskStalled = true
		g.a.submitRequest(g.newPut("k", "acknowledged late"))
		g.deferBacklog()
		g.c.isDiskStalled = false
		if g.runUntilIdle(); g.c.GetRaftStatus().LastIndex == g.a.GetRaftStatus().LastIndex {
			t.Fatal("replica 3 received its backlog although the host refused it")
		}
	})
}

// Each split or erasure writes the unapplied entries into a checkpoint again, so a backlog of commands takes as much disk space as one of writes.
func TestUnappliedCommandCountsAgainstTheDiskLimit(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		command := &rangestate.Command{Seal: &rangestate.Seal{Generation: g.a.state.OpenGeneration}}
		g.a.ProposeCommand(command, func(rangestate.Result, error) {})
		g.runUntilIdle()
		if actual, expected := g.b.GetUnappliedBytes(), int64(len(rangestate.EncodeCommand(command))); actual != expected {
			t.Fatalf("the follower counts %d unapplied bytes, expected %d", actual, expected)
		}
		if g.broadcastCommit(g.a); g.a.GetUnappliedBytes() != 0 || g.b.GetUnappliedBytes() != 0 {
			t.Fatalf("the leader and the follower count %d and %d bytes after apply", g.a.GetUnappliedBytes(), g.b.GetUnappliedBytes())
		}
	})
}

func TestAdmittedStreamIsPacedOnlyBehindNarrowLink(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.deferBacklog()
		g.a.isBacklogRefused = false
		g.a.ResumeBacklog()
		g.runUntilIdle()
		if g.a.isBacklogRefused = true; !g.a.admitBacklogAppend(3, 1) {
			t.Error("the stream was interrupted on an ordinary link")
		}
		if g.a.narrowLinkNode = 3; g.a.admitBacklogAppend(3, 1) {
			t.Error("the stream continued on a narrow link although the host refused it")
		}
	})
}
