package test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/kafkatest"
)

const (
	reportPartitionCount = 4
	shortSessionSetting  = "session_timeout: 2s"
)

// reportStream sends reports, and keeps the rows that they must leave.
type reportStream struct {
	kafka    *kafkatest.Cluster
	random   *rand.Rand
	expected map[string]string
	// newestSlot rises with each call of sendReports.
	newestSlot int
	badCount   int
}

// sendReports draws each report's time from the last few, and its reading from two values. So reports are often late,
// repeated or corrected.
func (s *reportStream) sendReports() {
	const meterCount, reportCount, slotCount = 200, 2000, 4
	s.newestSlot += slotCount / 2
	var records []*kgo.Record
	for range reportCount {
		meter, wattHours := s.random.IntN(meterCount), s.random.IntN(2)
		readTime := time.Date(2027, 1, 1, s.newestSlot-s.random.IntN(slotCount), 0, 0, 0, time.UTC)
		records = append(records, &kgo.Record{
			Topic: "reports", Partition: int32(meter % reportPartitionCount),
			Value: fmt.Appendf(nil, `{"meter":%d,"read_at":%q,"wh":%d}`, meter, readTime.Format(time.RFC3339), wattHours),
		})
		prefix, timeText := fmt.Sprintf("m/0042/%08d/", meter), readTime.Format("20060102150405")
		s.expected[prefix+"h/"+timeText] = fmt.Sprintf(`{"wh":%d}`, wattHours)
		state := fmt.Sprintf(`{"time":%q,"wh":%d}`, timeText, wattHours)
		if stored := s.expected[prefix+"state"]; stored == "" || stored[:23] <= state[:23] {
			s.expected[prefix+"state"] = state
		}
	}
	s.badCount++
	s.kafka.ProduceRecords(append(records, &kgo.Record{Topic: "reports", Value: fmt.Append(nil, "bad ", s.badCount)})...)
}

func waitUntilTopicHasRows(t *testing.T, kafka *kafkatest.Cluster, topic string, expected map[string]string) {
	t.Helper()
	waitUntil(t, func() error {
		rows, _ := replayTopic(t, kafka, topic)
		return compareRows(rows, expected)
	})
}

func waitUntilGroupHasMembers(t *testing.T, kafka *kafkatest.Cluster, group string, memberCount int) {
	t.Helper()
	_, err := kafka.WaitGroupStable(newOperationContext(t), group, memberCount)
	requireNoError(t, err)
}

func TestReportsPassThroughKafkaExactlyWhileProcessesFail(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.runCommand("key-group", "set", "--prefix", "m/", "--components", "3")
	c.runCommand("range", "split", "m/0042/00000100/")
	c.runCommand("feed", "create", "readings", "--prefix", "m/")
	kafka := kafkatest.StartCluster(t, kfake.SeedTopics(reportPartitionCount, "reports", "rejected", "changes"))
	sinkPath := writeConnectorFile(t, c.Cluster, kafka, "group: sinks, "+shortSessionSetting, reportSinkSettings)
	sourcePath := writeConnectorFile(t, c.Cluster, kafka, "group: sources, "+shortSessionSetting,
		"feed: readings\ntopic: changes\nparts: 2\ncommit_interval: 100ms")
	sinks := []*devcluster.Process{startConnector(t, "sink", sinkPath), startConnector(t, "sink", sinkPath)}
	sources := []*devcluster.Process{startConnector(t, "source", sourcePath), startConnector(t, "source", sourcePath)}
	waitUntilGroupHasMembers(t, kafka, "sinks", 2)
	waitUntilGroupHasMembers(t, kafka, "sources", 2)
	stream := &reportStream{kafka: kafka, random: rand.New(rand.NewPCG(1, 1)), expected: map[string]string{}}
	waitUntilCommitted := func() {
		waitUntil(t, func() error {
			if lag := kafka.GetGroupLag("sinks", "reports"); lag > 0 {
				return fmt.Errorf("%d offsets are not committed", lag)
			}
			return nil
		})
	}

	stream.sendReports()
	waitUntilCommitted()
	stream.sendReports()
	leader := c.findLeader("m/0042/00000000/state")
	leader.Kill()
	stream.sendReports()
	sinks[0].Kill()
	sources[0].Kill()
	kafka.ShufflePartitionLeaders()
	kafka.RehashCoordinators()
	stream.sendReports()
	requireNoError(t, sinks[0].Start(), sources[0].Start())
	c.restartNodes(leader)
	waitUntilCommitted()

	// The paused processes continue with old records after the others have taken over and stored corrections.
	stream.sendReports()
	requireNoError(t, sinks[1].Pause(), sources[1].Pause())
	stream.sendReports()
	waitUntilCommitted()
	waitUntilTopicHasRows(t, kafka, "changes", stream.expected)
	requireNoError(t, sinks[1].Resume(), sources[1].Resume())
	waitUntilGroupHasMembers(t, kafka, "sinks", 2)
	waitUntilGroupHasMembers(t, kafka, "sources", 2)
	stream.sendReports()
	waitUntilCommitted()

	requireNoError(t, compareRows(scanRows(t, c.client, "m/"), stream.expected))
	feedLines := c.runCommand("feed", "read", "readings", "--cursor-file", t.TempDir()+"/cursor")
	waitUntil(t, func() error {
		rows, changeCount := replayTopic(t, kafka, "changes")
		if expected := strings.Count(feedLines, "\n"); changeCount != expected {
			return fmt.Errorf("the topic has %d changes, expected the feed's %d", changeCount, expected)
		}
		return compareRows(rows, stream.expected)
	})
	for _, process := range append(sinks, sources...) {
		waitUntilConnectorShows(t, process, "/readyz", "ok")
		waitUntilConnectorShows(t, process, "/metrics", "tierkv_kafka_paused 0")
		process.Stop()
		if log := process.GetLogTail(); !strings.Contains(log, "has stopped") {
			t.Errorf("after SIGTERM, the log of a %s ends with %s", process.Name, log)
		}
	}
	rejected := map[string]bool{}
	kafka.VisitRecords("rejected", func(record *kgo.Record) { rejected[string(record.Value)] = true })
	if len(rejected) != stream.badCount {
		t.Errorf("the dead letters are %v, expected %d distinct ones", rejected, stream.badCount)
	}
}

