package checkpoint

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

// maxRewriteCount allows for rewrites that go to an erased segment, which stays active until its successor is prepared.
const maxRewriteCount = 3

// HasKey reports whether key has a value.
func (s *Store) HasKey(key string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, exists := s.locations[key]
	return exists
}

// ReplaceErasedSegments stores all values again and drops the erased segments, if there are any.
// commitOtherKeys must commit each key that Options.ShouldRetain rejects. If it omits one, nothing is dropped.
func (s *Store) ReplaceErasedSegments(commitOtherKeys func() error) error {
	for count := 0; s.IsErased(); count++ {
		if count == maxRewriteCount {
			return errors.New("a checkpoint segment is still erased after its values were stored again")
		}
		end := s.log.GetLastSequence()
		if err := commitOtherKeys(); err != nil {
			return err
		}
		if err := s.rewriteAndTruncate(end); err != nil {
			return err
		}
		for s.log.IsMaintenancePending() {
			s.scheduler.Sleep(maintenancePollInterval)
		}
	}
	return nil
}

// rewriteAndTruncate appends the retained values, and drops the segments up to end unless they hold a current value.
func (s *Store) rewriteAndTruncate(end wal.Sequence) error {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	s.mutex.Lock()
	var changes []Change
	for _, key := range slices.Sorted(maps.Keys(s.retainedValues)) {
		changes = append(changes, Change{Key: key, Value: s.retainedValues[key]})
	}
	sequence, omittedCount := s.appendRecord(changes), 0
	for _, current := range s.locations {
		if current.sequence <= end {
			omittedCount++
		}
	}
	s.mutex.Unlock()
	if omittedCount > 0 {
		return fmt.Errorf("%d checkpoint values were not stored again", omittedCount)
	}
	if err := s.log.WaitSynced(sequence); err != nil {
		return err
	}
	s.log.TruncateBefore(end + 1)
	return nil
}
