package test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// startAfterReboot starts stopped nodes without the records that the machine keeps in memory.
func startAfterReboot(t *testing.T, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		requireNoError(t, vfs.RemoveVolatile(node.DataDirectory))
		requireNoError(t, node.Start())
	}
}

func (c *testCluster) waitForStatusText(text string) {
	waitUntil(c.t, func() error {
		if output := c.tryCommand("status").output; !strings.Contains(output, text) {
			return fmt.Errorf("status lacks %q:\n%s", text, output)
		}
		return nil
	})
}

func TestEvidenceForDisksWhileMinorityIsDown(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	model, majority := newKeyModel(c), slices.Clone(c.Nodes[:2])
	c.Nodes[2].Kill()

	model.putKeys(1, "before the power loss")
	c.killNodes(majority...)
	startAfterReboot(t, majority...)
	c.waitForStatusText("`tierkv node confirm-disk 1 2`")
	if result := c.tryCommand("node", "confirm-disk", "1", "2", "3"); result.exitCode != 3 {
		t.Fatalf("confirm-disk with a node that is down gave %+v, expected exit code 3", result)
	}
	if result := c.tryCommand("get", getModelKey(0), "--timeout", "1s"); result.exitCode != 3 {
		t.Fatalf("a get from unconfirmed disks gave %+v, expected exit code 3", result)
	}
	c.runCommand("node", "confirm-disk", "1", "2")
	model.checkKeys()

	model.putKeys(1, "before the planned reboot")
	for _, node := range majority {
		node.Stop()
	}
	startAfterReboot(t, majority...)
	model.checkKeys()

	// The copy overwrites the files, which keep their inodes. Neither the bucket nor a peer can object.
	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	restored := majority[0]
	copyRunningDisk(c, restored, restored.DataDirectory+"-copy")
	model.putKeys(1, "after the copy")
	restored.Kill()
	requireNoError(t, exec.Command("cp", "-rT", restored.DataDirectory+"-copy", restored.DataDirectory).Run())
	requireNoError(t, majority[1].Pause())
	requireNoError(t, restored.Start())
	c.waitForStatusText("is an old copy")
	requireNoError(t, majority[1].Resume())
	c.restartNodes(c.Nodes[2])
	model.checkKeys()
}

func TestDirectoryThatWasLeftByMoveIsNotConfirmed(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	moved, lagging, witness := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.runCommand("put", "key", "old")
	c.killNodes(lagging, moved)
	newDirectory := moved.DataDirectory + "-new"
	t.Cleanup(func() { _ = vfs.RemoveVolatile(newDirectory) })
	requireNoError(t, exec.Command("cp", "-a", moved.DataDirectory, newDirectory).Run())
	process := startProcess(t, moved.LogPath, slices.Concat(moved.Command, []string{"--data-dir", newDirectory})...)
	c.waitForStatusText("`tierkv node confirm-disk 1`")
	c.runCommand("node", "confirm-disk", "1")
	c.runCommand("put", "key", "new")

	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	witness.Kill()
	requireNoError(t, process.Process.Kill())
	_ = process.Wait()
	requireNoError(t, moved.Start())
	requireNoError(t, lagging.Start())
	if result := c.tryCommand("get", "key", "--timeout", probeDuration.String()); result.exitCode != 3 {
		t.Fatalf("a get from the old directory and the lagging node gave %+v, expected exit code 3", result)
	}
	requireNoError(t, witness.Start())
	if output := c.runCommand("get", "key"); strings.TrimSpace(output) != "new" {
		t.Errorf("the key has the value %q, expected \"new\"", output)
	}
}