func TestKafkaSourcePublishesEachKindOfChangeOnceAndStopsLoudly(t *testing.T) {
	c := startCluster(t, clusterOptions{hasTLS: true})
	c.runCommand("feed", "create", "all")
	kafka := kafkatest.StartCluster(t, kfake.SeedTopics(3, "changes"))
	writeFile := func(group, settings string) string {
		return writeConnectorFile(t, c.Cluster, kafka, "group: "+group,
			"feed: all\ntopic: changes\ncommit_interval: 50ms\n"+settings)
	}
	requireFailure := func(configPath string, exitCode int, text string) {
		t.Helper()
		result := runProgram(t, nil, "kafka", "source", "--config", configPath)
		if result.exitCode != exitCode || !strings.Contains(result.errorOutput, text) {
			t.Fatalf("exit code %d, expected %d with %q:\n%s", result.exitCode, exitCode, text, result.errorOutput)
		}
	}
	putValue := func(key, value string) { requireNoError(t, c.client.Put(t.Context(), []byte(key), []byte(value))) }
	for _, key := range []string{"a/1", "a/2", "a/3", "a/4", "b"} {
		putValue(key, "old")
	}
	putValue("empty", "")
	requireNoError(t, c.client.Delete(t.Context(), []byte("b")), c.client.DeletePrefix(t.Context(), []byte("a/")))
	putValue("a/1", "new")

	// The first transaction with changes fails, and so does not count.
	faults := kafka.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Topic: "changes", Err: kerr.InvalidProducerEpoch})
	source := startConnector(t, "source", writeFile("first", ""))
	expected := map[string]string{"a/1": "new", "empty": ""}
	waitUntilTopicHasRows(t, kafka, "changes", expected)
	source.Stop()
	if faults.Hits() == 0 {
		t.Fatal("no write to the topic has failed")
	}

	// A change that does not fit stops the source, and no later change passes it.
	expected["large"], expected["later"] = strings.Repeat("v", 2<<20), "v"
	putValue("large", expected["large"])
	putValue("later", expected["later"])
	requireFailure(writeFile("first", ""), 2, "max_message_bytes")
	requireFailure(writeFile("first", "parts: 2"), 2, "has 1 partitions")
	source = startConnector(t, "source", writeFile("first", "max_message_bytes: 5000000"))
	waitUntilTopicHasRows(t, kafka, "changes", expected)
	source.Stop()
	if _, changeCount := replayTopic(t, kafka, "changes"); changeCount != 10 {
		t.Fatalf("the topic has %d changes of keys, expected 10", changeCount)
	}

	// A new group starts at a snapshot.
	putValue("in the snapshot", "v")
	c.runCommand("snapshot", "create", "base", "--ttl", "1h")
	expected["after the snapshot"] = "v"
	putValue("after the snapshot", "v")
	source = startConnector(t, "source", writeFile("second", "from_snapshot: base"))
	waitUntilTopicHasRows(t, kafka, "changes", expected)
	source.Stop()

	// The first group has not published the last two puts.
	c.runCommand("range", "tier")
	c.runCommand("config", "set", "feed_retention", "1s")
	waitUntil(t, func() error {
		result := c.tryCommand("feed", "read", "all", "--from-snapshot", "base", "--cursor-file", t.TempDir()+"/cursor")
		if result.exitCode != 1 {
			return fmt.Errorf("the read gave %+v, expected a gap", result)
		}
		return nil
	})
	requireFailure(writeFile("first", ""), 1, "has a gap")
}
