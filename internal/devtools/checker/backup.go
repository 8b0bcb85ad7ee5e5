package checker

import (
	"context"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
)

// RecordBackup scans a cluster that was restored from a backup, and records each key as a read that lasted from the backup's
// startTime to its endTime. If isInstant is set, the keys are one read. No call may be in progress.
func (w *Workload) RecordBackup(ctx context.Context, restored *client.Client, startTime, endTime time.Time, isInstant bool) error {
	return w.recordCopy(ctx, namedStore{goStore{restored}, "backup"}, w.convertTime(startTime), w.convertTime(endTime), isInstant)
}

func (w *Workload) recordCopy(ctx context.Context, s namedStore, start, end history.Instant, isInstant bool) error {
	reads, span := newRecorder(), keyspace.NewPrefixSpan(w.prefix)
	err := reads.scanKeys(ctx, s, client.ScanOptions{Start: []byte(span.Start), End: []byte(span.End)}, w.listKeys())
	atomicRead := map[string]history.Operation{}
	for key, operations := range reads.history {
		if w.isOmittedBurstValue(operations[0].Value, start) {
			continue
		}
		if operations[0].Start, operations[0].End = start, end; isInstant {
			atomicRead[key] = *operations[0]
		} else {
			w.history[key] = append(w.history[key], operations[0])
		}
	}
	w.history.AddAtomicRead(atomicRead)
	w.violations = append(w.violations, reads.violations...)
	w.counts["keys checked in backups"] += int64(len(reads.history))
	return err
}

// isOmittedBurstValue reports whether the history lacks value, and a read from start on may return it.
// Only a backup or a snapshot reads a burst key while its writes are in progress.
func (w *Workload) isOmittedBurstValue(value history.ValueID, start history.Instant) bool {
	burstEnd, isOmitted := w.omittedValueEnds.Load(value)
	return isOmitted && start.Order < burstEnd.(history.Instant).Order
}
