package wal

import (
	"errors"
	"io/fs"
	"slices"
	"time"
)

// maintainSegments does all directory updates, off the writer's path. It returns only on a disk error.
func (l *Log) maintainSegments() error {
	for {
		if err := l.updateDirectory(); err != nil {
			return err
		}
		l.maintenanceSignal.Wait(time.Time{})
	}
}

func (l *Log) updateDirectory() error {
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	l.mutex.Lock()
	truncated, isPrepared := slices.Clone(l.truncated), l.prepared != nil
	l.mutex.Unlock()
	if err := l.dropSegments(truncated); err != nil {
		return err
	}
	l.mutex.Lock()
	l.truncated = l.truncated[len(truncated):]
	l.mutex.Unlock()
	if !isPrepared {
		prepared, err := l.addSegment()
		if err != nil {
			return err
		}
		l.mutex.Lock()
		l.prepared = prepared
		l.mutex.Unlock()
		l.writerSignal.Notify()
	}
	l.measureSpares()
	return nil
}

func (l *Log) measureSpares() {
	var byteCount int64
	for _, s := range l.spares[min(l.options.MaxSpareCount, len(l.spares)):] {
		byteCount += s.fileSize
	}
	l.spareBytes.Store(byteCount)
}

// IsMaintenancePending reports whether truncated segments are not freed yet, or the active segment has no successor and so cannot be closed.
// GetClosedBytes counts neither. It is false once the log has failed.
func (l *Log) IsMaintenancePending() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure == nil && (len(l.truncated) > 0 || l.prepared == nil)
}

func (l *Log) addSegment() (*segment, error) {
	var spare *segment
	if len(l.spares) > 0 {
		spare, l.spares = l.spares[0], l.spares[1:]
	}
	added, err := l.directory.addSegment(spare)
	if err == nil && spare != nil {
		l.allocatedBytes.Add(added.fileSize - spare.fileSize)
	}
	return added, err
}

func (l *Log) dropSegments(segments []*segment) error {
	if len(segments) > 0 {
		newest := segments[len(segments)-1]
		narrowed := bounds{first: newest.number + 1, last: l.directory.bounds.last, firstSequence: newest.nextSequence}
		if err := l.directory.setBounds(narrowed); err != nil {
			return err
		}
		if err := l.directory.unlinkSpares(); err != nil {
			return err
		}
	}
	if err := closeSegments(segments); err != nil {
		return err
	}
	for _, s := range segments {
		if s.isErased.Swap(false) {
			l.erasedCount.Add(-1)
		}
	}
	// The earlier spares are checked again, since the limits may have changed.
	segments, l.spares = append(l.spares, segments...), nil
	for _, s := range segments {
		if err := l.recycleSegment(s); err != nil {
			return err
		}
	}
	return nil
}

func closeSegments(segments []*segment) (err error) {
	for _, s := range segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// recycleSegment keeps the file of a segment outside the bounds as a spare, or removes it if it is too short to help or oversized.
func (l *Log) recycleSegment(s *segment) error {
	hasRoom := len(l.spares) < l.options.MaxSpareCount || l.GetAllocatedBytes() <= l.recyclingLimit.Load()
	if size := l.GetSegmentSize(); hasRoom && s.fileSize >= size/2 && s.fileSize <= size+size/2 {
		l.spares = append(l.spares, s)
		return nil
	}
	if err := l.options.FS.Remove(l.directory.getSegmentPath(s.number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.allocatedBytes.Add(-s.fileSize)
	return nil
}
