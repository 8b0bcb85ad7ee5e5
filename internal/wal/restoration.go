package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/vfs"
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

// RestoreFiles writes the files again that another process has deleted or renamed, and returns the log's failure.
// The log calls it periodically.
func (l *Log) RestoreFiles() error {
	// This check delays no other task, so it can race with maintenance. restoreMissingFiles repeats it.
	names, err := l.options.FS.ListDirectory(l.options.Directory)
	if err == nil && !slices.ContainsFunc(names, isBoundsName) || slices.ContainsFunc(l.listSegments(), l.isFileMissing) {
		l.recordFailure(l.restoreMissingFiles())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure
}

// HasErasedSegment reports whether another process has emptied a segment inside the bounds.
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
	file, err := l.options.FS.Open(l.directory.getSegmentPath(s.number))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	return s.lacksFirstSector(file)
}

// lacksFirstSector does not compare sizes, since the next write gives an emptied file its old size again.
func (s *segment) lacksFirstSector(file vfs.File) bool {
	if !s.hasGroups.Load() {
		return false
	}
	var header [sectorHeaderSize]byte
	_, err := file.ReadAt(header[:], 0)
	return (err == nil || errors.Is(err, io.EOF)) && header == [sectorHeaderSize]byte{}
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
		isErased := s.lacksFirstSector(s.file)
		l.options.Logger.Error("another process deleted or emptied a file that holds data; keep log cleaners away "+
			"from the data directory", "file", l.directory.getSegmentPath(s.number), "is_restorable", !isErased)
		if isErased {
			s.isErased.Store(true)
			l.erasedCount.Add(1)
			l.writerSignal.Notify()
		} else if err := l.directory.retryAfterDeletion(func() error { return l.directory.copySegment(s) }); err != nil {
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
	return errors.Join(file.Close(), d.linkSegments(s.number, s.number))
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
