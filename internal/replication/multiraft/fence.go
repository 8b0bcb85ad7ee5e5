package multiraft

import "github.com/curlew-grid/tierkv/internal/replication/rangestate"

func (s *hostedReplica) GetRestoreFence() rangestate.RestoreFence {
	return rangestate.NewRestoreFence(s.worker.manager.System.GetSystemState())
}
