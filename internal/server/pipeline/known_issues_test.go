package pipeline

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

func TestKnownIssueUnreadableObjectsFailOtherColdKeysOfABatch(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "readable cold keys of a batch are not sent before its deadline", func(isWindowFilled bool) (hasFailed bool) {
		unreadableCount := router.MinBucketReadCount
		if isWindowFilled {
			unreadableCount = 100
		}
		runWithNode(t, 0, 10, func(n *testNode) {
			hasFailed = n.runBatch(slices.Concat(listKeys("cold-silent", unreadableCount), listKeys("cold", 100)), 3*time.Second) < 100
		})
		return hasFailed
	})
}
