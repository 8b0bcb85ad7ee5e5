package pipeline

import (
	"fmt"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestPinnedValuesAreBoundedAndNeverDropped(t *testing.T) {
	const pairCount, pinCount, valueSize = 10, 3, 2000
	budget := semaphore.NewWeighted(2 * pinCount * valueSize)
	p := newManualPipeline(Options{PinBudget: budget, MaxPinnedSize: pinCount * valueSize})
	for index := range pairCount {
		keys := [][]byte{fmt.Append(nil, index)}
		p.AddCommand(kv.Request{Kind: kv.KindGet}, keys, true)
		p.AddCommand(kv.Request{Kind: kv.KindPut}, keys, false)
	}
	for _, read := range startReadySteps(t, p) {
		completeStep(read, kv.Response{Value: make([]byte, valueSize)})
	}
	writes := startReadySteps(t, p)
	if len(writes) != pinCount {
		t.Fatalf("%d writes started, expected %d", len(writes), pinCount)
	}
	p.mutex.Lock()
	p.deliverCommand(p.commands[0])
	p.pinQueuedValues()
	p.mutex.Unlock()
	if writes = startReadySteps(t, p); len(writes) != 1 {
		t.Fatalf("%d writes started after one value was delivered, expected 1", len(writes))
	}
	p.dropValues(p.commands[1:])
	for index := 1; index < pairCount; index++ {
		if isKept := p.steps[2*index].Response.Value != nil; isKept != (index <= pinCount) {
			t.Errorf("the value of key %d is kept: %t, expected exactly those whose write has started", index, isKept)
		}
	}
}
