package checkpoint

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/wal"
)

// maxSpaceAmplification is the ratio of closed segments to live data at which compaction starts.
// At 2, compaction rewrites at most one byte per committed byte on average.
const maxSpaceAmplification = 2

func (s *Store) runCompaction() {
	for {
		s.mutex.Lock()
		threshold := maxSpaceAmplification*s.liveBytes + s.log.GetSegmentSize()
		s.mutex.Unlock()
		if s.log.GetClosedBytes() <= threshold {
			s.compactionSignal.Wait(time.Time{})
		} else if err := s.compactOldestSegment(); err != nil {
			s.mutex.Lock()
			s.failure = fmt.Errorf("compact checkpoints: %w", err)
			s.mutex.Unlock()
			return
		}
	}
}

// compactOldestSegment drops deletions, since no older segment can hold their keys.
func (s *Store) compactOldestSegment() error {
	end, _ := s.log.GetOldestSegmentEnd()
	if err := s.log.ReplayOldestSegment(s.rewriteLiveChanges); err != nil {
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
	changes, err := decodeChanges(record)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	live := changes[:0]
	for index, change := range changes {
		if current := s.locations[change.Key]; current.sequence == sequence && current.changeIndex == index {
			live = append(live, change)
		}
	}
	if len(live) > 0 {
		s.updateLocations(s.log.Append(encodeChanges(live)), live)
	}
	return nil
}
