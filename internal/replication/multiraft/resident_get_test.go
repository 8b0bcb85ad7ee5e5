package multiraft_test

import (
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestWorkerAnswersOnlyGetsThatNeedNoColdData(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 3}, func(c *nodetest.Cluster) {
		const keyCount = 20
		listKeys := func(prefix string) (keys []string) {
			for index := range keyCount {
				keys = append(keys, fmt.Sprintf("k/%02d/%s", index, prefix))
			}
			return keys
		}
		// An empty expectedValue stands for an absent key.
		checkGets := func(prefix, expectedValue string, expectsWorker bool) {
			initialCount := c.SumMetric("tierkv_resident_gets_total")
			for _, key := range listKeys(prefix) {
				response := c.GetKey(key)
				if isAbsent := response.Status == kv.StatusNotFound; string(response.Value) != expectedValue || isAbsent != (expectedValue == "") {
					t.Errorf("the get of %q returned %+v, expected the value %q", key, response, expectedValue)
				}
			}
			if count := c.SumMetric("tierkv_resident_gets_total") - initialCount; (count > 0) != expectsWorker {
				t.Errorf("a worker answered %v of %d gets of the %s keys", count, keyCount, prefix)
			}
		}
		for _, prefix := range []string{"cold", "overwritten", "deleted"} {
			c.PutValue("old", listKeys(prefix)...)
		}
		c.TierAll()
		checkGets("cold", "old", true)
		checkGets("absent", "", true)

		c.EvictAll()
		c.PutValue("new", listKeys("overwritten")...)
		c.DeleteKeys(listKeys("deleted")...)
		c.TierAll()
		checkGets("cold", "old", false)
		checkGets("absent", "", false)
		checkGets("overwritten", "new", true)
		checkGets("deleted", "", true)
	})
}
