package multiraft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/replication/steady"
)

type metrics struct {
	droppedMessageBytes, conditionLookups, streamedEntries      prometheus.Counter
	flushBytes, hotCompactionBytes, evictedBytes, snapshotBytes prometheus.Counter
	splits, merges, mergeAborts                                 prometheus.Counter
	installedSnapshots, absorbedReplicas, overflowBytes         prometheus.Counter
	incrementalSnapshots, retainingSnapshots, backfillBytes     prometheus.Counter
	removedReplicas, damagedReplicas, overloadRefusals          prometheus.Counter
	steadyEntries, ordinaryEntries                              prometheus.Counter
	steadyCloses                                                [steady.CauseCount]prometheus.Counter
	residentGets                                                prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "tierkv_" + name + "_total", Help: help})
	}
	newCounters := func(name, help, label string) *prometheus.CounterVec {
		options := prometheus.CounterOpts{Name: "tierkv_" + name + "_total", Help: help}
		return promauto.With(registerer).NewCounterVec(options, []string{label})
	}
	entries := newCounters("log_entries", "Log entries appended as leader or follower, by path: steady or ordinary.", "path")
	closes := newCounters("steady_log_closes", "Times that a range left the steady path, by cause.", "cause")
	var steadyCloses [steady.CauseCount]prometheus.Counter
	for cause := range steady.CauseCount {
		steadyCloses[cause] = closes.WithLabelValues(cause.String())
	}
	return &metrics{
		steadyEntries:        entries.WithLabelValues("steady"),
		ordinaryEntries:      entries.WithLabelValues("ordinary"),
		steadyCloses:         steadyCloses,
		flushBytes:           newCounter("flush_bytes", "Bytes of hot tables written from memtables."),
		hotCompactionBytes:   newCounter("hot_compaction_bytes", "Bytes of hot tables written by compaction."),
		evictedBytes:         newCounter("evicted_bytes", "Bytes of uploaded hot tables evicted."),
		snapshotBytes:        newCounter("snapshot_sent_bytes", "Bytes of tables sent in snapshots."),
		overflowBytes:        newCounter("overflow_bytes", "Bytes of hot tables stored in the bucket for lack of disk space."),
		splits:               newCounter("splits", "Splits applied as leader."),
		merges:               newCounter("merges", "Merges applied as leader."),
		mergeAborts:          newCounter("merge_aborts", "Merges aborted as leader."),
		installedSnapshots:   newCounter("snapshots_installed", "Snapshots installed."),
		incrementalSnapshots: newCounter("snapshots_incremental", "Installed snapshots that kept the replica's tables and copied only newer ones."),
		retainingSnapshots:   newCounter("snapshots_retaining", "Installed snapshots that kept the replica's tables of the generations that they lacked."),
		backfillBytes:        newCounter("backfill_bytes", "Bytes of uploaded tables that cold replicas received after their snapshots."),
		absorbedReplicas:     newCounter("replicas_absorbed", "Merged replicas destroyed by a snapshot."),
		removedReplicas:      newCounter("replicas_removed", "Replicas destroyed after leaving their range."),
		damagedReplicas:      newCounter("replicas_damaged", "Replicas in which a corrupt hot table was found."),
		droppedMessageBytes:  newCounter("overload_dropped_bytes", "Bytes of Raft messages dropped because a worker's inbox was full."),
		streamedEntries:      newCounter("streamed_entries", "Log entries sent as leader in the frames of replication streams."),
		residentGets:         newCounter("resident_gets", "Gets that a worker answered from hot tables in memory, without a task."),
		conditionLookups:     newCounter("condition_lookups", "Keys of conditional writes that were read from tables."),
		overloadRefusals:     newCounter("overload_refusals", "Requests refused for lack of memory or CPU time."),
	}
}

// publishEntryCounts ends each batch, since the counters are shared by all workers.
func (w *worker) publishEntryCounts() {
	moveCount := func(counter prometheus.Counter, count *int) {
		if *count > 0 {
			counter.Add(float64(*count))
			*count = 0
		}
	}
	metrics, counts := w.manager.metrics, &w.steady.Counts
	moveCount(metrics.ordinaryEntries, &w.ordinaryEntryCount)
	moveCount(metrics.steadyEntries, &counts.Entries)
	for cause := range counts.Closes {
		moveCount(metrics.steadyCloses[cause], &counts.Closes[cause])
	}
}

func (m *Manager) registerGauges() {
	addGauge := func(name, help string, getValue func() int64) {
		promauto.With(m.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "tierkv_" + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("disk_allocated_bytes", "Bytes that the node's files occupy.", m.getAllocatedBytes)
	addGauge("disk_limit_bytes", "The effective disk limit.", m.disk.GetLimit)
	addGauge("memtable_bytes", "Memory that memtables use.", m.budget.memtableBytes.Load)
	addGauge("version_cache_bytes", "Memory that the versions of newest-wins writes use.", m.replicaOptions.VersionBudget.GetUsedBytes)
	addGauge("backlog_bytes", "Local data that is not uploaded yet.",
		func() int64 { return m.disk.MeasureUsage().BacklogBytes })
	addGauge("pending_bytes", "Sealed data of the ranges that this node leads that is not uploaded yet.", m.pendingBytes.Load)
	addGauge("cold_replicas", "Replicas that still lack the hot copies of uploaded data.", m.backfills.countCold)
	addGauge("unverified_replicas", "Replicas that read uploaded data from the bucket until their hot copies have been compared with it.", m.lastCopies.CountUnverifiedReplicas)
	addGauge("cold_runs_max", "The most runs in the manifest of a local replica.", m.maxRunCount.Load)
}
