package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// deletionInterval makes every version that it divides a delete. Version 0 is the key's initial absence.
const deletionInterval = 7

var recoverySettings = []string{
	"auto_balance=false", "upload_age=500ms", "hot_retention=1s", "gc_interval=1s", "gc_grace=0s", "recovery_points=3",
}

// versionedKeys is a model in which one worker writes increasing versions of each key.
type versionedKeys struct {
	cluster *testCluster
	// sent and acknowledged hold the highest such version of each key.
	sent, acknowledged []atomic.Int64
	writeCount         atomic.Int64
}

func getVersionedKey(index int) string { return fmt.Sprintf("v/%06d", index) }

func (c *testCluster) newVersionedKeys() *versionedKeys {
	keyCount := 400
	if *isFullSize {
		keyCount = 40_000
	}
	return &versionedKeys{cluster: c, sent: make([]atomic.Int64, keyCount), acknowledged: make([]atomic.Int64, keyCount)}
}

// startLoad writes the keys from firstIndex on, and splits and merges among all keys, until stop is called.
func (m *versionedKeys) startLoad(firstIndex int) (stop func()) {
	ctx, cancel := context.WithCancel(m.cluster.t.Context())
	var workers sync.WaitGroup
	for workerIndex := range loadWorkerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				m.writeNextVersion(ctx, firstIndex+rand.IntN((len(m.sent)-firstIndex)/loadWorkerCount)*loadWorkerCount+workerIndex)
			}
		})
	}
	workers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(maxLoadPause) {
			// Both fail while a majority is lost, and the merge also if key is no boundary.
			key, deadline := keyspace.Key(getVersionedKey(rand.IntN(16)*len(m.sent)/16)), time.Now().Add(time.Second)
			if admin.MergeAt(m.cluster.GetRouter(), key, deadline) != nil {
				_ = admin.SplitKeys(m.cluster.GetRouter(), []keyspace.Key{key}, deadline)
			}
		}
	})
	m.cluster.t.Cleanup(workers.Wait)
	m.waitForWrites()
	return func() { cancel(); workers.Wait() }
}

func (m *versionedKeys) writeNextVersion(ctx context.Context, index int) {
	var err error
	key, version := []byte(getVersionedKey(index)), m.sent[index].Add(1)
	if version%deletionInterval == 0 {
		err = m.cluster.client.Delete(ctx, key)
	} else {
		err = m.cluster.client.Put(ctx, key, strconv.AppendInt(nil, version, 10))
	}
	if err == nil {
		m.acknowledged[index].Store(version)
		m.writeCount.Add(1)
	}
}

func (m *versionedKeys) waitForWrites() {
	targetCount := m.writeCount.Load() + int64(2*len(m.sent))
	waitUntil(m.cluster.t, func() error {
		if count := m.writeCount.Load(); count < targetCount {
			return fmt.Errorf("%d writes succeeded, expected %d", count, targetCount)
		}
		return nil
	})
}

func copyVersions(versions []atomic.Int64) []int64 {
	copied := make([]int64, len(versions))
	for index := range versions {
		copied[index] = versions[index].Load()
	}
	return copied
}

// publishPoint returns a point, and the bounds of each key's version in it.
func (m *versionedKeys) publishPoint() (pointID string, lowest, highest []int64) {
	lowest = copyVersions(m.acknowledged)
	m.cluster.runCommand("range", "tier")
	report := decodeJSON[map[string]any](m.cluster.t, m.cluster.runCommand("gc", "run", "--json"))
	return fmt.Sprint(report["recovery_point"]), lowest, copyVersions(m.sent)
}

// requireVersions reads all keys back.
func (m *versionedKeys) requireVersions(lowest, highest []int64) {
	c, values := m.cluster, map[string]string{}
	c.t.Helper()
	for entry, err := range c.client.Scan(newOperationContext(c.t), client.ScanOptions{}) {
		requireNoError(c.t, err)
		values[string(entry.Key)] = string(entry.Value)
	}
	for index := range lowest {
		version := highest[index] - highest[index]%deletionInterval
		if value, isPresent := values[getVersionedKey(index)]; isPresent {
			version = decodeJSON[int64](c.t, value)
		}
		if version < lowest[index] || version > highest[index] {
			c.t.Fatalf("key %d has version %d, expected %d to %d", index, version, lowest[index], highest[index])
		}
	}
	waitUntil(c.t, func() error {
		// A replica that is still being rebuilt is unchecked, which has exit code 3.
		if result := c.tryCommand("verify"); result.exitCode == 3 {
			return fmt.Errorf("verify: %+v", result)
		} else {
			result.requireSuccess(c.t)
		}
		return nil
	})
}

func TestWrongRangeDeletionIsRecoveredUnderLoad(t *testing.T) {
	c := startCluster(t, clusterOptions{settings: append(slices.Clone(recoverySettings), "recovery_points=1000")})
	model := c.newVersionedKeys()
	stop := model.startLoad(0)
	pointID, lowest, highest := model.publishPoint()
	model.waitForWrites()
	stop()
	half := len(lowest) / 2
	stop = model.startLoad(half)
	c.runCommand("delete-range", "--end", getVersionedKey(half))
	c.runCommand("range", "compact")
	c.runCommand("gc", "run")
	c.runCommand("recover", "span", "--end", getVersionedKey(half), "--point", pointID)
	c.runCommand("gc", "run", "--grace", "0s")
	stop()
	model.requireVersions(
		append(lowest[:half], copyVersions(model.acknowledged[half:])...),
		append(highest[:half], copyVersions(model.sent[half:])...))
}

