package checkpoint

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

// maxSpaceAmplification is the ratio of closed segments to live data at which compaction starts.
// At 2, compaction rewrites at most one byte per committed byte on average.
const maxSpaceAmplification = 2

const (
	// openSegmentCount counts the active segment, its successor and the spare.
	openSegmentCount        = 3
	maintenancePollInterval = time.Millisecond
)

func (s *Store) runCompaction() {
	for {
		if !s.needsCompaction(false) {
			s.compactionSignal.Wait(time.Time{})
		} else if s.compactIfNeeded(false) != nil {
			return
		}
	}
}

// waitForCompaction makes a commit do the compaction's work while that is far behind, which bounds disk use at any commit rate.
func (s *Store) waitForCompaction() error {
	for {
		switch {
		case s.needsCompaction(true):
			if err := s.compactIfNeeded(true); err != nil {
				return err
			}
		// During a slow directory sync the active segment keeps growing and truncated segments keep their space.
		case s.log.GetAllocatedBytes() > s.getCompactionThreshold(true)+openSegmentCount*s.log.GetSegmentSize() && s.log.IsMaintenancePending():
			s.scheduler.Sleep(maintenancePollInterval)
		default:
			return nil
		}
	}
}

func (s *Store) needsCompaction(isBeforeCommit bool) bool {
	return !s.IsErased() && s.log.GetClosedBytes() > s.getCompactionThreshold(isBeforeCommit)
}

func (s *Store) getCompactionThreshold(isBeforeCommit bool) int64 {
	liveBytes := s.GetLiveBytes()
	threshold := maxSpaceAmplification*liveBytes + s.log.GetSegmentSize()
	if isBeforeCommit {
		threshold += liveBytes/4 + 2*s.log.GetSegmentSize()
	}
	return threshold
}

// GetLiveBytes returns the size of the current values.
func (s *Store) GetLiveBytes() int64 { return s.liveBytes.Load() }

// GetPossibleGrowth returns the bytes that replacing the current values can add before a commit waits for the compaction.
func (s *Store) GetPossibleGrowth() int64 {
	return max(s.getCompactionThreshold(true)-s.log.GetClosedBytes(), 0)
}

func (s *Store) compactIfNeeded(isBeforeCommit bool) error {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	if !s.needsCompaction(isBeforeCommit) {
		return nil
	}
	err := s.compactOldestSegment()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && s.failure == nil {
		s.failure = fmt.Errorf("compact checkpoints: %w", err)
	}
	return s.failure
}

// compactOldestSegment drops deletions, since no older segment can hold their keys.
func (s *Store) compactOldestSegment() error {
	end, _ := s.log.GetOldestSegmentEnd()
	yielder := s.scheduler.NewYielder()
	err := s.log.ReplayOldestSegment(func(sequence wal.Sequence, record []byte) error {
		yielder.YieldIfDue()
		return s.rewriteLiveChanges(sequence, record)
	})
	if err != nil {
		return err
	}
	// This also covers concurrent commits: a value that one of them replaced was not rewritten.
	if err := s.log.WaitSynced(s.log.GetLastSequence()); err != nil {
		return err
	}
	s.log.TruncateBefore(end + 1)
	return nil
}

func (s *Store) rewriteLiveChanges(sequence wal.Sequence, record []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	live, err := decodeSelectedChanges(record, func(index int, key []byte) bool {
		current := s.locations[string(key)]
		return current.sequence == sequence && current.changeIndex == index
	})
	if len(live) > 0 {
		s.appendRecord(live)
	}
	return err
}
