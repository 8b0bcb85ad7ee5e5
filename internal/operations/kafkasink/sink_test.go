package kafkasink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/kafkatest"
	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

// generateReports returns late, repeated and corrected reports, and tombstones.
func generateReports(random *rand.Rand, recordCount, meterCount int) (records []*kgo.Record) {
	for range recordCount {
		meter := random.IntN(meterCount)
		if random.IntN(30) == 0 {
			records = append(records, newMeterRecord(meter, nil))
		} else {
			records = append(records, newReport(meter, random.IntN(6), random.IntN(3)))
		}
	}
	return records
}

func requireErrorText(t *testing.T, err, class error, text string) {
	t.Helper()
	if !errors.Is(err, class) || !strings.Contains(err.Error(), text) {
		t.Fatalf("the error is %v, expected %q with %q", err, class, text)
	}
}

func TestRowsAreExactThroughRefusalsAndRebalances(t *testing.T) {
	s := startSystem(t)
	s.sessionTimeout = shortSessionTimeout
	faults := rand.New(rand.NewPCG(1, 1))
	s.setInterceptor(func(call *kv.Call) bool {
		if faults.IntN(100) != 0 {
			return false
		}
		// The router does not retry this status, so the sink must.
		call.Complete(kv.Response{Status: kv.StatusFailed})
		return true
	})
	records := generateReports(rand.New(rand.NewPCG(2, 2)), 2400, 100)
	sinks := []*runningSink{s.startSink(newReportConfig())}
	for chunk := range slices.Chunk(records, 600) {
		s.kafka.ProduceRecords(chunk...)
		sinks = append(sinks, s.startSink(newReportConfig()))
		s.waitUntil("the new sink has joined", func() bool { return sinks[len(sinks)-1].CheckReady() == nil })
		s.kafka.ShufflePartitionLeaders()
		if len(sinks) > 2 {
			requireNoError(t, sinks[0].stopAndWait())
			sinks = sinks[1:]
		}
	}
	s.waitUntilCommitted()
	s.requireRows(computeExpectedRows(t, newReportConfig(), records))
}

func TestRefusedWritePausesItsPartitionAndHoldsItsOffset(t *testing.T) {
	t.Parallel()
	for _, status := range []kv.Status{kv.StatusDiskLimit, kv.StatusRetry, kv.StatusUnknown, kv.StatusFailed} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			s := startSystem(t)
			s.refuseKeys("m/4/", status)
			// Meters 0, 4 and 8 share a partition.
			records := []*kgo.Record{newReport(4, 1, 1), newReport(0, 1, 1), newReport(8, 1, 1), newReport(1, 1, 1)}
			s.kafka.ProduceRecords(records...)
			sink := s.startSink(newReportConfig())
			s.waitUntil("the sink is paused", func() bool { return sink.isPausedBy(`"m/4/h/0001"`) })
			s.waitUntil("the other partition is committed",
				func() bool { return s.kafka.GetGroupLag(testGroup, reportTopic) <= 3 })
			requireNoError(t, sink.stopAndWait())
			s.requireOffset(0, 0)

			sink = s.startSink(newReportConfig())
			s.waitUntil("the next sink is paused", func() bool { return sink.isPausedBy(`"m/4/h/0001"`) })
			s.setInterceptor(nil)
			s.waitUntilCommitted()
			s.requireRows(computeExpectedRows(t, newReportConfig(), records))
			s.waitUntil("the sink is ready", func() bool { return sink.CheckReady() == nil })
			if letters := s.kafka.ReadRecords(deadLetterTopic); len(letters) > 0 {
				t.Fatalf("the dead-letter topic has %d records, expected none", len(letters))
			}
		})
	}
}

func TestPermanentRefusalStopsWithoutDroppingTheRecord(t *testing.T) {
	t.Parallel()
	for _, status := range []kv.Status{kv.StatusInvalid, kv.StatusDenied} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			s := startSystem(t)
			s.refuseKeys("m/", status)
			s.kafka.ProduceRecords(newReport(0, 1, 1))
			if err := s.startSink(newReportConfig()).waitForResult(); kv.GetStatus(err) != status {
				t.Fatalf("the error is %v, expected the status %v", err, status)
			}
			s.requireOffset(0, 0)
			if letters := s.kafka.ReadRecords(deadLetterTopic); len(letters) > 0 {
				t.Fatalf("the dead-letter topic has %d records, expected none", len(letters))
			}
		})
	}
}

