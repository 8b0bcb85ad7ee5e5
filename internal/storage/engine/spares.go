package engine

import (
	"errors"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// On a disk that is mounted with "discard", freeing space delays the WAL's syncs (journal/table-file-reuse.md). So while
// large flushes go on, the reclaim task defers the files with many dead bytes. A deferred file without a live table is
// a spare, which a flush may overwrite. It keeps its names, which OpenStore frees as unreferenced.

const (
	// A flush or a file's dead tables are large from largeBlockCount times Options.BlockSize on.
	largeBlockCount = 64
	// maxDeferral exceeds the time between two evictions on a busy node. The last tables of a file often die in the second.
	maxDeferral = 30 * time.Second
	// Nothing is deferred once the last large flush is maxFlushPause old.
	maxFlushPause = 5 * time.Second
	// deferralCheckInterval bounds the time for which the deferred files exceed a limit that has fallen.
	deferralCheckInterval = 200 * time.Millisecond
)

type deferredFile struct {
	*hotFile
	startTime time.Time
}

// flushStatistics describes the last large flush.
type flushStatistics struct {
	endTime time.Time
	// sizeRatio is the size of its file over the data bytes of its memtables.
	sizeRatio float64
}

// SetSpareLimit lets as many of GetReleasedBytes stay on the disk as getLimit returns.
func (s *Store) SetSpareLimit(getLimit func() int64) { s.getSpareLimit.Store(&getLimit) }

// GetDeferredBytes returns the part of GetReleasedBytes that the limit let stay at its last check.
func (s *Store) GetDeferredBytes() int64 { return s.deferredBytes.Load() }

// IsWorthReusing reports whether a file for memtables of dataBytes would probably become a spare.
func (s *Store) IsWorthReusing(dataBytes int64) bool { return s.isLarge(s.estimateFileSize(dataBytes)) }

// estimateFileSize returns zero before the first large flush.
func (s *Store) estimateFileSize(dataBytes int64) int64 {
	if flush := s.lastFlush.Load(); flush != nil {
		return int64(float64(dataBytes) * flush.sizeRatio)
	}
	return 0
}

func (s *Store) isLarge(byteCount int64) bool {
	return byteCount >= int64(largeBlockCount*s.options.BlockSize)
}

func (s *Store) recordFlush(dataBytes, fileBytes int64) {
	if dataBytes > 0 && s.isLarge(fileBytes) {
		s.lastFlush.Store(&flushStatistics{s.options.Scheduler.Now(), float64(fileBytes) / float64(dataBytes)})
	}
}

// takeDueFiles returns the dirty and deferred files whose dead tables must be freed now. It requires reclaimMutex.
func (s *Store) takeDueFiles() []*hotFile {
	var limit int64
	getLimit, flush, now := s.getSpareLimit.Load(), s.lastFlush.Load(), s.options.Scheduler.Now()
	if getLimit != nil && flush != nil && now.Sub(flush.endTime).Abs() < maxFlushPause {
		limit = (*getLimit)()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := slices.DeleteFunc(s.dirtyFiles, func(file *hotFile) bool { return s.deferFile(file, now) })
	s.dirtyFiles = nil
	var deferredBytes int64
	for _, file := range s.deferredFiles {
		deferredBytes += file.releasedBytes
	}
	for len(s.deferredFiles) > 0 && (deferredBytes > limit || now.Sub(s.deferredFiles[0].startTime).Abs() > maxDeferral) {
		oldest := s.deferredFiles[0].hotFile
		oldest.isDeferred, oldest.isDirty, deferredBytes = false, true, deferredBytes-oldest.releasedBytes
		files, s.deferredFiles = append(files, oldest), s.deferredFiles[1:]
	}
	s.deferredBytes.Store(deferredBytes)
	return files
}

// deferFile reports whether a dirty file is deferred. It requires s.mutex.
func (s *Store) deferFile(file *hotFile, now time.Time) bool {
	if !file.isDeferred {
		// A file that is absent from s.files has failed to be removed or reused.
		if !s.isLarge(file.releasedBytes) || s.files[file.id] != file || file.isDamaged {
			return false
		}
		file.isDeferred, s.deferredFiles = true, append(s.deferredFiles, deferredFile{file, now})
	}
	if file.isDirty = false; len(file.tables) == 0 {
		delete(s.files, file.id)
		s.setReleasedBytes(file, file.allocatedBytes)
	}
	return true
}

// takeSpare returns the spare that best fits memtables of dataBytes, or nil if each has twice their size.
func (s *Store) takeSpare(dataBytes int64) *hotFile {
	expectedBytes := s.estimateFileSize(dataBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bestIndex, bestDistance := -1, expectedBytes
	for i, file := range s.deferredFiles {
		// Without reclaimMutex, only a spare's size is stable.
		if s.files[file.id] != nil {
			continue
		}
		if distance := max(file.size-expectedBytes, expectedBytes-file.size); distance < bestDistance {
			bestIndex, bestDistance = i, distance
		}
	}
	if bestIndex < 0 {
		return nil
	}
	spare := s.deferredFiles[bestIndex].hotFile
	spare.isDeferred, s.deferredFiles = false, slices.Delete(s.deferredFiles, bestIndex, bestIndex+1)
	return spare
}

// openSpare gives a spare the name of file, and its disk space. It returns nil if there is none or on any failure.
func (s *Store) openSpare(file *hotFile, dataBytes int64) (handle vfs.File, size int64) {
	spare := s.takeSpare(dataBytes)
	if spare == nil {
		return nil, 0
	}
	handle, err := s.renameSpare(spare, file.name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.enqueueFile(spare)
		return nil, 0
	}
	// The holes count as allocated, since the writer fills them.
	s.setAllocatedBytes(file, roundUpToPage(spare.size))
	s.releasedBytes.Add(file.allocatedBytes)
	s.setReleasedBytes(spare, 0)
	s.setAllocatedBytes(spare, 0)
	return handle, spare.size
}

var errSpareChanged = errors.New("another process replaced or truncated the spare file")

func (s *Store) renameSpare(spare *hotFile, newName string) (vfs.File, error) {
	s.openFiles.removeFile(spare.id)
	handle, err := s.options.FS.Open(spare.name)
	if err != nil {
		return nil, err
	}
	status, err := handle.GetStatus()
	if err == nil && (!spare.isOriginal(status) || status.Size != spare.size) {
		err = errSpareChanged
	}
	if err == nil {
		err = s.removeLink(spare)
	}
	if err == nil {
		err = s.options.FS.Rename(spare.name, newName)
	}
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return handle, nil
}
