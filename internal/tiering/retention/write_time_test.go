package retention_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// Nodes outside the system range have an old copy of the timeline.
func TestUploadBehindTheTimelineExpiresNothingEarly(t *testing.T) {
	runWithSharedClock(t, func(c *nodetest.Cluster, restartAll func(downtime, clockError time.Duration)) {
		c.SetSetting("auto_balance", "false")
		c.SetSetting("upload_age", "1s")
		request := nodeapi.ChangeReplicasRequest{RangeID: c.ListRanges()[len(c.ListRanges())-1].Descriptor.ID}
		for range 3 {
			member := c.AddNode()
			c.WaitUntil("the node joins", func() bool { return member.GetNodeID() != 0 })
			request.Nodes = append(request.Nodes, member.GetNodeID())
		}
		_, err := router.CallRange(c.Router, nodeapi.ChangeReplicas, "key", request, c.GetDeadline())
		c.RequireNoError(err)
		c.SetRetention("", 5*duration)
		c.Sleep(10 * duration)
		c.PutValue("value", "key")
		c.StopRanges(keyspace.SystemRangeID)
		restartAll(0, -year)
		c.WaitUntil("the key is uploaded", func() bool { return len(c.ListDataObjects()) > 0 })
		c.Sleep(2 * time.Second)
		restartAll(0, 0)
		c.StopRanges()
		c.Sleep(2 * duration)
		c.RequireContents()
		c.Sleep(6 * duration)
		c.ExpectAbsent("key")
		c.RequireContents()
	})
}
