package node_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// An operator writes a huge size to mean no limit. nodetest.Run fails unless the ranges get their replicas.
func TestLargestSizeSettingsStopNoJob(t *testing.T) {
	var options nodetest.Options
	for _, name := range []string{
		"disk_limit", "block_cache_size", "metadata_cache_size", "upload_size", "snapshot_rate", "split_size",
		"split_cold_size",
	} {
		options.Settings = append(options.Settings, name+"=7EiB")
	}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		c.EvictAll()
		c.RequireIntact()
	})
}
