package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// Freeing and allocating disk space delays the WAL's syncs (journal/table-extents.md). So while large flushes go on,
// the reclaim task leaves dead extents allocated, and flushes overwrite them. A file in that state is a spare file.
// Its dead extents are the gaps between its live tables, so nothing about them is stored.
//
// A table is released only after the last durable checkpoint that names it is superseded. Whatever may be punched may
// therefore be overwritten. But a TablePosition identifies a table only while that is held.

const (
	// These sizes are multiples of Options.BlockSize, so that a simulation with small blocks reaches them.
	// A flush or a file's dead tables are large from largeBlockCount on.
	largeBlockCount = 64
	// A flush adds to a file until its live tables take maxSharedFileBlockCount. Damage to a larger file would affect
	// more ranges, and its list of tables would be slow to update.
	maxSharedFileBlockCount = 8192

	// A flush of more than maxReusingFlushBytes gets a new file, since extentOutput holds a whole table in memory.
	maxReusingFlushBytes = 32 << 20
	// Nothing is kept once the last large flush is maxFlushPause old.
	maxFlushPause = 5 * time.Second
	// maxDeferral bounds the time for which a dead extent keeps its content. Each spare file is swept twice in that
	// time, and a sweep frees the extents that no flush has overwritten since the last one.
	maxDeferral   = 30 * time.Second
	maxSweepDelay = time.Second
	sweepInterval = maxDeferral/2 - maxSweepDelay
	// deferralCheckInterval bounds the time for which the dead extents exceed a limit that has fallen.
	deferralCheckInterval = 200 * time.Millisecond
)

// flushStatistics describes the last large flush.
type flushStatistics struct {
	endTime time.Time
	// sizeRatio is the size of its tables over the data bytes of its memtables.
	sizeRatio float64
}

// SetSpareLimit lets as many of GetReleasedBytes stay on the disk as getLimit returns.
func (s *Store) SetSpareLimit(getLimit func() int64) { s.getSpareLimit.Store(&getLimit) }

// GetDeferredBytes returns the part of GetReleasedBytes that the limit let stay at its last check.
func (s *Store) GetDeferredBytes() int64 { return s.deferredBytes.Load() }

func (s *Store) getBlockBytes(blockCount int64) int64 { return blockCount * int64(s.options.BlockSize) }

func (s *Store) recordFlush(dataBytes, tableBytes int64) {
	if dataBytes > 0 && tableBytes >= s.getBlockBytes(largeBlockCount) {
		s.lastFlush.Store(&flushStatistics{s.options.Scheduler.Now(), float64(tableBytes) / float64(dataBytes)})
	}
}

// measureSpareLimit returns zero unless large flushes go on.
func (s *Store) measureSpareLimit() int64 {
	getLimit, flush := s.getSpareLimit.Load(), s.lastFlush.Load()
	if getLimit == nil || flush == nil || s.options.Scheduler.Now().Sub(flush.endTime).Abs() >= maxFlushPause {
		return 0
	}
	return (*getLimit)()
}

func (s *Store) hasSpareFiles() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.spareFiles) > 0
}

// isReusable requires s.mutex. A file that is absent from s.files has failed to be removed.
func (s *Store) isReusable(file *hotFile) bool {
	return s.files[file.id] == file && !file.id.IsOverflow() && !file.isDamaged() && !file.isExcludedFromReuse
}

// addSpareFile also makes the count of its released bytes exact. It requires s.mutex, and a file that no other task owns.
func (s *Store) addSpareFile(file *hotFile) {
	if !file.isSpare {
		file.isSpare, file.sweepTime = true, s.options.Scheduler.Now()
		s.spareFiles = append(s.spareFiles, file)
	}
	if len(file.tables) == 0 {
		s.setReleasedBytes(file, file.allocatedBytes)
	} else {
		s.setReleasedBytes(file, sumExtents(file.listDeadExtents()))
	}
}

// offerFile lets further flushes add to a file that its writer is about to close.
func (s *Store) offerFile(file *hotFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addSpareFile(file)
}

