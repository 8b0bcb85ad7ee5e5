package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// reserveAddress returns a loopback address that no cluster uses.
func reserveAddress(t *testing.T) string {
	t.Helper()
	port, reservation, err := devcluster.ReserveBasePort()
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, reservation.Close()) })
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port+1))
}

// The repair delay is above operationTimeout, so only an immediate repair passes.
func TestWipedNodeIsRefilledAtSnapshotRateWithoutColdData(t *testing.T) {
	skipUnlessLong(t)
	const hotBytes, coldBytes, snapshotRate, chunkBytes = 12 * mebibyte, 24 * mebibyte, 4 * mebibyte, mebibyte
	c := startCluster(t, clusterOptions{settings: []string{"repair_delay=1h", "snapshot_rate=4MiB", "auto_split=false"}})
	data := c.newBulkData("data/", 8<<10)
	data.splitInto(4)
	data.putBytes(coldBytes)
	c.runCommand("range", "tier", "--evict")
	data.putBytes(hotBytes)
	load := c.startLoad(loadOptions{})
	load.waitForProgress(100)

	wiped := c.Nodes[2]
	oldID, objectBytes := wiped.ID, c.getObjectStoreStats().Bytes
	c.wipeNode(wiped)
	startTime, uploadedBytes := time.Now(), c.sumMetric("tierkv_upload_bytes_total")
	c.restartNodes(wiped)
	waitUntil(t, func() error {
		if count := c.sumMetric("tierkv_cold_replicas"); count > 0 {
			return fmt.Errorf("%v replicas still lack hot copies", count)
		}
		return nil
	})
	duration, sentBytes := time.Since(startTime), int64(c.sumMetric("tierkv_snapshot_sent_bytes_total"))
	storedBytes := measureDirectory(filepath.Join(wiped.DataDirectory, "tables"))
	t.Logf("refilled with %d bytes in %v", sentBytes, duration.Round(time.Millisecond))
	if wiped.ID == oldID {
		t.Errorf("the wiped node kept ID %d", oldID)
	}
	if storedBytes < hotBytes || storedBytes >= coldBytes {
		t.Errorf("the node received %d bytes of tables, expected the %d hot bytes and none of the %d cold bytes", storedBytes, hotBytes, coldBytes)
	}
	// The leaders upload the data that has lost a replica, once. The refill itself stores nothing.
	waitUntil(t, func() error {
		growth, uploaded := c.getObjectStoreStats().Bytes-objectBytes, int64(c.sumMetric("tierkv_upload_bytes_total")-uploadedBytes)
		if growth-uploaded >= mebibyte || uploaded >= hotBytes+2*mebibyte {
			return fmt.Errorf("the bucket grew by %d bytes, with uploads of %d for %d hot bytes", growth, uploaded, hotBytes)
		}
		return nil
	})
	if minDuration := time.Second * (hotBytes - chunkBytes) / snapshotRate; duration < minDuration {
		t.Errorf("the refill took %v, and snapshot_rate allows no less than %v", duration, minDuration)
	}

	c.Nodes[0].Kill()
	data.checkAllKeys()
	load.waitForProgress(100)
	requireOnlyErrors(t, load.stopAndCheck())
}

func TestNodeReturnsAtNewAddress(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	load := c.startLoad(loadOptions{})
	load.waitForProgress(100)
	moved := c.Nodes[2]
	oldID := moved.ID
	// With a second node down, no range has a majority until the first is reached at its new address.
	c.killNodes(moved, c.Nodes[0])
	moved.Address = reserveAddress(t)
	moved.Command = append(moved.Command, "--address", moved.Address)
	requireNoError(t, moved.Start())
	load.waitForProgress(200)
	waitUntil(t, func() error {
		state, err := admin.GetSystemState(c.GetRouter(), getDeadline())
		if err == nil && state.GetAddresses()[oldID] != moved.Address {
			err = fmt.Errorf("node addresses are %v, expected %s for node %d", state.GetAddresses(), moved.Address, oldID)
		}
		return err
	})

	// The first node still has the old address on its disk.
	c.restartNodes(c.Nodes[0])
	c.Nodes[1].Kill()
	load.waitForProgress(200)
	if moved.ID != oldID {
		t.Errorf("the node's ID went from %d to %d", oldID, moved.ID)
	}
	load.stopAndCheck()
}

func TestSecondProcessCannotOpenDataDirectory(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	load, node := c.startLoad(loadOptions{}), c.Nodes[0]
	result := runProgram(t, nil, slices.Concat(node.Command[1:], []string{"--address", reserveAddress(t), "--resp-address", "off", "--http-address", "off"})...)
	if result.exitCode <= 0 || !strings.Contains(result.errorOutput, node.DataDirectory+" is in use by another process") {
		t.Errorf("the second process ended with code %d and %q", result.exitCode, result.errorOutput)
	}
	load.waitForProgress(100)
	requireOnlyErrors(t, load.stopAndCheck())
}

func TestRollingRestartGivesNoError(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.splitLoadKeys(16)
	load := c.startLoad(loadOptions{})
	for range 2 {
		for _, node := range c.Nodes {
			load.waitForProgress(200)
			requireNoError(t, os.Truncate(node.LogPath, 0))
			node.Stop()
			requireNoError(t, checkLogLine(node, "remaining_leader_count=0"))
			load.waitForProgress(200)
			c.restartNodes(node)
		}
	}
	requireOnlyErrors(t, load.stopAndCheck())
}

func TestRestartedNodeCatchesUpBeforeItLeads(t *testing.T) {
	skipUnlessLong(t)
	// The retained log is an eighth of the memory limit, so the node needs a snapshot, which takes seconds.
	const missedBytes = 48 * mebibyte
	c := startCluster(t, clusterOptions{settings: []string{"snapshot_rate=16MiB", "auto_split=false"}, nodeArguments: []string{"--memory-limit", "256MiB"}})
	load, data, restarted := c.startLoad(loadOptions{}), c.newBulkData("data/", 32<<10), c.findLeader(loadPrefix)
	restarted.Kill()
	data.putBytes(missedBytes)
	requireNoError(t, restarted.Start())
	waitUntil(t, func() error {
		_, err := router.CallRange(c.GetRouter(), nodeapi.TransferLeadership, keyspace.Key(loadPrefix), nodeapi.TransferRequest{NodeID: restarted.ID}, getDeadline())
		return err
	})
	metrics := c.getMetrics(restarted)
	if heldBytes := int64(metrics["tierkv_engine_live_bytes"] + metrics["tierkv_memtable_bytes"]); heldBytes < missedBytes {
		t.Errorf("the node took over with %d bytes, expected the %d that it missed", heldBytes, missedBytes)
	}
	data.checkAllKeys()
	requireOnlyErrors(t, load.stopAndCheck())
}
