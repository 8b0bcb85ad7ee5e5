package test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// An excess delay consists of timeouts, so it would show in every restart. A busy machine delays only some.
func TestSilentBucketDelaysStartByAtMostTwoSeconds(t *testing.T) {
	// A start takes about a second, and may wait 2 s for the bucket.
	const maxDuration, restartCount = 3500 * time.Millisecond, 8
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	c.runCommand("put", "key", "value")
	defer c.setObjectStoreFaults(objstore.Faults{})
	for range restartCount {
		for _, node := range c.Nodes {
			node.Kill()
		}
		c.setObjectStoreFaults(objstore.Faults{LatencyP50: time.Minute})
		startTime := time.Now()
		for _, node := range c.Nodes {
			requireNoError(t, node.Start())
		}
		c.runCommand("put", "key", "value")
		duration := time.Since(startTime)
		if t.Logf("the first put succeeded after %s", duration); duration <= maxDuration {
			return
		}
	}
	t.Errorf("the first put took over %s in each of %d restarts", maxDuration, restartCount)
}
