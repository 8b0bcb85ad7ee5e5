package kafkasource

import (
	"fmt"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
)

// All that a change has beside its key and value is in headers, so further ones leave the record's shape as it is.
const (
	sequenceHeader  = "tierkv-sequence"
	spanHeader      = "tierkv-span"
	spanStartHeader = "tierkv-span-start"
	spanEndHeader   = "tierkv-span-end"
)

// maxSequenceDigitCount is that of a uint64.
const maxSequenceDigitCount = 20

// recordEncoder turns the changes of one part into records. It has no I/O.
type recordEncoder struct {
	topic          string
	partIndex      int
	partitionCount int
	// partitioner hashes a key as Kafka's Java producer does.
	partitioner kgo.TopicPartitioner
}

func newRecordEncoder(topic string, partIndex, partitionCount int) *recordEncoder {
	return &recordEncoder{topic, partIndex, partitionCount, kgo.StickyKeyPartitioner(nil).ForTopic(topic)}
}

// encodeChanges calls visit for each record, in order. It allocates once for all puts and deletes.
func (e *recordEncoder) encodeChanges(changes []feedmeta.Change, now time.Time, visit func(*kgo.Record)) {
	records := make([]kgo.Record, len(changes))
	headers := make([]kgo.RecordHeader, len(changes))
	digits := make([]byte, 0, maxSequenceDigitCount*len(changes))
	for index, change := range changes {
		start := len(digits)
		digits = strconv.AppendUint(digits, uint64(change.Sequence), 10)
		headers[index] = kgo.RecordHeader{Key: sequenceHeader, Value: digits[start:]}
		record := &records[index]
		record.Topic = e.topic
		record.Timestamp = now
		record.Headers = headers[index : index+1 : index+1]
		if change.Kind.IsSpanChange() {
			e.encodeSpanChange(change, *record, visit)
			continue
		}
		record.Key = change.Key
		record.Value = getRecordValue(change)
		record.Partition = int32(e.partitioner.Partition(record, e.partitionCount))
		visit(record)
	}
}

// getRecordValue keeps an empty value apart from a tombstone, whose value is nil.
func getRecordValue(change feedmeta.Change) []byte {
	switch {
	case change.Kind == feedmeta.KindDelete:
		return nil
	case change.Value == nil:
		return []byte{}
	}
	return change.Value
}

// encodeSpanChange gives each partition a copy, since each may hold keys of the span. The key is unique, so that
// compaction keeps the record.
func (e *recordEncoder) encodeSpanChange(change feedmeta.Change, record kgo.Record, visit func(*kgo.Record)) {
	record.Key = fmt.Appendf(nil, "tierkv-span/%d/%d/%s", e.partIndex+1, change.Sequence, change.Key)
	record.Value = []byte(change.Kind.GetName())
	record.Headers = append(record.Headers,
		kgo.RecordHeader{Key: spanHeader, Value: record.Value},
		kgo.RecordHeader{Key: spanStartHeader, Value: append([]byte{}, change.Key...)},
		kgo.RecordHeader{Key: spanEndHeader, Value: append([]byte{}, change.Value...)},
	)
	for index := range e.partitionCount {
		copied := record
		copied.Partition = int32(index)
		visit(&copied)
	}
}
