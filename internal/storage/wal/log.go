// Package wal is a segmented write-ahead log with group commit. All replicas of a node share one.
// Recovery drops only a group that provably was not synced; any other damage is codec.ErrCorrupt.
package wal

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	defaultSegmentSize   = 16 << 20
	defaultMaxSpareCount = 4
)

// Sequence numbers the records of a log consecutively from 1, across restarts and truncations.
type Sequence uint64

// ReplayFunc receives a record, which is valid only during the call. An error ends the replay.
type ReplayFunc = func(sequence Sequence, record []byte) error

// Options configures a Log. FS, Directory and Scheduler are required.
type Options struct {
	FS        vfs.FS
	Directory string
	Scheduler sched.Scheduler
	// SegmentSize is the size at which a segment is closed; its last group may end past it. The default is 16 MiB.
	SegmentSize int64
	// MaxSpareCount bounds the truncated segments that are kept for reuse, since overwriting syncs faster than appending. The default is 4.
	MaxSpareCount int
	Metrics       prometheus.Registerer
	// Name is the subsystem in metric names. The default is "wal".
	Name string
	// GetSyncInterval, if set, returns the least mean time between the syncs of small groups.
	GetSyncInterval func() time.Duration
	// PadsSegments makes small syncs cheaper, for up to a sixteenth of a segment in disk space. See padSectors.
	PadsSegments bool
	// BeforePublish, if set, is called on the writer task after a sync and before anyone can learn of it. An error fails the log.
	BeforePublish func(Sequence) error
	// OnSynced is called on the writer task, which it delays, when all records up to a sequence have become durable.
	OnSynced func(Sequence)
	// OnFailure is called once, after a disk error. The log then syncs nothing more.
	OnFailure func(error)
	// Logger, if set, is told of files that another process has deleted or erased.
	Logger *slog.Logger
}

// segment describes a segment file. The sequences are set once it is active, and nextSequence once it is closed.
type segment struct {
	number                      segmentNumber
	fileSize                    int64
	firstSequence, nextSequence Sequence
	// file stays open while the segment is inside the bounds, so that its content outlives a deletion.
	file vfs.File
	// inodeNumber is that of file, and syncedBytes the end of its last synced group.
	inodeNumber atomic.Uint64
	syncedBytes atomic.Int64
	// isErased is set once another process has destroyed synced groups.
	isErased atomic.Bool
}

func (s *segment) recordInode() error {
	status, err := s.file.GetStatus()
	s.inodeNumber.Store(status.InodeNumber)
	return err
}

type syncWaiter struct {
	sequence Sequence
	signal   sched.Signal
}

// Log is an open log. Its methods are thread-safe, and only WaitSynced, ReplayOldestSegment, RestoreFiles and VerifySegments block.
// It ends with its Scheduler.
type Log struct {
	options Options
	// directoryMutex guards directory and spares. A segment's file is used under either mutex and replaced under both.
	directoryMutex, fileMutex *sched.Mutex
	directory                 *directory
	spares                    []*segment

	writerSignal, maintenanceSignal sched.Signal
	syncCount, writtenBytes         prometheus.Counter
	syncSeconds, fallbackCount      prometheus.Counter

	erasedCount                   atomic.Int32
	syncedSequence                atomic.Uint64
	allocatedBytes, unsyncedBytes atomic.Int64
	closedBytes, spareBytes       atomic.Int64
	segmentSize, recyclingLimit   atomic.Int64

	mutex        sync.Mutex
	group        []byte // the next group: room for its header, then records
	lastSequence Sequence
	// retainedSequence is the first record that TruncateBefore has not released.
	retainedSequence  Sequence
	syncStartTime     time.Time
	recentSyncLatency time.Duration
	// maxSyncLatency covers the syncs since measuredSequence.
	maxSyncLatency   time.Duration
	measuredSequence Sequence
	waiters          []syncWaiter
	failure          error
	closed           []*segment // oldest first
	truncated        []*segment // no longer needed, but still inside the directory's bounds
	active           *segment
	prepared         *segment // the successor of the active segment
}

