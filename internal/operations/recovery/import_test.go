package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

var importedRows = map[string]string{"a": "imported", "b": "imported", "c": "imported"}

func newImportClient(c *nodetest.Cluster) importapi.Client {
	return importapi.Client{Router: c.Router, Deadline: c.GetDeadline()}
}

func runImport(c *nodetest.Cluster, options importapi.Options) error {
	return newImportClient(c).RunImport(options, importapi.NewMemoryInput(1, importedRows, 1))
}

// requireFailedImport checks that the open import refuses to revive keys, and aborts it.
func requireFailedImport(t *testing.T, c *nodetest.Cluster) {
	t.Helper()
	options := importapi.Options{AllowsDeletedKeys: true}
	for _, err := range []error{newImportClient(c).BeginImport(options), runImport(c, options)} {
		if kv.GetStatus(err) != kv.StatusInvalid || !strings.Contains(err.Error(), "has failed") {
			t.Fatalf("the import gives the error %v, expected its failure", err)
		}
	}
	c.RequireContents()
	if wasOpen, err := newImportClient(c).AbortImport(""); !wasOpen || err != nil {
		t.Fatalf("the abort gives %t and the error %v", wasOpen, err)
	}
}

func TestRangeRecoveryKeepsImportOfSurvivorOrPoint(t *testing.T) {
	for name, isSurvivorStale := range map[string]bool{"survivor": false, "point": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
				survivor := c.Nodes[2]
				moveRange(c, keyspace.SystemKey, c.Nodes...)
				moveRange(c, "a", c.Nodes...)
				publishPoint(c)
				c.PutValue("live", "a")
				c.DeleteKeys("b")
				if c.Sleep(time.Second); isSurvivorStale {
					c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, survivor, c.Nodes[:2]...)
				}
				c.RequireNoError(runImport(c, importapi.Options{}))
				if c.Sleep(time.Second); isSurvivorStale {
					publishPoint(c)
				}
				killNodes(c, c.Nodes[:2]...)
				c.RequireNoError(newClient(c).RecoverRanges(nil))
				c.ExpectImported(importedRows, "b")
				c.RequireContents()
				if err := runImport(c, importapi.Options{}); kv.GetStatus(err) != kv.StatusInvalid {
					t.Errorf("an import into a rebuilt range, whose deletions are unknown, gives the error %v", err)
				}
			})
		})
	}
}

func TestSpanRecoveryFailsImportInProgress(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		pointID, _ := publishAll(c)
		options := importapi.Options{ReportProgress: func(int64) { c.RequireNoError(newClient(c).RecoverSpan(keyspace.NewPrefixSpan("b"), pointID)) }}
		if err := runImport(c, options); kv.GetStatus(err) != kv.StatusFailed {
			t.Fatalf("an import whose rows a recovery has removed gives the error %v", err)
		}
		c.ExpectImported(importedRows, "b")
		c.RequireContents()
		requireFailedImport(t, c)
		c.RequireNoError(runImport(c, importapi.Options{AllowsDeletedKeys: true}))
		c.ExpectImported(importedRows)
		c.RequireIntact()
	})
}

func TestPointWithImportedRowsHasEarlierWrites(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("live", "a")
		c.DeleteKeys("b")
		c.RequireNoError(runImport(c, importapi.Options{}))
		c.ExpectImported(importedRows, "b")
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, publishPoint(c)))
		c.RequireContents()
	})
}

func TestRecoveryFailsOpenImport(t *testing.T) {
	for _, kind := range []string{"span", "range", "cluster", "restore", "span after upgrade"} {
		t.Run(kind, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
				if kind == "span after upgrade" {
					c.BeginImportWithoutRecord("")
				} else {
					c.RequireNoError(newImportClient(c).BeginImport(importapi.Options{}))
				}
				c.RequireNoError(upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()))
				c.DeleteRange(keyspace.NewPrefixSpan("b"))
				pointID, _ := publishAll(c)
				switch sourceID := c.ReadSystemState().ClusterID; kind {
				case "restore":
					options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
					_, err := backup.Create(c.Router, options)
					c.RequireNoError(err)
					c = c.StartEmptyCluster("next-")
					_, err = backup.Restore(c.Router, backup.RestoreOptions{Options: options})
					c.RequireNoError(err)
				case "span", "span after upgrade":
					c.RequireNoError(newClient(c).RecoverSpan(keyspace.NewPrefixSpan("b"), pointID))
				case "range":
					killNodes(c, c.Nodes[:2]...)
					c.RequireNoError(newClient(c).RecoverRanges(nil))
				case "cluster":
					killNodes(c, c.Nodes...)
					c = c.StartEmptyCluster("next-")
					c.RequireNoError(newClient(c).RecoverCluster(sourceID, 0))
				}
				requireFailedImport(t, c)
			})
		})
	}
}

