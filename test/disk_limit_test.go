package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const smallDiskLimit = 256 * mebibyte

var throttledBucket = objstore.Faults{Throttle: 200, LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond}

type dataShape struct{ valueSize, rangeCount int }

func runWithDataShapes(t *testing.T, test func(*testing.T, dataShape)) {
	t.Parallel()
	shapes := []dataShape{{32 << 10, 16}}
	if *isFullSize {
		shapes = append(shapes, dataShape{32 << 10, 1}, dataShape{client.MaxValueSize, 4}, dataShape{4 << 10, 256})
	}
	for _, shape := range shapes {
		t.Run(fmt.Sprintf("%dKiB values in %d ranges", shape.valueSize>>10, shape.rangeCount), func(t *testing.T) { test(t, shape) })
	}
}

// bucketOutage is a cluster under load with tiered data, a full block cache and a bucket that is down.
type bucketOutage struct {
	*testCluster
	load        *recordedLoad
	tiered, hot *bulkData
}

func (c *testCluster) beginBucketOutage(shape dataShape) *bucketOutage {
	c.t.Helper()
	o := &bucketOutage{testCluster: c, tiered: c.newBulkData("cold/", 64<<10), hot: c.newBulkData("hot/", shape.valueSize)}
	o.hot.splitInto(shape.rangeCount)
	o.tiered.putBytes(32 * mebibyte)
	c.runCommand("range", "tier", "--evict")
	// The last keys stay out of every cache.
	o.tiered.checkKeys(len(o.tiered.outcomes) - 16)
	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	o.load = c.startLoad(loadOptions{})
	return o
}

// fillToLimit also checks that the data takes at least half of limit, and what can be read then.
func (o *bucketOutage) fillToLimit(limit int64) {
	t := o.t
	t.Helper()
	o.hot.putUntilRefused()
	t.Logf("writes were refused at %.1f%% of the limit", 100*float64(o.hot.acknowledgedBytes)/float64(limit))
	if o.hot.acknowledgedBytes < limit/2 {
		t.Fatalf("writes were refused after %d bytes, expected at least half of %d", o.hot.acknowledgedBytes, limit)
	}
	o.hot.checkAllKeys()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := o.client.Get(ctx, o.tiered.getKey(len(o.tiered.outcomes)-1)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("get of a tiered key returned %v, expected ErrUnavailable", err)
	}
	if *isFullSize {
		// Without a deadline of the caller's, the default timeout ends the read.
		if result := o.tryCommand("get", string(o.tiered.getKey(len(o.tiered.outcomes)-1))); result.exitCode != 3 {
			t.Fatalf("tierkv get of a tiered key ended with code %d and %q, expected code 3", result.exitCode, result.errorOutput)
		}
	}
	if output := o.tryCommand("status").output; !strings.Contains(output, "refus") {
		t.Fatalf("status does not mention the refusal:\n%s", output)
	}
}

// restartAtLimit crashes each node in turn, and then all. It requires service during each crash, except that of
// the first requiredNodeCount nodes, without which no majority has space for the data.
func (o *bucketOutage) restartAtLimit(requiredNodeCount int) {
	o.t.Helper()
	for nodeIndex, node := range o.Nodes {
		node.Kill()
		if nodeIndex < requiredNodeCount {
			o.restartNodes(node)
		}
		o.load.waitForProgress(50)
		o.hot.checkAllKeys()
		if nodeIndex >= requiredNodeCount {
			o.restartNodes(node)
		}
	}
	o.killNodes(o.Nodes...)
	o.restartNodes(o.Nodes...)
	o.hot.checkAllKeys()
	o.hot.putUntilRefused()
}

// endOutage checks that writes resume, by more than the disks can hold, and that nothing was lost.
func (o *bucketOutage) endOutage() {
	t := o.t
	t.Helper()
	o.setObjectStoreFaults(throttledBucket)
	startTime := time.Now()
	o.hot.putBytes(1, client.ErrDiskLimit)
	t.Logf("writes resumed after %v", time.Since(startTime).Round(time.Millisecond))
	o.hot.putBytes(smallDiskLimit, client.ErrDiskLimit)
	o.setObjectStoreFaults(objstore.Faults{})
	o.hot.checkAllKeys()
	o.tiered.checkAllKeys()
	// A write that a crash interrupts and whose retry is refused has an unknown outcome.
	requireOnlyErrors(t, o.load.stopAndCheck(), client.ErrDiskLimit, client.ErrOutcomeUnknown)
	// Verification needs every replica, so it also shows that all have recovered.
	waitUntil(t, o.checkReplicasMatch)
}