// Open recovers or creates a log, calls replay for each retained record in order, and starts the log's tasks.
// Replayed records are durable. They may include some that TruncateBefore had released.
func Open(options Options, replay ReplayFunc) (*Log, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	options.MaxSpareCount = cmp.Or(options.MaxSpareCount, defaultMaxSpareCount)
	options.Name = cmp.Or(options.Name, "wal")
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	l := &Log{
		options: options, group: make([]byte, groupHeaderSize),
		writerSignal: options.Scheduler.NewSignal(), maintenanceSignal: options.Scheduler.NewSignal(),
		directoryMutex: sched.NewMutex(options.Scheduler), fileMutex: sched.NewMutex(options.Scheduler),
	}
	l.segmentSize.Store(options.SegmentSize)
	active, err := l.loadDirectory(replay)
	if err != nil {
		return nil, fmt.Errorf("open log %s: %w", options.Directory, err)
	}
	l.registerMetrics()
	l.active, l.retainedSequence = active, l.directory.bounds.firstSequence
	active.firstSequence = l.lastSequence + 1
	w := &writer{log: l, active: active, recordedSequence: l.retainedSequence, group: make([]byte, groupHeaderSize)}
	options.Scheduler.Go(func() { l.recordFailure(w.writeGroups()) })
	options.Scheduler.Go(l.monitorFiles)
	options.Scheduler.Go(func() { l.recordFailure(l.maintainSegments()) })
	return l, nil
}

func (l *Log) loadDirectory(replay ReplayFunc) (active *segment, err error) {
	var numbers []segmentNumber
	if l.directory, numbers, err = openDirectory(l.options.FS, l.options.Directory); err != nil {
		return nil, err
	}
	if err := l.recoverSegments(numbers, replay); err != nil {
		return nil, err
	}
	// In a copy of the directory, the links may have become separate files. After a failed replay, one may be the last copy of its segment.
	if err := l.directory.linkSegments(l.directory.bounds.first, l.directory.bounds.last); err != nil {
		return nil, err
	}
	return l.addSegment()
}

func (l *Log) registerMetrics() {
	factory := promauto.With(l.options.Metrics)
	newOptions := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "tierkv", Subsystem: l.options.Name, Name: name, Help: help}
	}
	l.syncCount = factory.NewCounter(prometheus.CounterOpts(newOptions("syncs_total", "Groups written and synced.")))
	l.syncSeconds = factory.NewCounter(prometheus.CounterOpts(newOptions("sync_seconds_total", "Time spent writing and syncing groups.")))
	l.writtenBytes = factory.NewCounter(prometheus.CounterOpts(newOptions("written_bytes_total", "Bytes written, with sector headers and padding.")))
	l.fallbackCount = factory.NewCounter(prometheus.CounterOpts(newOptions("direct_write_fallbacks_total",
		"Groups written through the page cache because the file system refused a direct write.")))
	factory.NewGaugeFunc(prometheus.GaugeOpts(newOptions("allocated_bytes", "Size of all segment files, spares included.")),
		func() float64 { return float64(l.GetAllocatedBytes()) })
}

// Append copies record into the next group and returns its sequence. The caller bounds memory by watching GetUnsyncedBytes.
func (l *Log) Append(record []byte) Sequence {
	l.mutex.Lock()
	previousSize := len(l.group)
	l.group = codec.AppendBytes(bytepool.Grow(l.group, binary.MaxVarintLen64+len(record)), record)
	l.unsyncedBytes.Add(int64(len(l.group) - previousSize))
	l.lastSequence++
	sequence := l.lastSequence
	l.mutex.Unlock()
	if previousSize == groupHeaderSize {
		l.writerSignal.Notify()
	}
	return sequence
}

// LimitSegmentSize makes segments close at the smaller of limit and Options.SegmentSize from now on.
func (l *Log) LimitSegmentSize(limit int64) { l.segmentSize.Store(min(limit, l.options.SegmentSize)) }

// SetRecyclingLimit lets the log keep more than MaxSpareCount spares while all its files together take at most byteCount.
// Truncation comes in bursts, and a segment that is removed then and created again later syncs several times more slowly.
func (l *Log) SetRecyclingLimit(byteCount int64) {
	if l.recyclingLimit.Swap(byteCount) > byteCount {
		l.maintenanceSignal.Notify()
	}
}

