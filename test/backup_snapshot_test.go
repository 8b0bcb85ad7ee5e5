package test

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestErasureDeletesOnlyTheSnapshotOfAnInterruptedBackup(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.runCommand("put", "key", "old")
	c.runCommand("snapshot", "create", "backup-of-user", "--ttl", "1h", "--prefix", "other")
	c.runCommand("put", "key", "newer")
	c.runCommand("range", "tier", "--evict")
	// The backup can take its snapshot, but cannot copy the objects.
	c.setObjectStoreFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{ThrottledNamePart: "/data/"}})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	backup := exec.CommandContext(ctx, getProgram(t), "backup", "create", "--to", "file://"+t.TempDir(), "--endpoints", c.Nodes[0].Address)
	requireNoError(t, backup.Start())
	checkSnapshot := func() error {
		if !strings.Contains(c.runCommand("snapshot", "list"), "backup-0") {
			return errors.New("the backup has no snapshot")
		}
		return nil
	}
	waitUntil(t, checkSnapshot)
	cancel()
	_ = backup.Wait() // It was killed.
	requireNoError(t, checkSnapshot())
	c.setObjectStoreFaults(objstore.Faults{})
	for _, commandLine := range []string{"delete key", "range tier", "range compact", "gc run --grace 0s"} {
		c.runCommand(strings.Fields(commandLine)...)
	}
	if list := c.runCommand("snapshot", "list"); strings.Contains(list, "backup-0") || !strings.Contains(list, "backup-of-user") {
		t.Errorf("the snapshots are:\n%s", list)
	}
}
