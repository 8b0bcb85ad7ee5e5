package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func TestRequestsThatWaitAcrossASplitAreRedirected(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.submitRequest(g.newPut("z", "old"))
		g.a.proposeSplit()
		// The child may already serve on other nodes, while this replica still has the parent's bounds.
		calls := []*kv.Call{
			g.a.submitRequest(newGet("z")), g.a.submitRequest(kv.Request{Kind: kv.KindScan, Key: []byte("n")}),
			g.a.submitRequest(kv.Request{Kind: kv.KindScan, IsReverse: true}), g.a.submitRequest(g.newPut("z", "new")),
		}
		leftPut := g.a.submitRequest(g.newPut("a", "left"))
		for _, call := range calls {
			g.requireResponse(call, statusPending, "")
		}
		g.a.finishSplit()
		for _, call := range calls {
			g.requireResponse(call, kv.StatusWrongRange, "")
		}
		g.requireResponse(leftPut, kv.StatusOK, "")
	})
}

func TestRequestsThatWaitAcrossAFreezeAreRefused(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.submitRequest(g.newPut("k", "old"))
		// The followers hold the freeze, but the leader does not know that it is committed.
		g.isLost = func(message *consensus.Message) bool { return message.To == g.a.id }
		g.a.proposeCommand(rangestate.Command{Freeze: &rangestate.Freeze{
			Attempt: rangestate.Attempt{LeftID: 9, PrepareIndex: 20, RightID: testRangeID, RightEpoch: 1, RightConfigVersion: 1},
		}})
		get, put := g.a.submitRequest(newGet("k")), g.a.submitRequest(g.newPut("k", "new"))
		// One batch of acknowledgements commits the freeze and confirms the read.
		g.isLost = nil
		for _, follower := range []*fakeHost{g.b, g.c} {
			g.inTransit = append(g.inTransit, follower.sent...)
		}
		g.runUntilIdle()
		g.requireResponse(get, kv.StatusRetry, "")
		g.requireResponse(put, kv.StatusRetry, "")
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusRetry, "")
		// A full majority is reported at once, not after the merge.
		g.reportedFullNodes = []keyspace.NodeID{2, 3}
		g.requireResponse(g.a.submitRequest(g.newPut("k", "new")), kv.StatusDiskLimit, "")
	})
}

func TestNewLeaderReadsOnlyAfterCommittingInItsTerm(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		// The followers learn of this commit only with the next message.
		g.requireResponse(g.a.submitRequest(g.newPut("k", "acknowledged")), kv.StatusOK, "")
		appliedIndex := g.b.GetApplied().Index
		g.isLost = func(message *consensus.Message) bool {
			return message.From == g.a.id || message.To == g.a.id || message.Kind == consensus.MessageAppendResponse
		}
		g.startElection(g.b)
		if !g.b.isLeader || appliedIndex >= g.a.GetApplied().Index {
			t.Fatalf("replica 2 must lead with a stale commit index: %+v", g.b.GetRaftStatus())
		}
		get := g.b.submitRequest(newGet("k"))
		g.requireResponse(get, statusPending, "")
		g.isolateHost(g.a)
		g.broadcastCommit(g.b)
		g.requireResponse(get, kv.StatusOK, "acknowledged")
	})
}

func TestDeposedLeaderAnswersNothingHoweverLittleTimePassed(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.submitRequest(g.newPut("k", "old"))
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusOK, "old")
		g.isolateHost(g.a)
		g.electLeader(g.b)
		g.requireResponse(g.b.submitRequest(g.newPut("k", "new")), kv.StatusOK, "")
		condition := g.newPut("k", "absent")
		condition.Condition = kv.ConditionAbsent
		get, conditionalPut := g.a.submitRequest(newGet("k")), g.a.submitRequest(condition)
		g.requireResponse(get, statusPending, "")
		g.requireResponse(conditionalPut, statusPending, "")
		g.isLost = nil
		g.broadcastCommit(g.b)
		g.requireResponse(get, kv.StatusNotLeader, "")
		g.requireResponse(conditionalPut, kv.StatusUnknown, "")
	})
}

