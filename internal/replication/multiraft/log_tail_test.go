package multiraft

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

// recoverTail replays walRecords, which are indexed by sequence, and returns the terms of the checkpoint's tail.
func recoverTail(t *testing.T, record replicarecord.Raft, walRecords [][]byte) (terms []keyspace.Term, err error) {
	change := replicarecord.NewChange(replicarecord.RaftPrefix, testRangeID, record)
	recovered, err := loadCheckpoints(map[string][]byte{change.Key: change.Value})
	testcheck.RequireNoError(t, err)
	for sequence, walRecord := range walRecords {
		testcheck.RequireNoError(t, recovered.replayRecord(wal.Sequence(sequence), walRecord))
	}
	for _, entry := range recovered.replicas[testRangeID].checkpoint.Entries {
		terms = append(terms, entry.Term)
	}
	return terms, recovered.replicas[testRangeID].tail.checkComplete()
}

func TestTailIsRecoveredAfterAnyAppendsAndConflicts(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		record, walRecords := replicarecord.Raft{ReplicaID: 2, Applied: consensus.Position{Index: 10}}, [][]byte{nil}
		var locator tailLocator
		var expected []keyspace.Term
		for term := keyspace.Term(1); term < 20; term++ {
			expected = expected[:min(len(expected), random.IntN(8))]
			firstIndex := record.Applied.Index + keyspace.LogIndex(len(expected)) + 1
			record.Sequence = wal.Sequence(len(walRecords))
			walRecords = append(walRecords, encodeUpdate(2, term, firstIndex, firstIndex+1, firstIndex+2))
			locator.addMark(tailMark{firstIndex, record.Sequence}, record.Applied.Index)
			expected = append(expected, term, term, term)

			appliedCount := random.IntN(len(expected))
			record.Applied.Index, expected = record.Applied.Index+keyspace.LogIndex(appliedCount), expected[appliedCount:]
			record.TailSequence, record.TailLength = locator.findStart(record.Applied.Index), uint32(len(expected))
			if actual, err := recoverTail(t, record, walRecords); err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("seed %d recovered terms %v with error %v, expected %v", seed, actual, err, expected)
			}
		}
		if _, err := recoverTail(t, record, nil); !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("recovery without the WAL returned %v, expected ErrCorrupt", err)
		}
	}
}

func FuzzReplayTail(f *testing.F) {
	f.Add(append(encodeUpdate(2, 6, 9, 10, 11, 12), encodeUpdate(2, 7, 12)...))
	f.Fuzz(func(t *testing.T, record []byte) {
		recovered := newTestRecovery(t)
		target := recovered.replicas[testRangeID]
		target.tail.sequence, target.tail.endIndex = 4, 12
		if recovered.replayRecord(4, record) != nil || target.tail.checkComplete() != nil {
			return
		}
		if entries := target.checkpoint.Entries; len(entries) != 2 || entries[0].Index != 11 {
			t.Fatalf("a complete tail has entries %+v, expected indexes 11 and 12", entries)
		}
	})
}
