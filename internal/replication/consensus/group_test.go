package consensus

import (
	"runtime"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func runOnCluster(t *testing.T, voterCount int, test func(t *testing.T, c *testCluster)) {
	runOnAllCores(t, func(t *testing.T, newGroup func(Config) Group) { test(t, newTestCluster(t, newGroup, voterCount)) })
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

// deliverMessages steps the queued messages and takes the outputs, without syncing.
func (c *testCluster) deliverMessages() {
	for _, message := range c.takeMessages() {
		c.getReplica(message.To).group.Step(&message)
	}
	for _, r := range c.replicas {
		c.takeOutput(r)
	}
}

func TestCommitWaitsForSyncsOfMajority(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.electLeader(1)
		position, _ := leader.group.Propose([]byte("value"))
		c.deliverMessages()
		requireEqual(t, "append count before the leader's sync", len(c.messages), 2)
		c.deliverMessages()
		c.syncOldestWrite(c.getReplica(2))
		c.deliverMessages()
		requireEqual(t, "commit index with one sync", leader.group.GetStatus().Commit, position.Index-1)
		c.syncOldestWrite(leader)
		c.deliverMessages()
		requireEqual(t, "commit index with two syncs", leader.group.GetStatus().Commit, position.Index)
		requireEqual(t, "count of messages that announce the commit", len(c.messages), 0)
	})
}

func TestVoteRequestsWaitForSync(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		candidate := c.getReplica(1)
		candidate.group.Campaign()
		for range 3 {
			c.deliverMessages()
		}
		requireEqual(t, "term", candidate.group.GetStatus().Term, initialPosition.Term+1)
		requireEqual(t, "message count before the sync", len(c.messages), 0)
		c.syncOldestWrite(candidate)
		requireEqual(t, "message count after the sync", len(c.messages), 2)
	})
}

func TestKnownLeaderBlocksElection(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		term := c.electLeader(1).group.GetStatus().Term
		c.getReplica(2).group.Campaign()
		c.runUntilIdle()
		requireEqual(t, "term of the candidate", c.getReplica(2).group.GetStatus().Term, term)
		requireEqual(t, "term after ForgetLeader", c.electLeader(2).group.GetStatus().Term, term+1)
	})
}

func TestSoleVoterReadWaitsForCommitInOwnTerm(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, c *testCluster) {
		r := c.electLeader(1)
		position, _ := r.group.Propose([]byte("value"))
		c.runUntilIdle()
		c.restartReplica(r)
		r.group.Campaign()
		c.takeOutput(r)
		c.syncOldestWrite(r)
		requireEqual(t, "role", r.group.GetStatus().Role, RoleLeader)
		c.requestRead(r)
		c.takeOutput(r)
		requireEqual(t, "read count before the commit", len(r.reads), 0)
		c.runUntilIdle()
		requireEqual(t, "read", r.reads[0], ReadState{Round: c.lastRound, Index: position.Index + 1})
	})
}

func TestDelayedHeartbeatResponseConfirmsNoLaterRead(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		deposed := c.electLeader(1)
		c.requestRead(deposed)
		c.deliverMessages()
		c.deliverMessages()
		delayed := c.takeMessages()
		c.electLeader(2, 1)
		c.requestRead(deposed)
		for i := range delayed {
			deposed.group.Step(&delayed[i])
		}
		c.runUntilIdle(1)
		requireEqual(t, "confirmed read count", len(deposed.reads), 1)
	})
}

func TestTransferWaitsForWholeLog(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.electLeader(1)
		position, _ := leader.group.Propose([]byte("value"))
		c.runUntilIdle(3)
		leader.group.TransferLeadership(3)
		_, isProposed := leader.group.Propose([]byte("refused"))
		requireEqual(t, "IsTransferring", leader.group.GetStatus().IsTransferring, true)
		requireEqual(t, "isProposed", isProposed, false)
		c.runUntilIdle()
		requireEqual(t, "leader", leader.group.GetStatus().Leader, 3)
		requireEqual(t, "applied index of the new leader", c.getReplica(3).applied.Index, position.Index+1)
	})
}

func TestMembershipChangesAreSerialAndJoint(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.electLeader(1)
		c.addReplica(Config{})
		listMembers := func(first, fourth keyspace.Role) []keyspace.Replica {
			return []keyspace.Replica{{ID: 1, Role: first}, {ID: 2}, {ID: 3}, {ID: 4, Role: fourth}}
		}
		requireEqual(t, "adding a voter directly", c.proposeMembers(leader, listVoterMembers(4)), false)
		for _, target := range [][]keyspace.Replica{
			listMembers(keyspace.RoleVoter, keyspace.RoleLearner),
			listMembers(keyspace.RoleOutgoing, keyspace.RoleIncoming),
			listMembers(keyspace.RoleLearner, keyspace.RoleVoter),
		} {
			requireEqual(t, "first proposal", c.proposeMembers(leader, target), true)
			requireEqual(t, "concurrent proposal", c.proposeMembers(leader, target), false)
			c.runUntilIdle()
			for _, r := range c.replicas {
				requireEqual(t, "whether the members are applied", slices.Equal(r.members, target), true)
			}
		}
		requireEqual(t, "role of the demoted leader", leader.group.GetStatus().Role, RoleFollower)
		c.electLeader(4, 1, 2)
	})
}

