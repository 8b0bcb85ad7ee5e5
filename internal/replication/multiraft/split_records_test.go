package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestSplitsDoNotCopyExpiredDeduplicationRecords(t *testing.T) {
	const keyCount, splitCount = 12_000, 40
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		var keys []string
		for index := range keyCount {
			keys = append(keys, fmt.Sprintf("%05d", index))
		}
		c.PutValue("", keys...)
		c.Sleep(15 * time.Second)
		var boundaries []keyspace.Key
		for index := range splitCount {
			boundaries = append(boundaries, keyspace.Key(keys[(index+1)*keyCount/(splitCount+1)]))
		}
		c.SplitAt(boundaries...)
		if count := c.Nodes[0].GetHost().(interface{ EstimateRecordCount() int }).EstimateRecordCount(); count > keyCount {
			t.Errorf("the node has %d deduplication records after %d writes", count, keyCount)
		}
		c.RequireContents()
	})
}

func TestIdleRangeFreesItsDeduplicationRecords(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for index := range 200 {
			c.PutValue("", fmt.Sprint(index))
		}
		c.Sleep(15 * time.Second)
		for _, member := range c.Nodes {
			if count := member.GetHost().(interface{ EstimateRecordCount() int }).EstimateRecordCount(); count != 0 {
				t.Errorf("%s has %d deduplication records, expected none", member.Address, count)
			}
		}
	})
}
