package test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	retirementLogLine = "must not use its node ID again"
	// witnessDelay lets a node record a failed peer's position in the bucket. Without it, losing both nodes is the documented second failure.
	witnessDelay = time.Second
	// probeDuration outlasts the second for which a restarted node waits for objections, and an election after it.
	probeDuration = 3 * time.Second
)

// diskFault changes the disk of a node that is down.
type diskFault struct {
	// copyDisk, if set, saves the disk before the writes that it must not forget.
	copyDisk func(c *testCluster, node *devcluster.Node, destination string)
	damage   func(t *testing.T, node *devcluster.Node, copyPath string)
	// logLine shows that the node has noticed.
	logLine  string
	isIDKept bool
}

var diskFaults = map[string]diskFault{
	"copy from an earlier boot": {copyDisk: copyStoppedDisk, damage: restoreDisk, logLine: retirementLogLine},
	"copy from the same boot":   {copyDisk: copyRunningDisk, damage: restoreDisk, logLine: retirementLogLine},
	"empty disk": {logLine: "waiting to join", damage: func(t *testing.T, node *devcluster.Node, _ string) {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
	}},
	"flipped bit in the WAL": {logLine: retirementLogLine, damage: func(t *testing.T, node *devcluster.Node, _ string) {
		flipBit(t, findLargestFile(t, node, "wal"))
	}},
	"flipped bit in a checkpoint": {logLine: retirementLogLine, damage: func(t *testing.T, node *devcluster.Node, _ string) {
		flipBit(t, findLargestFile(t, node, "checkpoints"))
	}},
	"flipped bit in a hot table": {logLine: "a hot table is corrupt", isIDKept: true, damage: func(t *testing.T, node *devcluster.Node, _ string) {
		flipBit(t, findLargestFile(t, node, "tables"))
	}},
}

func copyStoppedDisk(c *testCluster, node *devcluster.Node, destination string) {
	node.Kill()
	requireNoError(c.t, os.CopyFS(destination, os.DirFS(node.DataDirectory)))
	c.restartNodes(node)
}

func copyRunningDisk(c *testCluster, node *devcluster.Node, destination string) {
	requireNoError(c.t, node.Pause())
	requireNoError(c.t, os.CopyFS(destination, os.DirFS(node.DataDirectory)))
	requireNoError(c.t, node.Resume())
}

func restoreDisk(t *testing.T, node *devcluster.Node, copyPath string) {
	requireNoError(t, os.RemoveAll(node.DataDirectory))
	requireNoError(t, os.Rename(copyPath, node.DataDirectory))
}

// findLargestFile returns the path of the largest file in a subdirectory. Of the log segments, it considers only those in use.
func findLargestFile(t *testing.T, node *devcluster.Node, subdirectory string) (largestPath string) {
	t.Helper()
	entries, err := os.ReadDir(filepath.Join(node.DataDirectory, subdirectory))
	requireNoError(t, err)
	var firstSegment, largestSize int64
	for _, entry := range entries {
		_, _ = fmt.Sscanf(entry.Name(), "bounds-v1-%d", &firstSegment) // Only one name matches.
	}
	for _, entry := range entries {
		segment := firstSegment
		_, _ = fmt.Sscanf(entry.Name(), "%d.log", &segment) // Tables do not match.
		info, err := entry.Info()
		requireNoError(t, err)
		if info.Size() > largestSize && segment >= firstSegment {
			largestPath, largestSize = filepath.Join(node.DataDirectory, subdirectory, entry.Name()), info.Size()
		}
	}
	return largestPath
}

// flipBit damages the first sector of a file.
func flipBit(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[100] ^= 4
	requireNoError(t, os.WriteFile(path, content, 0o600))
}

func checkNoRetiredFiles(node *devcluster.Node) error {
	if _, err := os.Stat(filepath.Join(node.DataDirectory, "retired")); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s still has retired files", node.Name)
	}
	return nil
}

