package kafkasink

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/kafkatest"
	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

func (r *runningSink) getMemberID() string {
	memberID, _ := r.member.GroupMetadata()
	return memberID
}

// findMemberID returns the sender of a heartbeat or commit, and otherwise a text that is no ID.
func findMemberID(request kmsg.Request) string {
	switch request := request.(type) {
	case *kmsg.HeartbeatRequest:
		return request.MemberID
	case *kmsg.OffsetCommitRequest:
		return request.MemberID
	}
	return "none"
}

// isolateSink answers the requests of sink as a deposed coordinator would: its heartbeats succeed, and its commits
// cannot be replicated. The real coordinator gets neither.
func (s *testSystem) isolateSink(sink *runningSink) {
	isFromSink := func(request kmsg.Request) bool { return findMemberID(request) == sink.getMemberID() }
	s.kafka.ControlKey(int16(kmsg.Heartbeat), func(request kmsg.Request) (kmsg.Response, error, bool) {
		s.kafka.KeepControl()
		return request.ResponseKind(), nil, isFromSink(request)
	})
	s.kafka.ControlKey(int16(kmsg.OffsetCommit), func(request kmsg.Request) (kmsg.Response, error, bool) {
		s.kafka.KeepControl()
		response := request.ResponseKind().(*kmsg.OffsetCommitResponse)
		for _, topic := range request.(*kmsg.OffsetCommitRequest).Topics {
			response.Topics = append(response.Topics, kmsg.OffsetCommitResponseTopic{
				Topic: topic.Topic, TopicID: topic.TopicID,
				Partitions: []kmsg.OffsetCommitResponseTopicPartition{{ErrorCode: kerr.RequestTimedOut.Code}},
			})
		}
		return response, nil, isFromSink(request)
	})
}

func TestSinkOfADeposedCoordinatorCannotUndoACorrection(t *testing.T) {
	s := startSystem(t)
	s.sessionTimeout = shortSessionTimeout
	// Only the first sink writes this key, which is the first of its write.
	config := newReportConfig()
	config.Writes = append([]WriteConfig{{Key: "m/{{@key}}/former", Value: new("")}}, config.Writes...)
	var isReachable atomic.Bool
	s.setInterceptor(func(call *kv.Call) bool {
		isRefused := string(call.Key) == "m/0/former" && !isReachable.Load()
		if isRefused {
			call.Complete(kv.Response{Status: kv.StatusFailed, Message: "refused by the test"})
		}
		return isRefused
	})
	s.kafka.ProduceRecords(newReport(0, 1, 10))
	former := s.startSink(config)
	s.waitUntil("the sink is paused", func() bool { return former.isPausedBy("refused by the test") })
	s.isolateSink(former)
	s.kafka.ProduceRecords(newReport(0, 1, 11))
	s.startSink(newReportConfig())
	s.waitUntilCommitted()

	isReachable.Store(true)
	s.waitUntil("the former sink has written or is fenced", func() bool {
		_, hasWritten := s.copyRows()["m/0/former"]
		return hasWritten || former.isPausedBy("is not confirmed")
	})
	requireNoError(t, former.stopAndWait())
	s.requireRows(storeModel{"m/0/h/0001": "11", "m/0/state": "0001:11"})
}

func TestRecordsDeletedBeforeTheFirstWriteStopTheNextSink(t *testing.T) {
	s := startSystem(t)
	s.refuseKeys("m/", kv.StatusDiskLimit)
	s.kafka.ProduceRecords(newReport(0, 1, 1), newReport(0, 2, 2))
	sink := s.startSink(newReportConfig())
	s.waitUntil("the sink is paused", func() bool { return sink.isPausedBy("refused by the test") })
	requireNoError(t, sink.stopAndWait())
	requireNoError(t, s.kafka.DeleteRecords(reportTopic, 0, 1))
	s.setInterceptor(nil)
	requireErrorText(t, s.startSink(newReportConfig()).waitForResult(), kafkaclient.ErrGap, "partition 0")
}