func TestOutageBoundsTheQueuedRecords(t *testing.T) {
	s := startSystem(t)
	s.refuseKeys("m/", kv.StatusFailed)
	const recordCount, limit = 2 * maxBatchRecordCount, 1 << 20
	var records []*kgo.Record
	for meter := range recordCount {
		records = append(records, newReport(meter, 1, 1))
	}
	s.kafka.ProduceRecords(records...)
	sink := s.startSink(newReportConfig(), func(sink *Sink) {
		sink.maxQueuedSize, sink.attemptTimeout = limit, attemptTimeout
	})
	s.waitUntil("the sink is paused", func() bool { return sink.isPausedBy("refused by the test") })
	time.Sleep(2 * maxFetchWait)
	maxSize := limit + sumRecordSizes(records[recordCount-maxBatchRecordCount:])
	if size := sink.queuedSize.Load(); size > maxSize {
		t.Fatalf("%d bytes are queued, expected at most the limit and one poll, %d", size, maxSize)
	}
	s.setInterceptor(nil)
	s.waitUntilCommitted()
	s.requireRows(computeExpectedRows(t, newReportConfig(), records))
}

// holdFirstWrite keeps the next write from the store until release, as a slow network would.
func (s *testSystem) holdFirstWrite() (isHeld func() bool, release func()) {
	var held atomic.Pointer[kv.Call]
	s.setInterceptor(func(call *kv.Call) bool { return call.Kind.IsWrite() && held.CompareAndSwap(nil, call) })
	return func() bool { return held.Load() != nil }, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.applyCall(held.Load())
	}
}

func TestDelayedAttemptCannotUndoACorrection(t *testing.T) {
	s := startSystem(t)
	isHeld, release := s.holdFirstWrite()
	records := []*kgo.Record{newReport(0, 1, 10), newReport(0, 1, 11)}
	s.kafka.ProduceRecords(records...)
	s.startSink(newReportConfig())
	s.waitUntil("a write is held", isHeld)
	s.waitUntilCommitted()
	release()
	s.requireRows(storeModel{"m/0/h/0001": "11", "m/0/state": "0001:11"})
}

func TestExpelledSinkCannotUndoACorrectionOfTheNextOwner(t *testing.T) {
	s := startSystem(t)
	s.sessionTimeout = shortSessionTimeout
	isHeld, release := s.holdFirstWrite()
	s.kafka.ProduceRecords(newReport(0, 1, 10))
	// Only the lease bounds the deadline of its write.
	expelled := s.startSink(newReportConfig(), func(sink *Sink) { sink.attemptTimeout = time.Hour })
	s.waitUntil("a write is held", isHeld)
	// Its heartbeats and commits get an error that franz-go retries, until the session times out.
	memberID := expelled.getMemberID()
	s.kafka.Fault(kfake.Fault{Err: kerr.CoordinatorLoadInProgress, Count: -1, When: func(request kmsg.Request) bool {
		return findMemberID(request) == memberID
	}})
	s.waitUntil("the member is expelled", func() bool {
		return !slices.ContainsFunc(s.kafka.GroupInfo(testGroup).Members,
			func(member kfake.GroupMember) bool { return member.MemberID == memberID })
	})
	s.kafka.ProduceRecords(newReport(0, 1, 11))
	s.startSink(newReportConfig())
	s.waitUntilCommitted()
	release()
	requireNoError(t, expelled.stopAndWait())
	s.requireRows(storeModel{"m/0/h/0001": "11", "m/0/state": "0001:11"})
}

func TestBadRecordStopsASinkWithoutADeadLetterTopic(t *testing.T) {
	s := startSystem(t)
	s.kafka.ProduceRecords(newReport(0, 1, 1), newMeterRecord(0, []byte(`{"time":2}`)), newReport(0, 3, 3))
	config := newReportConfig()
	config.DeadLetterTopic = ""
	for range 2 {
		err := s.startSink(config).waitForResult()
		requireErrorText(t, err, kafkaclient.ErrInvalidInput, `offset 1 of partition 0 of topic "reports" is bad`)
		s.requireOffset(0, 1)
		s.requireRows(storeModel{"m/0/h/0001": "1", "m/0/state": "0001:1"})
	}
}

