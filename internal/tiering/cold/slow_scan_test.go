package cold_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestScanPageEndsBeforeASlowBucketExhaustsItsTimeout(t *testing.T) {
	options := nodetest.Options{Settings: []string{"block_cache_size=0"}}
	options.Tuning.Tiering.ObjectSize = 4 << 10
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		var keys []string
		for index := range 200 {
			keys = append(keys, fmt.Sprintf("k%03d", index))
		}
		c.PutKeys(keys, func(string) string { return fmt.Sprint(c.Random().Perm(1000)) })
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 300 * time.Millisecond, LatencyP99: 400 * time.Millisecond})
		response := c.Router.Execute(kv.Request{Kind: kv.KindScan, Key: []byte(keyspace.MinKey)}, c.GetDeadline())
		if response.Status != kv.StatusOK || len(response.Value) == 0 || response.ResumeKey == nil {
			t.Fatalf("status is %q (%s) and ResumeKey is %q, expected a partial page",
				response.Status, response.Message, response.ResumeKey)
		}
		c.RequireContents()
	})
}
