package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// streamingGroup sends the leader's write batches in frames. Replicas a and b may stage them, and c never does.
type streamingGroup struct {
	*testGroup
	// responses holds, for each follower, the deliveries of its acknowledgements to the leader.
	responses [2][]func()
	// entries has the data of each streamed entry.
	entries    map[keyspace.LogIndex][]byte
	lastAppend stream.Append
}

func runStreamingGroup(t *testing.T, test func(*streamingGroup)) {
	t.Helper()
	runLedGroup(t, func(g *testGroup) {
		g.a.options.FrequentWriteCount, g.b.options.FrequentWriteCount = 1, 1
		test(&streamingGroup{testGroup: g, entries: map[keyspace.LogIndex][]byte{}})
	})
}

func (g *streamingGroup) finishEvents(h *fakeHost) {
	if scratch := (&Scratch{MayDeferApply: h != g.c}); h.FinishEvents(scratch) {
		h.Apply(scratch)
	}
}

// streamWrites proposes one entry and gives it to the followers. The leader gets no response yet.
func (g *streamingGroup) streamWrites(requests ...kv.Request) (calls []*kv.Call) {
	g.t.Helper()
	for _, request := range requests {
		calls = append(calls, &kv.Call{Request: request, Response: kv.Response{Status: statusPending}})
		g.a.HandleCall(calls[len(calls)-1])
	}
	var sent stream.Append
	var batch rangestate.WriteBatch
	if !g.a.PrepareStreamAppend(&sent, new(consensus.FollowerNodes)) {
		g.t.Fatalf("the leader did not stream the entry after index %d", g.a.persistedIndex)
	}
	var encoder stream.Encoder
	g.a.ParseOpenBatch(&batch)
	encoder.AddAppend(&sent, &batch)
	g.entries[sent.PreviousIndex+1] = bytes.Clone(g.a.writes.batch)
	token := g.a.TakeStreamAppend(&sent, &batch, &Scratch{MayDeferApply: true})
	g.a.MarkStreamSynced(token)
	g.lastAppend = sent
	var decoder stream.Decoder
	appends, err := decoder.ParseFrame(encoder.FinishFrame(nil))
	if err != nil {
		g.t.Fatal(err)
	}
	for index, h := range []*fakeHost{g.b, g.c} {
		if _, isAccepted := h.AcceptStreamAppend(&appends[0].Append, new(decoder.GetBatch(&appends[0])), index, &Scratch{MayDeferApply: h != g.c}); !isAccepted {
			g.t.Fatalf("replica %d refused the entry after index %d", h.id, sent.PreviousIndex)
		}
		g.finishEvents(h)
		g.responses[index] = append(g.responses[index], func() { g.a.HandleStreamAcknowledgement(&sent, index) })
	}
	return calls
}

func (g *streamingGroup) deliverResponses(followerIndexes ...int) {
	for _, index := range followerIndexes {
		for _, deliver := range g.responses[index] {
			deliver()
			g.finishEvents(g.a)
		}
		g.responses[index] = nil
	}
}

// stageWrites streams puts until the leader and follower b both have staged entries.
func (g *streamingGroup) stageWrites() {
	g.t.Helper()
	for range 3 {
		g.deliverResponses(0, 1)
		g.streamWrites(g.newPut("key", "old"))
	}
	if leaderCount, followerCount := g.a.Replica.group.CountStaged(), g.b.Replica.group.CountStaged(); leaderCount == 0 || followerCount == 0 {
		g.t.Fatalf("the leader has %d staged entries and the follower %d, expected some", leaderCount, followerCount)
	}
}

func (g *streamingGroup) startFeed() {
	g.a.proposeCommand(rangestate.Command{StartFeed: &rangestate.StartFeed{ID: 1, Span: keyspace.UserSpan}})
	g.broadcastCommit(g.a)
}

func (h *fakeHost) listMemtableEntries() (entries []string) {
	view := h.AcquireView()
	defer view.Release()
	for _, memtable := range view.Memtables {
		for iterator := memtable.NewIterator(keyspace.UserSpan, table.Forward); iterator.Next(); {
			key, value, isTombstone := iterator.GetEntry()
			entries = append(entries, fmt.Sprintf("%d %s=%s %t", memtable.GetGeneration(), key, value, isTombstone))
		}
	}
	for _, changes := range view.ListMemtableChanges() {
		for iterator := changes.NewChunkIterator(0); iterator.Next(); {
			lastSequence, chunk := engine.GetChunk(iterator)
			entries = append(entries, fmt.Sprintf("chunk %d %x", lastSequence, chunk))
		}
	}
	return entries
}

