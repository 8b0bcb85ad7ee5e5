package tiering

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

func TestLowerGCIntervalDelaysNoPurge(t *testing.T) {
	state := system.NewState(keyspace.ClusterID{1}, system.Node{}, settings.GetDefaults())
	pastInterval := 4 * state.Settings.GCInterval
	state.GCEpoch, state.PastIntervals = 10_000, []system.PastInterval{{LastEpoch: 10_000, Interval: pastInterval}}
	purgeAge := state.Settings.GetPurgeAge()
	if age := time.Duration(NewPurgeSchedule(state).forceAge) * pastInterval; age > purgeAge || age < purgeAge/2 {
		t.Errorf("a write is purged at the age of %s, expected somewhat less than %s", age, purgeAge)
	}
}
