// Package kafkasink stores the records of Kafka topics.
//
// One goroutine polls, and each partition has one that stores its records in batches. These invariants hold:
//
//  1. An offset is committed only after every record before it is in the store or in the dead-letter topic.
//  2. The writes of a partition to one key take effect in the order of their offsets, or commute (see batch).
//  3. No write takes effect after its partition has passed to another member (see getLeaseEnd).
//
// A new owner repeats the records after the committed offset, in order, so each key ends with the same value.
package kafkasink

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// Sink runs once.
type Sink struct {
	config  Config
	dialer  *kafkaclient.Dialer
	logger  *slog.Logger
	health  *kafkaclient.Health
	metrics sinkMetrics
	batches sync.Pool
	// Tests lower these limits.
	attemptTimeout, stopGracePeriod time.Duration
	maxQueuedSize                   int64

	// Run sets these before the first partition starts.
	router *router.Router
	member *kafkaclient.Member
	stop   context.CancelCauseFunc
	// topicIDs has the IDs of config.Topics at the start.
	topicIDs map[string][16]byte

	// readKeyGroups returns the rules of the leader of key. Tests replace it.
	readKeyGroups func(key []byte) (keygroup.Rules, error)
	keyGroups     keyGroupCache
	// commitTime is the start of the last commit that succeeded, or nil.
	commitTime    atomic.Pointer[time.Time]
	leaseRenewals singleflight.Group

	queuedSize     atomic.Int64
	hasFreedSize   chan struct{}
	deadLetterTurn *semaphore.Weighted
	// The mutexes are locked in this order.
	releaseMutex sync.Mutex
	// commitMutex keeps one commit in progress at a time, so that none undoes another.
	commitMutex sync.Mutex
	mutex       sync.Mutex
	partitions  map[partitionID]*partition
}

// NewSink checks config. It opens no connection.
func NewSink(
	config Config, dialer *kafkaclient.Dialer, logger *slog.Logger, metrics prometheus.Registerer,
) (*Sink, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	mapping, err := newMapping(&config)
	if err != nil {
		return nil, err
	}
	s := &Sink{
		config: config, dialer: dialer, logger: logger, health: kafkaclient.NewHealth(logger, metrics),
		attemptTimeout: attemptTimeout, stopGracePeriod: stopGracePeriod, maxQueuedSize: maxQueuedSize,
		hasFreedSize: make(chan struct{}, 1), deadLetterTurn: semaphore.NewWeighted(1),
		partitions: map[partitionID]*partition{},
	}
	s.batches.New = func() any { return newBatch(mapping) }
	s.readKeyGroups = func(key []byte) (keygroup.Rules, error) {
		return grouping.GetLeaderRules(s.router, key, time.Now().Add(s.attemptTimeout))
	}
	s.registerMetrics(metrics)
	return s, nil
}

// CheckReady returns the cause of a pause.
func (s *Sink) CheckReady() error { return s.health.CheckReady() }

// Run stores records until ctx ends, and then returns nil, or until a failure that no retry can cure.
// In both cases it first commits what it has stored. The caller must keep clusterRouter open until then.
func (s *Sink) Run(ctx context.Context, clusterRouter *router.Router) error {
	s.router = clusterRouter
	return s.health.RunConnector(ctx, s.checkTopics, s.consumeTopics)
}

func (s *Sink) consumeTopics(ctx context.Context, stop context.CancelCauseFunc) (err error) {
	s.stop = stop
	s.member, err = s.dialer.JoinGroup(s.listConsumerOptions()...)
	if err != nil {
		return err
	}
	defer s.member.Close()
	s.health.SetMember(s.member)
	s.logger.Info("the sink has started", "topics", s.config.Topics, "group", s.dialer.GetGroup())

	var commits sync.WaitGroup
	commits.Go(func() { s.commitPeriodically(ctx) })
	for ctx.Err() == nil {
		if err := s.health.RetryStep(ctx, isFatalFetchError, func() error { return s.pollRecords(ctx) }); err != nil {
			stop(err)
		}
	}
	commits.Wait()
	s.releasePartitions(func(partitionID) bool { return true }, true)
	return nil
}
