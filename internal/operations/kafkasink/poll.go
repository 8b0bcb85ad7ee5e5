package kafkasink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

const (
	// maxQueuedSize stops the polls. One poll can exceed it.
	maxQueuedSize = 64 << 20
	// franz-go buffers one fetch for each broker, and these limits count compressed bytes.
	maxFetchSize, maxPartitionFetchSize = 1 << 20, 256 << 10
	maxDecompressedBatchSize            = 128 << 20
	// maxFetchWait also delays the first fetch of a newly assigned partition.
	maxFetchWait = 500 * time.Millisecond
	// pollTimeout ends the pause that a failed poll has begun, if the topics are idle.
	pollTimeout = 5 * time.Second
)

func (s *Sink) listConsumerOptions() []kgo.Opt {
	newReleaser := func(isOwner bool) func(context.Context, *kgo.Client, map[string][]int32) {
		return func(_ context.Context, _ *kgo.Client, released map[string][]int32) {
			s.releasePartitions(func(id partitionID) bool { return slices.Contains(released[id.topic], id.index) }, isOwner)
		}
	}
	offsets := &offsetChecker{sink: s}
	return []kgo.Opt{
		kgo.ConsumeTopics(s.config.Topics...),
		kgo.OnOffsetsFetched(offsets.checkFetchedOffsets), kgo.AdjustFetchOffsetsFn(offsets.resetForeignOffsets),
		// No partition is revoked between a poll and the queueing of its records.
		kgo.BlockRebalanceOnPoll(), kgo.OnPartitionsRevoked(newReleaser(true)), kgo.OnPartitionsLost(newReleaser(false)),
		// The default would skip in silence the records that retention has deleted. Without AtStart, a new
		// group would start at the end, although NoResetOffset's documentation says otherwise.
		kgo.ConsumeResetOffset(kgo.NoResetOffset().AtStart()),
		// The offset must also pass a transaction's marker, or retention would later leave it out of range.
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(),
		kgo.FetchMaxBytes(maxFetchSize), kgo.FetchMaxPartitionBytes(maxPartitionFetchSize), kgo.FetchMaxWait(maxFetchWait),
		kgo.MaxDecompressBatchBytes(maxDecompressedBatchSize), kgo.ProducerBatchMaxBytes(maxDeadLetterSize),
		// Partitions send their dead letters in turn, so the default of 10 ms would allow only 100 turns a second.
		kgo.ProducerLinger(0),
	}
}

// pollRecords queues one poll's records, also if it returns an error. It does not block a rebalance while it waits,
// since the store may be down.
func (s *Sink) pollRecords(ctx context.Context) error {
	if s.queuedSize.Load() >= s.maxQueuedSize {
		select {
		case <-s.hasFreedSize:
		case <-ctx.Done():
		}
		return nil
	}
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	fetches := s.member.PollRecords(pollContext, maxBatchRecordCount)
	if fetches.NumRecords() > 0 {
		s.queueRecords(ctx, fetches)
	}
	s.member.AllowRebalance()
	var errs []error
	for _, failure := range fetches.Errors() {
		errs = append(errs, s.describeFetchError(failure))
	}
	if index := slices.IndexFunc(errs, isFatalFetchError); index >= 0 {
		return errs[index]
	}
	return s.explainUnknownTopicID(ctx, cmp.Or(errs...))
}

func (s *Sink) queueRecords(ctx context.Context, fetches kgo.Fetches) {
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
			s.partitions[id] = s.startPartition(fetched.Records[0])
		}
		s.queuedSize.Add(sumRecordSizes(fetched.Records))
		s.partitions[id].addRecords(&fetched.FetchPartition)
	})
}

func (s *Sink) releaseSize(size int64) {
	s.queuedSize.Add(-size)
	signalChange(s.hasFreedSize)
}

// errUnreadablePartition marks a corrupt or oversized batch, at which franz-go stops reading the partition.
var errUnreadablePartition = errors.New("the partition cannot be read further")

func isFatalFetchError(err error) bool {
	return errors.Is(err, errUnreadablePartition) || kafkaclient.IsFatal(err)
}

// describeFetchError returns nil if the failure needs no pause. franz-go retries most failures without reporting them.
func (s *Sink) describeFetchError(failure kgo.FetchError) error {
	err := failure.Err
	_, isTruncation := errors.AsType[*kgo.ErrDataLoss](err)
	_, isBrokerError := errors.AsType[*kerr.Error](err)
	_, isNetworkError := errors.AsType[net.Error](err)
	position := fmt.Sprintf("partition %d of topic %q", failure.Partition, failure.Topic)
	switch {
	case err == context.DeadlineExceeded: //nolint:errorlint // A wrapped one is not the end of the poll.
		return nil
	case isTruncation:
		s.metrics.truncations.Inc()
		s.logger.Error("Kafka has lost records that the sink had read; it continues with their replacements", "error", err)
		return nil
	case errors.Is(err, kerr.OffsetOutOfRange):
		return fmt.Errorf("%w: %s no longer has the offset of group %q, so records were deleted before they were "+
			"stored; reset the group's offsets to continue: %w", kafkaclient.ErrGap, position, s.dialer.GetGroup(), err)
	case failure.Topic == "":
		return fmt.Errorf("consume in the Kafka group %q: %w", s.dialer.GetGroup(), err)
	case isBrokerError || isNetworkError || errors.Is(err, io.EOF):
		return fmt.Errorf("read %s: %w", position, err)
	}
	return fmt.Errorf("read %s: %w: %w", position, errUnreadablePartition, err)
}