func TestWriteIsAcknowledgedOnlyAfterAMajorityHasSynced(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.isDiskStalled, g.b.isDiskStalled, g.c.isDiskStalled = true, true, true
		put := g.a.submitRequest(g.newPut("k", "value"))
		for _, h := range []*fakeHost{g.b, g.a} {
			g.requireResponse(put, statusPending, "")
			h.isDiskStalled = false
			g.runUntilIdle()
		}
		g.requireResponse(put, kv.StatusOK, "")
	})
}

func TestWriteLoggedByTwoLeadersIsAppliedOnce(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		request := g.newPut("k", "retried")
		g.isLost = func(message *consensus.Message) bool { return message.To == g.a.id }
		first := g.a.submitRequest(request)
		g.replaceLeader(g.a, g.b)
		// The entry has committed in the new term, so a refusal would be false.
		g.requireResponse(first, kv.StatusUnknown, "")
		g.requireResponse(g.b.submitRequest(newGet("k")), kv.StatusOK, "retried")
		g.b.submitRequest(g.newPut("k", "newer"))
		g.requireResponse(g.b.submitRequest(request), kv.StatusOK, "")
		g.requireResponse(g.b.submitRequest(newGet("k")), kv.StatusOK, "newer")
	})
}

func TestRetryAfterItsRecordExpiredIsNotApplied(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		request := g.newPut("k", "retried")
		g.a.submitRequest(request)
		g.now = g.now.Add(time.Minute)
		g.a.submitRequest(g.newPut("k", "newer"))
		g.requireResponse(g.a.submitRequest(request), kv.StatusStampExpired, "")
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusOK, "newer")
	})
}

func TestRetryIsNotExpiredByItsOwnEntry(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		oldest := g.newPut("a", "retried")
		g.now = g.now.Add(time.Second)
		requests := []kv.Request{g.newPut("b", "retried"), oldest}
		for _, request := range requests {
			g.a.submitRequest(request)
		}
		g.now = g.now.Add(time.Minute)
		// Both retries share one entry, whose horizon must not pass the second.
		var calls []*kv.Call
		for _, request := range requests {
			call := &kv.Call{Request: request, Response: kv.Response{Status: statusPending}}
			g.a.HandleCall(call)
			calls = append(calls, call)
		}
		g.runUntilIdle()
		for _, call := range calls {
			g.requireResponse(call, kv.StatusOK, "")
		}
	})
}

func TestLookupThatAWriteOvertookIsDiscarded(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		request := g.newPut("k", "conditional")
		request.Condition = kv.ConditionAbsent
		conditional, plain := g.a.submitRequest(request), g.a.submitRequest(g.newPut("k", "plain"))
		g.requireResponse(plain, kv.StatusOK, "")
		g.a.FinishLookup(g.a.lookups[0], kv.Response{Status: kv.StatusNotFound})
		g.runUntilIdle()
		g.requireResponse(conditional, kv.StatusConditionFailed, "")
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusOK, "plain")
	})
}

func TestLookupFromAnEarlierTermIsDiscarded(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		request := g.newPut("k", "conditional")
		request.Condition = kv.ConditionAbsent
		conditional := g.a.submitRequest(request)
		g.replaceLeader(g.a, g.b)
		g.b.submitRequest(g.newPut("k", "other"))
		g.replaceLeader(g.b, g.a)
		g.a.FinishLookup(g.a.lookups[0], kv.Response{Status: kv.StatusNotFound})
		g.requireResponse(conditional, kv.StatusRetry, "")
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusOK, "other")
	})
}

func TestDestructionEndsWaitingRequestsWithoutAResult(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.submitRequest(g.newPut("k", "value"))
		g.isolateHost(g.a)
		get, put := g.a.submitRequest(newGet("k")), g.a.submitRequest(g.newPut("k", "other"))
		g.a.Destroy()
		g.isLost, g.inTransit = nil, g.b.sent
		g.runUntilIdle()
		g.requireResponse(get, kv.StatusNotLeader, "")
		g.requireResponse(put, kv.StatusUnknown, "")
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusWrongRange, "")
	})
}

func TestFullFollowersStoreCommandsAndConfirmReads(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.submitRequest(g.newPut("k", "value"))
		g.b.isDiskFull, g.c.isDiskFull = true, true
		g.a.proposeCommand(rangestate.Command{Seal: &rangestate.Seal{Generation: 1}})
		if generation := g.a.GetState().OpenGeneration; generation != 2 {
			t.Errorf("the open generation is %d after the seal, expected 2", generation)
		}
		g.requireResponse(g.a.submitRequest(g.newPut("k", "other")), statusPending, "")
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusOK, "value")
	})
}

