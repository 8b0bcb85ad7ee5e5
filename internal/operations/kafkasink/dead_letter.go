package kafkasink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

const (
	// maxDeadLetterSize is franz-go's limit of a batch. The topic's own limit applies after compression, and decides.
	maxDeadLetterSize = 64 << 20
	// deadLetterChunkSize keeps small records below a topic's default limit for a batch, which is 1 MiB.
	deadLetterChunkSize = 512 << 10

	// deadLetterTimeout makes an outage of the topic show as a pause. franz-go would retry in silence.
	deadLetterTimeout         = 30 * time.Second
	deadLetterWarningInterval = time.Minute
)

// newDeadLetter keeps the key, value and headers. Its timestamp is new, since an old one would shorten its retention.
func newDeadLetter(topic string, bad badRecord) *kgo.Record {
	record := bad.record
	headers := append(slices.Clip(record.Headers),
		kgo.RecordHeader{Key: "tierkv-error", Value: []byte(bad.cause.Error())},
		kgo.RecordHeader{Key: "tierkv-topic", Value: []byte(record.Topic)},
		kgo.RecordHeader{Key: "tierkv-partition", Value: strconv.AppendInt(nil, int64(record.Partition), 10)},
		kgo.RecordHeader{Key: "tierkv-offset", Value: strconv.AppendInt(nil, record.Offset, 10)},
		kgo.RecordHeader{Key: "tierkv-timestamp", Value: strconv.AppendInt(nil, record.Timestamp.UnixMilli(), 10)},
	)
	return &kgo.Record{Topic: topic, Key: record.Key, Value: record.Value, Headers: headers}
}

func describeRecord(record *kgo.Record) string {
	return fmt.Sprintf("the record at offset %d of partition %d of topic %q",
		record.Offset, record.Partition, record.Topic)
}

// sendDeadLetters returns nil once Kafka has acknowledged a copy of each of badRecords.
func (s *Sink) sendDeadLetters(ctx context.Context, badRecords []badRecord) error {
	for len(badRecords) > 0 {
		count := countChunkRecords(badRecords)
		if err := s.sendChunk(ctx, badRecords[:count]); err != nil {
			return err
		}
		badRecords = badRecords[count:]
	}
	return nil
}

func countChunkRecords(badRecords []badRecord) int {
	size := 0
	for index, bad := range badRecords {
		size += estimateRecordSize(bad.record)
		if size > deadLetterChunkSize {
			return max(index, 1)
		}
	}
	return len(badRecords)
}

func (s *Sink) sendChunk(ctx context.Context, chunk []badRecord) error {
	err := s.health.RetryStep(ctx, kafkaclient.IsFatal, func() error { return s.produceChunk(ctx, chunk) })
	switch {
	case err == nil:
		return nil
	case errors.Is(err, kerr.MessageTooLarge) && len(chunk) > 1:
		if err := s.sendChunk(ctx, chunk[:len(chunk)/2]); err != nil {
			return err
		}
		return s.sendChunk(ctx, chunk[len(chunk)/2:])
	case errors.Is(err, kerr.MessageTooLarge):
		return fmt.Errorf("%w: %s is bad (%w), and too large for the dead-letter topic; raise its max.message.bytes: %w",
			kafkaclient.ErrInvalidInput, describeRecord(chunk[0].record), chunk[0].cause, err)
	}
	return err
}

// produceChunk returns once ctx ends. ProduceSync would not, while a request that it has sent is unanswered.
func (s *Sink) produceChunk(ctx context.Context, chunk []badRecord) error {
	results := make(chan error, len(chunk))
	// Chunks of two partitions could otherwise join in a batch that is too large.
	if err := s.deadLetterTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.deadLetterTurn.Release(1)
	ctx, cancel := context.WithTimeout(ctx, deadLetterTimeout)
	defer cancel()
	for _, bad := range chunk {
		letter := newDeadLetter(s.config.DeadLetterTopic, bad)
		s.member.Produce(ctx, letter, func(_ *kgo.Record, err error) { results <- err })
	}
	var firstErr error
	for range chunk {
		select {
		case err := <-results:
			firstErr = cmp.Or(firstErr, err)
		case <-ctx.Done():
			firstErr = cmp.Or(firstErr, ctx.Err())
		}
	}
	if firstErr != nil {
		return fmt.Errorf("write to the dead-letter topic %q: %w", s.config.DeadLetterTopic, firstErr)
	}
	return nil
}

// logDeadLetters leaves out the causes, which quote the records.
func (s *Sink) logDeadLetters(p *partition, badRecords []badRecord) {
	if time.Since(p.warningTime) < deadLetterWarningInterval {
		return
	}
	p.warningTime = time.Now()
	s.logger.Warn("sent bad records to the dead-letter topic, whose header tierkv-error has the causes",
		"record_count", len(badRecords), "first", describeRecord(badRecords[0].record))
}
