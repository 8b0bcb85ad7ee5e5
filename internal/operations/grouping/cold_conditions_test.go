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

func newSwap(key, expected, value string) kv.Mutation {
	mutation := newConditionalPut(key, value, kv.ConditionEquals)
	mutation.Expected = []byte(expected)
	return mutation
}

func TestColdAtomicWriteBlocksNoHotKey(t *testing.T) {
	// With many cold keys, the lookup of the hot one has not started.
	for _, coldCount := range []int{1, 20} {
		nodetest.Run(t, nodetest.Options{}, func(inner *nodetest.Cluster) {
			c, mutations := cluster{inner, t}, []kv.Mutation{newNewerPut("m/1/state", "1")}
			c.setRule(meterRule)
			for index := range coldCount {
				key := fmt.Sprint("m/1/history", index)
				c.PutValue("cold", key)
				mutations = append(mutations, newConditionalPut(key, "late", kv.ConditionAbsent))
			}
			c.EvictAll()
			c.PutValue("0", "m/1/state")
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			c.Go(func() { c.Router.Execute(newAtomic(mutations...), c.GetDeadline()) })
			for index := range 60 {
				c.Sleep(50 * time.Millisecond)
				value := string(rune('1' + index))
				requests := []kv.Request{newSingle(newPut("m/1/state", value)), newSingle(newNewerPut("m/1/state", value)), newAtomic(newNewerPut("m/1/state", value))}
				c.requireResponse(c.Router.Execute(requests[index/20], c.Now().Add(time.Second)), kv.StatusOK, 0)
			}
		})
	}
}

func TestAtomicWriteEvaluatesYieldedKeyAgain(t *testing.T) {
	for _, test := range []struct {
		state    kv.Mutation
		status   kv.Status
		skipped  kv.MutationSet
		expected string
	}{
		{newSwap("m/1/state", "0", "1"), kv.StatusConditionFailed, 0, "m/1/history=cold m/1/state=3"},
		{newSwap("m/1/state", "3", "1"), kv.StatusOK, 0, "m/1/history=new m/1/state=1"},
		{newNewerPut("m/1/state", "1"), kv.StatusOK, stateSkipped, "m/1/history=new m/1/state=3"},
	} {
		nodetest.Run(t, nodetest.Options{}, func(inner *nodetest.Cluster) {
			c := cluster{inner, t}
			c.setRule(meterRule)
			c.PutValue("cold", "m/1/history")
			c.EvictAll()
			c.PutValue("0", "m/1/state")
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
			waitForResponse := c.startAttempts(newAtomic(newSwap("m/1/history", "cold", "new"), test.state))
			c.Sleep(50 * time.Millisecond)
			c.requireAttempt(newSingle(newSwap("m/1/state", "0", "2")), kv.StatusOK, 0)
			c.requireAttempt(newSingle(newPut("m/1/state", "3")), kv.StatusOK, 0)
			c.requireResponse(waitForResponse(0), test.status, test.skipped)
			c.requireEntries(test.expected)
		})
	}
}

// Each write increments one counter that all share, and has conditions on cold keys that overlap those of the others.
func TestCompetingColdAtomicWritesLoseNoIncrement(t *testing.T) {
	const writerCount, coldCount, incrementCount = 6, 12, 3
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		for index := range writerCount * incrementCount * coldCount {
			c.PutValue("cold", fmt.Sprintf("m/1/h%03d", index))
			if index%(2*coldCount) == 0 {
				c.EvictAll()
			}
		}
		c.EvictAll()
		c.PutValue("0", "m/1/counter")
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 100 * time.Millisecond, LatencyP99: 400 * time.Millisecond})
		readCounter := func() string {
			return string(c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("m/1/counter")}, c.GetDeadline()).Value)
		}
		successCount := 0
		for writerIndex := range writerCount {
			c.Go(func() {
				for round := 0; round < incrementCount; {
					counter := readCounter()
					mutations := []kv.Mutation{newSwap("m/1/counter", counter, counter+"+")}
					for index := range coldCount {
						key := fmt.Sprintf("m/1/h%03d", (round*writerCount+writerIndex)*coldCount*2/3+index)
						mutations = append(mutations, newSwap(key, "cold", "cold"))
					}
					if response := c.Router.Execute(newAtomic(mutations...), c.GetDeadline()); response.Status == kv.StatusOK {
						round, successCount = round+1, successCount+1
					} else {
						c.requireResponse(response, kv.StatusConditionFailed, 0)
					}
				}
			})
		}
		c.WaitUntil("all increments have succeeded", func() bool { return successCount == writerCount*incrementCount })
		if counter := readCounter(); len(counter) != 1+successCount {
			t.Errorf("the counter is %q after %d increments", counter, successCount)
		}
	})
}

func TestAtomicLookupsAreBounded(t *testing.T) {
	const memoryLimit, writeCount, maxLookupCount = 64 << 20, 200, 128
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
		// These attempts may all wait for the bucket, and each lookup has a task.
		waitForResponse := c.startAttempts(requests...)
		c.Sleep(100 * time.Millisecond)
		if count := c.SumMetric("tierkv_condition_lookups_total"); count > maxLookupCount {
			t.Errorf("%v lookups have started, expected at most %d", count, maxLookupCount)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		for index, request := range requests {
			if waitForResponse(index).Status != kv.StatusOK {
				c.requireWrite(request, kv.StatusOK, 0)
			}
		}
	})
}

func TestAtomicWriteOnLargeColdValuesEnds(t *testing.T) {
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
		c.requireResponse(c.Router.Execute(request, c.Now().Add(time.Minute)), kv.StatusOK, 0)
	})
}
