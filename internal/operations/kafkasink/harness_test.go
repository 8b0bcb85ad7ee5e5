package kafkasink

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/kafkatest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

const (
	testGroup, reportTopic, deadLetterTopic = "sinks", "reports", "rejected"
	testPartitionCount                      = 4
	// shortSessionTimeout is for tests that wait for a rebalance, and tolerate an unintended one.
	shortSessionTimeout = 2 * time.Second
)

var requireNoError = testcheck.RequireNoError

// newReportConfig maps a report to a history key and to a state whose version is its time.
func newReportConfig() Config {
	return Config{
		Topics: []string{reportTopic}, DeadLetterTopic: deadLetterTopic,
		Writes: []WriteConfig{
			{Key: "m/{{@key}}/h/{{time|pad 4}}", Value: new("{{wh|number}}")},
			{Key: "m/{{@key}}/state", Value: new("{{time|pad 4}}:{{wh}}"), VersionSize: new(4)},
		},
		TombstoneKeys: []string{"m/{{@key}}/state"},
	}
}

func newReport(meter, reportTime, wattHours int) *kgo.Record {
	return newMeterRecord(meter, fmt.Appendf(nil, `{"time":%d,"wh":%d}`, reportTime, wattHours))
}

func newMeterRecord(meter int, value []byte) *kgo.Record {
	return &kgo.Record{
		Topic: reportTopic, Partition: int32(meter % testPartitionCount), Key: fmt.Append(nil, meter), Value: value,
	}
}

// storeModel is a map with the store's conditions.
type storeModel map[string]string

func (m storeModel) applyRequest(request *kv.Request) kv.Response {
	if request.Kind == kv.KindGet {
		if value, isPresent := m[string(request.Key)]; isPresent {
			return kv.Response{Value: []byte(value)}
		}
		return kv.Response{Status: kv.StatusNotFound}
	}
	var skipped kv.MutationSet
	for cursor := request.OpenMutations(); cursor.Next(); {
		stored, isPresent := m[string(cursor.Key)]
		switch {
		case !cursor.IsConditionMet([]byte(stored), isPresent):
			skipped |= 1 << cursor.Index
		case cursor.IsDelete:
			delete(m, string(cursor.Key))
		default:
			m[string(cursor.Key)] = string(cursor.Value)
		}
	}
	if request.Kind != kv.KindAtomic && skipped != 0 {
		return kv.Response{Status: kv.StatusConditionFailed}
	}
	return kv.NewAtomicResponse(skipped)
}

// computeExpectedRows is the documented rule, applied to one record at a time.
func computeExpectedRows(t testing.TB, config Config, records []*kgo.Record) storeModel {
	mapping, err := newMapping(&config)
	requireNoError(t, err)
	rows, renderer := storeModel{}, mapping.newRenderer()
	for _, record := range records {
		mutations, _ := renderer.renderRecord(record)
		for _, mutation := range mutations {
			stored := rows[string(mutation.Key)]
			switch {
			case mutation.IsDelete:
				delete(rows, string(mutation.Key))
			case !mutation.Condition.IsNewer() || compareVersions(mutation.Condition, mutation.Value, []byte(stored)) >= 0:
				rows[string(mutation.Key)] = string(mutation.Value)
			}
		}
	}
	return rows
}

// testSystem is a Kafka cluster and a model of the store.
type testSystem struct {
	t     *testing.T
	kafka *kafkatest.Cluster
	nodes *rpctest.Cluster
	// sessionTimeout is that of the sinks that start later, or zero for the default.
	sessionTimeout time.Duration

	mutex     sync.Mutex
	rows      storeModel
	keyGroups keygroup.Rules
	// intercept, unless nil, returns true if it has taken the call, and will complete it.
	intercept func(call *kv.Call) (isTaken bool)
}

func startSystem(t *testing.T) *testSystem {
	t.Parallel()
	s := &testSystem{t: t, nodes: rpctest.StartCluster(t), rows: storeModel{}}
	s.setKeyGroups(keygroup.Rule{Prefix: "m/", ComponentCount: 2})
	s.kafka = kafkatest.StartCluster(t,
		kfake.SeedTopics(testPartitionCount, reportTopic), kfake.SeedTopics(1, deadLetterTopic))
	s.nodes.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind != kv.KindGet && !call.Kind.IsWrite() {
			call.Complete(serve())
			return
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.intercept == nil || !s.intercept(call) {
			s.applyCall(call)
		}
	})
	return s
}

