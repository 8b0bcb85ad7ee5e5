package test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

const (
	// growthTimeout is the target for balanced replica counts after growth.
	growthTimeout = 5 * time.Minute
	// densityTimeout bounds one step that copies a node's 10 GB.
	densityTimeout = 15 * time.Minute

	denseRangeCount = 60
	denseValueSize  = 4096
	denseBatchSize  = 256
	// denseBatchCount makes a range of 170 MB.
	denseBatchCount = 170_000_000 / denseValueSize / denseBatchSize
)

func requireFullSize(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full")
	}
}

func measureStep(t *testing.T, name string, run func()) {
	t.Helper()
	startTime := time.Now()
	run()
	t.Logf("%s: %s", name, time.Since(startTime).Round(time.Millisecond))
}

// TestGrowthSpreadsManyRanges splits on three nodes, so that balancing, and not the split, has to place every range.
func TestGrowthSpreadsManyRanges(t *testing.T) {
	requireFullSize(t)
	const rangeCount, nodeCount = 12_000, devcluster.MaxNodeCount
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--memory-limit", "1GiB"}})
	measureStep(t, "split", func() { c.splitLoadKeys(rangeCount) })
	load := c.startLoad(loadOptions{})
	measureStep(t, "growth, until balancing ends", func() {
		for len(c.Nodes) < nodeCount {
			c.addNode()
		}
		requireNoError(t, admin.WaitUntilBalanced(c.GetRouter(), time.Now().Add(growthTimeout)))
		c.waitForReplicaCounts(nodeCount)
	})
	status, err := admin.GetStatus(c.GetRouter(), getDeadline())
	requireNoError(t, err)
	var replicaCounts, peerCounts []int
	for index, node := range status.Nodes {
		replicaCounts, peerCounts = append(replicaCounts, node.Load.ReplicaCount), append(peerCounts, int(c.getMetrics(c.Nodes[index])["tierkv_raft_peers"]))
	}
	t.Logf("%d ranges; %d to %d replicas and at most %d Raft peers a node", status.RangeCount, slices.Min(replicaCounts), slices.Max(replicaCounts), slices.Max(peerCounts))
	load.requireNoFailures()
}

// measureCatchUp times run, and the wait until no replica lags.
func (c *testCluster) measureCatchUp(name string, run func()) {
	measureStep(c.t, name, run)
	measureStep(c.t, "  then, until no replica lags", func() {
		for deadline := time.Now().Add(densityTimeout); ; time.Sleep(100 * time.Millisecond) {
			ranges, err := admin.ListRanges(c.GetRouter(), deadline)
			requireNoError(c.t, err)
			if !slices.ContainsFunc(ranges, func(r admin.RangeInfo) bool { return r.Leader == 0 || len(r.Stats.LaggingNodes) > 0 }) {
				return
			}
		}
	})
	c.t.Logf("  the running processes have installed %.0f snapshots", c.sumMetric("tierkv_snapshots_installed_total"))
}

func getDenseKey(rangeIndex, batchIndex, offset int) []byte {
	return fmt.Appendf(nil, "dense/%02d/%03d/%03d", rangeIndex, offset, batchIndex)
}

// getDenseValue returns a value that does not compress.
func getDenseValue(rangeIndex, batchIndex, offset int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64((rangeIndex*denseBatchCount+batchIndex)*denseBatchSize+offset))
	value := make([]byte, denseValueSize)
	_, _ = rand.NewChaCha8(seed).Read(value)
	return value
}

// loadDenseRanges writes to all ranges at once, and each batch across its whole range, as meters do.
func (c *testCluster) loadDenseRanges() {
	c.visitColdKeys(denseRangeCount*denseBatchCount, func(index int) error {
		writes := make([]client.Write, denseBatchSize)
		for offset := range writes {
			rangeIndex, batchIndex := index%denseRangeCount, index/denseRangeCount
			writes[offset] = client.Write{Key: getDenseKey(rangeIndex, batchIndex, offset), Value: getDenseValue(rangeIndex, batchIndex, offset)}
		}
		return dropResult(c.client.BatchWrite(c.t.Context(), writes))
	})
}

