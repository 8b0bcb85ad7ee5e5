package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/client/direct"
	"github.com/curlew-grid/tierkv/internal/base/cputime"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/meterdata"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/operations/export"
)

const (
	// billedDayCount is the length of the month that the snapshot phases read, in the middle of the data set.
	billedDayCount      = 30
	meterComponentCount = 3
	// snapshotCredential is any key, which s3sim accepts.
	snapshotCredential = "bench"
)

// snapshotPhaseKind reads one month of all meters from a snapshot, once. exportFlags is empty for the direct reader in this process.
type snapshotPhaseKind struct{ name, exportFlags string }

var snapshotPhaseKinds = []snapshotPhaseKind{
	{"direct-month", ""}, {"export-direct", "--format parquet --direct"}, {"export-nodes", "--format parquet"},
}

// monthReader checks the rows of a snapshot phase.
type monthReader struct {
	*historyRun
	snapshotName string
	// readings selects the month from each meter's rows.
	readings rowInterval
	rowCount int
}

func (m *monthReader) getGroupSpan() direct.Span {
	formatBound := func(reading int) []byte {
		return meterdata.GetTime(reading).AppendFormat([]byte("h/"), "20060102/150405")
	}
	return direct.Span{Start: formatBound(m.readings.first), End: formatBound(m.readings.end)}
}

func (m *monthReader) checkRow(key, value []byte) {
	length := m.readings.end - m.readings.first
	row := m.data.getMeterRows(m.rowCount/length).first + m.readings.first + m.rowCount%length
	if m.rowCount++; row >= len(m.data.rowHashes) || m.data.rowHashes[row] != hashRow(key, value) {
		m.wrongAnswers.addFailure(key, fmt.Errorf("the entry with value %q differs from row %d", value, row))
	}
}

func (r *historyRun) measureSnapshotPhase(ctx context.Context, kind snapshotPhaseKind, endpoints []string) (phase HistoryPhase, _ error) {
	phase.Name = kind.name
	r.options.printProgress("phase %s", phase.Name)
	dayCount := min(r.options.DayCount, billedDayCount)
	first := (r.options.DayCount - dayCount) / 2 * meterdata.ReadingsPerDay
	m := &monthReader{historyRun: r, snapshotName: kind.name, readings: rowInterval{first, first + dayCount*meterdata.ReadingsPerDay}}
	_, createErr := r.store.client.CreateSnapshot(ctx, kind.name, client.SnapshotOptions{TTL: time.Hour, Prefix: []byte("m/")})
	statsBefore, statsErr := s3sim.GetStats(ctx, r.objectStoreEndpoint)
	if err := errors.Join(createErr, statsErr); err != nil {
		return phase, err
	}
	metricsBefore, read := r.store.GetMetrics(ctx), m.scanDirectly
	if kind.exportFlags != "" {
		read = func(ctx context.Context) (readTimes, error) { return m.runExport(ctx, kind.exportFlags, endpoints) }
	}
	times, err := read(ctx)
	statsAfter, statsErr := s3sim.GetStats(ctx, r.objectStoreEndpoint)
	rowCount := r.data.meterCount * dayCount * meterdata.ReadingsPerDay
	if err == nil && m.rowCount != rowCount {
		r.wrongAnswers.addFailure(nil, fmt.Errorf("phase %s read %d rows, expected %d", kind.name, m.rowCount, rowCount))
	}
	phase.RowsPerSecond, phase.ReaderRowsPerCPUSecond = float64(rowCount)/times.elapsed.Seconds(), float64(rowCount)/times.cpu.Seconds()
	phase.NodeNanosecondsPerRow = 1e9 * r.store.GetMetrics(ctx).getIncrease(metricsBefore, metricCPUSeconds) / float64(rowCount)
	phase.GetsPerRead = float64(statsAfter.Get-statsBefore.Get) / float64(r.data.meterCount)
	return phase, errors.Join(err, statsErr)
}

type readTimes struct{ elapsed, cpu time.Duration }

func (m *monthReader) scanDirectly(ctx context.Context) (times readTimes, _ error) {
	startTime, startCPUTime := time.Now(), cputime.GetTotal()
	config := direct.Config{
		Endpoint: m.objectStoreEndpoint, Bucket: s3sim.DefaultBucket, UsePathStyle: true, AccessKey: snapshotCredential, SecretKey: snapshotCredential,
	}
	snapshot, err := direct.OpenSnapshot(ctx, config, m.snapshotName)
	if err != nil {
		return times, err
	}
	for entry, err := range snapshot.Scan(ctx, direct.ScanOptions{GroupSpans: []direct.Span{m.getGroupSpan()}, GroupComponents: meterComponentCount}) {
		if err != nil {
			return times, err
		}
		m.checkRow(entry.Key, entry.Value)
	}
	return readTimes{time.Since(startTime), cputime.GetTotal() - startCPUTime}, nil
}

// runExport measures only the command, and then checks its files.
func (m *monthReader) runExport(ctx context.Context, flags string, endpoints []string) (times readTimes, _ error) {
	directory, err := os.MkdirTemp("", "tierkv-export-")
	if err != nil {
		return times, err
	}
	defer os.RemoveAll(directory)
	if strings.Contains(flags, "--direct") {
		flags += fmt.Sprintf(" --s3-endpoint %s --s3-bucket %s --s3-path-style --s3-access-key %s --s3-secret-key %[3]s",
			m.objectStoreEndpoint, s3sim.DefaultBucket, snapshotCredential)
	}
	flags += fmt.Sprintf(" --snapshot %s --endpoints %s --group-components %d --group-start %s --group-end %s",
		m.snapshotName, strings.Join(endpoints, ","), meterComponentCount, m.getGroupSpan().Start, m.getGroupSpan().End)
	command := exec.CommandContext(ctx, m.options.Program, append([]string{"export", "--to", "file://" + directory}, strings.Fields(flags)...)...)
	command.Env = devcluster.GetChildEnvironment()
	startTime := time.Now()
	if output, err := command.CombinedOutput(); err != nil {
		return times, fmt.Errorf("tierkv export: %w: %s", err, output)
	}
	times = readTimes{time.Since(startTime), command.ProcessState.UserTime() + command.ProcessState.SystemTime()}
	var manifest export.Manifest
	data, err := os.ReadFile(filepath.Join(directory, export.ManifestName))
	err = errors.Join(err, json.Unmarshal(data, &manifest))
	for _, file := range manifest.Files {
		err = errors.Join(err, m.checkParquetFile(filepath.Join(directory, file.Name)))
	}
	m.options.printProgress("the export has %d files, with %.1f bytes per row", len(manifest.Files), float64(manifest.Bytes)/float64(manifest.RowCount))
	return times, err
}

func (m *monthReader) checkParquetFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, rows := parquet.NewGenericReader[any](file), make([]parquet.Row, 1024)
	defer reader.Close()
	for {
		count, err := reader.ReadRows(rows)
		for _, row := range rows[:count] {
			m.checkRow(row[0].ByteArray(), row[1].ByteArray())
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
