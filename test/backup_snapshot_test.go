package test

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestErasureDeletesOnlyTheSnapshotOfAnInterruptedBackup(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.runCommand("put", "key", "old")
	c.runCommand("snapshot", "create", "backup-of-user", "--ttl", "1h", "--prefix", "other")
	c.runCommand("put", "key", "newer")
	c.setObjectStoreFaults(objstore.Faults{LatencyP50: time.Second})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	backup := exec.CommandContext(ctx, getProgram(t), "backup", "create", "--to", "file://"+t.TempDir(), "--endpoints", c.Nodes[0].Address)
	requireNoError(t, backup.Start())
	waitUntil(t, func() error {
		if !strings.Contains(c.runCommand("snapshot", "list"), "backup-0") {
			return errors.New("the backup has no snapshot")
		}
		return nil
	})
	cancel()
	_ = backup.Wait() // It was killed.
	c.setObjectStoreFaults(objstore.Faults{})
	for _, commandLine := range []string{"delete key", "range tier", "range compact", "gc run --grace 0s"} {
		c.runCommand(strings.Fields(commandLine)...)
	}
	if list := c.runCommand("snapshot", "list"); strings.Contains(list, "backup-0") || !strings.Contains(list, "backup-of-user") {
		t.Errorf("the snapshots are:\n%s", list)
	}
}
