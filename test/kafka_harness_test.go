package test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/kafkatest"
)

// reportSinkSettings are those of the tutorial.
const reportSinkSettings = `
topics: [reports]
dead_letter_topic: rejected
writes:
  - key: 'm/0042/{{meter|pad 8}}/h/{{read_at|time}}'
    value: '{"wh":{{wh|number}}}'
  - key: 'm/0042/{{meter|pad 8}}/state'
    value: '{"time":"{{read_at|time}}","wh":{{wh|number}}}'
    if_newer: 23
`

var servedAddressPattern = regexp.MustCompile(`serving metrics and probes" address=(\S+)`)

// writeConnectorFile returns the path of a configuration file that ends with settings.
func writeConnectorFile(
	t testing.TB, cluster *devcluster.Cluster, kafka *kafkatest.Cluster, kafkaSettings, settings string,
) string {
	files := cluster.GetRootCredentials().Files
	text := fmt.Sprintf("kafka: {brokers: ['%s'], %s}\n"+
		"store: {endpoints: ['%s'], tls_ca: '%s', tls_cert: '%s', tls_key: '%s'}\n%s",
		strings.Join(kafka.ListenAddrs(), "', '"), kafkaSettings,
		strings.Join(cluster.GetEndpoints(), "', '"), files.CA, files.Certificate, files.Key, settings)
	path := filepath.Join(t.TempDir(), "config.yaml")
	requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// startConnector runs `tierkv kafka KIND` until the test ends.
func startConnector(t testing.TB, kind, configPath string, commandPrefix ...string) *devcluster.Process {
	program, err := buildProgramOnce()
	requireNoError(t, err)
	process := &devcluster.Process{
		Name: kind, LogPath: filepath.Join(t.TempDir(), kind+".log"),
		Command: append(commandPrefix, program, "kafka", kind, "--config", configPath, "--http-address", "127.0.0.1:0"),
	}
	requireNoError(t, process.Start())
	t.Cleanup(func() {
		process.Kill()
		if t.Failed() {
			t.Logf("end of the log of a %s:\n%s", kind, process.GetLogTail())
		}
	})
	return process
}

// fetchConnectorPage fails unless the last run of process answers with 200.
func fetchConnectorPage(process *devcluster.Process, path string) (string, error) {
	log, err := os.ReadFile(process.LogPath)
	matches := servedAddressPattern.FindAllSubmatch(log, -1)
	if len(matches) == 0 {
		return "", fmt.Errorf("the %s has logged no address (%v)", process.Name, err) //nolint:errorlint // err may be nil.
	}
	response, err := http.Get("http://" + string(matches[len(matches)-1][1]) + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s of the %s has status %d: %s", path, process.Name, response.StatusCode, page)
	}
	return string(page), err
}

func waitUntilConnectorShows(t *testing.T, process *devcluster.Process, path, pattern string) {
	t.Helper()
	waitUntil(t, func() error {
		page, err := fetchConnectorPage(process, path)
		if err == nil && !regexp.MustCompile(pattern).MatchString(page) {
			err = fmt.Errorf("%s of the %s lacks %q", path, process.Name, pattern)
		}
		return err
	})
}

func scanRows(t testing.TB, store *client.Client, prefix string) map[string]string {
	rows := map[string]string{}
	for entry, err := range store.Scan(t.Context(), client.ScanOptions{Prefix: []byte(prefix)}) {
		requireNoError(t, err)
		rows[string(entry.Key)] = string(entry.Value)
	}
	return rows
}

func compareRows(actual, expected map[string]string) error {
	for key, value := range expected {
		if actualValue, isPresent := actual[key]; !isPresent || actualValue != value {
			return fmt.Errorf("key %q has the value %.80q (present: %v), expected %.80q", key, actualValue, isPresent, value)
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("there are %d rows, expected %d", len(actual), len(expected))
	}
	return nil
}

// replayTopic applies a source's topic as the manual says, and fails if a change repeats or is out of order.
func replayTopic(t testing.TB, kafka *kafkatest.Cluster, topic string) (rows map[string]string, changeCount int) {
	type keyState struct {
		sequence       uint64
		partitionIndex int32
	}
	rows = map[string]string{}
	states := map[string]keyState{}
	kafka.VisitRecords(topic, func(record *kgo.Record) {
		key, state := string(record.Key), keyState{kafkatest.ParseHeader(t, record, "tierkv-sequence"), record.Partition}
		if kafkatest.FindHeader(record, "tierkv-span") == "deleted" {
			start, end := kafkatest.FindHeader(record, "tierkv-span-start"), kafkatest.FindHeader(record, "tierkv-span-end")
			maps.DeleteFunc(rows, func(key, _ string) bool {
				isInSpan := key >= start && (end == "" || key < end)
				return isInSpan && states[key].partitionIndex == state.partitionIndex && states[key].sequence < state.sequence
			})
			return
		}
		previous, isKnown := states[key]
		if isKnown && (previous.sequence >= state.sequence || previous.partitionIndex != state.partitionIndex) {
			t.Fatalf("key %q has the change %+v after %+v", key, state, previous)
		}
		states[key] = state
		changeCount++
		if record.Value == nil {
			delete(rows, key)
		} else {
			rows[key] = string(record.Value)
		}
	})
	return rows, changeCount
}
