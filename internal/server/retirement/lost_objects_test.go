package retirement_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
)

func TestRetiredFilesStayWhileObjectsAreLost(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.WaitUntil("the cluster is fully replicated", func() bool { return retirement.IsFullyReplicated(c.GetStatus()) })
		status := c.GetStatus()
		state := *status.State
		state.BucketFindings.LostObjectCount, status.State = 1, &state
		if retirement.IsFullyReplicated(status) {
			t.Error("the cluster counts as fully replicated, expected the lost object to keep the retired files")
		}
	})
}
