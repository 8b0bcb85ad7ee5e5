package consensus

import (
	"bytes"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// cores lists the implementations of Group. Every test uses only the interface and runs on all of them.
var cores = []struct {
	name     string
	newGroup func(Config) Group
}{{"core", newCore}, {"etcd", newEtcdGroup}}

func newCore(config Config) Group {
	core := new(Core)
	core.Reset(config)
	return core
}

func runOnAllCores(t *testing.T, test func(t *testing.T, newGroup func(Config) Group)) {
	for _, core := range cores {
		t.Run(core.name, func(t *testing.T) { test(t, core.newGroup) })
	}
}

var initialPosition = Position{Index: 5, Term: 2}

// testReplica plays the owner of a Group.
type testReplica struct {
	id      keyspace.ReplicaID
	group   Group
	members []keyspace.Replica
	applied Position
	// disk is what a restart recovers.
	disk     Config
	unsynced []Output
	// minReadIndexes holds, for each open read round, the highest commit index in the cluster when it began.
	minReadIndexes map[uint64]keyspace.LogIndex
	reads          []ReadState
	ledTerm        keyspace.Term
}

type testSnapshot struct {
	from, to keyspace.ReplicaID
	term     keyspace.Term
	position Position
	members  []keyspace.Replica
}

// testCluster holds one range's replicas and the messages between them, and checks Raft's safety properties after every call.
type testCluster struct {
	t         testing.TB
	newGroup  func(Config) Group
	replicas  []*testReplica
	messages  []Message
	snapshots []testSnapshot

	leaders        map[keyspace.Term]keyspace.ReplicaID
	committed      []Entry
	configurations [][]keyspace.Replica
	maxCommit      keyspace.LogIndex
	lastRound      uint64
	traceChecksum  uint32
}

func listVoterMembers(count int) []keyspace.Replica {
	members := make([]keyspace.Replica, count)
	for i := range members {
		members[i].ID = keyspace.ReplicaID(i + 1)
	}
	return members
}

func newTestCluster(t testing.TB, newGroup func(Config) Group, voterCount int) *testCluster {
	members := listVoterMembers(voterCount)
	c := &testCluster{t: t, newGroup: newGroup, leaders: map[keyspace.Term]keyspace.ReplicaID{}, configurations: [][]keyspace.Replica{members}}
	for range members {
		c.addReplica(Config{Members: members, Applied: initialPosition})
	}
	return c
}

func (c *testCluster) addReplica(disk Config) *testReplica {
	disk.ID = keyspace.ReplicaID(len(c.replicas) + 1)
	r := &testReplica{id: disk.ID, disk: disk}
	c.replicas = append(c.replicas, r)
	c.restartReplica(r)
	return r
}

func (c *testCluster) getReplica(id keyspace.ReplicaID) *testReplica { return c.replicas[id-1] }

func (c *testCluster) restartReplica(r *testReplica) {
	*r = testReplica{
		id: r.id, group: c.newGroup(r.disk), members: r.disk.Members, applied: r.disk.Applied, disk: r.disk, minReadIndexes: map[uint64]keyspace.LogIndex{},
	}
}

func (c *testCluster) sendMessages(messages []Message) {
	for i := range messages {
		encoded := AppendMessage(nil, &messages[i])
		c.traceChecksum = codec.ExtendChecksum(c.traceChecksum, encoded)
		var decoded Message
		reader := codec.NewReader(encoded)
		if ReadMessage(&reader, &decoded); reader.GetError() != nil || reader.HasMore() {
			c.t.Fatalf("message %+v does not decode", messages[i])
		}
		c.messages = append(c.messages, decoded)
	}
}

func (c *testCluster) takeOutput(r *testReplica) {
	var output Output
	r.group.TakeOutput(&output)
	for _, packed := range output.PackedAppends {
		c.sendMessages([]Message{*r.group.(*Core).UnpackAppend(packed, new(UnpackingScratch))})
	}
	c.sendMessages(output.Messages)
	if output.MustPersist || len(output.SyncedMessages) > 0 || output.SyncToken != 0 {
		output.Entries = slices.Clone(output.Entries)
		r.unsynced = append(r.unsynced, output)
	}
	status := r.group.GetStatus()
	c.maxCommit = max(c.maxCommit, status.Commit)
	if status.Role == RoleLeader && r.ledTerm != status.Term {
		if previous := c.leaders[status.Term]; previous != 0 {
			c.t.Fatalf("replica %d won term %d, which replica %d had won", r.id, status.Term, previous)
		}
		c.leaders[status.Term], r.ledTerm = r.id, status.Term
	}
	for _, read := range output.Reads {
		if minIndex, isOpen := r.minReadIndexes[read.Round]; !isOpen || read.Index < minIndex {
			c.t.Fatalf("replica %d confirmed read %+v (open: %t), but index %d was committed before it", r.id, read, isOpen, minIndex)
		}
		delete(r.minReadIndexes, read.Round)
		r.reads = append(r.reads, read)
	}
	for _, to := range output.SnapshotTargets {
		c.snapshots = append(c.snapshots, testSnapshot{from: r.id, to: to, term: status.Term, position: r.applied, members: r.members})
	}
}

func (c *testCluster) syncOldestWrite(r *testReplica) {
	output := r.unsynced[0]
	r.unsynced = r.unsynced[1:]
	if output.MustPersist {
		r.disk.HardState = output.HardState
		for _, entry := range output.Entries {
			r.disk.Entries = append(r.disk.Entries[:entry.Index-r.disk.Applied.Index-1], entry)
		}
	}
	c.sendMessages(output.SyncedMessages)
	if output.SyncToken != 0 {
		r.group.MarkSynced(output.SyncToken)
	}
}

// writeCheckpoint supersedes the unsynced writes, whose messages are still sent later.
func (c *testCluster) writeCheckpoint(r *testReplica) {
	r.disk = Config{ID: r.id, Members: r.members, Applied: r.applied}
	r.disk.HardState, r.disk.Entries = r.group.GetPersisted(r.applied.Index)
	for i := range r.unsynced {
		r.unsynced[i].MustPersist = false
	}
}

func (c *testCluster) isDurableOnQuorum(entry Entry, members []keyspace.Replica) bool {
	descriptor := keyspace.Descriptor{Replicas: members}
	return descriptor.HasQuorum(func(member keyspace.Replica) bool {
		disk := c.getReplica(member.ID).disk
		return disk.Applied.Index >= entry.Index || slices.ContainsFunc(disk.Entries, func(e Entry) bool { return e.Index == entry.Index && e.Term == entry.Term })
	})
}

func (c *testCluster) applyNextEntry(r *testReplica) bool {
	entry, isCommitted := r.group.GetNextCommitted()
	if !isCommitted {
		return false
	}
	if entry.Index != r.applied.Index+1 {
		c.t.Fatalf("replica %d is given entry %d after entry %d", r.id, entry.Index, r.applied.Index)
	}
	var members []keyspace.Replica
	if entry.IsMembershipChange {
		if err := codec.Unmarshal(entry.Data, &members); err != nil {
			c.t.Fatal(err)
		}
		r.members = members
	}
	if offset := int(entry.Index - initialPosition.Index - 1); offset < len(c.committed) {
		if first := c.committed[offset]; first.Term != entry.Term || first.IsMembershipChange != entry.IsMembershipChange || !bytes.Equal(first.Data, entry.Data) {
			c.t.Fatalf("replica %d applies %+v, but another applied %+v", r.id, entry, first)
		}
	} else {
		// A leader may commit an entry before it applies the membership change that precedes it.
		recent := c.configurations[max(0, len(c.configurations)-2):]
		if !slices.ContainsFunc(recent, func(members []keyspace.Replica) bool { return c.isDurableOnQuorum(entry, members) }) {
			c.t.Fatalf("replica %d applies %+v, which no quorum of %v has synced", r.id, entry, recent)
		}
		c.committed = append(c.committed, entry)
		if members != nil {
			c.configurations = append(c.configurations, members)
		}
	}
	r.applied = Position{Index: entry.Index, Term: entry.Term}
	r.group.MarkApplied(members)
	return true
}

// installSnapshot replaces the receiver's Group by the rules in the documentation of Group.
func (c *testCluster) installSnapshot(snapshot testSnapshot) {
	r := c.getReplica(snapshot.to)
	c.takeOutput(r)
	if snapshot.position.Index <= r.group.GetStatus().Commit {
		return
	}
	state, entries := r.group.GetPersisted(snapshot.position.Index)
	if term, _ := r.group.GetTerm(snapshot.position.Index); term != snapshot.position.Term {
		entries = nil
	}
	r.disk = Config{ID: r.id, Members: snapshot.members, Applied: snapshot.position, HardState: state, Entries: entries}
	c.restartReplica(r)
}

func (c *testCluster) finishSnapshot(index int, isInstalled, isReportedAsSuccess bool) {
	snapshot := c.snapshots[index]
	c.snapshots = slices.Delete(c.snapshots, index, index+1)
	if isInstalled {
		c.installSnapshot(snapshot)
	}
	if sender := c.getReplica(snapshot.from); sender.group.GetStatus().Term == snapshot.term {
		sender.group.ReportSnapshot(snapshot.to, isReportedAsSuccess)
	}
}

func (c *testCluster) requestRead(r *testReplica) {
	c.lastRound++
	r.minReadIndexes[c.lastRound] = c.maxCommit
	r.group.RequestRead(c.lastRound)
}

func (c *testCluster) proposeMembers(r *testReplica, target []keyspace.Replica) bool {
	_, isProposed := r.group.ProposeMembership(target, codec.Marshal(target))
	return isProposed
}

// runUntilIdle syncs, applies and delivers until nothing is left. It drops the messages and fails the snapshots from or to isolatedIDs.
func (c *testCluster) runUntilIdle(isolatedIDs ...keyspace.ReplicaID) {
	isIsolated := func(from, to keyspace.ReplicaID) bool {
		return slices.Contains(isolatedIDs, from) || slices.Contains(isolatedIDs, to)
	}
	for range 1000 {
		isIdle := true
		for _, r := range c.replicas {
			for c.takeOutput(r); len(r.unsynced) > 0; isIdle = false {
				c.syncOldestWrite(r)
			}
			for c.applyNextEntry(r) {
				isIdle = false
			}
		}
		for ; len(c.snapshots) > 0; isIdle = false {
			isReachable := !isIsolated(c.snapshots[0].from, c.snapshots[0].to)
			c.finishSnapshot(0, isReachable, isReachable)
		}
		if isIdle && len(c.messages) == 0 {
			return
		}
		for _, message := range c.takeMessages() {
			if !isIsolated(message.From, message.To) {
				c.getReplica(message.To).group.Step(&message)
			}
		}
	}
	c.t.Fatal("the replicas never stop exchanging messages")
}

func (c *testCluster) takeMessages() []Message {
	messages := c.messages
	c.messages = nil
	return messages
}

func (c *testCluster) electLeader(id keyspace.ReplicaID, isolatedIDs ...keyspace.ReplicaID) *testReplica {
	c.t.Helper()
	for _, r := range c.replicas {
		r.group.ForgetLeader()
	}
	leader := c.getReplica(id)
	leader.group.Campaign()
	c.runUntilIdle(isolatedIDs...)
	if status := leader.group.GetStatus(); status.Role != RoleLeader {
		c.t.Fatalf("replica %d did not win its election: %+v", id, status)
	}
	return leader
}
