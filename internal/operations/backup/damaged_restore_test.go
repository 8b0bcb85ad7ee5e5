package backup_test

import (
	"log/slog"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

func TestRestoreOfCorruptObjectChangesNoSettingOrBoundary(t *testing.T) {
	location, contents := prepareBackup(t)
	options := targetOptions
	options.Settings = append(slices.Clone(options.Settings), "hot_retention=7h")
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		paths := listFiles(t, location, "objects/*/*")
		path := paths[len(paths)-1]
		original, err := os.ReadFile(path)
		c.RequireNoError(err)
		flipped := slices.Clone(original)
		flipped[len(flipped)/2] ^= 1
		c.RequireNoError(os.WriteFile(path, flipped, 0o600))
		expectedSettings, expectedRangeCount := c.ReadSystemState().Settings, len(c.ListRanges())
		restoreOptions := backup.RestoreOptions{Options: backup.Options{Location: location}, ShouldRestoreSettings: true}
		_, err = backup.Restore(c.Router, restoreOptions)
		requireError(t, err, backup.ErrDamaged, "")
		if settings := c.ReadSystemState().Settings; !reflect.DeepEqual(settings, expectedSettings) {
			t.Errorf("the settings are %+v, expected %+v", settings, expectedSettings)
		}
		if rangeCount := len(c.ListRanges()); rangeCount != expectedRangeCount {
			t.Errorf("the cluster has %d ranges, expected %d", rangeCount, expectedRangeCount)
		}
		requireContents(t, c, nil)

		c.RequireNoError(os.WriteFile(path, original, 0o600))
		_, err = backup.Restore(c.Router, restoreOptions)
		c.RequireNoError(err)
		requireContents(t, c, contents)
		if c.ReadSystemState().Settings.HotRetention == expectedSettings.HotRetention || len(c.ListRanges()) == expectedRangeCount {
			t.Error("the restore of the repaired backup has not changed the settings or the boundaries")
		}
	})
}

// The target has one range during the copy.
func TestRestoreSpreadsObjectsOverRunningNodes(t *testing.T) {
	location := backup.DirectoryLocation(t.TempDir())
	var contents nodetest.Contents
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for _, key := range []string{"a", "b", "c"} {
			c.SplitAt(keyspace.Key(key))
			c.PutValue("value", key)
			c.TierAll()
		}
		contents = c.CopyExpected()
		createBackup(c, backup.Options{Location: location})
	})
	nodetest.Run(t, nodetest.Options{NodeCount: 3, Seed: 2}, func(c *nodetest.Cluster) {
		isCalled := map[keyspace.NodeID]bool{}
		r := c.NewFilteredRouter(func(request *kv.Request) error {
			if request.Method == "backup.write_object" {
				isCalled[request.NodeID] = true
			}
			return nil
		})
		_, err := backup.Restore(r, backup.RestoreOptions{Options: backup.Options{Location: location}})
		if c.RequireNoError(err); len(isCalled) != 3 || isCalled[0] {
			t.Errorf("the restore called nodes %v, expected all 3", isCalled)
		}
	})
	// Every node refuses the node method, so the range method takes over.
	nodetest.Run(t, nodetest.Options{NodeCount: 3, Seed: 2}, func(c *nodetest.Cluster) {
		r := c.NewFilteredRouter(func(request *kv.Request) error {
			if request.Method == "backup.write_object" && request.Kind == kv.KindNodeMethod {
				return kv.NewError(kv.StatusInvalid, "unknown method %q", request.Method)
			}
			return nil
		})
		_, err := backup.Restore(r, backup.RestoreOptions{Options: backup.Options{Location: location}})
		c.RequireNoError(err)
		c.RevertExpected(keyspace.UserSpan, contents)
		c.RequireContents()
	})
	nodetest.Run(t, nodetest.Options{NodeCount: 3, Seed: 2, LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		startTime := c.Now()
		_, err := restoreBackup(c, backup.Options{Location: location, OnProgress: func(progress backup.Progress) {
			if progress.Phase == "copying objects" && progress.DoneCount == 0 {
				c.KillNode(c.Nodes[2])
			}
		}})
		if c.RequireNoError(err); c.Now().Sub(startTime) > time.Minute {
			t.Errorf("the restore took %v after a node had failed, expected no timeout", c.Now().Sub(startTime))
		}
		c.RevertExpected(keyspace.UserSpan, contents)
		c.RequireContents()
	})
}
