package tiering_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// columnarTableVersion is the oldest format with columnar blocks. Release 0.5 reads it.
const columnarTableVersion = 3

func TestCompactionWritesColumnarBlocks(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutKeys(listKeys(0, 3000), func(key string) string { return `{"wh":` + key[1:] + `,"kw":0.` + key[3:] + `}` })
		var blockBytes int64
		c.EvictAll()
		c.CompactSpan(keyspace.UserSpan)
		c.RequireIntact()
		for _, object := range c.ListDataObjects() {
			for reference := range c.GetManifest().ListReferences() {
				if stored := &reference.Table; stored.ObjectSize == object.Size {
					root, err := c.Bucket.Get(object.Name, stored.Offset+stored.Info.GetRoot().Offset, 1, c.GetDeadline())
					if c.RequireNoError(err); root[0] != columnarTableVersion {
						t.Errorf("the table has version %d, expected %d", root[0], columnarTableVersion)
					}
				}
			}
		}
		for reference := range c.GetManifest().ListReferences() {
			blockBytes += reference.Table.Info.GetMetadataOffset()
		}
		if maxBytes := int64(3000); blockBytes > maxBytes {
			t.Errorf("the blocks have %d bytes, expected at most %d", blockBytes, maxBytes)
		}
	})
}