func TestLostMajorityIsRecoveredUnderLoad(t *testing.T) {
	skipUnlessLong(t)
	for name, nodeCount := range map[string]int{"system range": 3, "user range": 5} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{nodeCount: nodeCount, settings: recoverySettings})
			model, first := c.newVersionedKeys(), c.listRanges()[0]
			lost := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *devcluster.Node) bool {
				return !slices.Contains(first.Replicas[:2], node.ID)
			})
			stop := model.startLoad(0)
			_, lowest, _ := model.publishPoint()
			model.waitForWrites()
			if c.killNodes(lost...); nodeCount == 3 {
				first.ID = keyspace.SystemRangeID
				c.wipeNode(lost[0])
				requireNoError(t, lost[0].Start())
			}
			if result := c.tryCommand("recover", "range", fmt.Sprint(first.ID)); result.exitCode != 2 {
				t.Fatalf("without --accept-data-loss the result is %+v", result)
			}
			result := c.tryCommand("recover", "range", fmt.Sprint(first.ID), "--accept-data-loss")
			t.Log(result.requireSuccess(t))
			if expected := "waiting: the leases of the lost nodes"; !strings.Contains(result.errorOutput, expected) {
				t.Errorf("standard error is %q, expected it to contain %q", result.errorOutput, expected)
			}
			for _, node := range slices.DeleteFunc(lost, (*devcluster.Node).IsRunning) {
				requireNoError(t, node.Start())
			}
			model.waitForWrites()
			stop()
			c.waitUntilReady()
			c.runCommand("gc", "run", "--grace", "0s")
			model.requireVersions(lowest, copyVersions(model.sent))
		})
	}
}

// replaceAllDisks starts an empty cluster on the same bucket, and returns the ID of the lost one.
func (c *testCluster) replaceAllDisks() (lostID string) {
	lostID = fmt.Sprint(decodeJSON[[]map[string]any](c.t, c.runCommand("recover", "list", "--json"))[0]["cluster_id"])
	c.killNodes(c.Nodes...)
	for _, node := range c.Nodes {
		c.wipeNode(node)
		requireNoError(c.t, node.Start())
	}
	c.runCommand("init")
	return lostID
}

func TestLossOfAllDisksIsRecoveredFromTheBucket(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{settings: recoverySettings})
	model := c.newVersionedKeys()
	stop := model.startLoad(0)
	_, lowest, _ := model.publishPoint()
	model.waitForWrites()
	lostID := c.replaceAllDisks()
	stop()
	t.Log(c.runCommand("recover", "cluster", "--from", lostID))
	c.client = c.connectClient(c.GetEndpoints()...)
	c.runCommand("put", "other", "value")
	c.runCommand("gc", "run", "--grace", "0s")
	model.requireVersions(lowest, copyVersions(model.sent))
}

// TestRecoveryOfManyRanges measures G19.
func TestRecoveryOfManyRanges(t *testing.T) {
	requireFullSize(t)
	const rangeCount = 12_000
	c := startCluster(t, clusterOptions{})
	var boundaries []keyspace.Key
	expected := map[string]string{}
	for index := range rangeCount {
		boundaries, expected[getVersionedKey(index)] = append(boundaries, keyspace.Key(getVersionedKey(index))), "value"
	}
	requireNoError(t, admin.SplitKeys(c.GetRouter(), boundaries[1:], getDeadline()))
	c.putAll(expected)
	c.runCommand("range", "tier")
	c.setObjectStoreFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond})
	measureStep(t, "gc run", func() { c.runCommand("gc", "run") })
	objects, lostID := c.listDataObjects(), c.replaceAllDisks()
	measureStep(t, "recover cluster", func() { c.runCommand("recover", "cluster", "--from", lostID) })
	c.setObjectStoreFaults(objstore.Faults{})
	c.client = c.connectClient(c.GetEndpoints()...)
	if c.requireContents(expected); len(c.listRanges()) != rangeCount || !slices.Equal(c.listDataObjects(), objects) {
		t.Fatal("the ranges or the data objects differ from those of the lost cluster")
	}
	for _, node := range c.Nodes[1:] {
		c.wipeNode(node)
	}
	measureStep(t, "recover range", func() { c.runCommand("recover", "range", "--all", "--accept-data-loss") })
	c.requireContents(expected)
}

func TestRestoreStoresRecoveryPoint(t *testing.T) {
	skipUnlessLong(t)
	c, url := startCluster(t, clusterOptions{}), "file://"+t.TempDir()
	expected := map[string]string{"key/1": "first", "key/2": "second"}
	c.putAll(expected)
	c.runCommand("backup", "create", "--to", url)
	c.runCommand("delete-range", "--prefix", "key/")
	// The first automatic cycle would otherwise follow the restore.
	c.runCommand("gc", "run")
	countPoints := func() int { return len(decodeJSON[[]map[string]any](t, c.runCommand("recover", "list", "--json"))) }
	previousCount := countPoints()
	c.runCommand("restore", "--from", url)
	if count := countPoints(); count <= previousCount {
		t.Errorf("the cluster has %d recovery points, expected more than %d", count, previousCount)
	}
	c.runCommand("recover", "cluster", "--from", c.replaceAllDisks())
	c.client = c.connectClient(c.GetEndpoints()...)
	c.requireContents(expected)
}
