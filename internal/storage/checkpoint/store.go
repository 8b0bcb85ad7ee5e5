// Package checkpoint is a small durable map that is read once, at start-up, and then only changed.
// Each commit is one record of a private log. Compaction appends the live values of the oldest segment again and truncates it.
package checkpoint

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

const defaultSegmentSize = 4 << 20

// Options configures a Store. FS, Directory and Scheduler are required.
type Options struct {
	FS        vfs.FS
	Directory string
	Scheduler sched.Scheduler
	Metrics   prometheus.Registerer
	Logger    *slog.Logger
	// SegmentSize is the unit of compaction, 4 MiB by default. Disk use settles at twice the live data plus about four segments.
	SegmentSize int64
	// ShouldRetain, if set, selects the keys whose values stay in memory for ReplaceErasedSegments.
	ShouldRetain func(key string) bool
}

// Change sets Key to Value, or deletes it if Value is nil.
type Change struct {
	Key   string
	Value []byte
}

// location names the change that holds a key's current value.
type location struct {
	sequence    wal.Sequence
	changeIndex int
	size        int64
}

// Store is an open map. Its methods are thread-safe. It ends with its Scheduler.
type Store struct {
	log              *wal.Log
	scheduler        sched.Scheduler
	compactionSignal sched.Signal
	compactionMutex  *sched.Mutex

	recoveredSequence wal.Sequence
	shouldRetain      func(key string) bool

	// mutex orders appends with updates of locations.
	mutex          sync.Mutex
	locations      map[string]location
	retainedValues map[string][]byte
	liveBytes      atomic.Int64
	failure        error
	record         []byte // scratch space
}

// Open recovers or creates a store and returns its contents. Damage to synced data is an error that wraps codec.ErrCorrupt.
func Open(options Options) (*Store, map[string][]byte, error) {
	s := &Store{
		scheduler:        options.Scheduler,
		compactionSignal: options.Scheduler.NewSignal(),
		compactionMutex:  sched.NewMutex(options.Scheduler),
		locations:        map[string]location{},
		retainedValues:   map[string][]byte{},
		shouldRetain:     options.ShouldRetain,
	}
	values := map[string][]byte{}
	log, err := wal.Open(wal.Options{
		FS: options.FS, Directory: options.Directory, Scheduler: options.Scheduler, Metrics: options.Metrics,
		Name: "checkpoint", SegmentSize: cmp.Or(options.SegmentSize, defaultSegmentSize), MaxSpareCount: 1,
		Logger: options.Logger,
	}, func(sequence wal.Sequence, record []byte) error {
		changes, err := decodeChanges(record)
		s.updateLocations(sequence, changes)
		for _, change := range changes {
			if change.Value == nil {
				delete(values, change.Key)
			} else {
				values[change.Key] = bytes.Clone(change.Value)
			}
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	s.log, s.recoveredSequence = log, log.GetLastSequence()
	options.Scheduler.Go(s.runCompaction)
	return s, values, nil
}

// GetRecoveredSequence returns the number of the last commit that Open found.
func (s *Store) GetRecoveredSequence() wal.Sequence { return s.recoveredSequence }

// GetSyncedSequence returns the number of the last durable commit. It never decreases, even across restarts.
func (s *Store) GetSyncedSequence() wal.Sequence { return s.log.GetSyncedSequence() }

// Commit applies changes atomically and in order, and returns once they are durable. It does not keep the values.
// After an error the changes may or may not survive a restart, and every later Commit fails.
func (s *Store) Commit(changes []Change) error {
	if err := s.waitForCompaction(); err != nil {
		return err
	}
	s.mutex.Lock()
	if s.failure != nil {
		defer s.mutex.Unlock()
		return s.failure
	}
	sequence := s.appendRecord(changes)
	s.mutex.Unlock()
	if err := s.log.WaitSynced(sequence); err != nil {
		return fmt.Errorf("commit %d checkpoint changes: %w", len(changes), err)
	}
	s.compactionSignal.Notify()
	return nil
}

// LimitSegmentSize lowers the segment size, and with it the store's fixed disk use, to at most limit.
func (s *Store) LimitSegmentSize(limit int64) { s.log.LimitSegmentSize(limit) }

// GetAllocatedBytes returns the size of the store's files.
func (s *Store) GetAllocatedBytes() int64 { return s.log.GetAllocatedBytes() }

// RestoreFiles writes the files again that another process has deleted.
func (s *Store) RestoreFiles() error { return s.log.RestoreFiles() }

// VerifyFiles reads the store's files, and reports whether they are intact. If not, IsErased is true until ReplaceErasedSegments.
func (s *Store) VerifyFiles() (isIntact bool, _ error) { return s.log.VerifySegments() }

// IsErased reports whether another process has emptied or overwritten a file. Commits still succeed, but Open will not.
func (s *Store) IsErased() bool { return s.log.HasErasedSegment() }

// appendRecord logs changes. The caller holds s.mutex.
func (s *Store) appendRecord(changes []Change) wal.Sequence {
	s.record = appendChanges(s.record[:0], changes)
	sequence := s.log.Append(s.record)
	if cap(s.record) > defaultSegmentSize {
		s.record = nil
	}
	s.updateLocations(sequence, changes)
	return sequence
}

func (s *Store) updateLocations(sequence wal.Sequence, changes []Change) {
	var growth int64
	for index, change := range changes {
		growth -= s.locations[change.Key].size
		if change.Value == nil {
			delete(s.locations, change.Key)
			delete(s.retainedValues, change.Key)
			continue
		}
		if s.shouldRetain != nil && s.shouldRetain(change.Key) {
			s.retainedValues[change.Key] = bytes.Clone(change.Value)
		}
		size := change.estimateEncodedSize()
		s.locations[change.Key] = location{sequence: sequence, changeIndex: index, size: size}
		growth += size
	}
	s.liveBytes.Add(growth)
}