// requireDenseValues reads one key of every batch.
func (c *testCluster) requireDenseValues() {
	c.visitColdKeys(denseRangeCount*denseBatchCount, func(index int) error {
		rangeIndex, batchIndex, offset := index%denseRangeCount, index/denseRangeCount, index%denseBatchSize
		value, err := c.client.Get(c.t.Context(), getDenseKey(rangeIndex, batchIndex, offset))
		if err == nil && !slices.Equal(value, getDenseValue(rangeIndex, batchIndex, offset)) {
			err = fmt.Errorf("key %s has a wrong value", getDenseKey(rangeIndex, batchIndex, offset))
		}
		return err
	})
}

// TestOperationsAtReferenceDensity times operations on nodes with 60 replicas of 170 MB. It needs 45 GB in the temporary directory.
func TestOperationsAtReferenceDensity(t *testing.T) {
	requireFullSize(t)
	c := startCluster(t, clusterOptions{settings: []string{"disk_limit=32GiB"}, isExitAllowed: true})
	var boundaries []keyspace.Key
	for rangeIndex := range denseRangeCount {
		boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("dense/%02d/", rangeIndex)))
	}
	requireNoError(t, admin.SplitKeys(c.GetRouter(), boundaries[1:], getDeadline()))
	c.measureCatchUp("load", c.loadDenseRanges)
	ranges := c.listRanges()
	t.Logf("%d ranges, the first of %d MB hot; %.0f MB on the first node", len(ranges), ranges[0].HotBytes/1e6, c.getMetrics(c.Nodes[0])["tierkv_disk_allocated_bytes"]/1e6)
	if len(ranges) != denseRangeCount {
		t.Fatalf("automatic splits left %d ranges, expected %d", len(ranges), denseRangeCount)
	}
	load := c.startLoad(loadOptions{})

	for _, node := range c.Nodes {
		node.Kill()
		c.measureCatchUp("restart after SIGKILL", func() { c.restartNodes(node) })
	}
	c.killNodes(c.Nodes...)
	c.measureCatchUp("restart of all nodes", func() { c.restartNodes(c.Nodes...) })
	// The load's own keys are in the last range.
	for _, rangeIndex := range []int{10, 30, denseRangeCount - 1} {
		middle := keyspace.Key(getDenseKey(rangeIndex, 0, denseBatchSize/2))
		measureStep(t, "split", func() { requireNoError(t, admin.SplitKeys(c.GetRouter(), []keyspace.Key{middle}, getDeadline())) })
		measureStep(t, "merge", func() { requireNoError(t, admin.MergeAt(c.GetRouter(), middle, getDeadline())) })
	}
	c.runCommand("config", "set", "auto_balance=false")
	added := c.addNode()
	for _, rangeIndex := range []int{10, 30, denseRangeCount - 1} {
		moved := c.listRanges()[rangeIndex]
		measureStep(t, "move", func() {
			requireNoError(t, admin.MoveReplica(c.GetRouter(), moved.ID, moved.Leader, added.ID, getDeadline()))
		})
		requireNoError(t, admin.MoveReplica(c.GetRouter(), moved.ID, added.ID, moved.Leader, getDeadline()))
	}
	c.runCommand("node", "decommission", fmt.Sprint(added.ID))
	c.wipeNode(c.Nodes[2])
	measureStep(t, "replacement of a node", func() {
		requireNoError(t, c.Nodes[2].Start())
		waitUntil(t, func() error {
			status, err := c.GetNodeStatus(c.Nodes[2], getDeadline())
			if err == nil && status.NodeID == 0 {
				err = errors.New("the wiped node has not joined")
			}
			return err
		})
		requireNoError(t, admin.WaitUntilBalanced(c.GetRouter(), time.Now().Add(densityTimeout)))
	})
	for _, listed := range c.listRanges() {
		if len(listed.Replicas) != 3 || slices.Contains(listed.Replicas, c.Nodes[2].ID) {
			t.Fatalf("range %d is on nodes %v, expected three without the wiped node %d", listed.ID, listed.Replicas, c.Nodes[2].ID)
		}
	}
	c.requireDenseValues()
	// Writes in flight when all nodes were killed may end with an unknown outcome.
	load.stopAndCheck()
}
