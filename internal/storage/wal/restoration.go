package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// fileCheckInterval bounds the time for which a deletion by another process, such as a log cleaner, goes unnoticed.
const fileCheckInterval = 2 * time.Second

func (l *Log) monitorFiles() {
	for {
		sched.SleepUntilTick(l.options.Scheduler, fileCheckInterval)
		if l.RestoreFiles() != nil {
			return
		}
	}
}

// RestoreFiles writes the files again that another process has deleted, renamed or replaced, and returns the log's failure.
// The log calls it periodically.
func (l *Log) RestoreFiles() error {
	// This check delays no other task, so it can race with maintenance. restoreMissingFiles repeats it.
	names, err := l.options.FS.ListDirectory(l.options.Directory)
	if err == nil && !slices.ContainsFunc(names, isBoundsName) || slices.ContainsFunc(l.listSegments(), l.isFileMissing) {
		l.recordFailure(l.restoreMissingFiles())
	}
	if l.lacksLinks() {
		l.recordFailure(l.restoreLinks())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure
}

// HasErasedSegment reports whether another process has emptied, truncated or overwritten a segment inside the bounds.
// Recovery then fails, so the log's user must store those records elsewhere and truncate them.
func (l *Log) HasErasedSegment() bool { return l.erasedCount.Load() > 0 }

func isBoundsName(name string) bool { return strings.HasPrefix(name, boundsNamePrefix) }

// listSegments returns the segments inside the bounds.
func (l *Log) listSegments() []*segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	segments := slices.Concat(l.truncated, l.closed, []*segment{l.active, l.prepared})
	return slices.DeleteFunc(segments, func(s *segment) bool { return s == nil })
}

// isFileMissing reports whether the name of s provably does not lead to its content. A failed read proves nothing.
func (l *Log) isFileMissing(s *segment) bool {
	if s.isErased.Load() {
		return false
	}
	name := l.directory.getSegmentPath(s.number)
	if l.isDetached(s, name) {
		return true
	}
	file, err := l.options.FS.Open(name)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	return s.lacksGroups(file)
}

// isDetached reports whether name is absent or belongs to another file than that of s, even if that is a copy.
func (l *Log) isDetached(s *segment, name string) bool {
	status, err := l.options.FS.GetFileStatus(name)
	return errors.Is(err, fs.ErrNotExist) || err == nil && status.InodeNumber != s.inodeNumber.Load()
}

func (s *segment) isTruncated(file vfs.File) bool {
	syncedBytes := s.syncedBytes.Load()
	size, err := file.GetSize()
	return err == nil && size < syncedBytes
}

// lacksGroups also reads the first sector, since a write can overlap a truncation and give the file its old size again.
func (s *segment) lacksGroups(file vfs.File) bool {
	if s.syncedBytes.Load() == 0 {
		return false
	}
	parser := &segmentParser{data: make([]byte, vfs.SectorSize), number: s.number}
	_, err := file.ReadAt(parser.data, 0)
	state, _, _ := parser.parseSector(0)
	return err == nil && state != sectorWritten || s.isTruncated(file)
}

// markErased requires fileMutex.
func (l *Log) markErased(s *segment) {
	if !s.isErased.Swap(true) {
		l.logChangedFile(s)
		l.erasedCount.Add(1)
		l.writerSignal.Notify()
	}
}

func (l *Log) logChangedFile(s *segment) {
	l.options.Logger.Error("another process deleted or emptied a file that holds data; keep log cleaners away "+
		"from the data directory", "file", l.directory.getSegmentPath(s.number), "is_restorable", !s.isErased.Load())
}

// lacksLinks reports whether another process has deleted or replaced a link. It can race with maintenance.
func (l *Log) lacksLinks() bool {
	if l.directory.isLinkUnsupported.Load() {
		return false
	}
	names, err := l.directory.listLinkedBounds()
	return err == nil && len(names) == 0 || slices.ContainsFunc(l.listSegments(), l.isLinkMissing)
}

// isLinkMissing is false while the name is missing too, since restoreMissingFiles then restores both.
func (l *Log) isLinkMissing(s *segment) bool {
	return l.isDetached(s, l.directory.getLinkPath(s.number)) && !l.isDetached(s, l.directory.getSegmentPath(s.number))
}

func (l *Log) restoreLinks() error {
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	if err := l.directory.restoreBounds(); err != nil {
		return err
	}
	// The bounds come first: without them, a start would take the linked segments for the whole log.
	if err := errors.Join(l.directory.ensureLinkDirectory(), l.directory.linkBounds()); err != nil {
		return err
	}
	for _, s := range l.listSegments() {
		if l.isLinkMissing(s) {
			if err := l.directory.linkSegments(s.number, s.number); err != nil {
				return err
			}
		}
	}
	return nil
}

// restoreMissingFiles blocks the writer, since no record is durable while an earlier segment is missing.
func (l *Log) restoreMissingFiles() error {
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if err := l.directory.restoreBounds(); err != nil {
		return err
	}
	for _, s := range l.listSegments() {
		if !l.isFileMissing(s) {
			continue
		}
		if s.lacksGroups(s.file) {
			l.markErased(s)
			continue
		}
		l.logChangedFile(s)
		if err := l.directory.retryAfterDeletion(func() error { return l.directory.copySegment(s) }); err != nil {
			return err
		}
	}
	return nil
}

// copySegment gives the name of s to a copy of its open file.
func (d *directory) copySegment(s *segment) error {
	name, parser := d.getSegmentPath(s.number), &segmentParser{}
	if err := parser.loadFile(s.file, s.number, false); err != nil {
		return err
	}
	if err := vfs.ReplaceFile(d.fs, name, parser.data); err != nil {
		return err
	}
	file, err := d.fs.Open(name)
	if err != nil {
		return err
	}
	file, s.file = s.file, file
	return errors.Join(file.Close(), s.recordInode(), d.linkSegments(s.number, s.number))
}

// retryAfterDeletion repeats an operation that failed for lack of the directory or the bounds file.
func (d *directory) retryAfterDeletion(operation func() error) error {
	if err := operation(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.restoreBounds(); err != nil {
		return err
	}
	return operation()
}

// restoreBounds creates the directory and the bounds file if they are missing. It refuses a data directory that was
// moved, unmounted or exchanged, where it would make a second copy of this log or overwrite another.
func (d *directory) restoreBounds() error {
	names, err := d.fs.ListDirectory(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		if rootNames, _ := d.fs.ListDirectory("."); len(rootNames) > 0 {
			err = d.fs.CreateDirectory(d.path)
		}
	}
	if err != nil || slices.Contains(names, d.bounds.formatName()) {
		return err
	}
	if index := slices.IndexFunc(names, isBoundsName); index >= 0 {
		return fmt.Errorf("the directory was replaced: it has the file %s, expected %s", names[index], d.bounds.formatName())
	}
	if err := d.createBounds(d.bounds); err != nil {
		return err
	}
	return d.fs.SyncDirectory(d.path)
}
