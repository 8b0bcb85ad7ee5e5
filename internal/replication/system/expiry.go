package system

import (
	"math"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
)

// findCutoff returns the time since which running voters have measured duration at date. Both are in Unix nanoseconds.
// A date that all nodes share may be wrong, so every deletion by age uses this, on the system leader's state.
func (s *State) findCutoff(duration time.Duration, date int64) int64 {
	timeline := s.Retention.Timeline
	date = min(date, timeline.Time)
	return date - int64(duration) - int64(timeline.GetDelay(expiry.Duration(duration), time.Unix(0, date)))
}

// FindFeedCutoff returns the upload time before which changes are older than feed_retention at date.
func (s *State) FindFeedCutoff(date int64) int64 {
	return s.findCutoff(s.Settings.GetFeedRetention(), date)
}

// HasSnapshotExpired reports whether the snapshot has outlived its TTL at date.
func (s *State) HasSnapshotExpired(snapshot snapshotmeta.Descriptor, date int64) bool {
	lifetime := snapshot.GetLifetime()
	return snapshot.ExpireTime-int64(lifetime) < s.findCutoff(lifetime, date)
}

// GetPinnedTime returns the time up to which the original of this cluster may have stored what it still needs.
func (s *State) GetPinnedTime() int64 {
	switch {
	case s.PinnedEpoch == 0:
		return math.MinInt64
	case s.PinnedTime == 0:
		return math.MaxInt64
	}
	return s.PinnedTime
}

// IsSnapshotPinned reports whether the original of this cluster may need the snapshot. A backup would take another.
func (s *State) IsSnapshotPinned(snapshot snapshotmeta.Descriptor) bool {
	return snapshot.CreateTime <= s.GetPinnedTime() && snapshot.GCEpoch <= s.PinnedEpoch && !snapshot.IsTemporary
}
