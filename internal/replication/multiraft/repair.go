package multiraft

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// repairTimeout bounds one request for a repair snapshot. The transfer itself may continue past it.
const repairTimeout = 30 * time.Second

// repairReplicaMethod makes a leader send a snapshot to a member whose tables are corrupt.
var repairReplicaMethod = kv.NewCommand[repairRequest, kv.Empty](
	"range.repair_replica", kv.ForNodes, kv.AuditName, kv.FenceByField("ReplicaID"), kv.MetadataMemory)

type repairRequest struct {
	RangeID   keyspace.RangeID   `cbor:"1,keyasint"`
	ReplicaID keyspace.ReplicaID `cbor:"2,keyasint"`
}

// isTableDamage reports whether reading a hot table met a bad checksum or an unreadable sector.
func isTableDamage(err error) bool {
	pathError, isFromFile := errors.AsType[*fs.PathError](err)
	return errors.Is(err, codec.ErrCorrupt) || isFromFile && pathError.Op == "read" && errors.Is(err, syscall.EIO)
}

// ReportHotError implements nodeapi.Host.
func (m *Manager) ReportHotError(rangeID keyspace.RangeID, err error) {
	s := m.findReplica(rangeID)
	if s == nil || !isTableDamage(err) {
		return
	}
	s.runWithReplica(func(r *replica.Replica) {
		if r.GetState() != nil && r.MarkDamaged() {
			m.Logger.Error("a hot table is corrupt; repairing the replica from its leader", "range", rangeID, "error", err)
			m.metrics.damagedReplicas.Inc()
			m.Scheduler.Go(s.runRepair)
			m.Scheduler.Go(s.runCorruptEviction)
		}
	})
}

// runRepair asks for snapshots until one has replaced the replica's data. Between requests the replica applies its log, since a merge or the
// settlement of a split may be waiting for it.
func (s *hostedReplica) runRepair() {
	m := s.worker.manager
	for {
		var request repairRequest
		var key keyspace.Key
		s.runWithReplica(func(r *replica.Replica) {
			if r.IsDamaged() {
				r.SetApplyPaused(true)
				request, key = repairRequest{RangeID: s.rangeID, ReplicaID: r.GetID()}, r.GetState().Descriptor.Span.Start
			}
		})
		if request.RangeID == 0 {
			return
		}
		_, err := router.CallRange(m.Router, repairReplicaMethod, key, request, m.getDeadline(repairTimeout))
		s.runWithReplica(func(r *replica.Replica) { r.SetApplyPaused(false) })
		if err != nil {
			m.Logger.Warn("replica repair failed", "range", s.rangeID, "error", err)
			m.Scheduler.Sleep(m.Tuning.MaintenanceInterval)
		}
	}
}

func (s *hostedReplica) repairReplica(target nodeapi.RangeTarget, request repairRequest) (kv.Empty, error) {
	route, err := s.getLeaderRoute(target.State)
	if err != nil {
		return kv.Empty{}, err
	}
	member, isMember := route.Descriptor.FindReplica(request.ReplicaID)
	switch {
	case request.RangeID != s.rangeID || !isMember:
		return kv.Empty{}, fmt.Errorf("replica %d of range %d is not a member of range %d", request.ReplicaID, request.RangeID, s.rangeID)
	case member.NodeID == route.Leader:
		return kv.Empty{}, kv.NewError(kv.StatusRetry, "the damaged replica still leads range %d", s.rangeID)
	default:
		return kv.Empty{}, s.sendSnapshot(member, route.Term)
	}
}
