package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

const (
	testRangeID  keyspace.RangeID = 2
	testChildID  keyspace.RangeID = 3
	testSplitKey keyspace.Key     = "m"
	// statusPending is the status of a call that has no response yet.
	statusPending kv.Status = 255
)

// testGroup is three replicas of one range. Nothing happens between them until the test calls runUntilIdle.
type testGroup struct {
	t       *testing.T
	now     time.Time
	store   *engine.Store
	a, b, c *fakeHost
	// isLost, if set, selects messages that are dropped.
	isLost     func(*consensus.Message) bool
	inTransit  []consensus.Message
	writeCount uint64
	// reportedFullNodes are known to all replicas to have no disk space.
	reportedFullNodes []keyspace.NodeID
}

// fakeHost is one node, whose ID equals its replica's. Its hot tier is always empty.
type fakeHost struct {
	*Replica
	group *testGroup
	// isDiskStalled holds back the acknowledgements and sync notifications in unsynced.
	isDiskStalled, isDiskFull, isUnconfirmed bool
	isDirty                                  bool
	unsynced                                 []func()
	persisted                                consensus.HardState
	sent                                     []consensus.Message
	snapshotTargets                          []keyspace.Replica
	lookups                                  []*Latch
	isBacklogRefused                         bool
	// isFullAfterAppend makes the next admitted append set isDiskFull.
	isFullAfterAppend bool
	isTicking         bool
	suspectedNode     keyspace.NodeID
	narrowLinkNode    keyspace.NodeID
	restoreFence      rangestate.RestoreFence
	steadyState       SteadyState
}

func newTestState() *rangestate.State {
	return rangestate.NewState(keyspace.Descriptor{
		ID: testRangeID, Span: keyspace.UserSpan, Epoch: 1, ConfigVersion: 1, NextReplicaID: 4,
		Replicas: []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}},
	})
}