func TestWritesStopAtDiskLimitAndResume(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	t.Run("equal disks", func(t *testing.T) { runWithDataShapes(t, checkEqualDisks) })
	if *isFullSize {
		t.Run("small minority", func(t *testing.T) { runWithDataShapes(t, checkSmallMinority) })
		t.Run("small majority", func(t *testing.T) { runWithDataShapes(t, checkSmallMajority) })
	}
}

func startDiskLimitCluster(t *testing.T, diskLimit string) *testCluster {
	t.Helper()
	acquireSlots(t, diskFillSlots, 1)
	return startAdditionalCluster(t, clusterOptions{settings: []string{"disk_limit=" + diskLimit, "auto_split=false"}})
}

func checkEqualDisks(t *testing.T, shape dataShape) {
	c := startDiskLimitCluster(t, "256MiB")
	for _, node := range c.Nodes {
		c.enforceDiskLimit(node, smallDiskLimit)
	}
	outage := c.beginBucketOutage(shape)
	outage.fillToLimit(smallDiskLimit)
	outage.restartAtLimit(0)
	outage.endOutage()
}

// startUnevenCluster gives the last smallCount nodes a quarter of the others' disk limit.
func startUnevenCluster(t *testing.T, smallCount int) *testCluster {
	t.Helper()
	c := startDiskLimitCluster(t, "1GiB")
	for nodeIndex, node := range c.Nodes {
		if nodeIndex < len(c.Nodes)-smallCount {
			c.enforceDiskLimit(node, 4*smallDiskLimit)
			continue
		}
		node.Stop()
		node.Command = append(node.Command, "--disk-limit", "256MiB")
		c.restartNodes(node)
		c.enforceDiskLimit(node, smallDiskLimit)
	}
	return c
}

// checkSmallMinority requires writes to continue to the limit of the large disks.
func checkSmallMinority(t *testing.T, shape dataShape) {
	c := startUnevenCluster(t, 1)
	outage := c.beginBucketOutage(shape)
	outage.fillToLimit(4 * smallDiskLimit)
	outage.restartAtLimit(2)
	outage.endOutage()

	// Without the first node, every write needs the small one.
	c.Nodes[0].Kill()
	outage.hot.putBytes(32*mebibyte, client.ErrDiskLimit)
	outage.hot.checkAllKeys()
}

func checkSmallMajority(t *testing.T, shape dataShape) {
	outage := startUnevenCluster(t, 2).beginBucketOutage(shape)
	// A leader with a large disk can take writes that the others then have no space for, and a later leader discards them.
	outage.hot.putUntilRefused(client.ErrOutcomeUnknown)
	outage.fillToLimit(smallDiskLimit)
	outage.endOutage()
}

func TestRetiredFilesCountAgainstDiskLimit(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full, because it writes 416 MiB to three disks; `make test-large` runs it")
	}
	c := startDiskLimitCluster(t, "256MiB")
	damaged, data := c.Nodes[2], c.newBulkData("hot/", 32<<10)
	c.enforceDiskLimit(damaged, smallDiskLimit)
	data.splitInto(8)
	data.putBytes(smallDiskLimit, client.ErrDiskLimit)
	load := c.startLoad(loadOptions{})
	damaged.Kill()
	flipBit(t, findLargestFile(t, damaged, "checkpoints"))
	requireNoError(t, damaged.Start())
	waitUntil(t, func() error { return checkLogLine(damaged, retirementLogLine) })
	data.putBytes(smallDiskLimit/2, client.ErrDiskLimit)
	c.waitUntilReady()
	waitUntil(t, func() error { return checkNoRetiredFiles(damaged) })
	c.Nodes[0].Kill()
	data.putBytes(32*mebibyte, client.ErrDiskLimit)
	data.checkAllKeys()
	requireOnlyErrors(t, load.stopAndCheck(), client.ErrDiskLimit, client.ErrOutcomeUnknown)
}
