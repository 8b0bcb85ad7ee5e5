package steady

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

const (
	testRangeID      keyspace.RangeID = 2
	testTickInterval                  = 50 * time.Millisecond
	testWindow                        = 10 * time.Second
	// statusPending is the status of a call that has no response yet.
	statusPending kv.Status = 255
)

// testGroup is the replicas of one range, each with the glue of a worker. The first one leads.
type testGroup struct {
	t     *testing.T
	now   time.Time
	nodes []*testNode
	// downNodeID gets no messages, and is known to be down.
	downNodeID       keyspace.NodeID
	isBacklogRefused bool
	backlogCredit    int64
	isDiskFull       bool
	// inTransit holds the messages and syncs that have not arrived, oldest first.
	inTransit []delivery
	// calls has each request at the index of its tag.
	calls []*kv.Call
}

// delivery is a message, a frame or its acknowledgement. That of a sync has equal nodes.
type delivery struct {
	from, to *testNode
	kind     consensus.MessageKind
	deliver  func()
}

func (d delivery) isSync() bool { return d.from == d.to }

// testNode has the ID of its replica. The methods of replica.Host that it lacks are not called.
type testNode struct {
	replica.Host
	group              *testGroup
	id                 keyspace.NodeID
	replica            replica.Replica
	scratch            replica.Scratch
	table              *Table
	lastFrame          stream.FrameNumber
	isDirty, isTicking bool
	// firstPinnedIndex is the argument of the last RecordOpenedLog.
	firstPinnedIndex keyspace.LogIndex
}

