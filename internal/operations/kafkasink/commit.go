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
		s.commitMutex.Lock()
		err := s.commitOffsets(ctx, s.listPartitions())
		s.commitMutex.Unlock()
		if kafkaclient.IsFatal(err) {
			s.stop(err)
		}
	}
}

// commitOffsets requires commitMutex. A failure only makes a later commit or the next owner do more.
func (s *Sink) commitOffsets(ctx context.Context, partitions map[partitionID]*partition) error {
	offsets := map[string]map[int32]kgo.EpochOffset{}
	for id, p := range partitions {
		offset, isUncommitted := p.getUncommittedOffset()
		if !isUncommitted {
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
	s.member.CommitOffsetsSync(ctx, offsets,
		func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, response *kmsg.OffsetCommitResponse, err error) {
			commitErr = findCommitError(response, err)
		})
	if commitErr != nil {
		s.metrics.commitFailures.Inc()
		return fmt.Errorf("commit the offsets: %w", commitErr)
	}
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
