package tiering_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func TestRequestedCompactionFinishesWhileKeysExpire(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Tuning: smallObjects, Settings: []string{"upload_age=2s"}}, func(c *nodetest.Cluster) {
		c.PutKeys(listKeys(0, 3000), newValueSource(c.Random()))
		c.EvictAll()
		c.DeleteKeys("k00000", "k02999")
		c.SetRetention("session/", 10*time.Second)
		isFinished := false
		c.Go(func() {
			for index := 0; !isFinished; index++ {
				c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: fmt.Appendf(nil, "session/%05d", index), Value: []byte("v")}, c.GetDeadline())
				c.Sleep(200 * time.Millisecond)
			}
		})
		c.Sleep(15 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 100 * time.Millisecond})
		_, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(2*time.Minute))
		isFinished = true
		c.RequireNoError(err)
		if _, tombstoneCount := countEntries(c); tombstoneCount != 0 {
			t.Errorf("%d tombstones remain, expected none", tombstoneCount)
		}
		c.Sleep(20 * time.Second)
		c.RequireIntact()
	})
}
