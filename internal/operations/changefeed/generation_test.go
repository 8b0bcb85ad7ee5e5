package changefeed_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/changefeed"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestFullGenerationIsSealedWithoutAnUpload(t *testing.T) {
	const fullCount = 100
	changefeed.SetFullGenerationChangeCount(t, fullCount)
	options := nodetest.Options{NodeCount: 3, Settings: []string{"upload_size=1TiB", "upload_age=1000h"}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("0", "a")
		rangeID := c.Router.GetDirectory().Find([]byte("a")).Descriptor.ID
		copied := c.CreateFeed("all", "")
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		getGeneration := func() keyspace.Generation {
			c.Sleep(30 * time.Second)
			replica, _ := c.Nodes[0].GetHost().GetReplica(rangeID)
			return replica.State.OpenGeneration
		}
		first := getGeneration()
		var expected []string
		for _, key := range listKeys("a", fullCount-1) {
			c.PutValue("1", key)
			expected = append(expected, key+"=1")
		}
		if generation := getGeneration(); generation != first {
			t.Fatalf("the open generation is %d after %d changes, expected %d", generation, fullCount-1, first)
		}
		c.PutValue("1", "b")
		if generation := getGeneration(); generation != first+1 {
			t.Fatalf("the open generation is %d after %d changes, expected %d", generation, fullCount, first+1)
		}
		c.PutValue("2", "b")
		requireLog(t, copied, append(expected, "b=1", "b=2")...)
		c.Bucket.SetFaults(objstore.Faults{})
	})
}
