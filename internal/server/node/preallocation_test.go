package node_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// The disk limit counts the sizes of files, so the logs and tables must not cause the speculative preallocation of XFS.
func TestLogsAndTablesCauseNoPreallocation(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		putRandomValues(c, "key", 2*mebibyte)
		c.SplitAt("m")
		c.RequireIntact()
		for _, member := range c.Nodes {
			if !hasFiles(member, "tables/") {
				t.Errorf("%s has no table file", member.Address)
			}
			for _, file := range member.Disk.ListFiles() {
				if file.SpeculativeBytes > 0 {
					t.Errorf("%s of %s has %d bytes beyond its end", file.Name, member.Address, file.SpeculativeBytes)
				}
			}
		}
	})
}