func runGroup(t *testing.T, roles []keyspace.Role, test func(g *testGroup)) {
	t.Helper()
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		options := engine.Options{FS: vfs.NewMemory(process), Directory: "tables", Scheduler: process}
		store, _, err := engine.OpenStore(options, nil)
		if err != nil {
			t.Fatal(err)
		}
		descriptor := keyspace.Descriptor{ID: testRangeID, Span: keyspace.UserSpan, Epoch: 1, ConfigVersion: 1, NextReplicaID: 9}
		for i, role := range roles {
			member := keyspace.Replica{ID: keyspace.ReplicaID(i + 1), NodeID: keyspace.NodeID(i + 1), Role: role}
			descriptor.Replicas = append(descriptor.Replicas, member)
		}
		g := &testGroup{t: t, now: process.Now()}
		for _, member := range descriptor.Replicas {
			g.addNode(member, rangestate.NewState(descriptor), replica.HotTier{Version: store.NewVersion(nil)})
		}
		g.nodes[0].replica.Campaign()
		g.deliverAll()
		g.openLogs()
		test(g)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func listVoters(count int) []keyspace.Role {
	return slices.Repeat([]keyspace.Role{keyspace.RoleVoter}, count)
}

func (g *testGroup) addNode(member keyspace.Replica, state *rangestate.State, hot replica.HotTier) {
	n := &testNode{group: g, id: member.NodeID, scratch: replica.Scratch{MayDeferApply: true}}
	g.nodes = append(g.nodes, n)
	n.table = NewTable(Options{
		Host: n, Sender: stream.NewSender(1, n.sendFrame), Scratch: &n.scratch, RangeIDStride: 1, TickInterval: testTickInterval,
	})
	options := &replica.Options{NodeID: n.id, ElectionStagger: time.Hour, DeduplicationWindow: testWindow, FrequentWriteCount: 1}
	checkpoint := &replica.Checkpoint{RangeID: testRangeID, ReplicaID: member.ID, State: state, Applied: replica.InitialPosition}
	n.replica.Initialize(n, options, nil, checkpoint, hot)
}

// openLogs writes until the leader and its live followers are in the steady state.
func (g *testGroup) openLogs() {
	g.t.Helper()
	for range 4 {
		g.nodes[0].submitPut("first", "value")
		g.deliverAll()
	}
	for _, n := range g.nodes {
		if n.id != g.downNodeID && !n.getLog().IsOpen() {
			g.t.Fatalf("the log of node %d is closed", n.id)
		}
	}
}

// deliverSelected delivers, in order, what isSelected accepts, and all of that kind that follows from it.
func (g *testGroup) deliverSelected(isSelected func(delivery) bool) {
	for _, n := range g.nodes {
		n.finishBatch()
	}
	for index := slices.IndexFunc(g.inTransit, isSelected); index >= 0; index = slices.IndexFunc(g.inTransit, isSelected) {
		g.deliverOne(index)
	}
}

func (g *testGroup) deliverOne(index int) {
	next := g.inTransit[index]
	g.inTransit = slices.Delete(g.inTransit, index, index+1)
	if next.to.id != g.downNodeID {
		next.deliver()
		next.to.finishBatch()
	}
}

func (g *testGroup) deliverAll() { g.deliverSelected(func(delivery) bool { return true }) }

// deliverAmong delivers the messages between nodes, and their syncs.
func (g *testGroup) deliverAmong(nodes ...*testNode) {
	g.deliverSelected(func(d delivery) bool { return slices.Contains(nodes, d.from) && slices.Contains(nodes, d.to) })
}

func (g *testGroup) runTicks(count int) {
	for range count {
		g.now = g.now.Add(testTickInterval)
		for _, n := range g.nodes {
			n.table.Tick(g.now)
			n.isTicking = n.isTicking && !n.getLog().IsOpen() && n.replica.Tick()
			n.finishBatch()
		}
	}
}

func (g *testGroup) requireResponse(call *kv.Call, status kv.Status, value string) {
	g.t.Helper()
	if response := call.Response; response.Status != status || string(response.Value) != value {
		g.t.Fatalf("the call on key %q has status %d and value %q, expected status %d and value %q",
			call.Key, response.Status, response.Value, status, value)
	}
}

func (g *testGroup) requireValue(n *testNode, key, value string) {
	g.t.Helper()
	get := n.submitGet(key)
	g.deliverAll()
	g.requireResponse(get, kv.StatusOK, value)
}

func (g *testGroup) newCall(request kv.Request) *kv.Call {
	g.calls = append(g.calls, &kv.Call{Request: request, Response: kv.Response{Status: statusPending}})
	return g.calls[len(g.calls)-1]
}

func (g *testGroup) newPut(key, value string) kv.Request {
	return kv.Request{
		Kind: kv.KindPut, Key: []byte(key), Value: []byte(value),
		ID: kv.OperationID{Client: 1, Sequence: uint64(len(g.calls) + 1)}, DeduplicationTime: kv.NewDeduplicationTime(g.now),
	}
}

func (n *testNode) getLog() *Log { return n.table.FindLog(testRangeID) }

func (n *testNode) submitPut(key, value string) *kv.Call {
	return n.submitRequest(n.group.newPut(key, value))
}

func (n *testNode) submitGet(key string) *kv.Call {
	return n.submitRequest(kv.Request{Kind: kv.KindGet, Key: []byte(key)})
}

func (n *testNode) submitRequest(request kv.Request) *kv.Call {
	defer n.finishBatch()
	call := n.group.newCall(request)
	isPlainPut := call.Kind == kv.KindPut && call.Condition == kv.ConditionNone
	if isPlainPut && !n.getLog().IsOpen() && n.replica.IsLeader() {
		n.table.OpenLog(testRangeID, n)
	}
	isTaken := false
	if l := n.getLog(); l.IsOpenLeader() && isPlainPut {
		isTaken = n.table.ProposePuts(l, n.newProposal(call))
	} else if l.IsOpenLeader() {
		isTaken = n.table.StartRead(l, call)
	}
	if !isTaken {
		n.replica.HandleCall(call)
	}
	return call
}

func (n *testNode) newProposal(call *kv.Call) *Proposal {
	run := &replica.PutRun{Tags: []uint32{uint32(len(n.group.calls) - 1)}}
	source := codec.AppendBytes(codec.AppendBytes(nil, call.Key), call.Value)
	run.Batch.Reset(source)
	run.Batch.ReadPut(call.ID, call.DeduplicationTime, new(codec.NewReader(source)))
	run.Batch.SetHorizon(min(kv.NewDeduplicationTime(n.group.now.Add(-testWindow)), call.DeduplicationTime))
	return &Proposal{Call: call, Run: run, DataSize: len(call.Key) + len(call.Value), RequiredVoterCount: 3}
}

func (n *testNode) finishBatch() {
	n.table.Sender.Window.DeliverResponses(n.group.now, n.deliverFrameResponses)
	for n.isDirty || n.table.HasUrgentLogs() {
		n.table.MergeDueLogs()
		if n.isDirty {
			n.isDirty = false
			n.streamBatch()
			if n.replica.ProcessEvents(&n.scratch) {
				n.replica.Apply(&n.scratch)
			}
		}
	}
	n.table.Sender.CloseFrames()
	n.table.BeginBatch()
}

func (n *testNode) streamBatch() {
	var a stream.Append
	var nodes consensus.FollowerNodes
	var batch rangestate.WriteBatch
	if n.replica.HasStreamableBatch() && n.replica.PrepareStreamAppend(&a, &nodes) {
		n.replica.ParseOpenBatch(&batch)
		frame := n.table.Sender.EnsureFrame(&nodes)
		entry := n.table.Sender.AddEntry(frame, batch.Size, stream.MinResponseCount, &n.lastFrame)
		frame.EncodeAppend(&a, &batch, n.replica.GetVote())
		*entry = Entry{Append: a, Owner: n, Token: n.replica.TakeStreamAppend(&a, &batch, &n.scratch)}
	}
}

func (n *testNode) deliverFrameResponses(frame *Frame) {
	for _, index := range n.table.DeliverResponses(frame, n.group.now) {
		entry := &frame.Entries[index]
		for i := range frame.Accepted {
			if frame.Accepted[i].Contains(index) {
				n.replica.HandleStreamAcknowledgement(&entry.Append, i)
			}
		}
		if frame.HasNewSync {
			n.replica.MarkStreamSynced(entry.Token)
		}
		n.isDirty = true
	}
}

func (n *testNode) addDelivery(to *testNode, kind consensus.MessageKind, deliver func()) {
	n.group.inTransit = append(n.group.inTransit, delivery{n, to, kind, deliver})
}

func (n *testNode) sendFrame(frame stream.ClosedFrame[Entry]) {
	frame.SentAt = n.group.now
	n.addDelivery(n, 0, func() { n.table.Sender.Window.RecordSync(frame.SentFrame) })
	body := bytes.Clone(frame.Body)
	for followerIndex, nodeID := range frame.Nodes {
		if nodeID == 0 {
			break
		}
		follower := n.group.nodes[nodeID-1]
		n.addDelivery(follower, consensus.MessageAppend, func() {
			response := &stream.Message{FrameID: frame.ID, FollowerIndex: followerIndex, Body: follower.acceptFrame(n, body, followerIndex)}
			follower.addDelivery(n, consensus.MessageAppendResponse, func() {
				n.table.Sender.Window.RecordAcknowledgement(nodeID, response)
			})
		})
	}
}

func (n *testNode) acceptFrame(from *testNode, body []byte, followerIndex int) (accepted stream.AcceptedSet) {
	var decoder stream.Decoder
	appends, err := decoder.DecodeFrame(body)
	if err != nil {
		n.group.t.Fatal(err)
	}
	for i := range appends {
		a, batch := &appends[i].Append, decoder.GetBatch(&appends[i])
		_, isAccepted := n.table.AcceptAppend(n.getLog(), a, &batch, followerIndex)
		if !isAccepted && !n.isDirty {
			_, isAccepted = n.replica.AcceptStreamAppend(a, &batch, followerIndex, &n.scratch)
			n.isDirty = isAccepted && n.table.OpenLog(testRangeID, n) == nil
		}
		if isAccepted {
			accepted = accepted.Add(i)
			continue
		}
		envelope := replica.Envelope{RangeID: testRangeID, ReplicatedIndex: a.ReplicatedIndex, Message: new(consensus.Message)}
		a.FillMessage(envelope.Message, followerIndex)
		n.replica.HandleMessage(from.id, &envelope)
	}
	return accepted
}

func (n *testNode) Send(to keyspace.NodeID, envelope replica.Envelope, _ bool) {
	n.table.Sender.CloseFrameOf(n.lastFrame)
	envelope.Message = new(*envelope.Message)
	envelope.Message.Entries = slices.Clone(envelope.Message.Entries)
	receiver := n.group.nodes[to-1]
	n.addDelivery(receiver, envelope.Message.Kind, func() {
		if !receiver.table.HandleMessage(receiver.getLog(), n.id, &envelope) {
			receiver.replica.HandleMessage(n.id, &envelope)
		}
	})
}

func (n *testNode) SendHeartbeat(to keyspace.NodeID, envelope *replica.Envelope) {
	n.Send(to, *envelope, false)
}

func (n *testNode) AwaitSync(token replica.SyncToken) {
	n.addDelivery(n, 0, func() { n.replica.MarkSynced(token) })
}

func (n *testNode) CompleteCall(call *kv.Call, response kv.Response) {
	if call.Response.Status != statusPending {
		panic(fmt.Sprintf("the call on key %q completed twice", call.Key))
	}
	call.Response = response
}

func (n *testNode) AcknowledgePuts(_ keyspace.RangeID, puts replica.Puts) {
	for _, tag := range puts.Tags {
		n.CompleteCall(n.group.calls[tag], kv.Response{})
	}
}

func (n *testNode) StartRead(call *kv.Call, view replica.View) {
	view.Release()
	n.CompleteCall(call, kv.Response{Status: kv.StatusNotFound})
}

func (n *testNode) AreHealthy(members []keyspace.Replica) bool {
	return !slices.ContainsFunc(members, func(member keyspace.Replica) bool { return !n.IsAlive(member.NodeID) })
}

func (n *testNode) RecordOpenedLog(firstIndex keyspace.LogIndex) stream.FrameNumber {
	n.firstPinnedIndex = firstIndex
	return n.lastFrame
}

func (n *testNode) AdvanceStamp(minimum kv.DeduplicationTime) kv.DeduplicationTime {
	return max(minimum, kv.NewDeduplicationTime(n.group.now))
}

func (n *testNode) AcknowledgePut(write replica.PendingWrite) {
	n.CompleteCall(n.group.calls[write.Tag], kv.Response{})
}
func (n *testNode) DetachPut(write replica.PendingWrite, _ []byte) *kv.Call {
	return n.group.calls[write.Tag]
}
func (n *testNode) RecordMergedLog(_ int, lastFrame stream.FrameNumber) { n.lastFrame = lastFrame }
func (n *testNode) EndSteadyState()                                     { n.table.CloseLog(n.getLog(), CauseTask) }
func (n *testNode) GetReplica() *replica.Replica                        { return &n.replica }
func (n *testNode) CanOpenSteadyLog() bool                              { return !n.isDirty }
func (n *testNode) IsAlive(nodeID keyspace.NodeID) bool                 { return nodeID != n.group.downNodeID }
func (n *testNode) IsNodeHealthy(nodeID keyspace.NodeID) bool           { return n.IsAlive(nodeID) }
func (n *testNode) GetTime() time.Time                                  { return n.group.now }
func (n *testNode) ScheduleProcessing()                                 { n.isDirty = true }
func (n *testNode) ScheduleTicks()                                      { n.isTicking = true }
func (n *testNode) ContinueTicks()                                      { n.isTicking = true }
func (*testNode) GetHeadroom(keyspace.NodeID) replica.Headroom          { return replica.HeadroomNormal }
func (*testNode) GetAcceptedLossTime() time.Time                        { return time.Time{} }
func (*testNode) GetJitter(time.Duration) time.Duration                 { return 0 }
func (*testNode) GetSyncLatency(keyspace.NodeID) time.Duration          { return 0 }
func (*testNode) GetRequiredVoterCount() int                            { return 3 }
func (*testNode) IsBootWitnessed([]keyspace.Replica) bool               { return true }
func (*testNode) IsConfirmed([]keyspace.NodeID) bool                    { return true }
func (*testNode) MayHaveStaleRecord() bool                              { return false }
func (*testNode) HasNarrowLink(keyspace.NodeID) bool                    { return false }
func (*testNode) HasLatchCapacity(bool) bool                            { return true }
func (*testNode) HasRangeSpace() bool                                   { return true }
func (*testNode) IsDegraded() bool                                      { return false }
func (*testNode) CanCampaign() bool                                     { return true }
func (n *testNode) AdmitProposal(int64) bool                            { return !n.group.isDiskFull }
func (*testNode) AdmitAppend(int64) bool                                { return true }
func (n *testNode) AdmitBacklog(_ keyspace.NodeID, _ int64, canWait bool) bool {
	return !canWait || !n.group.isBacklogRefused
}

func (n *testNode) CreditBacklog(byteCount int64) { n.group.backlogCredit += byteCount }

func (*testNode) Persist(consensus.HardState, []consensus.Entry) {}
func (*testNode) AddLatchCount(int, bool)                        {}
func (*testNode) AddMemtableBytes(int64)                         {}
func (*testNode) NotifyChange()                                  {}
func (*testNode) PrefetchMerge(bool)                             {}
