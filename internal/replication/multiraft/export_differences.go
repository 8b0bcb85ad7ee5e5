package multiraft

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// maxComparedWriteCount and maxComparedBytes bound the gets of one round, whose values are about as large.
	maxComparedWriteCount = 256
	maxComparedBytes      = 4 << 20
	comparisonTimeout     = 10 * time.Second
)

var errExportTooLarge = errors.New("the export does not fit below the disk limit; " +
	"raise disk_limit, or delete earlier exports")

// differenceWriter exports the writes whose effect the cluster lacks.
type differenceWriter struct {
	manager    *Manager
	output     io.Writer
	batch      []tailWrite
	batchBytes int
	// hasFailedRead is set once a get has had no result. All later writes then count as different, so that nothing waits (I5).
	hasFailedRead bool
	lineCount     int
}

func (m *Manager) newDifferenceWriter(output io.Writer) *differenceWriter {
	return &differenceWriter{manager: m, output: output}
}

func (w *differenceWriter) addWrite(key, value []byte, isDelete bool) error {
	w.batch, w.batchBytes = append(w.batch, tailWrite{slices.Clone(key), slices.Clone(value), isDelete}), w.batchBytes+len(key)+len(value)
	if len(w.batch) < maxComparedWriteCount && w.batchBytes < maxComparedBytes {
		return nil
	}
	return w.flushWrites()
}

func (w *differenceWriter) flushWrites() error {
	m, batch := w.manager, w.batch
	w.batch, w.batchBytes = nil, 0
	isPresent := make([]bool, len(batch))
	if !w.hasFailedRead {
		deadline := m.getDeadline(comparisonTimeout)
		w.hasFailedRead = sched.RunParallel(m.Scheduler, len(batch), len(batch), func(index int) error {
			write := batch[index]
			response := m.Router.Execute(kv.Request{Kind: kv.KindGet, Key: write.key}, deadline)
			if response.Status == kv.StatusNotFound {
				isPresent[index] = write.isDelete
				return nil
			}
			isPresent[index] = response.Status == kv.StatusOK && !write.isDelete && bytes.Equal(response.Value, write.value)
			return response.GetError()
		}) != nil
	}
	encoder := json.NewEncoder(w.output)
	for index, write := range batch {
		if isPresent[index] {
			continue
		}
		if err := encodeWrite(encoder, write.key, write.value, write.isDelete); err != nil {
			return err
		}
		w.lineCount++
	}
	return nil
}

// limitedWriter keeps an export within the disk limit (I12).
type limitedWriter struct {
	output         io.Writer
	remainingBytes int64
}

func (m *Manager) newLimitedWriter(output io.Writer) *limitedWriter {
	// The limit reflects the latest exports only after its next refresh.
	uncountedBytes := max(m.GetExportBytes()-m.exports.countedBytes.Load(), 0)
	load := m.GetNodeLoad()
	return &limitedWriter{output: output, remainingBytes: (load.DiskLimit - load.DiskBytes - uncountedBytes) / 2}
}

// extendForRemoval lets the export also take the freedBytes that its replica's removal will free, as far as the disk
// has room for both. The caller calls release once the file is complete or removed.
func (m *Manager) extendForRemoval(w *limitedWriter, freedBytes int64) (release func()) {
	// The reservation must start from a limit that counts all earlier exports.
	_, _ = m.refreshDiskLimit()
	reservedBytes := m.disk.ReserveReplacement(w.remainingBytes + freedBytes)
	w.remainingBytes = max(w.remainingBytes, reservedBytes)
	return func() {
		_, _ = m.refreshDiskLimit()
		m.disk.ReleaseSpace(reservedBytes)
	}
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.remainingBytes -= int64(len(data)); w.remainingBytes < 0 {
		return 0, errExportTooLarge
	}
	return w.output.Write(data)
}
