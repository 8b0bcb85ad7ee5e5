package kafkasink

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

// recordOverhead is about the memory of a record and its write, apart from their bytes.
const recordOverhead = 1 << 10

type partitionID struct {
	topic string
	index int32
}

// partition stores the records of one partition in order, from its first fetch until it is released.
type partition struct {
	// hasWork is signalled after each change of queue or isStopping.
	hasWork   chan struct{}
	interrupt context.CancelFunc
	finished  chan struct{}
	// warningTime is that of the last warning about dead letters.
	warningTime time.Time

	mutex      sync.Mutex
	queue      []*kgo.Record
	isStopping bool
	// Every record before storedOffset is in the store or in the dead-letter topic.
	storedOffset, committedOffset kgo.EpochOffset
	// endOffset is the high watermark of the last fetch.
	endOffset int64
}

func estimateRecordSize(record *kgo.Record) int {
	size := recordOverhead + len(record.Key) + len(record.Value)
	for _, header := range record.Headers {
		size += len(header.Key) + len(header.Value)
	}
	return size
}

func sumRecordSizes(records []*kgo.Record) (size int64) {
	for _, record := range records {
		size += int64(estimateRecordSize(record))
	}
	return size
}

func signalChange(changed chan<- struct{}) {
	select {
	case changed <- struct{}{}:
	default:
	}
}

// startPartition commits the offset of firstRecord too, so that a later owner notices if Kafka deletes that record.
func (s *Sink) startPartition(firstRecord *kgo.Record) *partition {
	ctx, cancel := context.WithCancel(context.Background())
	p := &partition{hasWork: make(chan struct{}, 1), interrupt: cancel, finished: make(chan struct{})}
	p.storedOffset = kgo.EpochOffset{Epoch: firstRecord.LeaderEpoch, Offset: firstRecord.Offset}
	go func() {
		defer close(p.finished)
		for p.waitForRecords() {
			err := s.storeRecords(ctx, p)
			if err == nil {
				continue
			}
			if ctx.Err() == nil {
				s.stop(err)
			}
			return
		}
	}()
	return p
}

func (p *partition) addRecords(fetched *kgo.FetchPartition) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = append(p.queue, fetched.Records...)
	p.endOffset = fetched.HighWatermark
	signalChange(p.hasWork)
}

// waitForRecords returns false once the partition is stopping.
func (p *partition) waitForRecords() bool {
	for {
		p.mutex.Lock()
		records, isStopping := p.queue, p.isStopping
		p.mutex.Unlock()
		if isStopping {
			return false
		}
		if len(records) > 0 {
			return true
		}
		<-p.hasWork
	}
}

func (p *partition) getQueue() []*kgo.Record {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue
}

// storeRecords stores one batch from the start of the queue, and then lets its offsets be committed.
func (s *Sink) storeRecords(ctx context.Context, p *partition) error {
	b := s.batches.Get().(*batch)
	defer s.batches.Put(b)
	stopsAtBadRecord := s.config.DeadLetterTopic == ""
	var recordCount int
	err := s.health.RetryStep(ctx, isFatalLoadError, func() (err error) {
		recordCount, err = s.loadBatch(b, p.getQueue(), stopsAtBadRecord)
		return err
	})
	if err != nil {
		return err
	}
	if err := s.storeBatch(ctx, b); err != nil {
		return err
	}
	if !stopsAtBadRecord && len(b.badRecords) > 0 {
		if err := s.sendDeadLetters(ctx, b.badRecords); err != nil {
			return err
		}
		s.metrics.deadLetterRecords.Add(float64(len(b.badRecords)))
		s.logDeadLetters(p, b.badRecords)
	}
	s.metrics.storedRecords.Add(float64(len(b.writes)))
	s.metrics.ignoredRecords.Add(float64(b.ignoredCount))
	s.releaseSize(p.finishRecords(recordCount))
	if stopsAtBadRecord && len(b.badRecords) > 0 {
		return fmt.Errorf("%w: %s is bad, and no dead_letter_topic is set: %w",
			kafkaclient.ErrInvalidInput, describeRecord(b.badRecords[0].record), b.badRecords[0].cause)
	}
	return nil
}

// finishRecords is the only step that advances storedOffset. It returns the size that has left the queue.
func (p *partition) finishRecords(recordCount int) (size int64) {
	if recordCount == 0 {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := p.queue[recordCount-1]
	p.storedOffset = kgo.EpochOffset{Epoch: last.LeaderEpoch, Offset: last.Offset + 1}
	size = sumRecordSizes(p.queue[:recordCount])
	p.queue = append([]*kgo.Record(nil), p.queue[recordCount:]...)
	return size
}

// beginStop lets the current batch run for gracePeriod, and starts no other.
func (p *partition) beginStop(gracePeriod time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStopping = true
	signalChange(p.hasWork)
	time.AfterFunc(gracePeriod, p.interrupt)
}

// getDueOffset returns false if there is nothing to commit. Queued records need commits for their lease.
func (p *partition) getDueOffset() (kgo.EpochOffset, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.storedOffset, p.storedOffset != p.committedOffset || len(p.queue) > 0
}

func (p *partition) setCommittedOffset(offset kgo.EpochOffset) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.committedOffset = offset
}

// getLag returns the number of offsets that were not stored yet, up to the partition's end at the last fetch.
func (p *partition) getLag() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) > 0 {
		return max(p.endOffset-p.queue[0].Offset, 0)
	}
	return max(p.endOffset-p.storedOffset.Offset, 0)
}
