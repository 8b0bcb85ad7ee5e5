package admin_test

import (
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin/admintest"
)

func TestLeaderlessRangeIsBlamedOnNodesOnlyWithoutMajority(t *testing.T) {
	for downCount, expected := range []string{"election", "election", "Start nodes 1, 2 "} {
		status := admintest.NewStatus(3, 1)
		status.Ranges[0].Leader = 0
		status.UnavailableRanges = []keyspace.RangeID{status.Ranges[0].Descriptor.ID}
		for index := range downCount {
			status.Nodes[index].IsLive = false
		}
		if problem := status.ListProblems()[0]; problem.Code != "ranges_unavailable" || !strings.Contains(problem.Action, expected) {
			t.Errorf("with %d of 3 nodes down the first problem is %+v, expected an action with %q", downCount, problem, expected)
		}
	}
}
