package ownership

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// readStart is the renewer's state at the start of a read of the owner record.
type readStart struct {
	time    time.Time
	foreign *ownerRecord
}

func (r *renewer) beginRead() readStart { return readStart{r.Scheduler.Now(), r.foreign.Load()} }

// replacesHistory reports whether the record's fences show that a recovery has replaced the history of state.
func (r *ownerRecord) replacesHistory(state *system.State) bool {
	return r.Successor != keyspace.ClusterID{} || r.RebuildCount > state.CountRebuilds()
}

// checkForFork returns system.ErrForked if stored is foreign, and keeps foreign and Ownership.IsForked current.
func (r *renewer) checkForFork(stored *ownerRecord, state *system.State, start readStart) error {
	history := state.Ownership
	isForked := stored.replacesHistory(state)
	if !isForked && stored.hasToken() && history.IsForeign(stored.Token) {
		// A later leader of this history may have stored the token.
		var err error
		deadline := r.Scheduler.Now().Add(firstTimeout)
		if history, err = router.CallRange(r.Router, getHistory, keyspace.SystemKey, kv.Empty{}, deadline); err != nil {
			return err
		}
		if history.IsForeign(stored.Token) {
			isSuperseded, err := r.isSuperseded(stored, state.CountRebuilds(), history)
			if err != nil {
				return err
			}
			isForked = !isSuperseded && !r.findLostToken(stored.Token)
		}
	}
	if isForked {
		r.guard.isOwner.Store(false)
		r.foreign.Store(new(*stored))
	} else if !r.foreign.CompareAndSwap(start.foreign, nil) && r.foreign.Load() != nil {
		// A read that overlapped this one found a foreign record.
		return system.ErrForked
	}
	if isForked != history.IsForked {
		if _, err := r.commitCommand(system.Command{SetForked: &isForked}); err != nil {
			return err
		}
	}
	if isForked {
		return system.ErrForked
	}
	return nil
}

// isSuperseded reports whether stored is a late record of a history that this one has replaced in a rebuild.
// It is not once an operator has deleted the rebuild's fence, in order to return to that history.
func (r *renewer) isSuperseded(stored *ownerRecord, rebuildCount uint32, history system.Ownership) (bool, error) {
	if stored.RebuildCount >= rebuildCount {
		return false, nil
	} else if history.GetNewestToken().Writer == (system.Token{}) {
		// The rebuilt history has issued no token, so it may not have stored its fence yet.
		return true, nil
	}
	fences, err := readFences(directSource{&r.guard.options, recordTimeout, retryTimeout}, r.ClusterID)
	return fences.RebuildCount == rebuildCount, err
}
