package kafkasource

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/devtools/kafkatest"
)

func encodeByPartition(partitionCount int, changes ...feedmeta.Change) [][]*kgo.Record {
	partitions := make([][]*kgo.Record, partitionCount)
	newRecordEncoder("changes", 1, partitionCount).encodeChanges(changes, time.Now(), func(record *kgo.Record) {
		partitions[record.Partition] = append(partitions[record.Partition], record)
	})
	return partitions
}

func TestEachKindOfChangeHasItsDocumentedRecord(t *testing.T) {
	var actual []string
	for _, record := range encodeByPartition(1,
		feedmeta.Change{Kind: feedmeta.KindPut, Sequence: 1, Key: []byte("a"), Value: []byte("v")},
		feedmeta.Change{Kind: feedmeta.KindPut, Sequence: 2, Key: []byte("a")},
		feedmeta.Change{Kind: feedmeta.KindDelete, Sequence: 3, Key: []byte("a"), Value: []byte{}},
		feedmeta.Change{Kind: feedmeta.KindSpanExpired, Sequence: 4, Key: []byte("m/")},
	)[0] {
		actual = append(actual, fmt.Sprintf("%s=%s null:%v %s", record.Key, record.Value, record.Value == nil, record.Headers))
	}
	expected := []string{
		"a=v null:false [{tierkv-sequence 1}]", "a= null:false [{tierkv-sequence 2}]", "a= null:true [{tierkv-sequence 3}]",
		"tierkv-span/2/4/m/=expired null:false " +
			"[{tierkv-sequence 4} {tierkv-span expired} {tierkv-span-start m/} {tierkv-span-end }]",
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the records are %q, expected %q", actual, expected)
	}
}

func TestEachPartitionKeepsTheOrderAndGetsEachSpanChange(t *testing.T) {
	const partitionCount, changeCount, spanSequence = 5, 3 * maxGroupedCount, maxGroupedCount + 7
	var changes []feedmeta.Change
	for sequence := range feedmeta.Sequence(changeCount) {
		changes = append(changes, feedmeta.Change{Kind: feedmeta.KindPut, Sequence: sequence, Key: fmt.Append(nil, sequence%99)})
	}
	changes[spanSequence].Kind = feedmeta.KindSpanDeleted
	recordCount, partitionByKey := 0, map[string]int{}
	for index, records := range encodeByPartition(partitionCount, changes...) {
		var sequences []uint64
		for _, record := range records {
			sequences = append(sequences, kafkatest.ParseHeader(t, record, sequenceHeader))
			other, isKnown := partitionByKey[string(record.Key)]
			if isKnown && other != index && kafkatest.FindHeader(record, spanHeader) == "" {
				t.Fatalf("key %s is in partitions %d and %d", record.Key, other, index)
			}
			partitionByKey[string(record.Key)] = index
		}
		if !slices.IsSorted(sequences) || !slices.Contains(sequences, spanSequence) {
			t.Errorf("partition %d has the sequences %v, expected them sorted and with %d", index, sequences, spanSequence)
		}
		recordCount += len(records)
	}
	if expected := changeCount + partitionCount - 1; recordCount != expected {
		t.Errorf("there are %d records, expected %d", recordCount, expected)
	}
}

func TestInvalidConfigNamesTheSetting(t *testing.T) {
	for expected, config := range map[string]Config{
		"feed is empty":       {Topic: "t"},
		"topic is empty":      {Feed: "f"},
		"expected two topics": {Feed: "f", Topic: "t", CursorTopic: "t"},
		"parts is -1":         {Feed: "f", Topic: "t", PartCount: -1},
		"commit_interval":     {Feed: "f", Topic: "t", CommitInterval: time.Minute},
		"max_message_bytes":   {Feed: "f", Topic: "t", MaxMessageSize: 1},
	} {
		if _, err := NewSource(config, nil, nil, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
