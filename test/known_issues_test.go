package test

import (
	"strconv"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

func TestKnownIssueRedisDeletionOfColdKeyNeedsBucket(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	c.runCommand("put", "true", "value")
	c.runCommand("range", "tier", "--evict")
	c.runCommand("put", "false", "value")
	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	defer c.setObjectStoreFaults(objstore.Faults{})
	testcheck.ExpectTriggeredFailure(t, "DEL fails during a bucket outage", func(isCold bool) bool {
		return dialRedis(t, c.Nodes[0]).Del(newOperationContext(t), strconv.FormatBool(isCold)).Err() != nil
	})
}

// The delay consists of timeouts, so a slow machine cannot hide it.
func TestKnownIssueSilentBucketDelaysStart(t *testing.T) {
	// A start takes about a second, and may wait 2 s for the bucket.
	const maxDuration = 3500 * time.Millisecond
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	c.runCommand("put", "key", "value")
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.setObjectStoreFaults(objstore.Faults{LatencyP50: time.Minute})
	defer c.setObjectStoreFaults(objstore.Faults{})
	startTime := time.Now()
	for _, node := range c.Nodes {
		requireNoError(t, node.Start())
	}
	c.runCommand("put", "key", "value")
	duration := time.Since(startTime)
	t.Logf("the first put succeeded after %s", duration)
	testcheck.ExpectFailure(t, duration > maxDuration, "a silent bucket delays the first put by over 2 s")
}