// takeDueFiles makes the caller the owner of the files that have extents to free now. It requires reclaimMutex.
func (s *Store) takeDueFiles() (tasks []reclaimTask) {
	limit, now := s.measureSpareLimit(), s.options.Scheduler.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	takeFile := func(file *hotFile, isSweep bool) {
		file.isBeingReclaimed, file.isDirty, file.isSpare = true, true, isSweep
		tasks = append(tasks, reclaimTask{file, isSweep})
	}
	for _, file := range s.dirtyFiles {
		isWorthKeeping := file.isSpare || file.releasedBytes >= s.getBlockBytes(largeBlockCount)
		if limit > 0 && isWorthKeeping && s.isReusable(file) {
			file.isDirty = false
			s.addSpareFile(file)
		} else {
			takeFile(file, false)
		}
	}
	s.dirtyFiles = nil

	// The files with the most dead bytes are the most useful, so they get the limit first.
	slices.SortFunc(s.spareFiles, func(a, b *hotFile) int { return compareSpareFiles(b, a) })
	var keptBytes int64
	for _, file := range s.spareFiles {
		switch {
		case !file.isSpare:
			continue
		case file.isBeingWritten:
		case limit == 0, !s.isReusable(file), keptBytes+file.releasedBytes > limit, s.isFull(file):
			takeFile(file, false)
			continue
		case now.Sub(file.sweepTime).Abs() >= sweepInterval:
			file.sweepTime = now
			takeFile(file, true)
		}
		keptBytes += file.releasedBytes
	}
	s.spareFiles = slices.DeleteFunc(s.spareFiles, func(file *hotFile) bool { return !file.isSpare })
	s.deferredBytes.Store(keptBytes)
	return tasks
}

// isFull reports whether a spare file has nothing to free, and no room to grow.
func (s *Store) isFull(file *hotFile) bool {
	return file.releasedBytes == 0 && file.allocatedBytes >= s.getBlockBytes(maxSharedFileBlockCount)/2
}

// compareSpareFiles orders files by their use to a flush.
func compareSpareFiles(a, b *hotFile) int {
	return cmp.Or(cmp.Compare(a.releasedBytes, b.releasedBytes), cmp.Compare(b.id, a.id))
}

// canTakeFlush reports whether tables of tableBytes may go into a spare file. It requires s.mutex.
func (s *Store) canTakeFlush(file *hotFile, tableBytes int64, bypassesCache bool, now time.Time) bool {
	switch {
	case file.isBeingWritten, file.isBeingReclaimed, !s.isReusable(file):
		return false
	case now.Sub(file.sweepTime).Abs() >= sweepInterval+maxSweepDelay:
		return false
	// A direct write drops its cached neighbours. The tables of followers also die long before those of leaders.
	case file.bypassesCache != bypassesCache && len(file.tables) > 0:
		return false
	}
	liveBytes := file.allocatedBytes - file.releasedBytes
	return tableBytes <= file.releasedBytes || liveBytes+tableBytes <= s.getBlockBytes(maxSharedFileBlockCount)
}

// takeSpareFile makes the caller the writer of the best file for tables of tableBytes. It returns nil if none fits.
func (s *Store) takeSpareFile(tableBytes int64, bypassesCache bool) (best *hotFile) {
	now := s.options.Scheduler.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.spareFiles {
		if !s.canTakeFlush(file, tableBytes, bypassesCache, now) {
			continue
		}
		if best == nil || compareSpareFiles(file, best) > 0 {
			best = file
		}
	}
	if best != nil {
		s.dirtyFiles = slices.DeleteFunc(s.dirtyFiles, func(file *hotFile) bool { return file == best })
		best.isBeingWritten, best.isDirty, best.bypassesCache = true, true, bypassesCache
	}
	return best
}

// openSpareFile returns nil if no file fits, or on any failure.
func (s *Store) openSpareFile(tableBytes int64, bypassesCache bool) (*hotFile, vfs.File) {
	file := s.takeSpareFile(tableBytes, bypassesCache)
	if file == nil {
		return nil, nil
	}
	handle, err := s.options.FS.Open(file.name)
	if err != nil {
		s.closeFile(file, false)
		return nil, nil
	}
	status, err := handle.GetStatus()
	if err != nil || !file.isOriginal(status) || status.Size != file.size {
		_ = handle.Close() // nothing was written
		s.closeFile(file, false)
		return nil, nil
	}
	return file, handle
}

// excludeFromReuse keeps further writers from file. It reports whether the file has none now.
func (s *Store) excludeFromReuse(file *hotFile) (isClosed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file.isExcludedFromReuse = true
	return !file.isBeingWritten
}
