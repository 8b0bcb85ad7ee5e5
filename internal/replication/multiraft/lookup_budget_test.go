package multiraft

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestLookupBudgetCountsExpectedValues(t *testing.T) {
	memory := &lookupMemory{budget: new(lookupBudget), maxColdCallBytes: 3 << 20}
	call := &kv.Call{Request: kv.Request{Kind: kv.KindDelete, Condition: kv.ConditionEquals, Expected: make([]byte, 1<<20)}}
	if !memory.admitWaiter(call) || memory.admitWaiter(call) {
		t.Error("expected that a budget of 1.5 MiB admits exactly one waiter with an expected value of 1 MiB")
	}
}