func TestDeadLetterPrecedesTheCommitAndRepeatsWithoutIt(t *testing.T) {
	s := startSystem(t)
	bad := newMeterRecord(0, []byte(`{"time":1,"wh":"n/a"}`))
	bad.Headers = []kgo.RecordHeader{{Key: "head-end", Value: []byte("north")}}
	s.kafka.ProduceRecords(newReport(0, 1, 1), bad)

	outage := s.kafka.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.NotEnoughReplicas, Count: -1})
	sink := s.startSink(newReportConfig())
	s.waitUntil("a dead letter is refused", func() bool { return outage.Hits() > 0 })
	requireNoError(t, sink.stopAndWait())
	outage.Remove()
	if offset := s.kafka.GetCommittedOffset(testGroup, reportTopic, 0); offset > 1 {
		t.Fatalf("the committed offset is %d, expected at most that of the bad record, 1", offset)
	}

	// No commit passes the bad record, as if the process had been killed after its dead letter.
	outage = s.kafka.Fault(kfake.Fault{Count: -1, When: func(request kmsg.Request) bool {
		commit, isCommit := request.(*kmsg.OffsetCommitRequest)
		return isCommit && commit.Topics[0].Partitions[0].Offset > 1
	}})
	sink = s.startSink(newReportConfig())
	s.waitUntil("a dead letter is stored", func() bool { return len(s.kafka.ReadRecords(deadLetterTopic)) > 0 })
	requireNoError(t, sink.stopAndWait())
	outage.Remove()

	s.startSink(newReportConfig())
	s.waitUntilCommitted()
	letters := s.kafka.ReadRecords(deadLetterTopic)
	if len(letters) < 2 {
		t.Fatalf("the dead-letter topic has %d records, expected one from each of two sinks", len(letters))
	}
	for _, letter := range letters {
		if !bytes.Equal(letter.Key, bad.Key) || !bytes.Equal(letter.Value, bad.Value) {
			t.Errorf("the dead letter is %q: %q, expected %q: %q", letter.Key, letter.Value, bad.Key, bad.Value)
		}
		for name, expected := range map[string]string{
			"head-end": "north", "tierkv-topic": reportTopic, "tierkv-partition": "0", "tierkv-offset": "1",
			"tierkv-timestamp": fmt.Sprint(bad.Timestamp.UnixMilli()), "tierkv-error": `column "wh"`,
		} {
			if actual := kafkatest.FindHeader(letter, name); !strings.HasPrefix(actual, expected) {
				t.Errorf("the header %s is %q, expected %q", name, actual, expected)
			}
		}
	}
}

func TestDeadLettersFitASmallTopicOrStopTheSink(t *testing.T) {
	s := startSystem(t)
	config := newReportConfig()
	config.DeadLetterTopic = "small"
	requireNoError(t, s.kafka.CreateTopic("small", 1, map[string]string{"max.message.bytes": "4000"}))
	random := rand.NewChaCha8([32]byte{})
	newGarbage := func(size int) *kgo.Record {
		record := newMeterRecord(0, make([]byte, size))
		_, _ = random.Read(record.Value)
		return record
	}
	s.kafka.ProduceRecords(newGarbage(2000), newGarbage(2000), newGarbage(2000))
	sink := s.startSink(config)
	s.waitUntilCommitted()
	if letters := s.kafka.ReadRecords("small"); len(letters) < 3 {
		t.Fatalf("the dead-letter topic has %d records, expected 3", len(letters))
	}
	s.kafka.ProduceRecords(newGarbage(5000))
	requireErrorText(t, sink.waitForResult(), kafkaclient.ErrInvalidInput, "raise its max.message.bytes")
	s.requireOffset(0, 3)
}

