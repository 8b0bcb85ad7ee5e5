package multiraft

import "github.com/curlew-grid/tierkv/internal/rangestate"

func (s *slot) GetRestoreFence() rangestate.RestoreFence {
	return rangestate.NewRestoreFence(s.worker.manager.System.GetSystemState())
}
