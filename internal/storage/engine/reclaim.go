package engine

import (
	"errors"
	"slices"
	"time"
)

const (
	pageSize = 4096
	// reclaimDelay lets the releases of one eviction round accumulate, so that a file is removed once instead of punched per table.
	reclaimDelay      = 50 * time.Millisecond
	reclaimRetryDelay = 5 * time.Second
	// A disk that is mounted with "discard" can serve no sync while it frees space (journal/steady-state-tail.md). After freeing
	// minPacedBytes of a file, the task pauses pauseFactor times as long, for at most maxTotalPause in one pass.
	minPacedBytes = 1 << 20
	pauseFactor   = 7
	maxTotalPause = time.Second
)

type extent struct{ start, end int64 }

func roundUpToPage(size int64) int64 { return (size + pageSize - 1) &^ (pageSize - 1) }

// enqueueFile passes file to the reclaim task. The caller holds s.mutex.
func (s *Store) enqueueFile(file *hotFile) {
	file.isDirty = true
	s.dirtyFiles = append(s.dirtyFiles, file)
	s.reclaimSignal.Notify()
}

func (s *Store) runReclaimLoop() {
	for {
		s.reclaimSignal.Wait(time.Time{})
		s.options.Scheduler.Sleep(reclaimDelay)
		if !s.reclaimDirtyFiles(maxTotalPause) {
			s.options.Scheduler.Sleep(reclaimRetryDelay)
		}
	}
}

// reclaimDirtyFiles frees dead extents, and reports whether it freed all. A file that fails stays queued.
// Nothing is synced: whatever a crash restores, OpenStore frees again.
func (s *Store) reclaimDirtyFiles(pauseBudget time.Duration) bool {
	s.reclaimMutex.Lock()
	defer s.reclaimMutex.Unlock()
	s.mutex.Lock()
	files := s.dirtyFiles
	s.dirtyFiles = nil
	s.mutex.Unlock()
	var lastError error
	for _, file := range files {
		startTime, startBytes := s.options.Scheduler.Now(), file.allocatedBytes
		if err := s.reclaimFile(file); err != nil {
			lastError = err
			s.mutex.Lock()
			if !file.isDirty {
				s.enqueueFile(file)
			}
			s.mutex.Unlock()
		}
		pause := min(pauseFactor*s.options.Scheduler.Now().Sub(startTime), pauseBudget)
		if pause > 0 && startBytes-file.allocatedBytes >= minPacedBytes {
			pauseBudget -= pause
			s.options.Scheduler.Sleep(pause)
		}
	}
	if lastError != nil {
		s.options.Logger.Warn("cannot free the disk space of dead hot tables", "error", lastError)
	}
	return lastError == nil
}

func (s *Store) reclaimFile(file *hotFile) error {
	s.mutex.Lock()
	defer s.releasedBytes.Add(-file.releasedBytes)
	file.isDirty, file.releasedBytes = false, 0
	isDead, isDamaged, gaps := len(file.tables) == 0, file.isDamaged, file.listGaps()
	if isDead {
		delete(s.files, file.id)
	}
	s.mutex.Unlock()
	if file.id.IsOverflow() || isDamaged && !isDead {
		return nil
	}
	if !isDead {
		return s.punchHoles(file, gaps)
	}
	s.openFiles.removeFile(file.id)
	if err := errors.Join(s.removeLink(file), ignoreAbsence(s.options.FS.Remove(file.name))); err != nil {
		return err
	}
	s.setAllocatedBytes(file, 0)
	return nil
}

// listGaps returns the runs of whole pages that hold no live table. Tables are not aligned, so neighbours may share a page.
func (f *hotFile) listGaps() (gaps []extent) {
	var liveEnd int64
	appendGap := func(nextStart int64) {
		if gap := (extent{roundUpToPage(liveEnd), nextStart &^ (pageSize - 1)}); gap.start < gap.end {
			gaps = append(gaps, gap)
		}
	}
	for _, live := range f.tables {
		appendGap(live.offset)
		liveEnd = live.offset + live.info.Size
	}
	appendGap(f.size)
	return gaps
}

// punchHoles frees the gaps that are new or have grown since the last call.
func (s *Store) punchHoles(file *hotFile, gaps []extent) error {
	if slices.Equal(gaps, file.holes) {
		return nil
	}
	handle, err := s.openFiles.acquireFile(file)
	if err != nil {
		return err
	}
	defer handle.releaseReference()
	allocatedBytes, holes := roundUpToPage(file.size), file.holes
	for _, gap := range gaps {
		for len(holes) > 0 && holes[0].start < gap.start {
			holes = holes[1:]
		}
		if len(holes) == 0 || holes[0] != gap {
			if err := handle.PunchHole(gap.start, gap.end-gap.start); err != nil {
				return err
			}
		}
		allocatedBytes -= gap.end - gap.start
	}
	file.holes = gaps
	s.setAllocatedBytes(file, allocatedBytes)
	return nil
}
