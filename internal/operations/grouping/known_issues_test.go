package grouping_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const conditionCount = 64

// newWideWrite returns conditionCount puts that require their keys, and those keys.
func newWideWrite(meter int) (request kv.Request, keys []string) {
	var mutations []kv.Mutation
	for index := range conditionCount {
		keys = append(keys, fmt.Sprintf("m/%d/%d", meter, index))
		mutations = append(mutations, newConditionalPut(keys[index], "new", kv.ConditionPresent))
	}
	return newAtomic(mutations...), keys
}

func TestKnownIssueColdAtomicWriteBlocksHotKey(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "a put of a hot key waits for another write's bucket read", func(hasCondition bool) (hasFailed bool) {
		nodetest.Run(t, nodetest.Options{}, func(inner *nodetest.Cluster) {
			c, state := cluster{inner, t}, newPut("m/1/state", "1")
			if c.setRule(meterRule); hasCondition {
				state = newNewerPut("m/1/state", "1")
			}
			c.PutValue("cold", "m/1/history")
			c.EvictAll()
			c.PutValue("0", "m/1/state")
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			c.Go(func() {
				c.Router.Execute(newAtomic(newConditionalPut("m/1/history", "late", kv.ConditionAbsent), state), c.GetDeadline())
			})
			for range 50 {
				c.Sleep(50 * time.Millisecond)
				hasFailed = hasFailed || c.Router.Execute(newSingle(newPut("m/1/state", "2")), c.Now().Add(time.Second)).Status != kv.StatusOK
			}
		})
		return hasFailed
	})
}

func TestKnownIssueAtomicLookupsExceedMemoryLimit(t *testing.T) {
	const memoryLimit, writeCount = 64 << 20, 200
	runWithRule(t, nodetest.Options{MemoryLimit: memoryLimit}, func(c cluster) {
		var requests []kv.Request
		for meter := range writeCount {
			request, keys := newWideWrite(meter)
			c.PutValue("cold", keys...)
			requests = append(requests, request)
		}
		c.EvictAll()
		const latency = 2 * time.Second
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: latency})
		for _, request := range requests {
			c.Go(func() { c.Router.Execute(request, c.GetDeadline()) })
		}
		// Each lookup has a task that no budget counts. A condition needs two: one that avoids the bucket, and one that waits for it.
		c.Sleep(100 * time.Millisecond)
		isExcessive := c.SumMetric("tierkv_condition_lookups_total") > 4*conditionCount*writeCount
		testcheck.ExpectFailure(t, isExcessive, "each refused attempt starts a task for every condition again")
	})
}

func TestKnownIssueAtomicWriteOnLargeColdValuesNeverEnds(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithRule(t, nodetest.Options{MemoryLimit: 32 << 20, Settings: []string{"block_cache_size=1MiB"}}, func(c cluster) {
		request, keys := newWideWrite(1)
		random := rand.NewChaCha8([32]byte{})
		c.PutKeys(keys, func(string) string {
			value := make([]byte, 1<<20)
			_, _ = random.Read(value)
			return string(value)
		})
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 300 * time.Millisecond})
		response := c.Router.Execute(request, c.Now().Add(time.Minute))
		testcheck.ExpectFailure(t, response.Status != kv.StatusOK, "an atomic write with conditions on large cold values gets no result")
	})
}