func TestPreVoteSpreadsCommittedMembershipChange(t *testing.T) {
	runOnCluster(t, 2, func(t *testing.T, c *testCluster) {
		leader, successor := c.electLeader(1), c.getReplica(2)
		c.proposeMembers(leader, []keyspace.Replica{{ID: 1, Role: keyspace.RoleOutgoing}, {ID: 2}})
		c.runUntilIdle()
		c.proposeMembers(leader, []keyspace.Replica{{ID: 1, Role: keyspace.RoleLearner}, {ID: 2}})
		c.deliverMessages()
		c.deliverMessages()
		leader.group.Propose([]byte("makes the demoted leader's log the longer one"))
		c.syncOldestWrite(successor)
		c.deliverMessages()
		c.runUntilIdle(2)
		requireEqual(t, "whether the successor is in the joint configuration", isJoint(successor.members), true)
		successor.group.Campaign()
		c.runUntilIdle()
		c.electLeader(2)
	})
}

func TestSnapshotTargetIsNamedOncePerReport(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.electLeader(1, 3)
		leader.group.CompactLog(leader.applied.Index)
		exchangeHeartbeats := func() {
			leader.group.SendHeartbeats()
			for range 4 {
				c.deliverMessages()
			}
		}
		exchangeHeartbeats()
		exchangeHeartbeats()
		requireEqual(t, "snapshot count", len(c.snapshots), 1)
		c.finishSnapshot(0, false, false)
		exchangeHeartbeats()
		requireEqual(t, "snapshot count after a failure", len(c.snapshots), 1)

		// A member that gets its data by a split makes the transfer fail, and needs no other.
		c.finishSnapshot(0, true, false)
		exchangeHeartbeats()
		requireEqual(t, "snapshot count once the member has data", len(c.snapshots), 0)
		c.runUntilIdle()
		requireEqual(t, "match index", leader.group.GetProgress(3).Match, leader.applied.Index)
	})
}

func TestGetPersistedExcludesEntriesAfterLastOutput(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		r := c.electLeader(1)
		position, _ := r.group.Propose([]byte("old"))
		c.runUntilIdle(1)
		r.group.Step(&Message{
			Kind: MessageAppend, From: 2, To: 1, Term: position.Term + 1, Index: position.Index - 1, LogTerm: position.Term,
			Entries: []Entry{{Index: position.Index, Term: position.Term + 1, Data: []byte("newer")}},
		})
		state, entries := r.group.GetPersisted(r.applied.Index)
		requireEqual(t, "term before TakeOutput", state.Term, position.Term)
		requireEqual(t, "data before TakeOutput", string(entries[0].Data), "old")
		c.takeOutput(r)
		_, entries = r.group.GetPersisted(r.applied.Index)
		requireEqual(t, "data after TakeOutput", string(entries[0].Data), "newer")
		if core, isCore := r.group.(*Core); isCore {
			requireEqual(t, "the log's data bytes", core.log.dataBytes, int64(len("newer")))
		}
	})
}

func TestUnusableMessagesAreIgnored(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		term := c.electLeader(1).group.GetStatus().Term
		for name, message := range map[string]Message{
			"wrong receiver":              {Kind: MessageHeartbeat, From: 1, To: 3, Term: term + 1},
			"no term":                     {Kind: MessageHeartbeat, From: 3, To: 2},
			"owner's kind":                {Kind: MessageNotLeader, From: 1, To: 2, Term: term + 1},
			"commit beyond the log":       {Kind: MessageHeartbeat, From: 1, To: 2, Term: term, Commit: 100},
			"entries after a gap":         {Kind: MessageAppend, From: 1, To: 2, Term: term, Index: 6, LogTerm: term, Entries: []Entry{{Index: 9, Term: term}}},
			"response from outside range": {Kind: MessageAppendResponse, From: 9, To: 2, Term: term + 1},
		} {
			group := c.getReplica(2).group
			expected := group.GetStatus()
			group.Step(&message)
			requireEqual(t, "status after a message with "+name, group.GetStatus(), expected)
		}
	})
}

func TestStatusAndProgressDoNotAllocate(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, c *testCluster) {
		group := c.electLeader(1).group
		requireEqual(t, "allocation count", testing.AllocsPerRun(10, func() { group.GetStatus(); group.GetProgress(2) }), 0)
	})
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestIdleGroupIsSmall(t *testing.T) {
	const rangeCount, maxGroupBytes = 300, 4096
	runOnAllCores(t, func(t *testing.T, newGroup func(Config) Group) {
		var groups []Group
		initialBytes := measureHeapBytes()
		for range rangeCount {
			c := newTestCluster(t, newGroup, 3)
			leader := c.electLeader(1)
			for range 10 {
				leader.group.Propose(make([]byte, 1000))
				c.runUntilIdle()
			}
			leader.group.SendHeartbeats()
			c.runUntilIdle()
			for _, r := range c.replicas {
				r.group.CompactLog(r.applied.Index)
				groups = append(groups, r.group)
			}
		}
		groupBytes := (measureHeapBytes() - initialBytes) / int64(len(groups))
		runtime.KeepAlive(groups)
		t.Logf("%d bytes per group", groupBytes)
		if groupBytes > maxGroupBytes {
			t.Errorf("an idle group holds %d bytes, expected at most %d", groupBytes, maxGroupBytes)
		}
	})
}
