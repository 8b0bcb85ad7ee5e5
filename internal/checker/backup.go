package checker

import (
	"context"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/history"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// RecordBackup scans a cluster that was restored from a backup, and records each key as a read that lasted from the backup's
// startTime to its endTime. No call may be in progress.
func (w *Workload) RecordBackup(ctx context.Context, restored *client.Client, startTime, endTime time.Time) error {
	return w.recordCopy(ctx, namedStore{goStore{restored}, "backup"}, w.convertTime(startTime), w.convertTime(endTime))
}

func (w *Workload) recordCopy(ctx context.Context, s namedStore, start, end history.Instant) error {
	reads, span := newRecorder(), keyspace.NewPrefixSpan(w.prefix)
	err := reads.scanKeys(ctx, s, client.ScanOptions{Start: []byte(span.Start), End: []byte(span.End)}, w.listKeys())
	for key, operations := range reads.history {
		// Only a backup reads a burst key while its writes are in progress.
		if burstEnd, isOmitted := w.omittedValueEnds.Load(operations[0].Value); isOmitted && start.Order < burstEnd.(history.Instant).Order {
			continue
		}
		operations[0].Start, operations[0].End = start, end
		w.history[key] = append(w.history[key], operations[0])
	}
	w.violations = append(w.violations, reads.violations...)
	w.counts["keys checked in backups"] += int64(len(reads.history))
	return err
}
