package lastcopy

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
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
	keeper     *Keeper
	output     io.Writer
	batch      []effect.Write
	batchBytes int
	// hasFailedRead is set once a get has had no result. All later writes then count as different, so that nothing
	// waits (I5).
	hasFailedRead bool
	lineCount     int
}

func (k *Keeper) newDifferenceWriter(output io.Writer) *differenceWriter {
	return &differenceWriter{keeper: k, output: output}
}

func (w *differenceWriter) addWrite(key, value []byte, isDelete bool) error {
	w.batch = append(w.batch, effect.Write{Key: slices.Clone(key), Value: slices.Clone(value), IsDelete: isDelete})
	w.batchBytes += len(key) + len(value)
	if len(w.batch) < maxComparedWriteCount && w.batchBytes < maxComparedBytes {
		return nil
	}
	return w.flushWrites()
}

func (w *differenceWriter) flushWrites() error {
	k, batch := w.keeper, w.batch
	w.batch, w.batchBytes = nil, 0
	isPresent := make([]bool, len(batch))
	if !w.hasFailedRead {
		deadline := k.getDeadline(comparisonTimeout)
		w.hasFailedRead = sched.RunParallel(k.Scheduler, len(batch), len(batch), func(index int) error {
			write := batch[index]
			response := k.Router.Execute(kv.Request{Kind: kv.KindGet, Key: write.Key}, deadline)
			if response.Status == kv.StatusNotFound {
				isPresent[index] = write.IsDelete
				return nil
			}
			hasValue := response.Status == kv.StatusOK && bytes.Equal(response.Value, write.Value)
			isPresent[index] = hasValue && !write.IsDelete
			return response.GetError()
		}) != nil
	}
	writeLine := k.newLineWriter(w.output)
	for index, write := range batch {
		if isPresent[index] {
			continue
		}
		if err := writeLine(write.Key, write.Value, write.IsDelete); err != nil {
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

func (k *Keeper) newLimitedWriter(output io.Writer) *limitedWriter {
	// The limit reflects the latest exports only after its next refresh.
	uncountedBytes := max(k.exports.byteCount.Load()-k.exports.limits.Load().CountedBytes, 0)
	freeBytes := k.Disk.GetLimit() - k.Host.GetAllocatedBytes() - uncountedBytes
	return &limitedWriter{output: output, remainingBytes: freeBytes / 2}
}

// extendForRemoval lets the export also take the freedBytes that its replica's removal will free, as far as the disk
// has room for both. The caller calls release once the file is complete or removed.
func (k *Keeper) extendForRemoval(w *limitedWriter, freedBytes int64) (release func()) {
	// The reservation must start from a limit that counts all earlier exports.
	k.Host.RefreshDiskLimit()
	reservedBytes := k.Disk.ReserveReplacement(w.remainingBytes + freedBytes)
	w.remainingBytes = max(w.remainingBytes, reservedBytes)
	return func() {
		k.Host.RefreshDiskLimit()
		k.Disk.ReleaseSpace(reservedBytes)
	}
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.remainingBytes -= int64(len(data)); w.remainingBytes < 0 {
		return 0, errExportTooLarge
	}
	return w.output.Write(data)
}
