package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

var importedRows = map[string]string{"a": "imported", "b": "imported", "c": "imported"}

func runImport(c *nodetest.Cluster, options importapi.Options) error {
	return importapi.Client{Router: c.Router, Deadline: c.GetDeadline()}.RunImport(options, importapi.NewMemoryInput(1, importedRows, 1))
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
