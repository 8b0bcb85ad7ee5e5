package test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/kafkatest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

var (
	kafkaMeterCount = flag.Int("kafka-meters", 200_000, "meters of the Kafka benchmarks")
	kafkaSlotCount  = flag.Int("kafka-reports-per-meter", 24, "reports of each meter in the Kafka benchmarks")
	kafkaClientCPUs = flag.String("kafka-client-cpus", "", "CPU list of the sink, the source and their baselines")
	kafkaNodeCPUs   = flag.String("kafka-node-cpus", "", "three CPU lists of the nodes, separated by / (default all)")
	kafkaPartCount  = flag.Int("kafka-source-parts", 1, "parts of the source in its benchmark")
	// kafkaBaselineEndpoints makes a benchmark run only its baseline, as the child process of another.
	kafkaBaselineEndpoints = flag.String("kafka-baseline-endpoints", "", "for internal use")
)

const benchmarkPartitionCount, benchmarkRangeCount = 12, 24

// benchmarkReport is derived from its index. Each slot has one report of every meter, in a scattered order.
type benchmarkReport struct{ meter, slot int }

func countBenchmarkReports() int { return *kafkaMeterCount * *kafkaSlotCount }

func getBenchmarkReport(index int) benchmarkReport {
	const prime = 1_000_003
	return benchmarkReport{index % *kafkaMeterCount * prime % *kafkaMeterCount, index / *kafkaMeterCount}
}

func (r benchmarkReport) getWattHours() int64 { return int64((r.meter*31 + r.slot*17) % 2000) }

func getSlotTime(slot int) time.Time { return time.Date(2027, 1, 1, 0, 30*slot, 0, 0, time.UTC) }

// reportFormatter builds the writes of reportSinkSettings as cheaply as a program could.
type reportFormatter struct {
	slotTexts []string
	writes    []client.Write
}

func newReportFormatter() *reportFormatter {
	f := &reportFormatter{writes: []client.Write{{}, {Condition: client.RequireNewer(23)}}}
	for slot := range *kafkaSlotCount {
		f.slotTexts = append(f.slotTexts, getSlotTime(slot).Format("20060102150405"))
	}
	return f
}

// formatWrites returns the history and the state, which are valid until the next call.
func (f *reportFormatter) formatWrites(report benchmarkReport) []client.Write {
	const leadingOne = 100_000_000 // The "/" then replaces this digit, which leaves eight with their zeros.
	history, state, timeText := &f.writes[0], &f.writes[1], f.slotTexts[report.slot]
	prefix := strconv.AppendInt(append(state.Key[:0], "m/0042"...), int64(leadingOne+report.meter), 10)
	prefix[len("m/0042")] = '/'
	history.Key = append(append(append(history.Key[:0], prefix...), "/h/"...), timeText...)
	history.Value = append(strconv.AppendInt(append(history.Value[:0], `{"wh":`...), report.getWattHours(), 10), '}')
	state.Key = append(prefix, "/state"...)
	state.Value = append(append(state.Value[:0], `{"time":"`...), timeText...)
	state.Value = append(append(state.Value, `",`...), history.Value[1:]...)
	return f.writes
}

// writeBenchmarkReports uses one Writer for each core, so that they share no mutex.
func writeBenchmarkReports(b *testing.B, store *client.Client) {
	var writers errgroup.Group
	writerCount := min(runtime.GOMAXPROCS(0), benchmarkPartitionCount)
	for writerIndex := range writerCount {
		writers.Go(func() error {
			writer, formatter := store.NewWriter(client.WriterOptions{MaxPending: 128 << 10 / writerCount}), newReportFormatter()
			for index := range countBenchmarkReports() {
				report := getBenchmarkReport(index)
				if report.meter%writerCount != writerIndex {
					continue
				}
				if err := writer.WriteAtomically(b.Context(), formatter.formatWrites(report), 0); err != nil {
					return err
				}
			}
			return errors.Join(writer.Flush(b.Context()), writer.Close())
		})
	}
	requireNoError(b, writers.Wait())
}

// checkBenchmarkRows compares every row of the store.
func checkBenchmarkRows(b *testing.B, store *client.Client) {
	formatter, rowIndex, rowsPerMeter := newReportFormatter(), 0, *kafkaSlotCount+1
	for entry, err := range store.Scan(b.Context(), client.ScanOptions{Prefix: []byte("m/")}) {
		requireNoError(b, err)
		meter, slot := rowIndex/rowsPerMeter, rowIndex%rowsPerMeter
		// A meter's last row is the state of its last report.
		expected := formatter.formatWrites(benchmarkReport{meter, min(slot, *kafkaSlotCount-1)})[slot / *kafkaSlotCount]
		if string(entry.Key) != string(expected.Key) || string(entry.Value) != string(expected.Value) {
			b.Fatalf("row %d is %s: %s, expected %s: %s", rowIndex, entry.Key, entry.Value, expected.Key, expected.Value)
		}
		rowIndex++
	}
	if expected := *kafkaMeterCount * rowsPerMeter; rowIndex != expected {
		b.Fatalf("the store has %d rows, expected %d", rowIndex, expected)
	}
}

