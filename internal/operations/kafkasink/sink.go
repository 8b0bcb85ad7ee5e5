// Package kafkasink stores the records of Kafka topics.
//
// One goroutine polls, and each partition has one that stores its records in batches. These invariants hold:
//
//  1. An offset is committed only after every record before it is in the store or in the dead-letter topic.
//  2. The writes of a partition to one key take effect in the order of their offsets, or commute (see batch).
//  3. No write takes effect after its partition has passed to another member (see attemptOperations).
//
// A new owner repeats the records after the committed offset, in order, so each key ends with the same value.
package kafkasink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// maxQueuedSize stops the polls. One poll can exceed it.
	maxQueuedSize = 128 << 20
	// franz-go buffers one fetch for each broker, and these limits count compressed bytes.
	maxFetchSize, maxPartitionFetchSize = 1 << 20, 256 << 10
	maxDecompressedBatchSize            = 128 << 20
	// maxFetchWait also delays the first fetch of a newly assigned partition.
	maxFetchWait = 500 * time.Millisecond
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
		s.pollRecords(ctx)
	}
	commits.Wait()
	s.releasePartitions(func(partitionID) bool { return true }, true)
	return nil
}

// checkTopics refuses a misspelt topic, for which a consumer would wait in silence.
func (s *Sink) checkTopics(ctx context.Context) error {
	client, err := s.dialer.NewAdminClient()
	if err != nil {
		return err
	}
	defer client.Close()
	for _, topic := range append(slices.Clone(s.config.Topics), s.config.DeadLetterTopic) {
		if topic == "" {
			continue
		}
		if _, err := kafkaclient.CountPartitions(ctx, client, topic); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sink) listConsumerOptions() []kgo.Opt {
	newReleaser := func(isOwner bool) func(context.Context, *kgo.Client, map[string][]int32) {
		return func(_ context.Context, _ *kgo.Client, released map[string][]int32) {
			s.releasePartitions(func(id partitionID) bool { return slices.Contains(released[id.topic], id.index) }, isOwner)
		}
	}
	return []kgo.Opt{
		kgo.ConsumeTopics(s.config.Topics...),
		// No partition is revoked between a poll and the queueing of its records.
		kgo.BlockRebalanceOnPoll(), kgo.OnPartitionsRevoked(newReleaser(true)), kgo.OnPartitionsLost(newReleaser(false)),
		// The default would skip in silence the records that retention has deleted. Without AtStart, a new
		// group would start at the end, although NoResetOffset's documentation says otherwise.
		kgo.ConsumeResetOffset(kgo.NoResetOffset().AtStart()),
		// The offset must also pass a transaction's marker, or retention would later leave it out of range.
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(),
		kgo.FetchMaxBytes(maxFetchSize), kgo.FetchMaxPartitionBytes(maxPartitionFetchSize), kgo.FetchMaxWait(maxFetchWait),
		kgo.MaxDecompressBatchBytes(maxDecompressedBatchSize), kgo.ProducerBatchMaxBytes(maxDeadLetterSize),
	}
}

// pollRecords queues one poll's records. It does not block a rebalance while it waits, since the store may be down.
func (s *Sink) pollRecords(ctx context.Context) {
	if s.queuedSize.Load() >= s.maxQueuedSize {
		select {
		case <-s.hasFreedSize:
		case <-ctx.Done():
		}
		return
	}
	fetches := s.member.PollRecords(ctx, maxBatchRecordCount)
	defer s.member.AllowRebalance()
	if ctx.Err() != nil {
		return
	}
	fetches.EachError(s.handleFetchError)
	if _, err := s.member.GetLeaseEnd(); err != nil {
		// The first records after a join would otherwise be reported as a pause.
		s.member.RenewLease(ctx)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fetches.EachPartition(func(fetched kgo.FetchTopicPartition) {
		if len(fetched.Records) == 0 {
			return
		}
		id := partitionID{fetched.Topic, fetched.Partition}
		if s.partitions[id] == nil {
			s.partitions[id] = s.startPartition()
		}
		s.queuedSize.Add(sumRecordSizes(fetched.Records))
		s.partitions[id].addRecords(&fetched.FetchPartition)
	})
}

func (s *Sink) releaseSize(size int64) {
	s.queuedSize.Add(-size)
	signalChange(s.hasFreedSize)
}

// handleFetchError gets only the errors that franz-go does not retry in silence.
func (s *Sink) handleFetchError(topic string, partitionIndex int32, err error) {
	_, isTruncation := errors.AsType[*kgo.ErrDataLoss](err)
	switch {
	case isTruncation:
		s.metrics.truncations.Inc()
		s.logger.Error("Kafka has lost records that the sink had read; it continues with their replacements", "error", err)
	case errors.Is(err, kerr.OffsetOutOfRange):
		s.stop(fmt.Errorf("%w: partition %d of topic %q no longer has the offset of group %q, so records were deleted "+
			"before they were stored; reset the group's offsets to continue: %w",
			kafkaclient.ErrGap, partitionIndex, topic, s.dialer.GetGroup(), err))
	case kafkaclient.IsGroupInterruption(err):
		s.logger.Warn("the session of the Kafka group has ended; joining again", "error", err)
	default:
		s.stop(fmt.Errorf("read partition %d of topic %q: %w", partitionIndex, topic, err))
	}
}