// requireEqualReplicas commits and applies all entries, and compares the replicas that stage with the one that does not.
func (g *streamingGroup) requireEqualReplicas() {
	g.t.Helper()
	g.deliverResponses(0, 1)
	g.broadcastCommit(g.a)
	for _, h := range []*fakeHost{g.a, g.b} {
		if actual, expected := h.listMemtableEntries(), g.c.listMemtableEntries(); !slices.Equal(actual, expected) {
			g.t.Fatalf("replica %d has the memtable entries %.40q, expected %.40q", h.id, actual, expected)
		}
		if !bytes.Equal(h.deduplicator.AppendEncoded(nil), g.c.deduplicator.AppendEncoded(nil)) || h.applied != g.c.applied || h.unappliedBytes != 0 {
			g.t.Fatalf("replica %d at %v with %d unapplied bytes differs from replica 3 at %v, or has other deduplication records", h.id, h.applied, h.unappliedBytes, g.c.applied)
		}
	}
}

func (g *streamingGroup) requireOriginalEntries(h *fakeHost) {
	g.t.Helper()
	lastIndex := h.GetRaftStatus().LastIndex
	_, entries := h.Replica.group.GetPersisted(0)
	for i, entry := range entries {
		expected, isStreamed := g.entries[entry.Index]
		if isStreamed && !bytes.Equal(entry.Data, expected) || entry.Term != h.term || entry.Index != lastIndex-keyspace.LogIndex(len(entries)-1-i) {
			g.t.Fatalf("replica %d with last index %d has the entry %v, expected the data %v", h.id, lastIndex, entry, expected)
		}
	}
}

func TestStagedEntriesHaveTheEffectOfOrdinaryOnes(t *testing.T) {
	stagedCount := 0
	for seed := range uint64(30) {
		runStreamingGroup(t, func(g *streamingGroup) {
			random := rand.New(rand.NewPCG(seed, 0))
			if seed%2 == 1 {
				g.startFeed()
			}
			var requests []kv.Request
			var calls []*kv.Call
			drawRequest := func() kv.Request {
				if len(requests) > 0 && random.IntN(40) == 0 {
					return requests[len(requests)-1-random.IntN(min(len(requests), 8))]
				}
				request := g.newPut(fmt.Sprint("key", random.IntN(200)), fmt.Sprint(g.writeCount)+strings.Repeat("v", random.IntN(1+int(seed)*28)))
				request.ID.Client, request.DeduplicationTime = random.Uint64N(3)+1, request.DeduplicationTime-kv.DeduplicationTime(random.IntN(200))
				if random.IntN(10) == 0 {
					request.Kind, request.Value = kv.KindDelete, nil
				}
				requests = append(requests, request)
				return request
			}
			for range 600 {
				g.now = g.now.Add(50 * time.Millisecond)
				batch := []kv.Request{drawRequest(), drawRequest(), drawRequest()}
				calls = append(calls, g.streamWrites(batch[:1+random.IntN(3)]...)...)
				stagedCount += min(g.a.Replica.group.CountStaged(), g.b.Replica.group.CountStaged(), 1)
				switch choice := random.IntN(100); {
				case choice < 60:
					g.deliverResponses(0, 1)
				case choice < 80:
					g.deliverResponses(random.IntN(2))
				case choice < 83:
					g.requireOriginalEntries(g.listHosts()[random.IntN(2)])
				case choice < 85:
					g.requireEqualReplicas()
				case choice < 86:
					g.a.proposeCommand(rangestate.Command{Seal: &rangestate.Seal{Generation: g.a.state.OpenGeneration}})
				}
			}
			g.requireEqualReplicas()
			for _, call := range calls {
				g.requireResponse(call, kv.StatusOK, "")
			}
		})
	}
	if stagedCount < 5000 {
		t.Errorf("both replicas staged %d of 18,000 entries, expected at least 5,000", stagedCount)
	}
}

