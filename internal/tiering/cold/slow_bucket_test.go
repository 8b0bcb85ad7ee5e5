package cold_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

var slowBucketReaderCount = flag.Int("readers", 64, "concurrent readers of the SlowBucket tests")

// measureColdGets runs uncached gets in a closed loop, and returns their rate in simulated time and their cost.
func measureColdGets(t *testing.T, faults objstore.Faults, duration time.Duration) (rate, requestsPerGet float64) {
	options := nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1", "block_cache_size=0"}}
	options.Tuning.Tiering.BlockSize = 128
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		keys, value := make([]string, 32**slowBucketReaderCount), strings.Repeat("v", 128)
		for index := range keys {
			keys[index] = fmt.Sprint("k", index)
		}
		c.PutValue(value, keys...)
		c.EvictAll()
		c.Bucket.SetFaults(faults)
		endTime, getCount, initialRequestCount := c.Now().Add(duration), 0.0, c.Bucket.GetStats().Get
		c.RequireNoError(sched.RunParallel(c, *slowBucketReaderCount, *slowBucketReaderCount, func(int) error {
			for c.Now().Before(endTime) {
				request := kv.Request{Kind: kv.KindGet, Key: []byte(keys[c.Random().IntN(len(keys))])}
				if response := c.Router.Execute(request, endTime); string(response.Value) == value {
					getCount++
				}
			}
			return nil
		}))
		requestCount := float64(c.Bucket.GetStats().Get - initialRequestCount)
		rate, requestsPerGet = getCount/duration.Seconds(), requestCount/getCount
		t.Logf("p50 %s, p99 %s: %.0f gets/s, %.0f GETs/s", faults.LatencyP50, faults.LatencyP99, rate, requestCount/duration.Seconds())
	})
	return rate, requestsPerGet
}

func TestSlowBucketTailDoesNotCollapseThroughput(t *testing.T) {
	const median, duration = 50 * time.Millisecond, 20 * time.Second
	usualRate, _ := measureColdGets(t, objstore.Faults{LatencyP50: median, LatencyP99: 500 * time.Millisecond}, duration)
	rate, _ := measureColdGets(t, objstore.Faults{LatencyP50: median, LatencyP99: 2 * time.Second}, duration)
	// The mean latencies differ by a factor of 2.15.
	if rate < usualRate/2.5 {
		t.Errorf("the longer tail cut the rate from %.0f to %.0f gets/s", usualRate, rate)
	}
}

func TestSlowBucketGetsFewRepeatedRequests(t *testing.T) {
	for _, latency := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second} {
		faults := objstore.Faults{LatencyP50: latency, LatencyP99: 2 * latency}
		if _, requestsPerGet := measureColdGets(t, faults, 40*latency); requestsPerGet > 1.3 {
			t.Errorf("at a latency of %s a get took %.2f GETs, expected at most 1.3", latency, requestsPerGet)
		}
	}
}
