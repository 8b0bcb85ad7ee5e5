package wal

import (
	"errors"
	"fmt"
	"path"
	"syscall"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	// A block counts as lost after this many further failed reads, rereadInterval apart.
	rereadCount    = 3
	rereadInterval = time.Second
	probeFileName  = "probe"
)

// classifyReadError adds codec.ErrCorrupt to a failure to load file if one block stays unreadable while the disk takes writes.
// A passing or general failure proves no damage, and could otherwise retire a majority at once.
func (l *Log) classifyReadError(file vfs.File, loadErr error) error {
	size, err := file.GetSize()
	if err != nil || !errors.Is(loadErr, syscall.EIO) {
		return loadErr
	}
	buffer := make([]byte, vfs.BlockSize)
	isUnreadable := func(offset int64) bool {
		_, err := file.ReadAt(buffer, offset)
		return errors.Is(err, syscall.EIO)
	}
	var offset int64
	for offset < size && !isUnreadable(offset) {
		offset += vfs.BlockSize
	}
	for range rereadCount {
		// A read of another block could come from the page cache.
		if offset >= size || l.probeDisk() != nil {
			return loadErr
		}
		if l.options.Scheduler.Sleep(rereadInterval); !isUnreadable(offset) {
			return loadErr
		}
	}
	return fmt.Errorf("%w: the block at offset %d is unreadable: %w", codec.ErrCorrupt, offset, loadErr)
}

// probeDisk writes a block and reads it back from the disk itself.
func (l *Log) probeDisk() error {
	name, block := path.Join(l.options.Directory, probeFileName), make([]byte, vfs.BlockSize)
	file, err := l.options.FS.Create(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(block, 0)
	return errors.Join(err, file.Sync(), file.ReadSynced(block), file.Close(), l.options.FS.Remove(name))
}
