package upgrade

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

const migrationInterval = 100 * time.Millisecond

func (s service) needsMigration() bool {
	return s.Host.GetSystemState().GetClusterVersion() < version.PreviousCluster
}

// migrateOldCluster records version.PreviousCluster in the system range of a cluster that was stopped at an older version.
// No member needs to be asked: each marks its data directory as it starts, and the frames of older versions are refused.
func (s service) migrateOldCluster() {
	for ; s.needsMigration(); s.Scheduler.Sleep(migrationInterval) {
		if replica, isFound := s.Host.GetReplica(keyspace.SystemRangeID); isFound && replica.IsLeader && replica.State.System != nil {
			state := replica.State.System
			// An unfinished restore or recovery refuses this until it has ended.
			_, _ = s.commitClusterVersion(state, system.FinalizeVersion{ClusterVersion: version.PreviousCluster, MarkedNodes: listMembers(state)})
		}
	}
}