func TestLaggingFollowerStoresOnlyEntriesThatFit(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		expectedIndex := g.c.GetRaftStatus().LastIndex + 1
		g.isolateHost(g.c)
		for range 5 {
			g.requireResponse(g.a.submitRequest(g.newPut("k", "value")), kv.StatusOK, "")
		}
		g.isLost, g.c.isFullAfterAppend = nil, true
		g.broadcastCommit(g.a)
		if actual := g.c.GetRaftStatus().LastIndex; actual != expectedIndex {
			t.Errorf("the last index is %d with space for one entry, expected %d", actual, expectedIndex)
		}
		g.c.isFullAfterAppend, g.c.isDiskFull = false, false
		g.broadcastCommit(g.a)
		if actual, expected := g.c.GetApplied(), g.a.GetApplied(); actual != expected {
			t.Errorf("the applied position is %v once there is space, expected %v", actual, expected)
		}
	})
}

func TestAppendHeldBeforeSplitRequiresDiskSpace(t *testing.T) {
	runGroup(t, func(g *testGroup) {
		g.c = g.newHost(3, nil)
		g.isolateHost(g.c)
		g.electLeader(g.a)
		expectedIndex := g.a.GetRaftStatus().LastIndex
		for range 5 {
			g.requireResponse(g.a.submitRequest(g.newPut("k", "value")), kv.StatusOK, "")
		}
		_, entries := g.a.Replica.group.GetPersisted(InitialPosition.Index)
		g.c.HandleMessage(1, &Envelope{Message: &consensus.Message{
			Kind: consensus.MessageAppend, From: g.a.id, To: g.c.id, Term: g.a.term,
			Index: InitialPosition.Index, LogTerm: InitialPosition.Term, Entries: entries,
		}})
		g.c.isDiskFull = true
		g.c.initializeFromSplit()
		if actual := g.c.GetRaftStatus().LastIndex; actual != expectedIndex {
			t.Errorf("the last index is %d on a full disk, expected %d", actual, expectedIndex)
		}
		g.isLost, g.c.isDiskFull = nil, false
		g.broadcastCommit(g.a)
		if actual, expected := g.c.GetApplied(), g.a.GetApplied(); actual != expected {
			t.Errorf("the applied position is %v once there is space, expected %v", actual, expected)
		}
	})
}

func TestFullFollowerAdmitsEntriesThatItAlreadyHas(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.isDiskStalled, g.b.isDiskStalled = true, true
		g.a.submitRequest(g.newPut("k", "stored"))
		g.runUntilIdle()
		g.c.isDiskFull = true
		g.a.submitRequest(g.newPut("k", "refused"))
		g.runUntilIdle()
		commitIndex := g.a.GetRaftStatus().Commit
		_, entries := g.a.Replica.group.GetPersisted(commitIndex)
		if admittedCount := g.c.admitEntries(entries, commitIndex); len(entries) != 2 || admittedCount != 1 {
			t.Errorf("the follower admitted %d of %d entries, expected 1 of 2", admittedCount, len(entries))
		}
	})
}

func TestFullFollowerAdmitsEntriesThatItHasCompacted(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.isDiskStalled, g.b.isDiskStalled = true, true
		g.a.submitRequest(g.newPut("k", "value"))
		g.runUntilIdle()
		_, entries := g.a.Replica.group.GetPersisted(g.a.GetRaftStatus().Commit)
		entries = slices.Clone(entries)
		entries[0].Data = slices.Clone(entries[0].Data)
		g.a.isDiskStalled, g.b.isDiskStalled = false, false
		g.runUntilIdle()
		g.requireResponse(g.a.submitRequest(g.newPut("k", "later")), kv.StatusOK, "")
		g.broadcastCommit(g.a)
		g.c.CompactAppliedLog()
		g.c.isDiskFull = true
		if admittedCount := g.c.admitEntries(entries, g.a.GetRaftStatus().Commit); admittedCount != 1 {
			t.Errorf("the follower admitted %d entries that it had applied, expected 1", admittedCount)
		}
	})
}

func TestResponseDoesNotAliasTheMemtable(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.submitRequest(g.newPut("k", "value"))
		clear(g.a.submitRequest(newGet("k")).Response.Value)
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusOK, "value")
	})
}
