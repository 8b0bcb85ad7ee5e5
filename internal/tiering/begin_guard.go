package tiering

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// retryStartTimeout is how long BeginImport commands wait for the retry of a voided job to start.
const retryStartTimeout = 2 * time.Second

// beginGuard keeps a series of BeginImport commands from voiding every attempt of a range's upload, compaction or load (I21).
// Once one has, the range's next job of that kind is protected: further ones wait for it.
type beginGuard struct {
	*nodeapi.Services

	mutex sync.Mutex
	// voidTimes has, by range and kind, the end of a voided job whose retry has not started.
	voidTimes       map[keyspace.RangeID]map[string]time.Time
	protectedCounts map[keyspace.RangeID]int
}

func newBeginGuard(services *nodeapi.Services) *beginGuard {
	return &beginGuard{Services: services, voidTimes: map[keyspace.RangeID]map[string]time.Time{}, protectedCounts: map[keyspace.RangeID]int{}}
}

// startJob registers one range's part of a job. The caller passes endJob the state that the job read, and its result.
func (g *beginGuard) startJob(kind string, rangeID keyspace.RangeID) (endJob func(state *rangestate.State, err error)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	_, isProtected := g.voidTimes[rangeID][kind]
	if isProtected {
		g.protectedCounts[rangeID]++
		if delete(g.voidTimes[rangeID], kind); len(g.voidTimes[rangeID]) == 0 {
			delete(g.voidTimes, rangeID)
		}
	}
	return func(state *rangestate.State, err error) {
		isVoided := isTransient(err) && g.hasBegunImportSince(state)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if isVoided {
			if g.voidTimes[rangeID] == nil {
				g.voidTimes[rangeID] = map[string]time.Time{}
			}
			g.voidTimes[rangeID][kind] = g.Scheduler.Now()
		}
		if isProtected {
			if g.protectedCounts[rangeID]--; g.protectedCounts[rangeID] == 0 {
				delete(g.protectedCounts, rangeID)
			}
		}
	}
}

func (g *beginGuard) hasBegunImportSince(state *rangestate.State) bool {
	replica, isFound := g.Host.GetReplica(state.Descriptor.ID)
	return isFound && replica.State.Import.BeginCount != state.Import.BeginCount
}

// checkBegin fails with kv.StatusRetry while a BeginImport would void a protected job of the range.
func (g *beginGuard) checkBegin(rangeID keyspace.RangeID) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isHeld := g.protectedCounts[rangeID] > 0
	for _, voidTime := range g.voidTimes[rangeID] {
		isHeld = isHeld || g.Scheduler.Now().Sub(voidTime).Abs() < retryStartTimeout
	}
	if isHeld {
		return kv.NewError(kv.StatusRetry, "range %d is repeating an upload, compaction or load that the start of another import has voided", rangeID)
	}
	return nil
}