// recreateTopic also produces records, with a new client.
func (s *testSystem) recreateTopic(records ...*kgo.Record) {
	requireNoError(s.t, s.kafka.DeleteTopic(reportTopic), s.kafka.CreateTopic(reportTopic, testPartitionCount, nil))
	producer := s.kafka.NewClient(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	requireNoError(s.t, producer.ProduceSync(s.t.Context(), records...).FirstErr())
}

func TestRecreatedTopicStopsTheSinkAndIsReadFromItsStart(t *testing.T) {
	s := startSystem(t)
	records := []*kgo.Record{newReport(0, 1, 1), newReport(0, 2, 2), newReport(0, 3, 3)}
	s.kafka.ProduceRecords(records[0])
	sink := s.startSink(newReportConfig())
	s.waitUntilCommitted()
	commit := s.kafka.GroupInfo(testGroup).Commits[reportTopic][0]
	// With a queued record, a commit meets the new topic several seconds before franz-go reports failed fetches.
	s.refuseKeys("m/1/", kv.StatusFailed)
	s.kafka.ProduceRecords(newReport(1, 1, 1))
	s.waitUntil("the sink is paused", func() bool { return sink.isPausedBy("refused by the test") })
	s.recreateTopic(records[1:]...)
	requireErrorText(t, sink.waitForResult(), kafkaclient.ErrGap, "was deleted and created again")

	// Before Kafka 4.2, a commit names its topic, so a late one for the former topic applies to the new one.
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group = testGroup
	request.Topics = []kmsg.OffsetCommitRequestTopic{{
		Topic:      reportTopic,
		Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: commit.Offset, Metadata: &commit.Metadata}},
	}}
	response, err := request.RequestWith(t.Context(), s.kafka.NewClient(kgo.MaxVersions(kversion.V3_9_0())))
	requireNoError(t, findCommitError(response, err))
	s.requireOffset(0, 1)

	s.startSink(newReportConfig())
	s.waitUntilCommitted()
	s.requireRows(computeExpectedRows(t, newReportConfig(), records))
}

// newMixedKeyConfig names the meter by the record's key in one write, and by its value in the other.
func newMixedKeyConfig() Config {
	config := newReportConfig()
	config.Writes[1].Key = "m/{{time}}/state"
	return config
}

func TestRecordOutsideItsKeyGroupIsADeadLetter(t *testing.T) {
	s := startSystem(t)
	s.kafka.ProduceRecords(newReport(0, 9, 1))
	sink := s.startSink(newMixedKeyConfig())
	// So far, the rule could be wrong for every record.
	s.waitUntil("the sink is paused", func() bool { return sink.isPausedBy("is outside the key group") })
	s.kafka.ProduceRecords(newReport(4, 4, 1))
	s.waitUntilCommitted()
	s.kafka.ProduceRecords(newReport(1, 9, 1))
	s.waitUntilCommitted()
	s.requireRows(storeModel{"m/4/h/0004": "1", "m/4/state": "0004:1"})
	letters := s.kafka.ReadRecords(deadLetterTopic)
	if len(letters) != 2 || !strings.Contains(kafkatest.FindHeader(letters[0], "tierkv-error"), "outside the key group") {
		t.Fatalf("the dead letters are %v, expected two that name the key group", letters)
	}
}

func TestMissingKeyGroupRuleStopsTheSink(t *testing.T) {
	s := startSystem(t)
	s.setKeyGroups()
	s.kafka.ProduceRecords(newReport(0, 1, 1))
	requireErrorText(t, s.startSink(newReportConfig()).waitForResult(), kafkaclient.ErrInvalidInput, "key-group set")
	s.requireOffset(0, 0)
	if letters := s.kafka.ReadRecords(deadLetterTopic); len(letters) > 0 {
		t.Fatalf("the dead-letter topic has %d records, expected none", len(letters))
	}
}

func TestCorrectionChangesHistoryAndStateInOneWrite(t *testing.T) {
	s := startSystem(t)
	s.setInterceptor(func(call *kv.Call) bool {
		s.applyCall(call)
		if history, state := s.rows["m/0/h/0001"], s.rows["m/0/state"]; state != "" && state != "0001:"+history {
			t.Errorf("the history has %q while the state has %q", history, state)
		}
		return true
	})
	s.kafka.ProduceRecords(newReport(0, 1, 10), newReport(0, 1, 11))
	s.startSink(newReportConfig())
	s.waitUntilCommitted()
	s.requireRows(storeModel{"m/0/h/0001": "11", "m/0/state": "0001:11"})
}

func TestCorrectionReachesTheStateOfALeaderOfTheFormerRelease(t *testing.T) {
	s := startSystem(t)
	s.setInterceptor(func(call *kv.Call) bool {
		for cursor := call.OpenMutations(); cursor.Next(); {
			if cursor.IsCorrecting {
				call.Complete(kv.Response{Status: kv.StatusInvalid, Message: "unknown condition"})
				return true
			}
		}
		return false
	})
	s.kafka.ProduceRecords(newReport(0, 1, 10), newReport(0, 1, 11))
	s.startSink(newReportConfig())
	s.waitUntilCommitted()
	s.requireRows(storeModel{"m/0/h/0001": "11", "m/0/state": "0001:11"})
}