func TestUncommittedStagedWriteIsInvisible(t *testing.T) {
	runStreamingGroup(t, func(g *streamingGroup) {
		g.stageWrites()
		g.deliverResponses(0, 1)
		g.streamWrites(g.newPut("key", "new"))
		for _, h := range []*fakeHost{g.a, g.b} {
			value, _ := h.searchMemtables([]byte("key"))
			if entries := h.listMemtableEntries(); string(value) != "old" || !reflect.DeepEqual(entries, []string{"1 key=old false"}) {
				t.Errorf("replica %d has the value %q and the entries %q, expected only the old value", h.id, value, entries)
			}
		}
	})
}

func TestStagedWriteSurvivesFlush(t *testing.T) {
	runStreamingGroup(t, func(g *streamingGroup) {
		g.stageWrites()
		g.streamWrites(g.newPut("key", "new"))
		for _, h := range g.listHosts() {
			capture := h.BeginFlush()
			if entries := capture.Checkpoint.Entries; len(entries) < 2 || !bytes.Equal(entries[len(entries)-1].Data, g.entries[h.persistedIndex]) {
				t.Fatalf("the capture of replica %d has the entries %v, expected the uncommitted ones", h.id, entries)
			}
			capture.View.Release()
			h.InstallHot(g.newHotTier(), 1)
		}
		g.requireEqualReplicas()
		g.requireResponse(g.a.submitRequest(newGet("key")), kv.StatusOK, "new")
	})
}

func TestSuccessorCommitsStagedWrites(t *testing.T) {
	runStreamingGroup(t, func(g *streamingGroup) {
		g.stageWrites()
		g.streamWrites(g.newPut("key", "new"))
		g.replaceLeader(g.a, g.b)
		g.requireResponse(g.b.submitRequest(newGet("key")), kv.StatusOK, "new")
	})
}

func TestDeposedLeaderDropsStagedWrite(t *testing.T) {
	runStreamingGroup(t, func(g *streamingGroup) {
		g.stageWrites()
		g.deliverResponses(0, 1)
		g.a.HandleCall(&kv.Call{Request: g.newPut("key", "lost"), Response: kv.Response{Status: statusPending}})
		var sent stream.Append
		var batch rangestate.WriteBatch
		if g.a.ParseOpenBatch(&batch); !g.a.PrepareStreamAppend(&sent, new(consensus.FollowerNodes)) {
			t.Fatal("the leader cannot stream its batch")
		}
		if g.a.TakeStreamAppend(&sent, &batch, &Scratch{}); g.a.Replica.group.CountStaged() != 1 {
			t.Fatalf("the leader has %d staged entries, expected 1", g.a.Replica.group.CountStaged())
		}
		g.replaceLeader(g.a, g.b)
		if value, _ := g.a.searchMemtables([]byte("key")); string(value) != "old" || g.a.applied != g.b.applied {
			t.Errorf("the former leader has the value %q at %v, expected the old one at %v", value, g.a.applied, g.b.applied)
		}
	})
}

// Such a write follows a split that its leader had not applied yet.
func TestWriteOutsideTheSpanIsNotStaged(t *testing.T) {
	runStreamingGroup(t, func(g *streamingGroup) {
		for _, h := range []*fakeHost{g.b, g.c} {
			h.scope.Span = keyspace.NewInlineSpan(keyspace.Span{Start: keyspace.UserSpan.Start, End: testSplitKey})
		}
		g.stageWrites()
		g.streamWrites(g.newPut("key", "new"), g.newPut("right", "value"))
		g.deliverResponses(0, 1)
		g.broadcastCommit(g.a)
		if actual, expected := g.b.listMemtableEntries(), []string{"1 key=new false"}; !slices.Equal(actual, expected) {
			t.Errorf("the follower has the entries %q, expected %q", actual, expected)
		}
	})
}

// The memtable then has data, but no chunk.
func TestWritesFollowMemtableWithOnlyASpanChange(t *testing.T) {
	runStreamingGroup(t, func(g *streamingGroup) {
		g.stageWrites()
		g.a.proposeCommand(rangestate.Command{Seal: &rangestate.Seal{Generation: g.a.state.OpenGeneration}})
		g.requireEqualReplicas()
		for _, h := range g.listHosts() {
			h.recordSpanChanges(feedmeta.KindSpanDeleted, keyspace.UserSpan)
		}
		g.stageWrites()
		g.requireEqualReplicas()
	})
}
