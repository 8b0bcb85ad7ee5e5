package kafkasink

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

const (
	commitInterval = time.Second
	commitTimeout  = 5 * time.Second
	// stopGracePeriod lets a batch finish, which the partition's next owner would otherwise repeat.
	stopGracePeriod = 3 * time.Second
)

func (s *Sink) listPartitions() map[partitionID]*partition {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.partitions)
}

func (s *Sink) commitPeriodically(ctx context.Context) {
	for ctx.Err() == nil {
		kafkaclient.Sleep(ctx, commitInterval)
		_ = s.commitAllPartitions(ctx) // getLeaseEnd reports a lasting failure.
	}
}

// commitAllPartitions stops the sink at a fatal error.
func (s *Sink) commitAllPartitions(ctx context.Context) error {
	s.commitMutex.Lock()
	err := s.commitOffsets(ctx, s.listPartitions())
	s.commitMutex.Unlock()
	err = s.explainUnknownTopicID(ctx, err)
	if kafkaclient.IsFatal(err) {
		s.stop(err)
	}
	return err
}

// getLeaseEnd returns a time before which no partition passes to another member, unless the sink releases it.
//
// That needs the member's lease and a recent commit. Unlike a heartbeat, a commit succeeds only for a current member,
// and only once the coordinator has replicated it. So a later coordinator starts its session timeout after that.
func (s *Sink) getLeaseEnd() (time.Time, error) {
	heartbeatEnd, err := s.member.GetLeaseEnd()
	if err != nil {
		return time.Time{}, err
	}
	if time.Until(s.getCommitLeaseEnd()) < s.member.GetLeaseDuration()/2 {
		_, err, _ = s.leaseRenewals.Do("", func() (any, error) { return nil, s.commitAllPartitions(context.Background()) })
	}
	commitEnd := s.getCommitLeaseEnd()
	switch {
	case !time.Now().Before(commitEnd):
		return time.Time{}, fmt.Errorf("the membership of the Kafka group %q is not confirmed by a commit: %w",
			s.dialer.GetGroup(), cmp.Or(err, context.DeadlineExceeded))
	case commitEnd.Before(heartbeatEnd):
		return commitEnd, nil
	}
	return heartbeatEnd, nil
}

func (s *Sink) getCommitLeaseEnd() time.Time {
	if commitTime := s.commitTime.Load(); commitTime != nil {
		return commitTime.Add(s.member.GetLeaseDuration())
	}
	return time.Time{}
}

// commitOffsets requires commitMutex. A failure only makes a later commit or the next owner do more.
func (s *Sink) commitOffsets(ctx context.Context, partitions map[partitionID]*partition) error {
	offsets := map[string]map[int32]kgo.EpochOffset{}
	for id, p := range partitions {
		offset, isDue := p.getDueOffset()
		if !isDue {
			continue
		}
		if offsets[id.topic] == nil {
			offsets[id.topic] = map[int32]kgo.EpochOffset{}
		}
		offsets[id.topic][id.index] = offset
	}
	if len(offsets) == 0 || ctx.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	var commitErr error
	startTime := time.Now()
	s.member.CommitOffsetsSync(kgo.PreCommitFnContext(ctx, s.labelCommit), offsets,
		func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, response *kmsg.OffsetCommitResponse, err error) {
			commitErr = findCommitError(response, err)
		})
	if commitErr != nil {
		s.metrics.commitFailures.Inc()
		return fmt.Errorf("commit the offsets: %w", commitErr)
	}
	s.commitTime.Store(&startTime)
	for topic, topicOffsets := range offsets {
		for index, offset := range topicOffsets {
			partitions[partitionID{topic, index}].setCommittedOffset(offset)
		}
	}
	return nil
}

func findCommitError(response *kmsg.OffsetCommitResponse, err error) error {
	if err != nil {
		return err
	}
	for _, topic := range response.Topics {
		for _, partition := range topic.Partitions {
			err = cmp.Or(err, kerr.ErrorForCode(partition.ErrorCode))
		}
	}
	return err
}

// takePartitions removes the partitions for which isSelected holds. No periodic commit includes them afterwards.
func (s *Sink) takePartitions(isSelected func(partitionID) bool) map[partitionID]*partition {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := map[partitionID]*partition{}
	for id, p := range s.partitions {
		if isSelected(id) {
			taken[id] = p
			delete(s.partitions, id)
		}
	}
	return taken
}

// releasePartitions returns once no write of the partitions can take effect any more. If the sink still owns them, it
// lets their batches finish, and commits.
func (s *Sink) releasePartitions(isSelected func(partitionID) bool, isOwner bool) {
	// A rebalance during the final release must wait for that too, although it finds no partition of its own.
	s.releaseMutex.Lock()
	defer s.releaseMutex.Unlock()
	partitions := s.takePartitions(isSelected)
	if len(partitions) == 0 {
		return
	}
	for _, p := range partitions {
		if isOwner {
			p.beginStop(s.stopGracePeriod)
		} else {
			p.beginStop(0)
		}
	}
	for _, p := range partitions {
		<-p.finished
		s.releaseSize(sumRecordSizes(p.queue))
	}
	// This also waits for a periodic commit of these partitions, which must not reach the next generation.
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if !isOwner {
		s.logger.Warn("lost partitions; their next owner repeats the records since the last commit", "count", len(partitions))
		return
	}
	if err := s.commitOffsets(context.Background(), partitions); err != nil {
		s.logger.Warn("the next owner of the partitions repeats the records since the last commit", "error", err)
	}
	s.logger.Info("released partitions", "count", len(partitions))
}
