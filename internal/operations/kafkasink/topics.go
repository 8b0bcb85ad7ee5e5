package kafkasink

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

// topicLabelPrefix starts the metadata of a committed offset, and the topic's ID follows it.
const topicLabelPrefix = "tierkv-topic-id:"

// checkTopics refuses a misspelt topic, for which a consumer would wait in silence. It sets topicIDs.
func (s *Sink) checkTopics(ctx context.Context) error {
	client, err := s.dialer.NewAdminClient()
	if err != nil {
		return err
	}
	defer client.Close()
	s.topicIDs = map[string][16]byte{}
	for _, name := range s.config.Topics {
		topic, err := kafkaclient.DescribeTopic(ctx, client, name)
		if err != nil {
			return err
		}
		s.topicIDs[name] = topic.ID
	}
	if s.config.DeadLetterTopic != "" {
		_, err = kafkaclient.DescribeTopic(ctx, client, s.config.DeadLetterTopic)
	}
	return err
}

// explainUnknownTopicID returns err, or a gap if its cause is a recreated topic, which franz-go would never read.
func (s *Sink) explainUnknownTopicID(ctx context.Context, err error) error {
	if !errors.Is(err, kerr.UnknownTopicID) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for name, id := range s.topicIDs {
		topic, describeErr := kafkaclient.DescribeTopic(ctx, s.member.Client, name)
		if describeErr == nil && topic.ID != id {
			return fmt.Errorf("%w: the topic %q was deleted and created again, so its unread records are lost; "+
				"a restart reads the new topic from its start", kafkaclient.ErrGap, name)
		}
	}
	return err
}

// getTopicLabel returns "" if the brokers have no topic IDs.
func (s *Sink) getTopicLabel(topic string) string {
	id := s.topicIDs[topic]
	if id == [16]byte{} {
		return ""
	}
	return topicLabelPrefix + hex.EncodeToString(id[:])
}

// labelCommit ties each offset to its topic's ID. Before Kafka 4.2, a late commit can apply to a recreated topic.
func (s *Sink) labelCommit(request *kmsg.OffsetCommitRequest) error {
	for _, topic := range request.Topics {
		label := s.getTopicLabel(topic.Topic)
		for index := range topic.Partitions {
			topic.Partitions[index].Metadata = &label
		}
	}
	return nil
}

// offsetChecker inspects the committed offsets of newly assigned partitions. franz-go calls its methods in turn.
type offsetChecker struct {
	sink *Sink
	// foreignPartitions have the offset of another topic with the same name.
	foreignPartitions map[partitionID]bool
}

// checkFetchedOffsets makes the member join again if it has not got the offset of each of its partitions.
// franz-go would leave such a partition unread until the next rebalance.
func (c *offsetChecker) checkFetchedOffsets(
	_ context.Context, _ *kgo.Client, response *kmsg.OffsetFetchResponse,
) (err error) {
	c.foreignPartitions = map[partitionID]bool{}
	for _, topic := range response.Topics {
		expectedLabel := c.sink.getTopicLabel(topic.Topic)
		for _, partition := range topic.Partitions {
			err = cmp.Or(err, kerr.ErrorForCode(partition.ErrorCode))
			label := *cmp.Or(partition.Metadata, new(""))
			if expectedLabel != "" && strings.HasPrefix(label, topicLabelPrefix) && label != expectedLabel {
				c.foreignPartitions[partitionID{topic.Topic, partition.Partition}] = true
			}
		}
	}
	return err
}

func (c *offsetChecker) resetForeignOffsets(
	_ context.Context, offsets map[string]map[int32]kgo.Offset,
) (map[string]map[int32]kgo.Offset, error) {
	for topic, topicOffsets := range offsets {
		for index := range topicOffsets {
			if c.foreignPartitions[partitionID{topic, index}] {
				topicOffsets[index] = kgo.NewOffset().AtStart()
				c.sink.logger.Warn("the committed offset is of another topic with this name; reading from the start",
					"topic", topic, "partition", index)
			}
		}
	}
	return offsets, nil
}
