package replica

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

func (h *fakeHost) requireSnapshotVerdict(snapshot *Checkpoint, expected error) {
	h.group.t.Helper()
	if err := h.CheckSnapshot(snapshot.Applied, snapshot.State); !errors.Is(err, expected) {
		h.group.t.Fatalf("replica %d answered the snapshot at %+v with %v, expected %v", h.id, snapshot.Applied, err, expected)
	}
}

func TestLogWithAnUnsettledSplitIsAppliedInsteadOfTheNarrowerSnapshot(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		// Replicas a and b commit the split, and b never hears of the commit.
		g.isLost = func(message *consensus.Message) bool {
			return message.To == g.c.id || message.To == g.b.id && g.a.GetBoundaryChange() != nil
		}
		g.a.proposeSplit()
		g.a.finishSplit()
		snapshot := g.a.captureSnapshot(g.c)
		g.c.requireSnapshotVerdict(snapshot, nil)
		g.c.BeginSnapshotInstall(snapshot)
		g.c.InstallCheckpoint(snapshot, g.newHotTier())
		g.isolateHost(g.b)
		g.broadcastCommit(g.a)
		g.requireResponse(g.a.submitRequest(g.newPut("a", "after the split")), kv.StatusOK, "")

		snapshot = g.a.captureSnapshot(g.b)
		g.b.requireSnapshotVerdict(snapshot, ErrSplitInLog)
		g.runUntilIdle()
		g.b.requireSnapshotVerdict(snapshot, errBoundaryChange)
		g.b.finishSplit()
		g.b.requireSnapshotVerdict(snapshot, nil)
	})
}

func TestDelayedSnapshotDiscardsNoAcknowledgedEntry(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.isolateHost(g.c)
		g.a.submitRequest(g.newPut("k", "old"))
		snapshot := g.a.captureSnapshot(g.c)
		g.c.requireSnapshotVerdict(snapshot, nil)
		// The log overtakes the snapshot while its tables are copied.
		g.isolateHost(g.b)
		g.broadcastCommit(g.a)
		g.requireResponse(g.a.submitRequest(g.newPut("k", "new")), kv.StatusOK, "")
		g.c.requireSnapshotVerdict(snapshot, ErrSnapshotUnneeded)
	})
}

func TestRepairSnapshotKeepsLaterEntriesAndNothingAppliesDuringItsInstall(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.c.MarkDamaged()
		g.c.SetApplyPaused(true)
		g.a.submitRequest(g.newPut("k", "in the snapshot"))
		snapshot := g.a.captureSnapshot(g.c)
		g.isolateHost(g.b)
		g.requireResponse(g.a.submitRequest(g.newPut("k", "acknowledged")), kv.StatusOK, "")
		g.c.requireSnapshotVerdict(snapshot, nil)
		g.c.BeginSnapshotInstall(snapshot)
		g.c.SetApplyPaused(false)
		applied, sentCount := g.c.GetApplied(), len(g.c.sent)
		if g.broadcastCommit(g.a); g.c.GetApplied() != applied || len(g.c.sent) != sentCount {
			t.Fatalf("during the install the replica applied %+v and sent %+v", g.c.GetApplied(), g.c.sent[sentCount:])
		}
		g.c.InstallCheckpoint(snapshot, g.newHotTier())
		g.isolateHost(g.a)
		g.electLeader(g.c)
		g.requireResponse(g.c.submitRequest(newGet("k")), kv.StatusOK, "acknowledged")
	})
}
