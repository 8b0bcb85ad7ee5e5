package multiraft_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/testcheck"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// A follower applies a split only after a flush, so one without a free block does not count for the child's majority.
func TestKnownIssueChildNeedsSpaceOnAFollower(t *testing.T) {
	isUnavailable := false
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		followers := c.listFollowers(leftKey)
		refuseTableFiles(followers[0])
		c.SplitAt(boundary)
		c.KillNode(followers[1])
		response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(rightKey)}, c.Now().Add(quietPeriod))
		isUnavailable = response.Status != kv.StatusOK
		followers[0].Disk.SetFaults(vfs.Faults{})
		c.RequireContents()
		c.StartNode(followers[1])
	})
	testcheck.ExpectFailure(t, isUnavailable, "the child does not serve")
}
