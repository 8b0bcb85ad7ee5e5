package admin

import "testing"

func TestNodeWithOlderClusterVersionIsReported(t *testing.T) {
	status := Status{Nodes: []NodeInfo{{IsLive: true}, {IsLive: true, ClusterVersion: 2}, {}}}
	status.markOutdatedNodes()
	for index, expected := range []NodeHealth{NodeOutdated, NodeUp, NodeDown} {
		if actual := status.Nodes[index].GetHealth(); actual != expected {
			t.Errorf("the node at index %d is %s, expected %s", index, actual, expected)
		}
	}
	var problems problemList
	if status.checkBuilds(&problems); len(problems) != 1 || problems[0].Code != "nodes_outdated" {
		t.Errorf("the problems are %v, expected nodes_outdated", problems)
	}
}