// applyCall enforces a write's deadline, as a leader does. It requires the mutex.
func (s *testSystem) applyCall(call *kv.Call) {
	if call.Deadline != 0 && kv.NewDeduplicationTime(time.Now()) >= call.Deadline {
		call.Complete(kv.Response{Status: kv.StatusRetry})
		return
	}
	if err := checkKeyGroup(s.keyGroups, &call.Request); err != nil {
		call.Complete(kv.Response{Status: kv.StatusInvalid, Message: err.Error()})
		return
	}
	call.Complete(s.rows.applyRequest(&call.Request))
}

func (s *testSystem) setKeyGroups(rules ...keygroup.Rule) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keyGroups = rules
}

func (s *testSystem) getKeyGroups() keygroup.Rules {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keyGroups
}

func (s *testSystem) setInterceptor(intercept func(*kv.Call) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intercept = intercept
}

// refuseKeys answers the requests whose first key has prefix.
func (s *testSystem) refuseKeys(prefix string, status kv.Status) {
	s.setInterceptor(func(call *kv.Call) bool {
		isRefused := strings.HasPrefix(string(call.Key), prefix)
		if isRefused {
			call.Complete(kv.Response{Status: status, Message: "refused by the test"})
		}
		return isRefused
	})
}

func (s *testSystem) copyRows() storeModel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.rows)
}

func (s *testSystem) requireRows(expected storeModel) {
	s.t.Helper()
	actual := s.copyRows()
	for key, value := range expected {
		if actual[key] != value {
			s.t.Fatalf("key %q has the value %q, expected %q", key, actual[key], value)
		}
	}
	if len(actual) != len(expected) {
		s.t.Fatalf("the store has %d rows, expected %d", len(actual), len(expected))
	}
}

func (s *testSystem) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(kafkatest.Timeout); !isDone(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (s *testSystem) waitUntilCommitted() {
	s.t.Helper()
	s.waitUntil("all offsets are committed", func() bool { return s.kafka.GetGroupLag(testGroup, reportTopic) == 0 })
}

func (s *testSystem) requireOffset(partitionIndex int32, expected int64) {
	s.t.Helper()
	if actual := s.kafka.GetCommittedOffset(testGroup, reportTopic, partitionIndex); actual != expected {
		s.t.Fatalf("partition %d has the committed offset %d, expected %d", partitionIndex, actual, expected)
	}
}

type runningSink struct {
	*Sink
	cancel context.CancelFunc
	// waitForResult returns the result of Run.
	waitForResult func() error
}

// startSink applies adjustments before Run.
func (s *testSystem) startSink(config Config, adjustments ...func(*Sink)) *runningSink {
	logger := slog.New(slog.DiscardHandler)
	dialer, err := kafkaclient.NewDialer(
		kafkaclient.Config{Brokers: s.kafka.ListenAddrs(), Group: testGroup, SessionTimeout: s.sessionTimeout}, logger)
	requireNoError(s.t, err)
	sink, err := NewSink(config, dialer, logger, prometheus.NewRegistry())
	requireNoError(s.t, err)
	sink.attemptTimeout = 300 * time.Millisecond
	sink.stopGracePeriod = 100 * time.Millisecond
	sink.readKeyGroups = func([]byte) (keygroup.Rules, error) { return s.getKeyGroups(), nil }
	for _, adjust := range adjustments {
		adjust(sink)
	}
	ctx, cancel := context.WithTimeout(context.Background(), kafkatest.Timeout)
	result, clusterRouter := make(chan error, 1), s.nodes.NewRouter(s.t)
	go func() { result <- sink.Run(ctx, clusterRouter) }()
	running := &runningSink{sink, cancel, sync.OnceValue(func() error { return <-result })}
	s.t.Cleanup(func() { _ = running.stopAndWait() })
	return running
}

func (r *runningSink) stopAndWait() error {
	r.cancel()
	return r.waitForResult()
}

// isPausedBy reports whether the sink is not ready, and the cause contains text.
func (r *runningSink) isPausedBy(text string) bool {
	err := r.CheckReady()
	return err != nil && strings.Contains(err.Error(), text)
}
