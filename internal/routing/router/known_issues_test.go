package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// runBurst submits putCount puts at once, each with a timeout of 10 s, to a node that serves one in each millisecond.
// It answers with refusal, unless that is nil, while its queue is longer than 500 ms.
func runBurst(t *testing.T, putCount int, condition kv.Condition, refusal *kv.Response) (unknownCount, refusalCount int) {
	runSimulated(t, func(f *simulatedFixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		idleTime, pendingCount := f.Now(), putCount
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			if delay := max(0, idleTime.Sub(f.Now())) + time.Millisecond; refusal != nil && delay > 500*time.Millisecond {
				refusalCount++
				call.Complete(*refusal)
			} else {
				idleTime = f.Now().Add(delay)
				f.runAfter(delay, func() { call.Complete(serve()) })
			}
		})
		completer := CompleterFunc(func(operation *Operation) {
			if pendingCount--; operation.Response.Status == kv.StatusUnknown {
				unknownCount++
			}
		})
		for index := range putCount {
			request := newPut(fmt.Sprint(index), "v")
			request.Condition = condition
			f.router.Submit(&Operation{Request: request, Deadline: f.Now().Add(10 * time.Second), Completer: completer})
		}
		for pendingCount > 0 {
			f.Sleep(time.Second)
		}
	})
	return unknownCount, refusalCount
}

func TestKnownIssueSlowLinkLosesOutcomes(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "puts are sent too late for an answer", func(isRefusalAbsent bool) bool {
		refusal := &kv.OverloadedResponse
		if isRefusalAbsent {
			refusal = nil
		}
		unknownCount, _ := runBurst(t, 15_000, kv.ConditionNone, refusal)
		return unknownCount > 1000
	})
}

func TestKnownIssueConditionalWritesBypassThrottle(t *testing.T) {
	const putCount = 5000
	testcheck.ExpectTriggeredFailure(t, "an overloaded node gets each write many times", func(hasCondition bool) bool {
		condition := kv.ConditionNone
		if hasCondition {
			condition = kv.ConditionAbsent
		}
		_, refusalCount := runBurst(t, putCount, condition, &kv.OverloadedResponse)
		return refusalCount > 5*putCount
	})
}
