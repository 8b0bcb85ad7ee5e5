package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	pageSize = 4096
	// reclaimDelay lets the releases of one eviction round accumulate, so that a file is removed once instead of punched per table.
	reclaimDelay      = 50 * time.Millisecond
	reclaimRetryDelay = 5 * time.Second
	// A disk that is mounted with "discard" can serve no sync while it frees space (journal/steady-state-tail.md). After freeing
	// minPacedBytes of a file, the task pauses pauseFactor times as long, for at most maxPause, and maxTotalPause in one pass.
	minPacedBytes = 1 << 20
	pauseFactor   = 7
	maxPause      = 50 * time.Millisecond
	maxTotalPause = time.Second
	// Each call to the disk gives up its processor, and on a saturated node then waits for another. So a pass that has
	// lasted maxSerialDuration, or is urgent, frees its other files on lateConcurrency tasks, without pauses.
	maxSerialDuration = time.Second
	lateConcurrency   = 32
)

type extent struct{ start, end int64 }

func roundUpToPage(size int64) int64 { return (size + pageSize - 1) &^ (pageSize - 1) }

// SetUrgentBytes makes the reclaim task hurry while GetReleasedBytes exceeds byteCount, unless that is zero.
func (s *Store) SetUrgentBytes(byteCount int64) { s.urgentBytes.Store(byteCount) }

// enqueueFile passes file to the reclaim task. The caller holds s.mutex.
func (s *Store) enqueueFile(file *hotFile) {
	file.isDirty = true
	s.dirtyFiles = append(s.dirtyFiles, file)
	s.reclaimSignal.Notify()
}

func (s *Store) runReclaimLoop() {
	for {
		var deadline time.Time
		if s.GetDeferredBytes() > 0 {
			deadline = s.options.Scheduler.Now().Add(deferralCheckInterval)
		}
		s.reclaimSignal.Wait(deadline)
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
	files := s.takeDueFiles()
	scheduler, errs := s.options.Scheduler, make([]error, len(files))
	serialCount := 0
	for passStartTime := scheduler.Now(); serialCount < len(files) && scheduler.Now().Sub(passStartTime).Abs() < maxSerialDuration; serialCount++ {
		if urgentBytes := s.urgentBytes.Load(); urgentBytes > 0 && s.GetReleasedBytes() > urgentBytes {
			break
		}
		file := files[serialCount]
		startTime, startBytes := scheduler.Now(), file.allocatedBytes
		errs[serialCount] = s.reclaimOrEnqueueFile(file)
		pause := min(pauseFactor*scheduler.Now().Sub(startTime), maxPause, pauseBudget)
		if pause > 0 && startBytes-file.allocatedBytes >= minPacedBytes {
			pauseBudget -= pause
			scheduler.Sleep(pause)
		}
	}
	if serialCount < len(files) {
		_ = sched.RunParallel(scheduler, len(files)-serialCount, lateConcurrency, func(index int) error {
			errs[serialCount+index] = s.reclaimOrEnqueueFile(files[serialCount+index])
			return nil
		})
	}
	err := cmp.Or(errs...)
	if err != nil {
		s.options.Logger.Warn("cannot free the disk space of dead hot tables", "error", err)
	}
	return err == nil
}

func (s *Store) reclaimOrEnqueueFile(file *hotFile) error {
	err := s.reclaimFile(file)
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !file.isDirty {
			s.enqueueFile(file)
		}
	}
	return err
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
