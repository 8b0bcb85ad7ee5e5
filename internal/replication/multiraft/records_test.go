package multiraft

import (
	"errors"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

const testRangeID keyspace.RangeID = 7

func encodeUpdate(replicaID keyspace.ReplicaID, term keyspace.Term, indexes ...keyspace.LogIndex) []byte {
	update := replicarecord.LogUpdate{RangeID: testRangeID, ReplicaID: replicaID, HardState: consensus.HardState{Term: term, Vote: 3}}
	for _, index := range indexes {
		update.Entries = append(update.Entries, consensus.Entry{Index: index, Term: term, Data: []byte{byte(index)}})
	}
	return replicarecord.AppendLogUpdate(nil, update)
}

// newTestRecovery holds replica 2 at applied index 10, with a checkpoint that includes WAL record 5.
func newTestRecovery(t *testing.T) *recovery {
	saved := &replica.Checkpoint{RangeID: testRangeID, ReplicaID: 2, Applied: replica.InitialPosition}
	records := map[string][]byte{}
	for _, change := range append(replicarecord.ListInitialChanges(saved), replicarecord.NewChange(replicarecord.RaftPrefix, testRangeID, replicarecord.NewRaft(saved, 5)),
		replicarecord.NewChange(replicarecord.StatePrefix, testRangeID, rangestate.NewState(keyspace.Descriptor{ID: testRangeID})), replicarecord.NewChange(replicarecord.TombstonePrefix, testRangeID, 2)) {
		records[change.Key] = change.Value
	}
	recovered, err := loadCheckpoints(records)
	if err != nil {
		t.Fatal(err)
	}
	return recovered
}

func (r *recovery) replayRecord(sequence wal.Sequence, record []byte) error {
	replay := newParallelReplay(sched.NewReal(), r, 2)
	if err := replay.addRecord(sequence, record); err != nil {
		return err
	}
	return replay.finishReplay()
}

func TestReplaySkipsSupersededRecordsAndReplacesConflicts(t *testing.T) {
	recovered := newTestRecovery(t)
	records := [][]byte{5: encodeUpdate(2, 6, 9, 10), encodeUpdate(1, 9, 40), encodeUpdate(2, 6, 11, 12, 13), encodeUpdate(2, 7, 12)}
	for sequence, record := range records {
		if err := recovered.replayRecord(wal.Sequence(sequence), record); err != nil {
			t.Fatal(err)
		}
	}
	actual := recovered.replicas[testRangeID]
	expected := []consensus.Entry{{Index: 11, Term: 6, Data: []byte{11}}, {Index: 12, Term: 7, Data: []byte{12}}}
	if !reflect.DeepEqual(actual.checkpoint.Entries, expected) || actual.checkpoint.HardState.Term != 7 || actual.oldestSequence != 7 {
		t.Fatalf("got %+v, expected entries %+v from sequence 7 on", actual, expected)
	}
}

func TestReplayRefusesAGapInTheLog(t *testing.T) {
	if err := newTestRecovery(t).replayRecord(6, encodeUpdate(2, 6, 12)); !errors.Is(err, codec.ErrCorrupt) {
		t.Fatalf("got %v, expected ErrCorrupt", err)
	}
}

func TestReplayKeepsTheVoteOfAReplicaWithoutData(t *testing.T) {
	recovered, _ := loadCheckpoints(nil)
	if err := recovered.replayRecord(1, encodeUpdate(4, 6)); err != nil {
		t.Fatal(err)
	}
	if saved := recovered.replicas[testRangeID].checkpoint; saved.ReplicaID != 4 || saved.HardState.Vote != 3 || saved.State != nil {
		t.Fatalf("got %+v, expected replica 4 without data and with a vote for replica 3", saved)
	}
}

func FuzzReplayRecord(f *testing.F) {
	f.Add(encodeUpdate(2, 6, 11, 12))
	f.Fuzz(func(t *testing.T, record []byte) {
		if err := newTestRecovery(t).replayRecord(6, record); err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("error %v does not wrap ErrCorrupt", err)
		}
	})
}

func FuzzLoadCheckpoint(f *testing.F) {
	saved := &replica.Checkpoint{
		RangeID: testRangeID, ReplicaID: 2, Applied: replica.InitialPosition, State: newFuzzState(), Entries: []consensus.Entry{{Index: 11, Term: 6, Data: []byte("x")}},
	}
	hot := replicarecord.Hot{References: []engine.Reference{{File: 1, Generation: 1, Span: keyspace.UserSpan}}}
	for _, change := range append(replicarecord.ListInitialChanges(saved), replicarecord.NewChange(replicarecord.HotPrefix, testRangeID, hot), replicarecord.NewChange(replicarecord.TombstonePrefix, testRangeID, 2)) {
		f.Add(change.Key, change.Value)
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		// A node retires only for ErrCorrupt; any other error would fail each of its restarts.
		if _, err := loadCheckpoints(map[string][]byte{key: value}); err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("error %v does not wrap ErrCorrupt", err)
		}
	})
}

func newFuzzState() *rangestate.State {
	state := rangestate.NewState(keyspace.Descriptor{ID: testRangeID, Span: keyspace.UserSpan, Replicas: []keyspace.Replica{{ID: 2, NodeID: 3}}})
	state.OpenGeneration, state.Pending = 2, []rangestate.Pair{{Generation: 1, Span: keyspace.UserSpan}}
	state.Manifest = state.Manifest.AddRun(manifest.Run{{Span: keyspace.Span{Start: "a", End: "b"}, Bytes: 1}})
	return state
}

// A snapshot that is older than its receiver's membership could replay a merge whose other half the node never had.
func FuzzValidateOffer(f *testing.F) {
	for _, receiverID := range []keyspace.ReplicaID{2, 3} {
		f.Add(codec.Marshal(raftSnapshotOffer{To: receiverID, State: newFuzzState(), Deduplication: new(rangestate.Deduplicator).AppendEncoded(nil)}))
	}
	m := &Manager{Options: Options{NodeID: 3}}
	f.Fuzz(func(t *testing.T, data []byte) {
		var offer raftSnapshotOffer
		if codec.Unmarshal(data, &offer) != nil || m.validateOffer(&offer) != nil {
			return
		}
		if _, isMember := offer.State.Descriptor.FindReplica(offer.To); !isMember {
			t.Fatalf("replica %d accepted a snapshot with members %v", offer.To, offer.State.Descriptor.Replicas)
		}
	})
}
