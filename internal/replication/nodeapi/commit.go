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
	result, err := s.Host.Propose(rangeID, command).Wait(s.Scheduler.Now().Add(CommitTimeout))
	if err != nil {
		return result, kv.NewError(kv.StatusRetry, "range %d: %v", rangeID, err)
	}
	return result, nil
}
