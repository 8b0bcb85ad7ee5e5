//go:build mount

package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// These tests mount file systems, so they need root and the build tag "mount".

// moveToSmallDisk restarts a node on a tmpfs of its own, and returns the path of a file with which to fill that.
func (c *testCluster) moveToSmallDisk(node *devcluster.Node) (fillerPath string) {
	t := c.t
	t.Helper()
	mountPoint := t.TempDir()
	requireNoError(t, syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=300m"))
	t.Cleanup(func() {
		node.Kill()
		requireNoError(t, syscall.Unmount(mountPoint, 0))
	})
	c.moveToMountPoint(node, mountPoint)
	return filepath.Join(mountPoint, "filler")
}

func (c *testCluster) moveToMountPoint(node *devcluster.Node, mountPoint string) {
	node.Stop()
	directory := filepath.Join(mountPoint, "data")
	requireNoError(c.t, exec.Command("cp", "-a", node.DataDirectory, directory).Run())
	requireNoError(c.t, exec.Command("sync", "--file-system", directory).Run())
	node.DataDirectory, node.Command = directory, append(node.Command, "--data-dir", directory)
	c.restartNodes(node)
}

// fillDisk appends to a file until the disk has no free block.
func fillDisk(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for block := make([]byte, mebibyte); err == nil; {
		_, err = file.Write(block)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

func TestDefaultLimitFitsSmallDisk(t *testing.T) {
	c := startCluster(t, clusterOptions{settings: []string{"auto_split=false"}})
	for _, node := range c.Nodes {
		c.moveToSmallDisk(node)
		c.enforceDiskLimit(node, 270*mebibyte)
	}
	outage := c.beginBucketOutage(dataShape{32 << 10, 16})
	outage.fillToLimit(270 * mebibyte)
	outage.restartAtLimit(0)
	outage.endOutage()
}

func TestDiskFilledByAnotherProcess(t *testing.T) {
	c := startCluster(t, clusterOptions{settings: []string{"auto_split=false"}})
	var fillerPaths []string
	for _, node := range c.Nodes {
		fillerPaths = append(fillerPaths, c.moveToSmallDisk(node))
	}
	fillAllDisks := func() (err error) {
		for _, path := range fillerPaths {
			err = errors.Join(err, fillDisk(path))
		}
		return err
	}
	outage := c.beginBucketOutage(dataShape{32 << 10, 16})
	data := outage.hot
	data.putBytes(32 * mebibyte)

	// The disks fill while writes are in flight, and those may end either way.
	filled := make(chan error, 1)
	go func() { filled <- fillAllDisks() }()
	data.putUntilRefused(client.ErrOutcomeUnknown)
	requireNoError(t, <-filled)
	requireNoError(t, fillAllDisks())
	data.checkAllKeys()

	c.killNodes(c.Nodes...)
	requireNoError(t, fillAllDisks())
	c.restartNodes(c.Nodes...)
	data.checkAllKeys()
	data.putUntilRefused()

	for _, path := range fillerPaths {
		requireNoError(t, os.Remove(path))
	}
	data.putBytes(32*mebibyte, client.ErrDiskLimit)
	c.setObjectStoreFaults(objstore.Faults{})
	outage.endOutage()
}
