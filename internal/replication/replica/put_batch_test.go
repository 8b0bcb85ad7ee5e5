package replica

import (
	"maps"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
)

// proposePuts returns nil if the replica refuses a batch with the given keys.
func (h *fakeHost) proposePuts(change func(*kv.Request), keys ...string) kvtest.PutRecorder {
	results := kvtest.PutRecorder{}
	batch := results.NewBatch(keys...)
	batch.Call.ID.Client, batch.Call.DeduplicationTime = 2, kv.NewDeduplicationTime(h.group.now)
	if change != nil {
		change(&batch.Call.Request)
	}
	var bodies []byte
	for _, put := range batch.Puts {
		bodies = codec.AppendBytes(codec.AppendBytes(bodies, put.Key), put.Value)
	}
	run, reader := new(PutRun), codec.NewReader(bodies)
	run.Batch.Reset(bodies)
	for _, put := range batch.Puts {
		run.Batch.ReadPut(kv.OperationID{Client: batch.Call.ID.Client, Sequence: put.Sequence}, batch.Call.DeduplicationTime, &reader)
		run.Tags = append(run.Tags, put.Tag)
	}
	if !h.AdmitPuts(&batch.Call, run) {
		return nil
	}
	h.BatchPuts(&batch.Call, run)
	h.group.runUntilIdle()
	return results
}

func (g *testGroup) requireResults(actual, expected kvtest.PutRecorder) {
	g.t.Helper()
	if actual == nil || !maps.Equal(actual, expected) {
		g.t.Fatalf("the batch has results %#v, expected %v", actual, expected)
	}
}

func TestRepeatedBatchHasNoEffect(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.requireResults(g.a.proposePuts(nil, "a", "b"), kvtest.PutRecorder{0: kv.StatusOK, 1: kv.StatusOK})
		g.a.submitRequest(g.newPut("b", "later"))
		g.requireResults(g.a.proposePuts(nil, "a", "b"), kvtest.PutRecorder{0: kv.StatusOK, 1: kv.StatusOK})
		g.requireResponse(g.a.submitRequest(newGet("a")), kv.StatusOK, "batched")
		g.requireResponse(g.a.submitRequest(newGet("b")), kv.StatusOK, "later")
	})
}

func TestBatchIsRefusedUnlessEachPutCanEnterTheLog(t *testing.T) {
	for name, prepare := range map[string]func(*testGroup, *kv.Request){
		"a latch":        func(g *testGroup, _ *kv.Request) { g.a.submitRequest(g.newSwap("x", "old", "new")) },
		"a snapshot":     func(g *testGroup, _ *kv.Request) { g.a.BeginWriteHold() },
		"a move":         func(g *testGroup, _ *kv.Request) { g.a.AddWriteHolds(1) },
		"a full disk":    func(g *testGroup, _ *kv.Request) { g.a.isDiskFull = true },
		"another leader": func(g *testGroup, _ *kv.Request) { g.replaceLeader(g.a, g.b) },
		"a split":        func(g *testGroup, _ *kv.Request) { g.a.proposeSplit(); g.a.finishSplit() },
		"a deadline":     func(_ *testGroup, r *kv.Request) { r.Deadline = r.DeduplicationTime },
		"a future stamp": func(_ *testGroup, r *kv.Request) {
			r.DeduplicationTime += 2 * kv.DeduplicationTime(maxStampLead.Milliseconds())
		},
		"a revoked prefix": func(_ *testGroup, r *kv.Request) { r.Authorization = &kv.Authorization{UserName: "x"} },
	} {
		runLedGroup(t, func(g *testGroup) {
			results := g.a.proposePuts(func(request *kv.Request) { prepare(g, request) }, "a", "x", "b")
			if results != nil || len(g.a.writes.calls) > 0 {
				t.Errorf("with %s, the batch has results %v and %d pending writes, expected a refusal", name, results, len(g.a.writes.calls))
			}
		})
	}
}

func TestBatchedPutBehindASplitIsRedirected(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.proposeSplit()
		results := g.a.proposePuts(nil, "a", "x")
		g.a.finishSplit()
		g.requireResults(results, kvtest.PutRecorder{0: kv.StatusOK, 1: kv.StatusWrongRange})
	})
}

func TestBatchedPutsOfADeposedLeaderAreUnknown(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.isolateHost(g.a)
		results := g.a.proposePuts(nil, "a", "b")
		g.requireResults(results, kvtest.PutRecorder{})
		g.replaceLeader(g.a, g.b)
		g.requireResults(results, kvtest.PutRecorder{0: kv.StatusUnknown, 1: kv.StatusUnknown})
	})
}
