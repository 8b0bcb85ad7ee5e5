package kafkasource

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	// idleCommitInterval keeps the cursor of a part without changes within the feed's retention.
	idleCommitInterval = 10 * time.Second
	// stallTimeout is the time without a change, and the lag, from which the store counts as unavailable.
	stallTimeout = 10 * time.Second
	// stopGracePeriod lets the open transaction commit.
	stopGracePeriod = 5 * time.Second
)

// publisher publishes one part. It is not thread-safe.
type publisher struct {
	source    *Source
	partIndex int
	label     string

	// These are nil after a failure. The next step then starts from the committed cursor.
	producer *producer
	consumer *feedapi.Consumer
	encoder  *recordEncoder

	commitTime, changeTime time.Time
}

// run returns once ctx has ended, or with a fatal error.
func (p *publisher) run(ctx context.Context) error {
	kafkaContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopGracePeriod, cancel) })()
	defer p.source.lags.DeleteLabelValues(p.label)
	defer p.close()
	for ctx.Err() == nil {
		err := p.source.health.RetryStep(ctx, isFatal, func() error { return p.runStep(ctx, kafkaContext) })
		if isFatal(err) {
			return fmt.Errorf("part %s: %w", p.label, err)
		}
	}
	return nil
}

// runStep publishes at most one transaction. kafkaContext outlasts ctx, which ends the reads.
func (p *publisher) runStep(ctx, kafkaContext context.Context) (err error) {
	if p.consumer == nil {
		err = p.open(ctx)
	}
	if err == nil {
		err = p.publishChanges(ctx, kafkaContext)
	}
	if err != nil {
		p.close()
		return err
	}
	lag := p.consumer.GetLag()
	p.source.lags.WithLabelValues(p.label).Set(lag.Seconds())
	if min(lag, time.Since(p.changeTime)) > stallTimeout {
		return fmt.Errorf("part %s is %s behind, and gets no changes from the store", p.label, lag.Round(time.Second))
	}
	return nil
}

func (p *publisher) open(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*transactionTimeout)
	defer cancel()
	s, config := p.source, &p.source.config
	p.producer, err = s.newProducer(p.partIndex)
	if err != nil {
		p.producer = nil
		return err
	}
	topic, err := kafkaclient.DescribeTopic(ctx, p.producer.client, config.Topic)
	if err != nil {
		return err
	}
	p.encoder = newRecordEncoder(config.Topic, p.partIndex, topic.PartitionCount)
	cursor, err := s.loadCursor(ctx, p.producer, p.partIndex)
	if err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	p.consumer, err = rpc.NewFeedClient(ctx, s.router).OpenFeed(config.Feed, feedapi.ReadOptions{
		Cursor: cursor, Snapshot: config.Snapshot, Prefix: keyspace.Key(config.Prefix), ShouldFollow: true,
		Part: feedmeta.Part{Index: p.partIndex, Count: config.PartCount}, Consumer: s.getConsumerName(),
	}, nil)
	if err != nil {
		return describeFeedError(err)
	}
	p.changeTime = time.Now()
	s.logger.Info("publishing a part", "part", p.label, "has_cursor", len(cursor) > 0)
	return nil
}

func describeFeedError(err error) error {
	if errors.Is(err, feedapi.ErrGap) {
		return fmt.Errorf("%w: %w; load a new snapshot, and start again with from_snapshot and a new kafka.group",
			kafkaclient.ErrGap, err)
	}
	return fmt.Errorf("read the feed: %w", err)
}

// publishChanges commits the changes of one interval, and the cursor after them, in one transaction.
// That also holds those that precede a failed read.
func (p *publisher) publishChanges(ctx, kafkaContext context.Context) error {
	kafkaContext, cancel := context.WithTimeout(kafkaContext, transactionTimeout)
	defer cancel()
	addRecord := func(record *kgo.Record) { p.producer.addRecord(kafkaContext, record) }
	changeCount := 0
	var readErr error
	for endTime := time.Now().Add(p.source.config.CommitInterval); readErr == nil && time.Now().Before(endTime); {
		var changes []feedmeta.Change
		changes, readErr = rpc.ReadFeedBatch(ctx, p.consumer, time.Until(endTime))
		if len(changes) == 0 {
			continue
		}
		if err := p.producer.beginTransaction(kafkaContext); err != nil {
			return err
		}
		p.changeTime = time.Now()
		p.encoder.encodeChanges(changes, p.changeTime, addRecord)
		changeCount += len(changes)
	}
	if changeCount > 0 || time.Since(p.commitTime) >= idleCommitInterval {
		if err := p.commitCursor(kafkaContext); err != nil {
			return err
		}
		p.source.publishedChanges.Add(float64(changeCount))
	}
	if readErr != nil {
		return describeFeedError(readErr)
	}
	return nil
}

func (p *publisher) commitCursor(ctx context.Context) error {
	if err := p.producer.beginTransaction(ctx); err != nil {
		return err
	}
	p.producer.addRecord(ctx, p.source.newCursorRecord(p.partIndex, p.source.dialer.GetGroup(), p.consumer.GetCursor()))
	p.commitTime = time.Now()
	return p.producer.commitTransaction(ctx)
}

func (p *publisher) close() {
	if p.consumer != nil {
		p.consumer.Close()
		p.consumer = nil
	}
	if p.producer != nil {
		p.producer.close()
		p.producer = nil
	}
}
