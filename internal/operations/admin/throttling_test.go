package admin_test

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func TestThrottledBucketIsReported(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		status := c.GetStatus()
		isReport := func(problem admin.Problem) bool { return problem.Code == "object_store_throttled" }
		for _, isThrottled := range []bool{false, true} {
			status.Nodes[0].IsObjectStoreThrottled = isThrottled
			if problems := status.ListProblems(); slices.ContainsFunc(problems, isReport) != isThrottled {
				t.Errorf("with IsObjectStoreThrottled=%t the problems are %+v", isThrottled, problems)
			}
		}
	})
}