func connectBenchmarkClient(b *testing.B, endpoints []string) *client.Client {
	store, err := client.Connect(b.Context(), client.Config{Endpoints: endpoints})
	requireNoError(b, err)
	return store
}

// runOnMeterCluster gives run a new cluster, so that no measurement pays for the compactions of another.
func runOnMeterCluster(b *testing.B, run func(*devcluster.Cluster, *client.Client)) {
	program, err := buildProgramOnce()
	requireNoError(b, err)
	options := devcluster.Options{Program: program, DataDirectory: b.TempDir(), NodeCount: 3}
	if *kafkaNodeCPUs != "" {
		options.NodeCPUs = strings.Split(*kafkaNodeCPUs, "/")
	}
	cluster, err := devcluster.Start(b.Context(), options)
	requireNoError(b, err)
	defer os.RemoveAll(options.DataDirectory)
	defer cluster.Close()
	defer cluster.Kill()
	endpoints := cluster.GetEndpoints()
	requireNoError(b,
		exec.Command(program, "key-group", "set", "--prefix", "m/", "--components", "3", "--endpoints", endpoints[0]).Run())
	var boundaries []keyspace.Key
	for index := 1; index < benchmarkRangeCount; index++ {
		meter := *kafkaMeterCount * index / benchmarkRangeCount
		boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("m/0042/%08d/", meter)))
	}
	requireNoError(b, admin.SplitKeys(cluster.GetRouter(), boundaries, getDeadline()))
	requireNoError(b, admin.WaitUntilBalanced(cluster.GetRouter(), getDeadline()))
	store := connectBenchmarkClient(b, endpoints)
	defer store.Close()
	run(cluster, store)
}

// processTiming runs from the start of a process until its work is done.
type processTiming struct{ wallTime, cpuTime time.Duration }

func getClientCommandPrefix() []string {
	if *kafkaClientCPUs == "" {
		return nil
	}
	return []string{"taskset", "-c", *kafkaClientCPUs}
}

// timeBaseline runs the benchmark again in a child process, on the cores of the connector.
func timeBaseline(b *testing.B, cluster *devcluster.Cluster) processTiming {
	arguments := append(getClientCommandPrefix(), os.Args[0], "-test.run=^$", "-test.bench=^"+b.Name()+"$",
		"-test.benchtime=1x", "-kafka-baseline-endpoints="+strings.Join(cluster.GetEndpoints(), ","),
		fmt.Sprint("-kafka-meters=", *kafkaMeterCount), fmt.Sprint("-kafka-reports-per-meter=", *kafkaSlotCount))
	command, startTime := exec.CommandContext(b.Context(), arguments[0], arguments[1:]...), time.Now()
	if output, err := command.CombinedOutput(); err != nil {
		b.Fatalf("the baseline failed: %v\n%s", err, output)
	}
	return processTiming{time.Since(startTime), command.ProcessState.UserTime() + command.ProcessState.SystemTime()}
}

// timeConnector waits until the counter has reached expectedCount.
func timeConnector(b *testing.B, kind, configPath, counter string, expectedCount int) processTiming {
	pattern, startTime := regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(counter)+` (\S+)$`), time.Now()
	process := startConnector(b, kind, configPath, getClientCommandPrefix()...)
	defer process.Stop()
	for count := 0.0; int(count) < expectedCount; time.Sleep(20 * time.Millisecond) {
		if !process.IsRunning() {
			b.Fatalf("the %s has exited", kind)
		}
		page, _ := fetchConnectorPage(process, "/metrics")
		if match := pattern.FindStringSubmatch(page); match != nil {
			count, _ = strconv.ParseFloat(match[1], 64)
		}
	}
	wallTime := time.Since(startTime)
	proc, err := procfs.NewProc(process.GetPID())
	requireNoError(b, err)
	stat, statErr := proc.Stat()
	status, err := proc.NewStatus()
	requireNoError(b, statErr, err)
	b.ReportMetric(float64(status.VmHWM>>20), kind+"-peak-MiB")
	return processTiming{wallTime, time.Duration(stat.CPUTime() * float64(time.Second))}
}

