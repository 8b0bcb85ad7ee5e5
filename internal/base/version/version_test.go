package version

import (
	"errors"
	"testing"
)

func TestCheckFieldsFindsNewFieldAtAnyDepth(t *testing.T) {
	type element struct {
		Released int
		Added    []int `since:"6"`
	}
	type record struct {
		Pointer *element
		List    []element
		Map     map[int]element
	}
	added := element{Added: []int{0}}
	for _, value := range []any{added, &record{Pointer: &added}, record{List: []element{{}, added}}, record{Map: map[int]element{1: added}}} {
		if err := CheckFields(value, PreviousCluster); !errors.Is(err, ErrNotFinalized) {
			t.Errorf("CheckFields(%+v) = %v, expected ErrNotFinalized", value, err)
		}
		if err := CheckFields(value, Cluster); err != nil {
			t.Errorf("CheckFields(%+v) = %v after finalization", value, err)
		}
	}
	if err := CheckFields(record{List: []element{{Released: 1, Added: []int{}}}}, PreviousCluster); err != nil {
		t.Errorf("CheckFields = %v for released fields", err)
	}
}

func TestActiveVersionOnlyRises(t *testing.T) {
	active := NewActive(0)
	for _, step := range [][2]int{{PreviousCluster, PreviousCluster}, {Cluster, Cluster}, {PreviousCluster, Cluster}} {
		if active.RaiseVersion(step[0]); active.GetVersion() != step[1] {
			t.Errorf("after RaiseVersion(%d) the version is %d, expected %d", step[0], active.GetVersion(), step[1])
		}
	}
}

func TestSenderMustSupportActiveVersion(t *testing.T) {
	for _, test := range []struct {
		active, sent, newest int
		isAccepted           bool
	}{
		{PreviousCluster, PreviousCluster, 0, true},
		{PreviousCluster, Cluster, Cluster, true},
		{PreviousCluster, PreviousCluster - 1, 0, false},
		{PreviousCluster, PreviousCluster - 1, PreviousCluster, true},
		{Cluster, PreviousCluster - 1, PreviousCluster, false},
		{Cluster, PreviousCluster, Cluster, true},
		{Cluster, PreviousCluster, 0, false},
		{Cluster, Cluster, Cluster + 1, true},
		{Cluster, Cluster + 1, Cluster + 1, false},
	} {
		if err := NewActive(test.active).CheckSender("the sender", test.sent, test.newest); (err == nil) != test.isAccepted {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}
