package backup_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

func TestUnusableSettingsLeaveTheClusterInService(t *testing.T) {
	options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(c *nodetest.Cluster) { createBackup(c, options) })
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := backup.Restore(c.Router, backup.RestoreOptions{Options: options, ShouldRestoreSettings: true})
		requireError(t, err, nil, "replicas=5")
		c.RequireNoError(c.ReadSystemState().Restore.CheckInactive())
	})
}

func TestErasedBytesLeaveTheRestoredBucket(t *testing.T) {
	options, marker := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}, []byte(nil)
	// With one node, both ranges share an object.
	clusterOptions := nodetest.Options{Seed: 1, NodeCount: 1, Settings: []string{"replicas=1"}}
	nodetest.Run(t, clusterOptions, func(c *nodetest.Cluster) {
		c.SplitAt("k0100")
		putRandomValues(c, 512, listKeys(0, 101))
		marker = c.GetKey("k0100").Value[200:232]
		c.TierAll()
		c.DeleteRange(keyspace.Span{Start: "k0100"})
		createBackup(c, options)
	})
	clusterOptions.Seed = 2
	clusterOptions.Settings = append(clusterOptions.Settings, "gc_interval=1s", "gc_grace=0s", "recovery_points=1")
	nodetest.Run(t, clusterOptions, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, options)
		c.RequireNoError(err)
		for _, isExpected := range []bool{true, false} {
			isStored := false
			for _, object := range c.ListDataObjects() {
				data, _ := c.Bucket.Get(object.Name, 0, object.Size, c.GetDeadline())
				isStored = isStored || bytes.Contains(data, marker)
			}
			if isStored != isExpected {
				t.Fatalf("the bucket holds the erased value: %t, expected %t", isStored, isExpected)
			}
			c.Sleep(15 * time.Second)
		}
	})
}

func TestRestoredSettingsDoNotPauseCollection(t *testing.T) {
	options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
	nodetest.Run(t, nodetest.Options{Settings: []string{"gc_paused=true"}}, func(c *nodetest.Cluster) { createBackup(c, options) })
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := backup.Restore(c.Router, backup.RestoreOptions{Options: options, ShouldRestoreSettings: true})
		c.RequireNoError(err)
		c.CollectGarbage()
	})
}

func TestExpiryOfRestoredKeysLeavesNewerHotCopies(t *testing.T) {
	options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		for range 4 {
			c.PutValue("old", "m/old")
			c.TierAll()
		}
		createBackup(c, options)
	})
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, options)
		c.RequireNoError(err)
		c.Sleep(50 * time.Second)
		c.PutValue("new", "m/new")
		c.TierAll()
		c.SetRetention("m/", 40*time.Second)
		c.WaitUntil("the expiry", func() bool { return c.GetKey("m/old").Status == kv.StatusNotFound })
		for _, object := range c.ListDataObjects() {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
		if problems := c.FindProblems(); len(problems) != 1 || !problems[0].IsRepaired {
			t.Errorf("verify found %v, expected one repaired object", problems)
		}
	})
}
