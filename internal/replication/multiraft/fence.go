package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func (s *hostedReplica) GetRestoreFence() rangestate.RestoreFence {
	return rangestate.NewRestoreFence(s.worker.manager.System.GetSystemState())
}

// commitDuringRestore is commitCommand, unless this node or the range's fence knows that the restore of condition has ended.
// A leader that knows neither serves no request yet, so the command precedes the range's return to service (I17).
func (s *hostedReplica) commitDuringRestore(condition nodeapi.RestoreCondition, command rangestate.Command) error {
	checkRestore := func() error {
		state := s.replica.GetState()
		if condition == (nodeapi.RestoreCondition{}) || state == nil {
			return nil
		}
		isReplaced := s.worker.manager.System.GetSystemState().Restore.Sequence > condition.Sequence
		if fence := state.RestoreFence; isReplaced || !fence.IsActive && fence.SystemVersion > condition.SystemVersion {
			return kv.NewError(kv.StatusConditionFailed, "the restore with sequence number %d has ended or advanced", condition.Sequence)
		}
		return nil
	}
	_, err := s.proposeWithHooks(&command, checkRestore, nil).Wait(time.Time{})
	return err
}
