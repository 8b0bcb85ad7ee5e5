package multiraft

import (
	"maps"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
)

// CaptureReplica implements recovery.Replicas.
func (m *Manager) CaptureReplica(rangeID keyspace.RangeID) (capture replica.Capture, isFound bool) {
	if s := m.findReplica(rangeID); s != nil {
		s.runWithReplica(func(r *replica.Replica) {
			if isFound = r.GetState() != nil; isFound {
				capture = r.CaptureState()
			}
		})
	}
	return capture, isFound
}

// CopyTombstones implements recovery.Replicas.
func (m *Manager) CopyTombstones() map[keyspace.RangeID]keyspace.ReplicaID {
	tombstones := map[keyspace.RangeID]keyspace.ReplicaID{}
	for _, w := range m.workers {
		w.runLocked(func() { maps.Copy(tombstones, w.minReplicaIDs) })
	}
	return tombstones
}

// InstallRange implements recovery.Replicas, with a snapshot that has no hot tables.
func (m *Manager) InstallRange(state *rangestate.State, position consensus.Position, horizon kv.DeduplicationTime) error {
	// The operator has given up the entries that only lost voters had.
	m.dropFloors(func(rangeID keyspace.RangeID, _ *hostedReplica) bool { return rangeID == state.Descriptor.ID })
	// The range has no record of the writes that its data includes, so it must refuse their retries (I10).
	horizon = max(horizon, getPastStamp(m.Scheduler, m.Tuning.DeduplicationWindow))
	_, err := m.installSnapshot(raftSnapshotOffer{
		From: m.NodeID, To: state.Descriptor.Replicas[0].ID, State: state, Applied: position, IsRequired: true,
		Deduplication: rangestate.NewDeduplicator(horizon).AppendEncoded(nil), Hot: replicarecord.Hot{HasUnverifiedField: true},
	})
	return err
}
