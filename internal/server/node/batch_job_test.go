package node_test

import (
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

func TestBatchJobsAreChargedToTheirClass(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"warm_replicas=false"}}, func(c *nodetest.Cluster) {
		var keys []string
		for index := range 720 {
			keys = append(keys, fmt.Sprintf("key%03d", index))
		}
		c.PutValue("value", keys...)
		scanKeys := func(limit int) func() {
			return func() {
				response := c.Router.Execute(kv.Request{Kind: kv.KindScan, Key: []byte(keyspace.MinKey), Limit: limit}, c.GetDeadline())
				c.RequireNoError(response.GetError())
			}
		}
		requireCharge := func(name, class string, isExpected bool, runJob func()) {
			const metric = "tierkv_background_run_seconds_total"
			before := c.SumMetric(metric, class)
			if runJob(); c.SumMetric(metric, class) > before != isExpected {
				t.Errorf("%s: class %s was charged: %t, expected %t", name, class, !isExpected, isExpected)
			}
		}
		requireCharge("short hot scan", "scan", false, scanKeys(10))
		requireCharge("long hot scan", "scan", true, scanKeys(0))
		c.EvictAll()
		requireCharge("short cold scan", "scan", true, scanKeys(10))
		requireCharge("short cached scan", "scan", false, scanKeys(10))
		requireCharge("cached scan without a limit", "scan", true, func() {
			request := kv.Request{Kind: kv.KindScan, Key: []byte(keys[0]), End: []byte(keys[10])}
			response := c.Router.Execute(request, c.GetDeadline())
			c.RequireNoError(response.GetError())
		})
		requireCharge("manifest walk", "maintenance", true, func() { c.GetManifest() })
		requireCharge("verify", "maintenance", true, c.RequireIntact)
		requireCharge("backup", "maintenance", true, func() {
			options := backup.Options{Location: backup.DirectoryLocation(t.TempDir()), Concurrency: 1, Deadline: c.GetDeadline()}
			_, err := backup.Create(c.Router, options)
			c.RequireNoError(err)
		})
	})
}
