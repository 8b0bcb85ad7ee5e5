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

// CountPartitions creates no topic. For a missing one, its error wraps
// ErrInvalidInput and kerr.UnknownTopicOrPartition.
func CountPartitions(ctx context.Context, client *kgo.Client, topic string) (int, error) {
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
		return 0, fmt.Errorf("%w: the Kafka topic %q does not exist: %w", ErrInvalidInput, topic, err)
	case errors.Is(err, io.EOF):
		return 0, fmt.Errorf("the Kafka broker has closed the connection; check the TLS and SASL settings: %w", err)
	case err != nil:
		return 0, fmt.Errorf("describe the Kafka topic %q: %w", topic, err)
	case len(response.Topics[0].Partitions) == 0:
		return 0, fmt.Errorf("the Kafka topic %q has no partitions yet", topic)
	}
	return len(response.Topics[0].Partitions), nil
}
