package kafkasink

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestSinkReadsAgainFromWhereKafkaHasTruncatedAPartition(t *testing.T) {
	s := startSystem(t)
	s.kafka.ProduceRecords(newReport(0, 1, 1), newReport(0, 2, 2), newReport(0, 3, 3))
	sink := s.startSink(newReportConfig())
	s.waitUntilCommitted()
	requireNoError(t, sink.stopAndWait())

	// The committed epoch now ends at offset 1, so the two later records count as replacements.
	s.kafka.ControlKey(int16(kmsg.OffsetForLeaderEpoch), func(request kmsg.Request) (kmsg.Response, error, bool) {
		response := request.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
		response.Topics = []kmsg.OffsetForLeaderEpochResponseTopic{
			{Topic: reportTopic, Partitions: []kmsg.OffsetForLeaderEpochResponseTopicPartition{{EndOffset: 1}}},
		}
		return response, nil, true
	})
	s.mutex.Lock()
	clear(s.rows)
	s.mutex.Unlock()
	s.kafka.ProduceRecords(newReport(0, 4, 4))
	s.startSink(newReportConfig())
	s.waitUntilCommitted()
	s.requireRows(storeModel{"m/0/h/0002": "2", "m/0/h/0003": "3", "m/0/h/0004": "4", "m/0/state": "0004:4"})
}

func TestOffsetInAHoleOfACompactedTopicIsNoGap(t *testing.T) {
	s := startSystem(t)
	requireNoError(t, s.kafka.DeleteTopic(reportTopic),
		s.kafka.CreateTopic(reportTopic, 1, map[string]string{"cleanup.policy": "compact"}))
	s.kafka.ProduceRecords(newReport(4, 1, 1), newReport(0, 1, 1))
	sink := s.startSink(newReportConfig())
	s.waitUntilCommitted()
	requireNoError(t, sink.stopAndWait())
	for _, record := range []*kgo.Record{newReport(0, 2, 2), newMeterRecord(0, nil), newReport(8, 1, 1)} {
		s.kafka.ProduceRecords(record)
	}
	s.kafka.Compact()
	s.startSink(newReportConfig())
	s.waitUntilCommitted()
	s.requireRows(storeModel{
		"m/0/h/0001": "1", "m/4/h/0001": "1", "m/4/state": "0001:1", "m/8/h/0001": "1", "m/8/state": "0001:1",
	})
}

func TestAddedPartitionIsReadFromItsStart(t *testing.T) {
	s := startSystem(t)
	s.sessionTimeout = shortSessionTimeout
	s.kafka.ProduceRecords(newReport(0, 1, 1))
	s.startSink(newReportConfig())
	s.waitUntilCommitted()
	request := kmsg.NewPtrCreatePartitionsRequest()
	request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: reportTopic, Count: testPartitionCount + 1}}
	producer := s.kafka.NewClient(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	_, err := request.RequestWith(t.Context(), producer)
	record := newReport(0, 2, 2)
	record.Partition = testPartitionCount
	requireNoError(t, err, producer.ProduceSync(t.Context(), record).FirstErr())
	s.waitUntilCommitted()
	s.requireRows(storeModel{"m/0/h/0001": "1", "m/0/h/0002": "2", "m/0/state": "0002:2"})
}
