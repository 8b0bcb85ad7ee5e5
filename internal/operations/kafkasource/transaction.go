package kafkasource

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

const (
	transactionTimeout = 40 * time.Second
	abortTimeout       = 2 * time.Second
	// A producer blocks at either limit. The size exceeds maxMessageSize, or it would refuse such a record.
	maxBufferedRecordCount, maxBufferedSize = 64 << 10, 2 * maxMessageSize
)

// producer writes the transactions of one part. After any error it must be closed, since the outcome may be unknown.
//
// All producers of a part have one transactional ID. The first request of a new one aborts the open transaction of the
// former, and makes the brokers refuse its later requests. So a former owner of the part can add nothing.
type producer struct {
	client *kgo.Client
	isOpen bool
	// firstErr is that of the first record that failed.
	firstErr  atomic.Pointer[error]
	onOutcome func(*kgo.Record, error)
}

func (s *Source) newProducer(partIndex int) (*producer, error) {
	client, err := s.dialer.NewClient(
		kgo.TransactionalID(fmt.Sprintf("%s-%d", s.dialer.GetGroup(), partIndex+1)),
		kgo.TransactionTimeout(transactionTimeout), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.MaxBufferedRecords(maxBufferedRecordCount), kgo.MaxBufferedBytes(maxBufferedSize),
		kgo.ProducerBatchMaxBytesFn(func(topic string) int32 {
			if topic == s.config.CursorTopic {
				return maxCursorSize
			}
			return s.config.MaxMessageSize
		}),
	)
	p := &producer{client: client}
	p.onOutcome = p.recordOutcome
	return p, err
}

func (p *producer) recordOutcome(record *kgo.Record, err error) {
	if err == nil || p.firstErr.Load() != nil {
		return
	}
	described := fmt.Errorf("write the key %.200q with a value of %d bytes to topic %q: %w",
		record.Key, len(record.Value), record.Topic, err)
	if errors.Is(err, kerr.MessageTooLarge) {
		described = fmt.Errorf("%w: %w; max_message_bytes must hold the largest change, and the topic's "+
			"max.message.bytes must be at least as large", kafkaclient.ErrInvalidInput, described)
	}
	p.firstErr.CompareAndSwap(nil, &described)
}

// beginTransaction does nothing if one is open.
func (p *producer) beginTransaction(ctx context.Context) error {
	if p.isOpen {
		return nil
	}
	// BeginTransaction would wait for the ID without a context.
	_, _, err := p.client.ProducerID(ctx)
	if err == nil {
		err = p.client.BeginTransaction()
	}
	if err != nil {
		return fmt.Errorf("begin a Kafka transaction: %w", err)
	}
	p.isOpen = true
	return nil
}

// addRecord blocks while the buffer is full. commitTransaction reports its failure.
func (p *producer) addRecord(ctx context.Context, record *kgo.Record) {
	p.client.Produce(ctx, record, p.onOutcome)
}

// commitTransaction commits only if every record has succeeded, which EndTransaction does not check.
func (p *producer) commitTransaction(ctx context.Context) error {
	err := p.client.Flush(ctx)
	if firstErr := p.firstErr.Load(); firstErr != nil {
		return *firstErr
	}
	if err == nil {
		p.isOpen = false
		err = p.client.EndTransaction(ctx, kgo.TryCommit)
	}
	if err != nil {
		return fmt.Errorf("commit a Kafka transaction: %w", err)
	}
	return nil
}

// close tries to abort an open transaction, which delays the topic's readers until the next producer or its timeout.
func (p *producer) close() {
	ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
	defer cancel()
	if p.isOpen && p.client.AbortBufferedRecords(ctx) == nil {
		_ = p.client.EndTransaction(ctx, kgo.TryAbort)
	}
	p.client.Close()
}
