package namedsnapshot_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// A coordinator can lose power between a partial put and its verification.
func TestNextLeaderReplacesPartialPublicationRecord(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		expected := c.CreateSnapshot("bill")
		name := c.Bucket.ListObjects("snapshots/")[0].Name
		record, err := c.Bucket.Get(name, 0, -1, time.Time{})
		c.RequireNoError(err)
		c.RequireNoError(c.Bucket.Put(name, record[:15], time.Time{}))
		c.CutPower(c.FindSystemLeader())
		c.WaitUntil("the record is whole", func() bool {
			stored, _ := c.Bucket.Get(name, 0, -1, time.Time{})
			return bytes.Equal(stored, record)
		})
		c.RequireSnapshot("bill", expected)
	})
}