func TestDelayedBeginHoldsNoRecoveredSpan(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		deliverAttempts := c.RecordAttempts(func(r *router.Router) error {
			return importapi.Client{Router: r, Deadline: c.GetDeadline()}.BeginImport(importapi.Options{AllowsDeletedKeys: true})
		})
		c.DeleteRange(keyspace.NewPrefixSpan("b"))
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.NewPrefixSpan("b"), publishPoint(c)))
		deliverAttempts()
		requireFailedImport(t, c)
	})
}

// importBesideWrites runs an import whose rows a and b are hidden by writes that directly precede their load.
// It calls afterLoad before the run's upload.
func importBesideWrites(c *nodetest.Cluster, afterLoad func()) {
	client, hasWritten := importapi.Client{Router: c.Router}, false
	client.CheckCanceled = func() error {
		if status, err := newImportClient(c).GetStatus(""); err == nil && len(status.Holds) > 0 && !hasWritten {
			hasWritten = true
			c.PutValue("live", "a")
			c.DeleteKeys("b")
		}
		return nil
	}
	options := importapi.Options{ReportProgress: func(int64) { afterLoad() }}
	c.RequireNoError(client.RunImport(options, importapi.NewMemoryInput(1, importedRows, 3)))
	c.ExpectImported(importedRows, "b")
}

func TestPointWithImportedRowsHasConcurrentWrites(t *testing.T) {
	for _, clusterVersion := range []int{version.PreviousCluster, version.Cluster} {
		options := newRangeOptions(3)
		options.ClusterVersion = clusterVersion
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			var pointID keyspace.GCEpoch
			importBesideWrites(c, func() { pointID = publishPoint(c) })
			c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, pointID))
			c.RequireContents()
		})
	}
}

func TestPointOmitsImportedRowsIfUploadFails(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		c.PutValue("old", "z")
		_, earlier := publishAll(c)
		importBesideWrites(c, publishWithoutUpload)
		point, _ := c.ReadSystemState().Recovery.GetNewestPoint()
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, point.ID))
		c.RevertExpected(keyspace.UserSpan, earlier)
		c.RequireContents()
	})
}

func TestImportBeginsInIdleRangeAfterClusterRecovery(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		sourceID := c.ReadSystemState().ClusterID
		publishAll(c)
		killNodes(c, c.Nodes...)
		next := c.StartEmptyCluster("next-")
		next.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
		next.RequireNoError(runImport(next, importapi.Options{AllowsDeletedKeys: true}))
		next.ExpectImported(importedRows)
		next.RequireContents()
	})
}

func TestImportThatBeginsDuringBackupFailsAfterRestore(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
		importOptions := importapi.Options{Prefix: "m/", AllowsDeletedKeys: true}
		options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
		source.PutValue("value", "a")
		client := importapi.Client{Router: source.Router}
		source.RequireNoError(client.BeginImport(importapi.Options{Prefix: "m/earlier"}))
		_, err := backup.Create(newPausingRouter(t, source, "snapshot.create", func() {
			_, err := client.AbortImport("m/earlier")
			source.RequireNoError(err)
			source.RequireNoError(client.BeginImport(importOptions))
			source.DeleteRange(keyspace.NewPrefixSpan("m/erased"))
		}), options)
		source.RequireNoError(err)
		c := source.StartEmptyCluster("next-")
		_, err = backup.Restore(c.Router, backup.RestoreOptions{Options: options})
		c.RequireNoError(err)
		err = importapi.Client{Router: c.Router}.RunImport(importOptions, importapi.NewMemoryInput(2, map[string]string{"m/erased": "value"}, 1))
		if err == nil || !strings.Contains(err.Error(), "has failed") {
			t.Errorf("the run gave error %v, expected that its import has failed", err)
		}
	})
}