// GetSegmentSize returns the size at which a segment is closed.
func (l *Log) GetSegmentSize() int64 { return l.segmentSize.Load() }

// GetLastSequence returns the sequence of the newest record, or zero if there never was one.
func (l *Log) GetLastSequence() Sequence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastSequence
}

// GetSyncedSequence returns the sequence up to which records are durable.
func (l *Log) GetSyncedSequence() Sequence { return Sequence(l.syncedSequence.Load()) }

// WaitSynced blocks until the records up to sequence are durable, or the log has failed.
func (l *Log) WaitSynced(sequence Sequence) error {
	l.mutex.Lock()
	if sequence > l.GetSyncedSequence() && l.failure == nil {
		signal := l.options.Scheduler.NewSignal()
		l.waiters = append(l.waiters, syncWaiter{sequence, signal})
		l.mutex.Unlock()
		signal.Wait(time.Time{})
		l.mutex.Lock()
	}
	defer l.mutex.Unlock()
	if sequence > l.GetSyncedSequence() {
		return l.failure
	}
	return nil
}

// wakeWaiters requires l.mutex.
func (l *Log) wakeWaiters() {
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter syncWaiter) bool {
		isDone := l.failure != nil || waiter.sequence <= l.GetSyncedSequence()
		if isDone {
			waiter.signal.Notify()
		}
		return isDone
	})
}

func (l *Log) recordFailure(err error) {
	if err == nil {
		return
	}
	err = fmt.Errorf("log %s: %w", l.options.Directory, err)
	l.mutex.Lock()
	isFirst := l.failure == nil
	if isFirst {
		l.failure = err
		l.wakeWaiters()
	}
	l.mutex.Unlock()
	if isFirst && l.options.OnFailure != nil {
		l.options.OnFailure(err)
	}
}

// TruncateBefore releases the closed segments that hold only records below sequence. A background task frees their files.
func (l *Log) TruncateBefore(sequence Sequence) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.closed) > 0 && l.closed[0].nextSequence <= sequence {
		l.retainedSequence = l.closed[0].nextSequence
		l.closedBytes.Add(-l.closed[0].fileSize)
		l.truncated, l.closed = append(l.truncated, l.closed[0]), l.closed[1:]
		l.writerSignal.Notify()
		l.maintenanceSignal.Notify()
	}
}

// GetOldestSegmentEnd returns the last sequence in or before the oldest closed segment, and false if no segment is closed.
func (l *Log) GetOldestSegmentEnd() (Sequence, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.closed) == 0 {
		return 0, false
	}
	return l.closed[0].nextSequence - 1, true
}

// GetClosedBytes returns the size of the closed segments, which is what TruncateBefore can release.
func (l *Log) GetClosedBytes() int64 { return l.closedBytes.Load() }

// GetAllocatedBytes returns the size of all segment files. A fully truncated log keeps MaxSpareCount+2 of them, or its recycling limit.
func (l *Log) GetAllocatedBytes() int64 { return l.allocatedBytes.Load() }

// GetSpareBytes returns the size of the spares that only the recycling limit keeps.
func (l *Log) GetSpareBytes() int64 { return l.spareBytes.Load() }

// GetUnsyncedBytes returns the size of the records that are not durable yet.
func (l *Log) GetUnsyncedBytes() int64 { return l.unsyncedBytes.Load() }

// GetSyncStartTime returns when the write and sync in progress began.
func (l *Log) GetSyncStartTime() (startTime time.Time, isInProgress bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.syncStartTime, !l.syncStartTime.IsZero()
}

// GetRecentSyncLatency returns the longest latency of a sync, reduced by a quarter for each later sync.
func (l *Log) GetRecentSyncLatency() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recentSyncLatency
}

// TakeMaxSyncLatency returns the longest sync that is in progress or has ended since the previous call, if there is one.
func (l *Log) TakeMaxSyncLatency() (latency time.Duration, hasSynced bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latency, hasSynced = l.maxSyncLatency, l.measuredSequence != l.GetSyncedSequence()
	l.maxSyncLatency, l.measuredSequence = 0, l.GetSyncedSequence()
	if !l.syncStartTime.IsZero() {
		return max(latency, l.options.Scheduler.Now().Sub(l.syncStartTime)), true
	}
	return latency, hasSynced
}