// runGroup calls test with a group that has no leader.
func runGroup(t *testing.T, test func(*testGroup)) {
	t.Helper()
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		store, _, err := engine.OpenStore(engine.Options{FS: vfs.NewMemory(process), Directory: "tables", Scheduler: process}, nil)
		if err != nil {
			t.Fatal(err)
		}
		g := &testGroup{t: t, now: process.Now(), store: store}
		g.a, g.b, g.c = g.newHost(1, newTestState()), g.newHost(2, newTestState()), g.newHost(3, newTestState())
		test(g)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// runLedGroup calls test with a group that replica a leads.
func runLedGroup(t *testing.T, test func(*testGroup)) {
	t.Helper()
	runGroup(t, func(g *testGroup) {
		g.electLeader(g.a)
		test(g)
	})
}

// newHost returns a replica without data if state is nil.
func (g *testGroup) newHost(id keyspace.ReplicaID, state *rangestate.State) *fakeHost {
	checkpoint := &Checkpoint{RangeID: testRangeID, ReplicaID: id, State: state}
	if state != nil {
		checkpoint.Applied = InitialPosition
	}
	options := &Options{
		NodeID: keyspace.NodeID(id), ElectionStagger: 100 * time.Millisecond, SplitWait: time.Second,
		TransferTimeout: time.Second, DeduplicationWindow: 10 * time.Second,
	}
	h := &fakeHost{group: g}
	h.Replica = new(Replica)
	h.Initialize(hostAdapter{h}, options, nil, checkpoint, g.newHotTier())
	return h
}

func (g *testGroup) newHotTier() HotTier { return HotTier{Version: g.store.NewVersion(nil)} }

func (g *testGroup) listHosts() []*fakeHost { return []*fakeHost{g.a, g.b, g.c} }

// runUntilIdle processes, syncs and delivers until nothing is left to do. No time passes.
func (g *testGroup) runUntilIdle() {
	for isBusy := true; isBusy; {
		for _, h := range g.listHosts() {
			h.processEvents()
		}
		messages := g.inTransit
		g.inTransit, isBusy = nil, len(messages) > 0
		for i := range messages {
			if message := &messages[i]; message.To <= 3 && (g.isLost == nil || !g.isLost(message)) {
				g.listHosts()[message.To-1].receiveMessage(*message)
			}
		}
	}
}

func (h *fakeHost) processEvents() {
	for h.isDirty || !h.isDiskStalled && len(h.unsynced) > 0 {
		h.isDirty = false
		if h.ProcessEvents(&Scratch{MayDeferApply: true}) {
			h.Apply(&Scratch{})
		}
		if releases := h.unsynced; !h.isDiskStalled {
			h.unsynced = nil
			for _, release := range releases {
				release()
			}
		}
	}
}

func (h *fakeHost) receiveMessage(message consensus.Message) {
	h.HandleMessage(keyspace.NodeID(message.From), &Envelope{RangeID: testRangeID, Message: &message})
}

func (h *fakeHost) countSent(kind consensus.MessageKind, isRejected bool) (count int) {
	for _, message := range h.sent {
		if message.Kind == kind && message.IsRejected == isRejected {
			count++
		}
	}
	return count
}

func (g *testGroup) isolateHost(h *fakeHost) {
	g.isLost = func(message *consensus.Message) bool { return message.From == h.id || message.To == h.id }
}

// startElection makes the followers forget their leader, and h campaign.
func (g *testGroup) startElection(h *fakeHost) {
	for _, other := range g.listHosts() {
		other.HandlePeerChange(other.GetLeaderNode(), true)
		other.processEvents()
	}
	h.Campaign()
	g.runUntilIdle()
}

func (g *testGroup) electLeader(h *fakeHost) {
	g.t.Helper()
	if g.startElection(h); !h.IsLeader() {
		g.t.Fatalf("replica %d did not become the leader: %+v", h.id, h.GetRaftStatus())
	}
}

// replaceLeader isolates leader for the duration of an election.
func (g *testGroup) replaceLeader(leader, successor *fakeHost) {
	g.t.Helper()
	g.isolateHost(leader)
	g.electLeader(successor)
	g.isLost = nil
	g.broadcastCommit(successor)
}

// broadcastCommit tells the followers the leader's commit index.
func (g *testGroup) broadcastCommit(leader *fakeHost) {
	leader.sendHeartbeats()
	g.runUntilIdle()
}

func (g *testGroup) newPut(key, value string) kv.Request {
	g.writeCount++
	return kv.Request{Kind: kv.KindPut, Key: []byte(key), Value: []byte(value), ID: kv.OperationID{Client: 1, Sequence: g.writeCount}, DeduplicationTime: kv.NewDeduplicationTime(g.now)}
}

func newGet(key string) kv.Request { return kv.Request{Kind: kv.KindGet, Key: []byte(key)} }

// submitRequest starts a call and runs the group until it is idle.
func (h *fakeHost) submitRequest(request kv.Request) *kv.Call {
	call := &kv.Call{Request: request, Response: kv.Response{Status: statusPending}}
	h.HandleCall(call)
	h.group.runUntilIdle()
	return call
}

// proposeCommand runs the group until it is idle, and fails the test if the command is refused.
func (h *fakeHost) proposeCommand(command rangestate.Command) {
	h.ProposeCommand(&command, func(_ rangestate.Result, err error) {
		if err != nil {
			h.group.t.Errorf("command %+v: %v", command, err)
		}
	})
	h.group.runUntilIdle()
}

func (h *fakeHost) proposeSplit() {
	h.proposeCommand(rangestate.Command{Split: &rangestate.Split{Epoch: 1, Key: testSplitKey, ChildID: testChildID}})
}

// finishSplit resumes apply as the node does, except that it drops the memtables instead of flushing them.
func (h *fakeHost) finishSplit() {
	h.group.t.Helper()
	change := h.GetBoundaryChange()
	if change == nil {
		h.group.t.Fatalf("replica %d is not applying a split", h.id)
	}
	capture := h.BeginCheckpoint()
	defer capture.View.Release()
	capture.Checkpoint.AdvancePast(change, change.Result.State)
	h.FinishBoundaryChange(&capture.Checkpoint, h.group.newHotTier())
	h.group.runUntilIdle()
}

// captureSnapshot returns the applied state as the leader would offer it to receiver.
func (h *fakeHost) captureSnapshot(receiver *fakeHost) *Checkpoint {
	capture := h.CaptureState()
	defer capture.View.Release()
	source := capture.Checkpoint
	return &Checkpoint{RangeID: testRangeID, ReplicaID: receiver.id, State: source.State, Applied: source.Applied, Deduplication: source.Deduplication}
}

func (g *testGroup) requireResponse(call *kv.Call, status kv.Status, value string) {
	g.t.Helper()
	if response := call.Response; response.Status != status || string(response.Value) != value {
		g.t.Fatalf("the call on key %q has status %d and value %q (%s), expected status %d and value %q", call.Key, response.Status, response.Value, response.Message, status, value)
	}
}

// hostAdapter implements Host. It is separate from fakeHost, whose embedded Replica has methods of the same names.
type hostAdapter struct{ h *fakeHost }

func (hostAdapter) GetJitter(time.Duration) time.Duration          { return 0 }
func (a hostAdapter) IsAlive(nodeID keyspace.NodeID) bool          { return nodeID != a.h.suspectedNode }
func (hostAdapter) GetSyncLatency(keyspace.NodeID) time.Duration   { return 0 }
func (a hostAdapter) IsBootWitnessed([]keyspace.Replica) bool      { return true }
func (a hostAdapter) GetAcceptedLossTime() time.Time               { return time.Time{} }
func (a hostAdapter) GetBootInterval() (_, _ time.Time)            { return a.GetTime(), a.GetTime() }
func (hostAdapter) IsDegraded() bool                               { return false }
func (hostAdapter) CanCampaign() bool                              { return true }
func (hostAdapter) CanUseReserve() bool                            { return true }
func (a hostAdapter) GetRestoreFence() rangestate.RestoreFence     { return a.h.restoreFence }
func (hostAdapter) GetRequiredVoterCount() int                     { return 3 }
func (a hostAdapter) ScheduleTicks()                               { a.h.isTicking = true }
func (a hostAdapter) ContinueTicks()                               { a.h.isTicking = true }
func (hostAdapter) AddMemtableBytes(int64)                         {}
func (hostAdapter) StartBoundaryChange(*BoundaryChange)            {}
func (hostAdapter) ReportStalledAppend(bool)                       {}
func (hostAdapter) NotifyChange()                                  {}
func (hostAdapter) StartDigest(_ rangestate.DigestID, view View)   { view.Release() }
func (hostAdapter) StartMethod(call *kv.Call, _ *rangestate.State) { call.Response = kv.Response{} }
func (a hostAdapter) GetTime() time.Time                           { return a.h.group.now }
func (a hostAdapter) MayHaveStaleRecord() bool                     { return false }
func (a hostAdapter) HasErasedCheckpoints(keyspace.NodeID) bool    { return false }
func (a hostAdapter) HasQuorumWithoutWitness([]keyspace.Replica) bool {
	return false
}
func (a hostAdapter) IsConfirmed([]keyspace.NodeID) bool  { return !a.h.isUnconfirmed }
func (a hostAdapter) IsFreeingSpace(keyspace.NodeID) bool { return false }
func (a hostAdapter) ReportUpload()                       {}
func (a hostAdapter) AdmitProposal(int64) bool            { return !a.h.isDiskFull }
func (a hostAdapter) ScheduleProcessing()                 { a.h.isDirty = true }

// ReauthorizeWrite denies each user the key that equals its name.
func (hostAdapter) ReauthorizeWrite(request *kv.Request) error {
	if string(request.Key) == request.Authorization.UserName {
		return kv.NewError(kv.StatusDenied, "the right was revoked")
	}
	return nil
}

func (a hostAdapter) AdvanceStamp(minimum kv.DeduplicationTime) kv.DeduplicationTime {
	return max(minimum, kv.NewDeduplicationTime(a.h.group.now))
}

func (a hostAdapter) AdmitBacklog(_ keyspace.NodeID, _ int64, canWait bool) bool {
	return !canWait || !a.h.isBacklogRefused
}

func (a hostAdapter) HasNarrowLink(nodeID keyspace.NodeID) bool { return nodeID == a.h.narrowLinkNode }

func (hostAdapter) CanLeadInReserve() bool                      { return false }
func (hostAdapter) ShouldTransferForSpace(keyspace.NodeID) bool { return true }

func (hostAdapter) AdmitInherited(int64) bool { return false }

func (hostAdapter) HasRangeSpace() bool { return true }

func (a hostAdapter) AdmitAppend(int64) bool {
	isAdmitted := !a.h.isDiskFull
	a.h.isDiskFull = a.h.isDiskFull || a.h.isFullAfterAppend
	return isAdmitted
}

func (a hostAdapter) GetHeadroom(nodeID keyspace.NodeID) Headroom {
	if slices.Contains(a.h.group.reportedFullNodes, nodeID) {
		return HeadroomNone
	}
	return HeadroomNormal
}

func (a hostAdapter) AreHealthy(members []keyspace.Replica) bool {
	return !slices.ContainsFunc(members, func(member keyspace.Replica) bool { return !a.h.hasHeadroom(member) })
}

func (a hostAdapter) Persist(hardState consensus.HardState, _ []consensus.Entry) {
	a.h.persisted = hardState
}

func (a hostAdapter) AwaitSync(token SyncToken) {
	a.h.unsynced = append(a.h.unsynced, func() { a.h.MarkSynced(token) })
}

func (a hostAdapter) Send(_ keyspace.NodeID, envelope Envelope, afterSync bool) {
	h, message := a.h, *envelope.Message
	message.Entries = slices.Clone(message.Entries)
	transmit := func() { h.sent, h.group.inTransit = append(h.sent, message), append(h.group.inTransit, message) }
	if afterSync {
		h.unsynced = append(h.unsynced, transmit)
	} else {
		transmit()
	}
}

func (a hostAdapter) CompleteCall(call *kv.Call, response kv.Response) {
	if call.Response.Status != statusPending {
		a.h.group.t.Errorf("the call on key %q completed twice", call.Key)
	}
	if call.Response = response; call.Completer != nil {
		call.Completer.CompleteCall(call)
	}
}

func (a hostAdapter) RedirectCall(call *kv.Call) {
	a.CompleteCall(call, kv.Response{Status: kv.StatusWrongRange})
}

func (a hostAdapter) AcknowledgePut(write PendingWrite) {
	a.DetachPut(write, nil).Complete(kv.Response{})
}

func (a hostAdapter) DetachPut(write PendingWrite, key []byte) *kv.Call {
	call := write.Call.Batch.Completer.DetachPut(write.Tag, int(write.DataSize), &kv.Request{Kind: kv.KindPut, Key: key})
	call.Response.Status = statusPending
	return call
}

func (a hostAdapter) StartRead(call *kv.Call, view View) {
	view.Release()
	a.CompleteCall(call, kv.Response{Status: kv.StatusNotFound})
}

func (a hostAdapter) EndSteadyState() { a.h.mergeSteadyState() }

func (hostAdapter) CreditBacklog(int64) {}

func (a hostAdapter) StartLookup(latch *Latch, view View) func(*kv.Call) bool {
	view.Release()
	a.h.lookups = append(a.h.lookups, latch)
	return func(*kv.Call) bool { return true }
}

func (hostAdapter) HasLatchCapacity(bool) bool { return true }

func (hostAdapter) AddLatchCount(int, bool) {}

func (a hostAdapter) StartRaftSnapshot(to keyspace.Replica) {
	a.h.snapshotTargets = append(a.h.snapshotTargets, to)
}
