package checker

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

const (
	// Each snapshot adds a read of every key to the history.
	maxSnapshotCount = 8
	snapshotTimeout  = 15 * time.Second
)

// snapshotLoad creates named snapshots of the workload's keys.
type snapshotLoad struct {
	workload  *Workload
	router    *router.Router
	maxPause  time.Duration
	stepCount int
	// snapshots is guarded by the workload's mutex.
	snapshots []*recordedSnapshot
}

type recordedSnapshot struct {
	name       string
	start, end history.Instant
	// values is nil until a scan has succeeded.
	values map[string]history.ValueID
}

func (l *snapshotLoad) runStep(context.Context, *rand.Rand) time.Duration {
	if l.stepCount++; l.stepCount <= maxSnapshotCount {
		_ = l.createSnapshot() // The report counts the outcome.
	}
	return l.maxPause
}

func (l *snapshotLoad) createSnapshot() error {
	w := l.workload
	snapshot := &recordedSnapshot{name: fmt.Sprintf("check-%016x", rand.Uint64()), start: w.getInstant()}
	options := snapshotapi.CreateOptions{Name: snapshot.name, Prefix: w.prefix, TTL: time.Hour + 2*maxSnapshotCount*l.maxPause}
	_, err := snapshotapi.NewClient(l.router, time.Now().Add(snapshotTimeout)).CreateSnapshot(options, nil)
	if w.countOutcome("create snapshot", kv.GetStatus(err)); err == nil {
		snapshot.end = w.getInstant()
		w.countOutcome("scan snapshot", kv.GetStatus(l.readSnapshot(snapshot, snapshotTimeout)))
		w.mutex.Lock()
		defer w.mutex.Unlock()
		l.snapshots = append(l.snapshots, snapshot)
	}
	return err
}

// readSnapshot adds a violation if the result differs from that of an earlier call.
func (l *snapshotLoad) readSnapshot(snapshot *recordedSnapshot, timeout time.Duration) error {
	client, values := snapshotapi.NewClient(l.router, time.Now().Add(timeout)), map[string]history.ValueID{}
	handle, err := client.OpenSnapshot(snapshot.name)
	if err != nil {
		return err
	}
	execute := func(request kv.Request) kv.Response { return client.ExecuteRead(handle, request) }
	for entry, err := range router.Scan(router.ScanOptions{Span: keyspace.UserSpan}, execute) {
		if err != nil {
			return err
		}
		values[string(entry.Key)] = l.workload.decodeValue(string(entry.Key), entry.Value)
	}
	if snapshot.values != nil && !maps.Equal(values, snapshot.values) {
		l.workload.addViolation("snapshot %s has changed: it had %d keys, and has %d", snapshot.name, len(snapshot.values), len(values))
	}
	snapshot.values = values
	return nil
}

// finishLoad reads each snapshot again, adds it to the history as one read of all keys, and deletes it.
func (l *snapshotLoad) finishLoad(context.Context) error {
	for _, snapshot := range l.snapshots {
		if err := l.readSnapshot(snapshot, recoveryTimeout); err != nil {
			return fmt.Errorf("snapshot %s: %w", snapshot.name, err)
		}
		l.workload.history.AddAtomicRead(l.listReads(snapshot))
		if err := snapshotapi.NewClient(l.router, time.Now().Add(recoveryTimeout)).DeleteSnapshot(snapshot.name); err != nil {
			return err
		}
	}
	return nil
}

func (l *snapshotLoad) listReads(snapshot *recordedSnapshot) map[string]history.Operation {
	w, reads := l.workload, map[string]history.Operation{}
	for _, key := range slices.AppendSeq(w.listKeys(), maps.Keys(snapshot.values)) {
		if value := snapshot.values[key]; !w.isOmittedBurstValue(value, snapshot.start) {
			reads[key] = history.Operation{Client: "snapshot " + snapshot.name, Start: snapshot.start, End: snapshot.end, Value: value}
		}
	}
	w.counts["keys checked in snapshots"] += int64(len(reads))
	return reads
}
