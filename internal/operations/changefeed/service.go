// Package changefeed creates and deletes change feeds, serves their consumers and deletes expired changes.
package changefeed

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
)

// requestTimeout bounds a call, or a request to the bucket, with its retries.
const requestTimeout = 20 * time.Second

// Replicas is the part of multiraft.Manager that reads need.
type Replicas interface {
	AcquireLeaderView(rangeID keyspace.RangeID) (_ nodeapi.View, _ keyspace.Term, isLeader bool)
	AcquireFeedViews(views []nodeapi.FeedView)
}

// Options holds the other services that this one uses.
type Options struct {
	Replicas    Replicas
	Clock       *quorumclock.Clock
	MemoryLimit int64
	// MemoryBudget may be nil.
	MemoryBudget *memorybudget.Budget
	// RenewOwnership fails unless this history owns the cluster's objects (I14).
	RenewOwnership func(deadline time.Time) error
	// IsOwner is false from a node's start until the cluster has checked whether it runs on old copies of all disks.
	IsOwner func() bool
}

type service struct {
	*nodeapi.Services
	replicas  Replicas
	consumers *consumerTable
	sweeper   *sweeper
}

// Start registers the feed methods. The node passes each new system state to observeState, which starts the tasks that
// stop deleted feeds and delete expired changes once there may be any.
func Start(services *nodeapi.Services, options Options) (observeState func(*system.State)) {
	s := &service{Services: services, replicas: options.Replicas, consumers: newConsumerTable(services), sweeper: newSweeper(services, options)}
	registerSystemMethod(s, feedapi.ListMethod, s.serveList)
	registerSystemMethod(s, feedapi.GetMethod, serveGet)
	registerSystemMethod(s, feedapi.CreateMethod, s.serveCreate)
	registerSystemMethod(s, feedapi.DeleteMethod, s.serveDelete)
	registerSystemMethod(s, feedapi.ReportMethod, s.consumers.serveReport)
	registerSystemMethod(s, interruptMethod, s.serveInterrupt)
	nodeapi.RegisterRangeMethod(s.Methods, startMethod, s.serveStart)
	startReadServer(services, options)
	var hasStarted atomic.Bool
	return func(state *system.State) {
		if mayHaveChanges(state) && !hasStarted.Swap(true) {
			s.Scheduler.Go(s.maintainFeeds)
			s.Scheduler.Go(s.sweeper.runSweeps)
		}
	}
}

func registerSystemMethod[Request, Response any](
	s *service, method kv.Method[Request, Response], handle func(nodeapi.RangeTarget, Request) (Response, error),
) {
	nodeapi.RegisterRangeMethod(s.Methods, method, func(target nodeapi.RangeTarget, request Request) (response Response, _ error) {
		if target.State.System == nil {
			return response, kv.NewError(kv.StatusInvalid, "method %q needs the system key, not key %q", method.Name, target.Key)
		}
		return handle(target, request)
	})
}

// mayHaveChanges is false in a cluster that has never had a feed. A recovered state may have forgotten one.
func mayHaveChanges(state *system.State) bool {
	isRecovered := state.CountRebuilds() > 0 || len(state.Recovery.Ancestors) > 0
	return state.Feeds.ChangeVersion != 0 || isRecovered
}
