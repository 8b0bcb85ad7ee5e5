package admin

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestQuorumMustSurviveMoveIntoStoppedZone(t *testing.T) {
	moving := &keyspace.Descriptor{Replicas: []keyspace.Replica{
		{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}, {ID: 4, NodeID: 4, Role: keyspace.RoleLearner},
	}}
	for _, test := range []struct {
		stopped  []keyspace.NodeID
		expected bool
	}{{[]keyspace.NodeID{1}, true}, {[]keyspace.NodeID{4}, true}, {[]keyspace.NodeID{1, 4}, false}, {[]keyspace.NodeID{1, 2}, false}} {
		if actual := keepsQuorumWithout(moving, test.stopped); actual != test.expected {
			t.Errorf("without nodes %v the result is %t, expected %t", test.stopped, actual, test.expected)
		}
	}
}
