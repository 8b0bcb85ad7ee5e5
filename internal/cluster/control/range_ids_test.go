package control

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// The survivor is the member that was down, so it knows none of the allocations, and each had a gap.
func TestRebuildSkipsTheRangeIDsOfALongOutage(t *testing.T) {
	known := system.NewState(keyspace.ClusterID{1}, system.Node{}, settings.Settings{})
	lost := known
	for range 100_000 {
		var err error
		if lost, _, err = system.Apply(lost, &system.Command{AllocateRangeIDs: &system.AllocateRangeIDs{Count: maxRangeIDGap + 64}}); err != nil {
			t.Fatal(err)
		}
	}
	if next := known.RebuildWithout(nil).NextRangeID; next < lost.NextRangeID {
		t.Errorf("the rebuilt state issues range ID %d, but the lost one has issued those below %d", next, lost.NextRangeID)
	}
}
