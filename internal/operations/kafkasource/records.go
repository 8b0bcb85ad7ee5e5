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

const (
	// maxSequenceDigitCount is that of a uint64.
	maxSequenceDigitCount = 20
	// maxGroupedCount keeps the changes in the CPU cache until they are copied.
	maxGroupedCount = 2048
)

// recordEncoder turns the changes of one part into records. It has no I/O.
type recordEncoder struct {
	topic     string
	partIndex int
	// partitioner hashes the key of probe as Kafka's Java producer does.
	partitioner kgo.TopicPartitioner
	probe       kgo.Record
	// groups has the puts and deletes of each partition that have no record yet.
	groups       [][]feedmeta.Change
	groupedCount int
}

// keyRecord is the record of a put or delete.
type keyRecord struct {
	kgo.Record
	headers [1]kgo.RecordHeader
}

func newRecordEncoder(topic string, partIndex, partitionCount int) *recordEncoder {
	return &recordEncoder{
		topic: topic, partIndex: partIndex, partitioner: kgo.StickyKeyPartitioner(nil).ForTopic(topic),
		groups: make([][]feedmeta.Change, partitionCount),
	}
}

// encodeChanges calls visit for each record, in the order of the changes within each partition.
func (e *recordEncoder) encodeChanges(changes []feedmeta.Change, now time.Time, visit func(*kgo.Record)) {
	for _, change := range changes {
		if change.Kind.IsSpanChange() {
			e.flushGroups(now, visit)
			e.encodeSpanChange(change, now, visit)
			continue
		}
		e.probe.Key = change.Key
		partitionIndex := e.partitioner.Partition(&e.probe, len(e.groups))
		e.groups[partitionIndex] = append(e.groups[partitionIndex], change)
		e.groupedCount++
		if e.groupedCount == maxGroupedCount {
			e.flushGroups(now, visit)
		}
	}
	e.flushGroups(now, visit)
}

// flushGroups puts each partition's records and their bytes side by side in memory. franz-go reads them much later,
// one partition at a time, and otherwise misses the CPU cache for each (journal/kafka-source.md).
func (e *recordEncoder) flushGroups(now time.Time, visit func(*kgo.Record)) {
	for partitionIndex, changes := range e.groups {
		size := 0
		for _, change := range changes {
			size += len(change.Key) + len(change.Value) + maxSequenceDigitCount
		}
		records, buffer := make([]keyRecord, len(changes)), make([]byte, 0, size)
		takeBytes := func(extended []byte) []byte {
			buffer = extended[len(extended):]
			return extended
		}
		for index, change := range changes {
			record := &records[index]
			record.Key = takeBytes(append(buffer, change.Key...))
			// Only a tombstone's value is nil.
			if change.Kind == feedmeta.KindPut {
				record.Value = takeBytes(append(buffer, change.Value...))
			}
			record.headers[0].Key = sequenceHeader
			record.headers[0].Value = takeBytes(strconv.AppendUint(buffer, uint64(change.Sequence), 10))
			record.Headers = record.headers[:]
			record.Topic = e.topic
			record.Partition = int32(partitionIndex)
			record.Timestamp = now
			visit(&record.Record)
		}
		clear(changes)
		e.groups[partitionIndex] = changes[:0]
	}
	e.groupedCount = 0
}

// encodeSpanChange gives each partition a copy, since each may hold keys of the span. The key is unique, so that
// compaction keeps the record.
func (e *recordEncoder) encodeSpanChange(change feedmeta.Change, now time.Time, visit func(*kgo.Record)) {
	key := fmt.Appendf(nil, "tierkv-span/%d/%d/%s", e.partIndex+1, change.Sequence, change.Key)
	value := []byte(change.Kind.GetName())
	headers := []kgo.RecordHeader{
		{Key: sequenceHeader, Value: strconv.AppendUint(nil, uint64(change.Sequence), 10)},
		{Key: spanHeader, Value: value},
		{Key: spanStartHeader, Value: append([]byte{}, change.Key...)},
		{Key: spanEndHeader, Value: append([]byte{}, change.Value...)},
	}
	for index := range e.groups {
		visit(&kgo.Record{Topic: e.topic, Partition: int32(index), Timestamp: now, Key: key, Value: value, Headers: headers})
	}
}
