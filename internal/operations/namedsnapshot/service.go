// Package namedsnapshot creates, serves and expires named snapshots.
//
// The system leader coordinates an attempt. The leaders of the ranges hold their writes, and once all have confirmed
// that, each logs a barrier. So all writes before a barrier were proposed before one instant, and all writes after a
// barrier after it. No clock is part of that proof: a leader whose hold times out logs no barrier, and a range without
// one fails the attempt (I19).
package namedsnapshot

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
	"github.com/curlew-grid/tierkv/internal/tiering/rangeread"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const (
	// requestTimeout bounds a call, or a small request to the bucket, with its retries.
	requestTimeout      = 20 * time.Second
	maintenanceInterval = 500 * time.Millisecond
)

// Replicas is the part of multiraft.Manager that an attempt needs.
type Replicas interface {
	PauseRangeChanges(duration time.Duration)
	ListStableSpans(span keyspace.Span) []keyspace.Span
	HoldWrites(span keyspace.Span) (release func(*rangestate.SnapshotBarrier) []keyspace.Span)
}

// Options holds the other services that this one uses.
type Options struct {
	Replicas Replicas
	Clock    *quorumclock.Clock
	Ranges   *rangeread.Reader
	// RenewOwnership fails unless this history owns the cluster's objects (I14).
	RenewOwnership func(deadline time.Time) error
}

type service struct {
	*nodeapi.Services
	options Options
	store   snapshotstore.Store
	// attemptPermit is held by the coordinator of an attempt. It is taken before catalogPermit.
	attemptPermit *sched.Semaphore
	// isCreating also covers the requests to the bucket before and after the system state shows the attempt.
	isCreating atomic.Bool
	// catalogPermit orders this node's changes of the published snapshots.
	catalogPermit *sched.Semaphore
	// reconciled is nil while the system state and the bucket's catalog may differ.
	reconciled atomic.Pointer[reconciliation]
	// hasUnreadRecord is the result of the last check of the publication records.
	isCheckingRecords, hasUnreadRecord atomic.Bool
	attempts                           *prometheus.CounterVec
}

// Start registers the snapshot methods, and starts the tasks that release barriers and expire snapshots.
func Start(services *nodeapi.Services, options Options) {
	scheduler := services.Scheduler
	s := &service{
		Services: services, options: options, attemptPermit: sched.NewSemaphore(scheduler, 1), catalogPermit: sched.NewSemaphore(scheduler, 1),
		store: snapshotstore.Store{Objects: services.Objects, Scheduler: scheduler, Priority: objstore.PriorityCollection},
	}
	s.registerMetrics()
	registerSystemMethod(s, snapshotapi.ListMethod, s.serveList)
	registerSystemMethod(s, snapshotapi.GetMethod, s.serveGet)
	registerSystemMethod(s, snapshotapi.CreateMethod, s.serveCreate)
	registerSystemMethod(s, snapshotapi.DeleteMethod, s.serveDelete)
	nodeapi.RegisterBucketMethod(services, getLastEpochMethod, kv.StatusFailed, s.serveGetLastEpoch)
	startParticipant(services, options.Replicas)
	startReadServer(services, options.Ranges)
	scheduler.Go(s.maintainCatalog)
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

func (s *service) registerMetrics() {
	factory := promauto.With(s.Metrics)
	s.attempts = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tierkv_named_snapshot_attempts_total", Help: "Attempts to create a named snapshot that the node coordinated, by outcome.",
	}, []string{"outcome"})
	s.attempts.WithLabelValues("published")
	s.attempts.WithLabelValues("failed")
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tierkv_named_snapshots", Help: "Named snapshots of the cluster."},
		func() float64 { return float64(len(s.Host.GetSystemState().Snapshots.Published)) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_named_snapshot_retained_bytes", Help: "Bytes of the objects that a named snapshot, but no range, referenced in the last collection cycle.",
	}, func() float64 { return float64(s.Host.GetSystemState().Snapshots.RetainedBytes) })
}

func (s *service) getDeadline() time.Time { return s.Scheduler.Now().Add(requestTimeout) }

func (s *service) renewOwnership() error { return s.options.RenewOwnership(s.getDeadline()) }

// commitCommand commits a command that was planned from state, and returns the next state.
func (s *service) commitCommand(state *system.State, command system.SnapshotCommand) (*system.State, error) {
	result, err := s.CommitCommand(keyspace.SystemRangeID, newRangeCommand(state, command))
	if err != nil {
		return nil, err
	}
	return result.State.System, nil
}

func newRangeCommand(state *system.State, command system.SnapshotCommand) *rangestate.Command {
	command.ReadVersion = state.Version
	return &rangestate.Command{System: &system.Command{Snapshot: &command}}
}
