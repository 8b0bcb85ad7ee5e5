package resp

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/server/pipeline"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

var (
	putRequest            = kv.Request{Kind: kv.KindPut}
	conditionalPutRequest = kv.Request{Kind: kv.KindPut, Condition: kv.ConditionPresent}
)

func listPuts(count int) []kv.Request { return slices.Repeat([]kv.Request{putRequest}, count) }

// newBatchFiller returns a function that adds requests to a new batch until one is refused. All batches share a write budget with a mixedSize of 16 MiB.
func newBatchFiller(t *testing.T) func(requests []kv.Request) *batch {
	clusterRouter, budget := rpctest.StartCluster(t).NewRouter(t), newWriteBudget(16<<20)
	return func(requests []kv.Request) *batch {
		commands := newTestBatch(clusterRouter, DefaultTimeout)
		commands.writes.budget, commands.Deliver = budget, func([]*pipeline.Step) {}
		for index, key := range listKeys("k", len(requests)) {
			if !commands.tryAddCommand(requests[index], [][]byte{[]byte(key)}, true) {
				break
			}
		}
		return commands
	}
}

func TestUnansweredMixedBatchesDoNotShortenBatchesOfWrites(t *testing.T) {
	for name, requests := range map[string][]kv.Request{
		"read first":        slices.Insert(listPuts(4000), 0, getRequest),
		"read after writes": slices.Insert(listPuts(4000), 100, getRequest),
		"conditional write": slices.Insert(listPuts(4000), 0, conditionalPutRequest),
	} {
		fillBatch := newBatchFiller(t)
		// The second round fails if runCommands leaks a reservation.
		for range 2 {
			var batches []*batch
			for range 10 {
				batches = append(batches, fillBatch(requests))
			}
			batches = append(batches, fillBatch(listPuts(3000)))
			if mixedCount, writeCount := batches[2].getStepCount(), batches[10].getStepCount(); mixedCount != len(requests) || writeCount != 3000 {
				t.Errorf("%s: a mixed batch has %d steps and a batch of writes %d, expected %d and 3000", name, mixedCount, writeCount, len(requests))
			}
			for _, commands := range batches {
				commands.runCommands()
			}
		}
	}
}