func TestOnlyCommittedTransactionsAreStored(t *testing.T) {
	s := startSystem(t)
	s.startSink(newReportConfig())
	producer := s.kafka.NewClient(kgo.TransactionalID("head-end"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for index, outcome := range []kgo.TransactionEndTry{kgo.TryAbort, kgo.TryCommit, kgo.TryAbort} {
		requireNoError(t, producer.BeginTransaction())
		requireNoError(t, producer.ProduceSync(t.Context(), newReport(0, index, index)).FirstErr())
		requireNoError(t, producer.EndTransaction(t.Context(), outcome))
	}
	s.waitUntilCommitted()
	s.requireRows(storeModel{"m/0/h/0001": "1", "m/0/state": "0001:1"})
	if letters := s.kafka.ReadRecords(deadLetterTopic); len(letters) > 0 {
		t.Fatalf("the dead-letter topic has %d records, expected none", len(letters))
	}
}

func TestRecordsDeletedBeforeTheyWereStoredStopTheSink(t *testing.T) {
	s := startSystem(t)
	s.kafka.ProduceRecords(newReport(0, 1, 1))
	sink := s.startSink(newReportConfig())
	s.waitUntilCommitted()
	requireNoError(t, sink.stopAndWait())
	s.kafka.ProduceRecords(newReport(0, 2, 2), newReport(0, 3, 3))
	requireNoError(t, s.kafka.DeleteRecords(reportTopic, 0, 2))
	requireErrorText(t, s.startSink(newReportConfig()).waitForResult(), kafkaclient.ErrGap, "partition 0")
	s.requireOffset(0, 1)
}

func TestFailedFetchesPauseTheSink(t *testing.T) {
	s := startSystem(t)
	records := []*kgo.Record{newReport(0, 1, 1)}
	s.kafka.ProduceRecords(records...)
	outage := s.kafka.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Fetch}, Err: kerr.UnknownServerError, Count: -1})
	sink := s.startSink(newReportConfig())
	s.waitUntil("the sink is paused", func() bool { return sink.isPausedBy(kerr.UnknownServerError.Message) })
	outage.Remove()
	s.waitUntilCommitted()
	s.requireRows(computeExpectedRows(t, newReportConfig(), records))
}

func TestFailedReadOfTheCommittedOffsetIsRepeated(t *testing.T) {
	s := startSystem(t)
	s.kafka.ProduceRecords(newReport(0, 1, 1))
	fault := s.kafka.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.OffsetFetch}, Topic: reportTopic, Partitions: []int32{0}})
	s.startSink(newReportConfig())
	s.waitUntilCommitted()
	if fault.Hits() == 0 {
		t.Fatal("no read of an offset has failed")
	}
}

func TestOnlyLastingFetchErrorsStopTheSink(t *testing.T) {
	sink := startSystem(t).startSink(newReportConfig())
	for _, test := range []struct {
		failure kgo.FetchError
		isFatal bool
	}{
		{kgo.FetchError{Err: context.DeadlineExceeded}, false},
		{kgo.FetchError{Err: &kgo.ErrGroupSession{Err: kerr.UnknownMemberID}}, false},
		{kgo.FetchError{Err: &kgo.ErrGroupSession{Err: kerr.GroupAuthorizationFailed}}, true},
		{kgo.FetchError{Topic: reportTopic, Err: &kgo.ErrDataLoss{}}, false},
		{kgo.FetchError{Topic: reportTopic, Err: io.EOF}, false},
		{kgo.FetchError{Topic: reportTopic, Err: kerr.TopicAuthorizationFailed}, true},
		{kgo.FetchError{Topic: reportTopic, Err: &kgo.ErrDecompressTooLarge{}}, true},
		{kgo.FetchError{Topic: reportTopic, Err: errors.New("the CRC does not match")}, true},
	} {
		if err := sink.describeFetchError(test.failure); isFatalFetchError(err) != test.isFatal {
			t.Errorf("%+v gives the error %v, expected isFatal to be %v", test.failure, err, test.isFatal)
		}
	}
}

func TestMissingTopicIsRefused(t *testing.T) {
	s := startSystem(t)
	config := newReportConfig()
	config.DeadLetterTopic = "misspelt"
	requireErrorText(t, s.startSink(config).waitForResult(), kafkaclient.ErrInvalidInput, `"misspelt" does not exist`)
}
