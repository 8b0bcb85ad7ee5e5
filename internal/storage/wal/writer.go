package wal

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/batching"
	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/compression"
	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// fullGroupBytes is the size at which writing a group costs far more than syncing it.
const fullGroupBytes = 1 << 20

// writer is the state of the task that writes and syncs groups.
type writer struct {
	log               *Log
	active            *segment
	offset            int64
	group, compressed []byte
	// sectors is the last group, within the memory of blocks.
	sectors, blocks []byte
	// lastBlock holds the synced sectors from the last multiple of vfs.BlockSize up to offset.
	lastBlock [vfs.BlockSize]byte
	// recordedSequence is the log's retainedSequence as of the last trailer.
	recordedSequence Sequence
	backoff          compression.Backoff
	limiter          batching.Limiter
}

// writeGroups returns only when the log has failed.
func (w *writer) writeGroups() error {
	l := w.log
	for {
		l.writerSignal.Wait(time.Time{})
		parallelism.YieldIfSerial()
		startTime := l.options.Scheduler.Now()
		l.mutex.Lock()
		if l.failure != nil {
			l.mutex.Unlock()
			return nil
		}
		last, retained := l.lastSequence, l.retainedSequence
		needsGroup := last > l.GetSyncedSequence() || retained > w.recordedSequence
		if needsGroup {
			w.group, l.group, l.syncStartTime = l.group, w.group[:groupHeaderSize], startTime
		}
		l.mutex.Unlock()
		isFull := len(w.group) >= fullGroupBytes
		if needsGroup {
			if err := w.syncGroup(retained); err != nil {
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
		w.rotateIfFull()
		if needsGroup && !isFull {
			w.waitForNextGroup(startTime)
		}
	}
}

// waitForNextGroup lets records accumulate after the sync that began at startTime.
func (w *writer) waitForNextGroup(startTime time.Time) {
	options := &w.log.options
	if options.GetSyncInterval == nil {
		return
	}
	pause := w.limiter.RecordBatch(startTime, options.GetSyncInterval())
	// Abs bounds the sleep when the clock is set back.
	if pause -= options.Scheduler.Now().Sub(startTime).Abs(); pause > 0 {
		options.Scheduler.Sleep(pause)
	}
}

func (w *writer) syncGroup(retained Sequence) error {
	setGroupHeader(w.group, w.log.GetSyncedSequence()+1)
	stored := w.group
	if len(w.group) >= minCompressedBytes && w.backoff.ShouldCompress(len(w.group)) {
		var isCompressed bool
		if w.compressed, isCompressed = compressGroup(w.compressed, w.group); isCompressed {
			stored = w.compressed
		}
		w.backoff.RecordResult(len(w.group), len(stored))
	}
	blocks := w.fillBlocks(stored)
	if setTrailer(w.sectors, len(stored), retained) {
		w.recordedSequence = retained
	} else if retained > w.recordedSequence {
		w.log.writerSignal.Notify()
	}
	w.log.fileMutex.Lock()
	defer w.log.fileMutex.Unlock()
	offset := w.offset
	w.offset += int64(len(w.sectors))
	copy(w.lastBlock[:], blocks[len(blocks)-vfs.BlockSize:])
	return w.log.writeSynced(w.active, w.sectors, blocks, offset)
}

// fillBlocks sets w.sectors, and returns the aligned blocks that hold them, since a disk may have no smaller sectors.
// They repeat the synced sectors of the first block, as a buffered write would, and end in zeros.
func (w *writer) fillBlocks(group []byte) (blocks []byte) {
	start := int(w.offset % vfs.BlockSize)
	// The alignment, the repeated sectors and the zeros each take less than a block.
	w.blocks = bytepool.Grow(w.blocks[:0], getMaxSectorBytes(len(group))+3*vfs.BlockSize)
	blocks = append(vfs.AlignBuffer(w.blocks), w.lastBlock[:start]...)
	blocks = appendSectors(blocks, group, w.active.number, w.offset)
	end := len(blocks)
	blocks = blocks[:(end+vfs.BlockSize-1)/vfs.BlockSize*vfs.BlockSize]
	clear(blocks[end:])
	w.sectors = blocks[start:end]
	return blocks
}

func (w *writer) publishGroup(last Sequence) {
	l := w.log
	l.mutex.Lock()
	w.active.syncedBytes.Store(w.offset)
	l.syncedSequence.Store(uint64(last))
	l.unsyncedBytes.Add(int64(groupHeaderSize - len(w.group)))
	latency := l.options.Scheduler.Now().Sub(l.syncStartTime)
	l.maxSyncLatency, l.recentSyncLatency = max(l.maxSyncLatency, latency), max(l.recentSyncLatency*3/4, latency)
	l.syncStartTime = time.Time{}
	l.wakeWaiters()
	l.mutex.Unlock()
	if l.options.OnSynced != nil {
		l.options.OnSynced(last)
	}
	l.syncCount.Inc()
	l.writtenBytes.Add(float64(len(w.sectors)))
	w.group = append(bytepool.Reset(w.group), make([]byte, groupHeaderSize)...)
	w.compressed = bytepool.Reset(w.compressed)
	w.blocks, w.sectors = bytepool.Reset(w.blocks), nil
}

// rotateIfFull never waits for a directory sync: until the next segment is prepared, the active one keeps growing.
func (w *writer) rotateIfFull() {
	if w.offset < w.log.GetSegmentSize() && !w.active.isErased.Load() {
		return
	}
	l := w.log
	l.mutex.Lock()
	next := l.prepared
	if next != nil {
		w.active.nextSequence = l.GetSyncedSequence() + 1
		next.firstSequence = w.active.nextSequence
		l.closedBytes.Add(w.active.fileSize)
		l.closed, l.active, l.prepared = append(l.closed, w.active), next, nil
	}
	l.mutex.Unlock()
	if next == nil {
		return
	}
	l.maintenanceSignal.Notify()
	w.active, w.offset = next, 0
}
