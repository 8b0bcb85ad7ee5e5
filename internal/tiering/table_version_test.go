package tiering_test

import (
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
)

// getNewestHotVersion returns the highest format version among the hot tables of the first user range, on any node.
func getNewestHotVersion(c *nodetest.Cluster) (newest int) {
	for _, member := range c.Nodes {
		view, _ := member.GetHost().AcquireView(keyspace.FirstUserRangeID)
		for _, reference := range view.Hot.GetReferences() {
			name := multiraft.TableDirectory + "/" + reference.File.GetFileName()
			newest = max(newest, int(member.Disk.PeekFile(name, reference.Offset+reference.Info.GetRoot().Offset, 1)[0]))
		}
		view.Release()
	}
	return newest
}

func TestHotTablesArePackedOnlyAfterFinalization(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 3, ClusterVersion: version.PreviousCluster}, func(c *nodetest.Cluster) {
		getValue := func(string) string { return fmt.Sprintf(`{"wh":%08d}`, c.Random().IntN(1e8)) }
		c.PutKeys(listKeys(0, 500), getValue)
		c.TierAll()
		if found := getNewestHotVersion(c); found != 2 {
			t.Errorf("before finalization a hot table has version %d, expected 2", found)
		}
		c.RequireNoError(upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()))
		c.PutKeys(listKeys(250, 750), getValue)
		c.TierAll()
		if found := getNewestHotVersion(c); found != 4 {
			t.Errorf("after finalization the newest hot table has version %d, expected 4", found)
		}
		c.RequireContents()
		c.EvictAll()
		c.RequireContents()
	})
}
