package kafkaclient

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Topic is the result of DescribeTopic.
type Topic struct {
	// ID changes if the topic is deleted and created again. It is zero before Kafka 2.8.
	ID             [16]byte
	PartitionCount int
}

// DescribeTopic creates no topic. For a missing one, its error wraps ErrInvalidInput and kerr.UnknownTopicOrPartition.
func DescribeTopic(ctx context.Context, client *kgo.Client, topic string) (Topic, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &topic}}
	response, err := request.RequestWith(ctx, client)
	if err == nil && len(response.Topics) != 1 {
		err = fmt.Errorf("the response has %d topics, expected 1", len(response.Topics))
	}
	if err == nil {
		err = kerr.ErrorForCode(response.Topics[0].ErrorCode)
	}
	switch {
	case errors.Is(err, kerr.UnknownTopicOrPartition):
		return Topic{}, fmt.Errorf("%w: the Kafka topic %q does not exist: %w", ErrInvalidInput, topic, err)
	case errors.Is(err, io.EOF):
		return Topic{}, fmt.Errorf("the Kafka broker has closed the connection; check the TLS and SASL settings: %w", err)
	case err != nil:
		return Topic{}, fmt.Errorf("describe the Kafka topic %q: %w", topic, err)
	case len(response.Topics[0].Partitions) == 0:
		return Topic{}, fmt.Errorf("the Kafka topic %q has no partitions yet", topic)
	}
	return Topic{ID: response.Topics[0].TopicID, PartitionCount: len(response.Topics[0].Partitions)}, nil
}
