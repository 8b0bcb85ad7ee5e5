package vfs

import (
	"fmt"
	"math/rand/v2"
)

// When write-back fails, Linux marks the pages clean and keeps them in the page cache. They stay readable, also for the
// next process, and later syncs succeed without writing them. An eviction or a reboot brings back the old contents.

// readEvictionRate is the probability that such a page has been evicted since the previous read of its file.
const readEvictionRate = 0.1

// errVolumeFull is the write-back error of a thin volume, whose file system still reports free space.
var errVolumeFull = fmt.Errorf("%w: %w", ErrInjected, ErrNoSpace)

// drawWriteBackError returns an error with the probability Faults.WriteBackErrorRate. It requires m.mutex.
func (m *Memory) drawWriteBackError() error {
	rate := m.faults.WriteBackErrorRate
	if rate == 0 || m.scheduler.Random().Float64() >= rate {
		return nil
	}
	return []error{ErrInjected, errVolumeFull}[m.scheduler.Random().IntN(2)]
}

// injectWriteBackError may fail the write-back of the dirty pages of file, of which random sectors still reach the
// medium. It requires m.mutex.
func (m *Memory) injectWriteBackError(file *inode) {
	err := m.drawWriteBackError()
	if err == nil {
		return
	}
	cached := file.current.takeSnapshot()
	file.tearContent(m.scheduler.Random())
	for index := range cached.blocks {
		page := &cached.blocks[index]
		page.isOnlyCached = page.data != nil && page.data != file.synced.getBlock(int64(index))
	}
	file.current, file.unreportedError, file.hasFailedWriteBack = cached, err, true
}

// takeWriteBackError reports each failure once, as Linux does.
func (n *inode) takeWriteBackError() (err error) {
	err, n.unreportedError = n.unreportedError, nil
	return err
}

// evictPages replaces each page of view that is only cached by the medium's block, with probability rate.
func (n *inode) evictPages(view *content, random *rand.Rand, rate float64) {
	if !n.hasFailedWriteBack {
		return
	}
	for index := range int64(len(view.blocks)) {
		if !view.blocks[index].isOnlyCached || random.Float64() >= rate {
			continue
		}
		data := new([BlockSize]byte)
		copy(data[:min(BlockSize, view.size-index*BlockSize)], n.synced.getBlock(index)[:])
		view.blocks[index] = block{data: data, isFrozen: true}
	}
}

// syncFile requires m.mutex.
func (m *Memory) syncFile(file *inode) error {
	m.injectWriteBackError(file)
	if err := file.takeWriteBackError(); err != nil {
		return err
	}
	durable := file.current.takeSnapshot()
	file.evictPages(&durable, m.scheduler.Random(), 1)
	file.synced = durable
	return nil
}
