package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// The sender's tables are overflow objects, so the receiver allows a minute for each chunk.
func TestSnapshotFromStoppedSenderDoesNotKeepReceiverAtDiskLimit(t *testing.T) {
	runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
		sender, receiver := c.follower, c.third
		c.KillNode(receiver)
		*c.isUploadRefused = true
		putRandomValues(c.Cluster, "bulk", followerDiskBytes/2)
		c.Sleep(2 * time.Second)
		c.moveFollowerTablesToOverflow()
		c.KillNode(c.leader)
		receiver.DiskLimit = followerDiskBytes / 2
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second, LatencyP99: time.Second})
		c.StartNode(receiver)
		sentBytes := c.SumMetric("tierkv_snapshot_sent_bytes_total")
		c.WaitUntil("the transfer has begun", func() bool {
			return c.SumMetric("tierkv_snapshot_sent_bytes_total") > sentBytes
		})
		c.KillNode(sender)
		*c.isUploadRefused = false
		c.StartNode(c.leader)
		c.Sleep(20 * time.Second)
		response := c.Router.Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("absent")}, c.Now().Add(5*time.Second))
		c.RequireNoError(response.GetError())
		c.RequireContents()
	})
}

// moveFollowerTablesToOverflow lowers the follower's limit while a write needs it. The third node must be down.
func (c outageCluster) moveFollowerTablesToOverflow() {
	c.PauseNode(c.follower)
	c.Router.Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("absent")}, c.Now().Add(time.Second))
	c.KillNode(c.follower)
	c.follower.DiskLimit = followerDiskBytes / 2
	c.StartNode(c.follower)
	c.Bucket.SetFaults(objstore.Faults{})
	c.WaitUntil("the follower has used the bucket", func() bool { return c.countOverflowObjects() > 0 })
	c.Sleep(20 * time.Second)
}
