package test

import (
	"strconv"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestKnownIssueRedisDeletionOfColdKeyNeedsBucket(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	c.runCommand("put", "true", "value")
	c.runCommand("range", "tier", "--evict")
	c.runCommand("put", "false", "value")
	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	defer c.setObjectStoreFaults(objstore.Faults{})
	testcheck.ExpectTriggeredFailure(t, "DEL fails during a bucket outage", func(isCold bool) bool {
		return dialRedis(t, c.Nodes[0]).Del(newOperationContext(t), strconv.FormatBool(isCold)).Err() != nil
	})
}
