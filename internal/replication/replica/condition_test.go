package replica

import (
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func (g *testGroup) newSwap(key, expected, value string) kv.Request {
	request := g.newPut(key, value)
	request.Condition, request.Expected = kv.ConditionEquals, []byte(expected)
	return request
}

func TestPendingLookupsDoNotBlockAConditionalWriteOfAHotKey(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.submitRequest(g.newPut("hot", "old"))
		for index := range 1000 {
			g.a.submitRequest(g.newSwap(fmt.Sprint("cold", index), "old", "new"))
		}
		g.requireResponse(g.a.submitRequest(g.newSwap("hot", "old", "new")), kv.StatusOK, "")
	})
}

func TestContendingConditionalWritesFailInOneEntry(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		firstIndex, winner := g.a.GetRaftStatus().LastIndex, g.newSwap("k", "old", "winner")
		losers := []*kv.Call{g.a.submitRequest(g.newSwap("k", "older", "loser"))}
		attempts := []*kv.Call{g.a.submitRequest(winner), g.a.submitRequest(winner)}
		for index := range 100 {
			losers = append(losers, g.a.submitRequest(g.newSwap("k", []string{"old", "older"}[index%2], "loser")))
		}
		g.a.FinishLookup(g.a.lookups[0], kv.Response{Value: []byte("old")})
		g.runUntilIdle()
		for _, call := range attempts {
			g.requireResponse(call, kv.StatusOK, "")
		}
		for _, call := range losers {
			g.requireResponse(call, kv.StatusConditionFailed, "")
		}
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusOK, "winner")
		if entryCount := g.a.GetRaftStatus().LastIndex - firstIndex; entryCount != 2 {
			t.Errorf("the writes took %d entries, expected 2", entryCount)
		}
	})
}

func TestWaiterIsNotEvaluatedAgainstARetryThatApplyIgnores(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		retried := g.newSwap("k", "a", "b")
		g.a.submitRequest(g.newPut("k", "a"))
		g.requireResponse(g.a.submitRequest(retried), kv.StatusOK, "")
		g.b.isDiskStalled, g.c.isDiskStalled = true, true
		g.a.submitRequest(g.newPut("k", "a"))
		g.a.submitRequest(retried)
		waiter := g.a.submitRequest(g.newSwap("k", "b", "c"))
		g.b.isDiskStalled, g.c.isDiskStalled = false, false
		g.runUntilIdle()
		g.requireResponse(waiter, kv.StatusConditionFailed, "")
		g.requireResponse(g.a.submitRequest(newGet("k")), kv.StatusOK, "a")
	})
}

func TestOnlyWritesThatAvoidTheBucketGetNeedsBucket(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		submitSwap := func(key string, avoidsBucket bool) *kv.Call {
			swap := g.newSwap(key, "a", "b")
			swap.AvoidsBucket = avoidsBucket
			return g.a.submitRequest(swap)
		}
		holder, waiter := submitSwap("k", true), submitSwap("k", false)
		g.a.FinishLookup(g.a.lookups[0], kv.NeedsBucketResponse)
		if g.requireResponse(waiter, kv.StatusRetry, ""); waiter.Response.NeedsBucket() || !holder.Response.NeedsBucket() {
			t.Errorf("the holder got %q and the waiter %q, expected NeedsBucket only for the holder", holder.Response.Message, waiter.Response.Message)
		}
		submitSwap("l", false)
		if waiter = submitSwap("l", true); !waiter.Response.NeedsBucket() {
			t.Error("a write with AvoidsBucket waits for a lookup without it")
		}
	})
}
