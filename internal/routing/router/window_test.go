package router

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestFullWindowBlocksNoOtherClass(t *testing.T) {
	const waitingCount = 2 * maxInFlightWeight >> 20
	largeValue := strings.Repeat("v", 1<<20)
	conditionalPut := newPut("k", largeValue)
	conditionalPut.Condition = kv.ConditionAbsent
	for name, waiting := range map[string]kv.Request{
		"large methods":      {Kind: kv.KindNodeMethod, NodeID: 1, Method: writeMethod.Name, Value: []byte(largeValue)},
		"conditional writes": conditionalPut,
		"puts":               newPut("k", largeValue),
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.requireStatus(newGet("k"), kv.StatusNotFound)
				f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
					if len(call.Value) < len(largeValue) {
						call.Complete(kv.Response{})
					}
				})
				for range waitingCount {
					f.router.Submit(&Operation{Request: waiting, Completer: CompleterFunc(func(*Operation) {})})
				}
				time.Sleep(time.Second)
				others := []kv.Request{{Kind: kv.KindNodeMethod, NodeID: 1, Method: readMethod.Name}}
				if name != "puts" {
					others = append(others, newPut("other", "v"), newGet("other"))
				}
				for _, request := range others {
					if _, duration := f.requireStatus(request, kv.StatusOK); duration > 100*time.Millisecond {
						t.Errorf("a request of kind %v took %s", request.Kind, duration)
					}
				}
			})
		})
	}
}
