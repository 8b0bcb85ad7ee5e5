package multiraft_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// A follower applies a split only after a flush, so one without a free block does not count for the child's majority.
func TestKnownIssueChildNeedsSpaceOnAFollower(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		followers := c.listFollowers(leftKey)
		refuseTableFiles(followers[0])
		c.SplitAt(boundary)
		c.KillNode(followers[1])
		response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(rightKey)}, c.Now().Add(quietPeriod))
		if response.Status == kv.StatusOK {
			t.Error("the child serves: make this a regular test, and remove the known issue from the documentation")
		}
		t.Logf("expected failure: %v", response.GetError())
		followers[0].Disk.SetFaults(vfs.Faults{})
		c.RequireContents()
		c.StartNode(followers[1])
	})
}
