package wal

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/bytepool"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// writer is the state of the task that writes and syncs groups.
type writer struct {
	log                        *Log
	active                     *segment
	file                       vfs.File
	offset                     int64
	group, compressed, sectors []byte
}

// writeGroups returns only when the log has failed.
func (w *writer) writeGroups(active *segment) error {
	if err := w.activateSegment(active); err != nil {
		return err
	}
	defer func() { w.file.Close() }()
	l := w.log
	for {
		l.writerSignal.Wait(time.Time{})
		startTime := l.options.Scheduler.Now()
		l.mutex.Lock()
		if l.failure != nil {
			l.mutex.Unlock()
			return nil
		}
		last := l.lastSequence
		hasRecords := last > l.GetSyncedSequence()
		if hasRecords {
			w.group, l.group, l.syncStartTime = l.group, w.group[:groupHeaderSize], startTime
		}
		l.mutex.Unlock()
		if hasRecords {
			if err := w.syncGroup(); err != nil {
				return err
			}
			l.syncSeconds.Add(max(l.options.Scheduler.Now().Sub(startTime).Seconds(), 0))
			if l.options.BeforePublish != nil {
				if err := l.options.BeforePublish(last); err != nil {
					return err
				}
			}
			w.publishGroup(last)
		}
		if err := w.rotateIfFull(); err != nil {
			return err
		}
	}
}

func (w *writer) syncGroup() error {
	setGroupHeader(w.group, w.log.GetSyncedSequence()+1)
	stored, isCompressed := compressGroup(w.compressed, w.group)
	if w.compressed = stored; !isCompressed {
		stored = w.group
	}
	w.sectors = appendSectors(w.sectors[:0], stored, w.active.number, w.offset)
	end := w.offset + int64(len(w.sectors))
	if growth := end - w.active.fileSize; growth > 0 {
		w.active.fileSize = end
		w.log.allocatedBytes.Add(growth)
	}
	if _, err := w.file.WriteAt(w.sectors, w.offset); err != nil {
		return err
	}
	w.offset = end
	return w.file.Sync()
}

func (w *writer) publishGroup(last Sequence) {
	l := w.log
	l.mutex.Lock()
	l.syncedSequence.Store(uint64(last))
	l.unsyncedBytes.Add(int64(groupHeaderSize - len(w.group)))
	l.maxSyncLatency = max(l.maxSyncLatency, l.options.Scheduler.Now().Sub(l.syncStartTime))
	l.syncStartTime = time.Time{}
	l.wakeWaiters()
	l.mutex.Unlock()
	if l.options.OnSynced != nil {
		l.options.OnSynced(last)
	}
	l.syncCount.Inc()
	l.writtenBytes.Add(float64(len(w.sectors)))
	w.group, w.compressed, w.sectors = append(bytepool.Reset(w.group), make([]byte, groupHeaderSize)...), bytepool.Reset(w.compressed), bytepool.Reset(w.sectors)
}

// rotateIfFull never waits for a directory sync: until the next segment is prepared, the active one keeps growing.
func (w *writer) rotateIfFull() error {
	if w.offset < w.log.GetSegmentSize() {
		return nil
	}
	l := w.log
	l.mutex.Lock()
	next := l.prepared
	if next != nil {
		w.active.nextSequence = l.GetSyncedSequence() + 1
		l.closed, l.prepared = append(l.closed, w.active), nil
	}
	l.mutex.Unlock()
	if next == nil {
		return nil
	}
	l.maintenanceSignal.Notify()
	if err := w.file.Close(); err != nil {
		return err
	}
	return w.activateSegment(next)
}

func (w *writer) activateSegment(s *segment) error {
	file, err := w.log.options.FS.Open(w.log.directory.getSegmentPath(s.number))
	if err != nil {
		return err
	}
	s.firstSequence = w.log.GetSyncedSequence() + 1
	w.active, w.file, w.offset = s, file, 0
	return nil
}
