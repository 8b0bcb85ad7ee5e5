package quorumclock

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestOnlyAMajorityDecidesTheTime(t *testing.T) {
	const far = 100 * int64(MaxError)
	descriptor := &keyspace.Descriptor{Replicas: []keyspace.Replica{{NodeID: 4, Role: keyspace.RoleLearner}}}
	for id := range keyspace.NodeID(3) {
		descriptor.Replicas = append(descriptor.Replicas, keyspace.Replica{NodeID: id + 1, Role: keyspace.RoleVoter})
	}
	for _, test := range []struct {
		readings Readings
		expected Interval
	}{
		{Readings{1: {-far, -far}, 2: {5, 5}, 3: {7, 7}}, Interval{5, 5}},
		{Readings{1: {far, far}, 2: {5, 5}, 3: {7, 7}}, Interval{7, 7}},
		{Readings{2: {5, 5}, 3: {7, 9}}, Interval{5, 9}},
		{Readings{1: {far, far}, 2: {5, 5}}, Interval{}},
		{Readings{1: {5, 5}, 4: {5, 5}}, Interval{}},
		{Readings{1: {5, far}, 2: {5, far}, 3: {5, far}}, Interval{}},
	} {
		actual, isFound := test.readings.FindAgreement(descriptor)
		if isFound != (test.expected != Interval{}) || isFound && actual != test.expected {
			t.Errorf("%v gives %v (found: %t), expected %v", test.readings, actual, isFound, test.expected)
		}
	}
}
