package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func TestWritesAtLimitWaitForUploadOfManyObjects(t *testing.T) {
	const diskBytes = 8 * mebibyte
	options := nodetest.Options{Tuning: node.Tuning{Tiering: tiering.Options{ObjectSize: 64 << 10}}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		for _, member := range c.Nodes {
			c.KillNode(member)
			enforceDiskLimit(t, member, diskBytes)
			c.StartNode(member)
		}
		c.PutValue("value", "first")
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 500 * time.Millisecond})
		value := make([]byte, 32<<10)
		var longestWait time.Duration
		for index := range diskBytes / len(value) {
			for i := range value {
				value[i] = byte(c.Random().Uint32())
			}
			start, put := c.Now(), kv.Request{Kind: kv.KindPut, Key: fmt.Appendf(nil, "k%04d", index), Value: value}
			if response := c.Router.Execute(put, c.GetDeadline()); response.Status != kv.StatusOK {
				t.Fatalf("put %d returned %v after %s", index, response.Status, c.Now().Sub(start))
			}
			longestWait = max(longestWait, c.Now().Sub(start))
		}
		if longestWait < 20*time.Second {
			t.Errorf("the longest put took %s, expected one that outlasts the upload timeout", longestWait)
		}
	})
}
