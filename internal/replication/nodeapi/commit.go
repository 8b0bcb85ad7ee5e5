package nodeapi

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// CommitTimeout bounds a service's wait for a command to be applied.
const CommitTimeout = 30 * time.Second

// CommitCommand proposes a command that is safe to repeat, and waits until it is applied.
// Every failure is a kv.StatusRetry error, so a method handler that returns it is called again on the key's current leader.
func (s *Services) CommitCommand(rangeID keyspace.RangeID, command *rangestate.Command) (rangestate.Result, error) {
	return s.commitIf(rangeID, command, nil)
}

// CommitForCaller is CommitCommand for a method that a user may call. If the user has lost the right meanwhile, it
// logs nothing and returns that error.
func (s *Services) CommitForCaller(target RangeTarget, command *rangestate.Command) (rangestate.Result, error) {
	return s.commitIf(target.State.Descriptor.ID, command, target.CheckRights)
}

func (s *Services) commitIf(rangeID keyspace.RangeID, command *rangestate.Command, check func() error) (rangestate.Result, error) {
	result, err := s.Host.ProposeIf(rangeID, command, check).Wait(s.Scheduler.Now().Add(CommitTimeout))
	if status := kv.GetStatus(err); err != nil && status != kv.StatusDenied && status != kv.StatusUnauthenticated {
		err = kv.NewError(kv.StatusRetry, "range %d: %v", rangeID, err)
	}
	return result, err
}