// probeKeys reads some keys through a cluster that may be unavailable. Any answer must be current.
func (m *keyModel) probeKeys() {
	t := m.cluster.t
	t.Helper()
	for keyIndex := 0; keyIndex < modelKeyCount; keyIndex += modelKeyCount / 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		key := getModelKey(keyIndex)
		value, err := m.cluster.client.Get(ctx, []byte(key))
		cancel()
		if !errors.Is(err, client.ErrUnavailable) && (err != nil || string(value) != m.values[key]) {
			t.Fatalf("get %q returned %q and error %v, expected %q", key, value, err, m.values[key])
		}
	}
}

// Nodes A and B acknowledge writes while C is down. B's disk then loses them, A stops, and B and C start.
func TestDamagedDiskServesNoStaleValue(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	for name, fault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			nodeA, nodeB, nodeC := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			oldID, copyPath := nodeB.ID, nodeB.DataDirectory+"-copy"
			c.runCommand("range", "split", loadPrefix)
			model, load := newKeyModel(c), c.startLoad(loadOptions{callTimeout: 2 * time.Second})
			model.putKeys(1, "stale")
			if fault.copyDisk != nil {
				fault.copyDisk(c, nodeB, copyPath)
			}

			nodeC.Kill()
			model.putKeys(1, "current")
			// A split flushes the writes into a hot table, and the next one waits until both nodes have done so.
			c.runCommand("range", "split", getModelKey(modelKeyCount/2))
			c.runCommand("range", "split", getModelKey(modelKeyCount/4))
			load.waitForProgress(200)
			nodeB.Kill()
			fault.damage(t, nodeB, copyPath)
			time.Sleep(witnessDelay)
			nodeA.Kill()

			requireNoError(t, os.Truncate(nodeB.LogPath, 0))
			requireNoError(t, errors.Join(nodeB.Start(), nodeC.Start()))
			waitUntil(t, func() error {
				model.probeKeys()
				return checkLogLine(nodeB, fault.logLine)
			})
			for endTime := time.Now().Add(probeDuration); time.Now().Before(endTime); {
				model.probeKeys()
			}

			c.restartNodes(nodeA)
			if (nodeB.ID == oldID) != fault.isIDKept {
				t.Errorf("the node's ID went from %d to %d", oldID, nodeB.ID)
			}
			model.checkKeys()
			load.waitForProgress(200)
			waitUntil(t, c.checkReplicasMatch)

			nodeA.Kill()
			model.checkKeys()
			load.waitForProgress(200)
			load.stopAndCheck()
		})
	}
}

// checkReplicasMatch runs verify, which needs every replica. A difference between replicas fails the test at once.
func (c *testCluster) checkReplicasMatch() error {
	result := c.tryCommand("verify", "--json")
	if result.exitCode == 0 {
		return nil
	}
	if strings.Contains(result.output, `"divergence"`) || strings.Contains(result.output, `"object"`) {
		c.t.Fatalf("verify found damage:\n%s", result.output)
	}
	return fmt.Errorf("verify: %s%s", result.output, result.errorOutput)
}

func TestClusterServesAfterFullCrash(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.runCommand("range", "split", getModelKey(modelKeyCount/2), getLoadKey(loadKeyCount/2))
	model, load := newKeyModel(c), c.startLoad(loadOptions{callTimeout: 2 * time.Second})
	model.putKeys(1, "first")
	crashAndStart := func(label string, nodes []*devcluster.Node) {
		load.waitForProgress(100)
		c.killNodes(c.Nodes...)
		startTime := time.Now()
		for _, node := range nodes {
			requireNoError(t, node.Start())
		}
		model.checkKeys()
		t.Logf("%s: serving after %v", label, time.Since(startTime).Round(time.Millisecond))
		model.putKeys(2, label)
	}
	// From the second round on, one of the two nodes has missed a boot of the other and its writes.
	for nodeIndex, node := range c.Nodes {
		crashAndStart("without "+node.Name, slices.Delete(slices.Clone(c.Nodes), nodeIndex, nodeIndex+1))
	}
	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	crashAndStart("without the bucket", c.Nodes)
	model.checkKeys()
	load.waitForProgress(100)
	load.stopAndCheck()
}
