package tiering_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
)

func TestCompactionWritesColumnarBlocksOnlyAfterFinalization(t *testing.T) {
	nodetest.Run(t, nodetest.Options{ClusterVersion: version.PreviousCluster}, func(c *nodetest.Cluster) {
		c.PutKeys(listKeys(0, 3000), func(key string) string { return `{"wh":` + key[1:] + `,"kw":0.` + key[3:] + `}` })
		compactAll := func(expectedTableVersion byte) (blockBytes int64) {
			c.EvictAll()
			c.CompactSpan(keyspace.UserSpan)
			c.RequireIntact()
			for _, object := range c.ListDataObjects() {
				for reference := range c.GetManifest().ListReferences() {
					if stored := &reference.Table; stored.ObjectSize == object.Size {
						root, err := c.Bucket.Get(object.Name, stored.Offset+stored.Info.GetRoot().Offset, 1, c.GetDeadline())
						if c.RequireNoError(err); root[0] != expectedTableVersion {
							t.Errorf("the table has version %d, expected %d", root[0], expectedTableVersion)
						}
					}
				}
			}
			for reference := range c.GetManifest().ListReferences() {
				blockBytes += reference.Table.Info.GetMetadataOffset()
			}
			return blockBytes
		}
		rowBytes := compactAll(2)
		c.RequireNoError(upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()))
		if columnarBytes := compactAll(version.Table); 4*columnarBytes > rowBytes {
			t.Errorf("the blocks have %d bytes after finalization and %d before, expected at most a quarter", columnarBytes, rowBytes)
		}
	})
}