func reportComparison(b *testing.B, count int, baseline, connector processTiming) {
	for name, timing := range map[string]processTiming{"baseline": baseline, "connector": connector} {
		b.ReportMetric(float64(count)/timing.wallTime.Seconds(), name+"/s")
		b.ReportMetric(float64(timing.cpuTime)/float64(count), name+"-cpu-ns")
	}
	b.ReportMetric(100*baseline.wallTime.Seconds()/connector.wallTime.Seconds(), "%-of-baseline")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkKafkaSink compares the sink with Writers that send the same atomic reports. Run it with -benchtime 1x.
func BenchmarkKafkaSink(b *testing.B) {
	if *kafkaBaselineEndpoints != "" {
		writeBenchmarkReports(b, connectBenchmarkClient(b, strings.Split(*kafkaBaselineEndpoints, ",")))
		return
	}
	kafka := kafkatest.StartCluster(b, kfake.SeedTopics(benchmarkPartitionCount, "reports", "rejected"))
	// A head-end's batches are small, since it sends each report soon.
	producer := kafka.NewClient(kgo.ProducerBatchMaxBytes(16 << 10))
	for index := range countBenchmarkReports() {
		report := getBenchmarkReport(index)
		producer.Produce(b.Context(), &kgo.Record{
			Topic: "reports", Key: fmt.Append(nil, report.meter),
			Value: fmt.Appendf(nil, `{"meter":%d,"read_at":"%s","wh":%d}`,
				report.meter, getSlotTime(report.slot).Format(time.RFC3339), report.getWattHours()),
		}, nil)
	}
	requireNoError(b, producer.Flush(b.Context()))
	var baseline, sink processTiming
	runOnMeterCluster(b, func(cluster *devcluster.Cluster, store *client.Client) {
		baseline = timeBaseline(b, cluster)
		checkBenchmarkRows(b, store)
	})
	runOnMeterCluster(b, func(cluster *devcluster.Cluster, store *client.Client) {
		configPath := writeConnectorFile(b, cluster, kafka, "group: sinks", reportSinkSettings)
		const counter = `tierkv_kafka_sink_records_total{result="stored"}`
		sink = timeConnector(b, "sink", configPath, counter, countBenchmarkReports())
		checkBenchmarkRows(b, store)
	})
	reportComparison(b, countBenchmarkReports(), baseline, sink)
}

// changeDigest does not depend on the order of the changes.
type changeDigest struct {
	count   int
	hashSum uint64
}

func (d *changeDigest) addChange(key, value []byte, sequence uint64) {
	d.count++
	d.hashSum += xxh3.HashSeed(value, xxh3.HashSeed(key, sequence))
}

func digestFeed(b *testing.B, store *client.Client) (digest changeDigest) {
	reader, err := store.OpenFeed(b.Context(), "readings", client.FeedOptions{})
	requireNoError(b, err)
	defer reader.Close()
	for {
		changes, err := reader.ReadBatch(b.Context())
		if errors.Is(err, io.EOF) {
			return digest
		}
		requireNoError(b, err)
		for _, change := range changes {
			digest.addChange(change.Key, change.Value, change.Sequence)
		}
	}
}

// BenchmarkKafkaSource compares the source with a consumer that only hashes each change. Both read a backlog that the
// nodes have served before. Run it with -benchtime 1x.
func BenchmarkKafkaSource(b *testing.B) {
	if *kafkaBaselineEndpoints != "" {
		digestFeed(b, connectBenchmarkClient(b, strings.Split(*kafkaBaselineEndpoints, ",")))
		return
	}
	kafka := kafkatest.StartCluster(b, kfake.SeedTopics(benchmarkPartitionCount, "changes"))
	runOnMeterCluster(b, func(cluster *devcluster.Cluster, store *client.Client) {
		requireNoError(b, store.CreateFeed(b.Context(), "readings", []byte("m/")))
		writeBenchmarkReports(b, store)
		checkBenchmarkRows(b, store)
		expected := digestFeed(b, store)
		baseline := timeBaseline(b, cluster)
		configPath := writeConnectorFile(b, cluster, kafka, "group: sources",
			fmt.Sprint("feed: readings\ntopic: changes\nparts: ", *kafkaPartCount))
		source := timeConnector(b, "source", configPath, "tierkv_kafka_source_changes_total", expected.count)
		var actual changeDigest
		kafka.VisitRecords("changes", func(record *kgo.Record) {
			actual.addChange(record.Key, record.Value, kafkatest.ParseHeader(b, record, "tierkv-sequence"))
		})
		if actual != expected {
			b.Fatalf("the topic has the digest %+v, expected the feed's %+v", actual, expected)
		}
		reportComparison(b, expected.count, baseline, source)
	})
}
