package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

var isFullSize = flag.Bool("full", false, "run the placement and disk tests with more nodes, ranges, data and days")

func selectSize(quick, full int) int {
	if *isFullSize {
		return full
	}
	return quick
}

// splitLoadKeys makes rangeCount ranges of the recorded load's keys.
func (c *testCluster) splitLoadKeys(rangeCount int) {
	c.t.Helper()
	var keys []keyspace.Key
	for index := range rangeCount {
		// The unique keys of one contended key follow it as KEY/WORKER-SEQUENCE.
		key := getLoadKey(index * loadKeyCount / rangeCount)
		if rangeCount > loadKeyCount {
			key += fmt.Sprintf("/%d-%d", index%loadWorkerCount, index)
		}
		keys = append(keys, keyspace.Key(key))
	}
	requireNoError(c.t, admin.SplitKeys(c.GetRouter(), keys, getDeadline()))
}

func (c *testCluster) waitUntilBalanced() {
	c.t.Helper()
	requireNoError(c.t, admin.WaitUntilBalanced(c.GetRouter(), getDeadline()))
}

// waitForReplicaCounts waits until no node holds a leftover replica and each is within 25% of the mean.
func (c *testCluster) waitForReplicaCounts(nodeCount int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		status, err := admin.GetStatus(c.GetRouter(), getDeadline())
		if err != nil {
			return err
		}
		var counts []int
		total := 0
		for _, node := range status.Nodes {
			counts, total = append(counts, node.Load.ReplicaCount), total+node.Load.ReplicaCount
		}
		systemCount := 3
		if nodeCount >= 5 {
			systemCount = 5
		}
		expected, mean := status.RangeCount*status.State.Settings.Replicas+systemCount, float64(total)/float64(nodeCount)
		// The extra replica is that of the system range, which placement does not count.
		if len(counts) != nodeCount || total != expected || float64(slices.Max(counts)) > 1.25*mean+1 || float64(slices.Min(counts)) < 0.75*mean-1 {
			return fmt.Errorf("replica counts are %v, expected %d spread evenly over %d nodes", counts, expected, nodeCount)
		}
		return nil
	})
}

func (l *recordedLoad) requireNoFailures() {
	l.cluster.t.Helper()
	if failures := l.stopAndCheck(); len(failures) > 0 {
		l.cluster.t.Fatalf("%d calls failed, the first with: %v", len(failures), failures[0])
	}
}

func formatNodeIDs(nodes []*devcluster.Node) (arguments []string) {
	for _, node := range nodes {
		arguments = append(arguments, fmt.Sprint(node.ID))
	}
	return arguments
}

func getColdKey(index int) []byte { return fmt.Appendf(nil, "cold/%06d", index) }

// getColdValue returns 4 KiB that do not compress.
func getColdValue(index int) []byte {
	value := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(index >> 16)}).Read(value)
	return value
}

func (c *testCluster) visitColdKeys(keyCount int, visit func(index int) error) {
	c.t.Helper()
	var group errgroup.Group
	group.SetLimit(64)
	for index := range keyCount {
		group.Go(func() error { return visit(index) })
	}
	requireNoError(c.t, group.Wait())
}

func (c *testCluster) listReferencedObjects() (objects []manifest.ObjectID) {
	c.t.Helper()
	requireNoError(c.t, gc.VisitManifests(c.GetRouter(), getDeadline(), func(visited gc.RangeManifest) {
		for reference := range visited.Manifest.ListReferences() {
			objects = append(objects, reference.Table.Object)
		}
	}))
	slices.SortFunc(objects, manifest.ObjectID.Compare)
	return slices.Compact(objects)
}

func TestClusterGrowsAndShrinksWithoutErrorsOrColdCopies(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{settings: []string{"auto_split=false"}, isExitAllowed: true})
	coldKeyCount, coldRangeCount, ctx := selectSize(4000, 100_000), selectSize(16, 100), t.Context()
	c.visitColdKeys(coldKeyCount, func(index int) error { return c.client.Put(ctx, getColdKey(index), getColdValue(index)) })
	c.runCommand("range", "tier", "--evict")
	var boundaries []keyspace.Key
	for index := 1; index < coldRangeCount; index++ {
		boundaries = append(boundaries, keyspace.Key(getColdKey(index*coldKeyCount/coldRangeCount)))
	}
	requireNoError(t, admin.SplitKeys(c.GetRouter(), boundaries, getDeadline()))
	c.splitLoadKeys(selectSize(32, 1100))
	objects, before := c.listReferencedObjects(), c.getObjectStoreStats()
	load, startTime := c.startLoad(loadOptions{}), time.Now()

	for range 6 {
		c.addNode()
	}
	c.waitUntilBalanced()
	c.waitForReplicaCounts(9)
	load.waitForProgress(500)
	t.Logf("grew to 9 nodes in %s", time.Since(startTime))
	snapshotBytes := c.sumMetric("tierkv_snapshot_sent_bytes_total")

	// The first three nodes leave too, so no original replica and no --join address remains.
	leaving, startTime := c.Nodes[:5], time.Now()
	c.runCommand(append([]string{"node", "decommission"}, formatNodeIDs(leaving)...)...)
	t.Logf("shrank to 4 nodes in %s", time.Since(startTime))
	waitUntil(t, func() error {
		if index := slices.IndexFunc(leaving, func(node *devcluster.Node) bool { return node.IsRunning() }); index >= 0 {
			return fmt.Errorf("decommissioned %s is still running", leaving[index].Name)
		}
		return nil
	})
	c.waitForReplicaCounts(4)
	load.waitForProgress(500)
	load.requireNoFailures()

	after := c.getObjectStoreStats()
	t.Logf("bucket: %d to %d bytes; snapshots while growing: %.0f bytes", before.Bytes, after.Bytes, snapshotBytes)
	// A node's boot record adds a few bytes to the bucket.
	if !slices.Equal(objects, c.listReferencedObjects()) || after.Bytes-before.Bytes > 64<<10 || snapshotBytes > float64(before.Bytes)/4 {
		t.Fatal("the moves changed the referenced objects, wrote to the bucket, or sent cold data")
	}
	c.visitColdKeys(coldKeyCount, func(index int) error {
		value, err := c.client.Get(ctx, getColdKey(index))
		if err == nil && !slices.Equal(value, getColdValue(index)) {
			err = fmt.Errorf("key %s has a wrong value", getColdKey(index))
		}
		return err
	})
	c.runCommand("verify")
}
