package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func (s *hostedReplica) IsBootWitnessed(members []keyspace.Replica) bool {
	return s.worker.manager.peers.IsBootWitnessed(members)
}

func (s *hostedReplica) GetBootInterval() (bootTime, now time.Time) {
	return s.worker.manager.peers.GetBootInterval()
}

func (s *hostedReplica) GetAcceptedLossTime() time.Time {
	return s.worker.manager.peers.GetAcceptedLossTime()
}
