package recovery_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestUnfinishedSuccessorIsRefusedAsASource(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		_, expected := publishAll(c)
		sourceID := c.ReadSystemState().ClusterID
		killNodes(c, c.Nodes...)
		var unfinishedIDs []keyspace.ClusterID
		for index := range 2 {
			successor := c.StartEmptyCluster(fmt.Sprint("lost", index, "-"))
			publishPoint(successor)
			unfinishedIDs = append(unfinishedIDs, successor.ReadSystemState().ClusterID)
			client := newClient(successor)
			client.ReportWait = func(string) { killNodes(successor, successor.Nodes...) }
			if client.RecoverCluster(sourceID, 0) == nil {
				t.Fatal("a lost cluster has completed its recovery")
			}
		}
		next := c.StartEmptyCluster("next-")
		for _, id := range unfinishedIDs {
			if err := newClient(next).RecoverCluster(id, 0); !strings.Contains(fmt.Sprint(err), "--from "+sourceID.String()) {
				t.Fatalf("the error is %v, expected one that names cluster %s", err, sourceID)
			}
		}
		c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
		publishPoint(next)
		nextID := next.ReadSystemState().ClusterID
		killNodes(next, next.Nodes...)
		last := c.StartEmptyCluster("last-")
		c.RequireNoError(newClient(last).RecoverCluster(nextID, 0))
		last.RevertExpected(keyspace.UserSpan, expected)
		last.RequireIntact()
	})
}
