package vfs

import (
	"errors"
	"io"
	"io/fs"
	"slices"
)

// block is shared between versions of a file, and between clones of a disk, once it is frozen.
type block struct {
	data     *[BlockSize]byte // nil in a hole
	isFrozen bool
	// isOnlyCached marks a frozen page whose write-back failed. A write replaces it with a dirty one.
	isOnlyCached bool
}

// content is one version of a file. The bytes of the last block past size are zero.
type content struct {
	blocks     []block
	size       int64
	blockCount int64 // excluding holes
}

// takeSnapshot returns a copy that shares all blocks, copy-on-write.
func (c *content) takeSnapshot() content {
	for i := range c.blocks {
		c.blocks[i].isFrozen = true
	}
	return content{blocks: slices.Clone(c.blocks), size: c.size, blockCount: c.blockCount}
}

// zeroBlock stands for holes. allocatedBlock is shared by the blocks that Allocate adds.
var zeroBlock, allocatedBlock [BlockSize]byte

// getBlock returns zeroBlock for a hole and past the end.
func (c *content) getBlock(index int64) *[BlockSize]byte {
	if index >= int64(len(c.blocks)) || c.blocks[index].data == nil {
		return &zeroBlock
	}
	return c.blocks[index].data
}

// copyBytes fills buffer from offset, up to the end of the file, and returns the number of bytes.
func (c *content) copyBytes(buffer []byte, offset int64) (count int) {
	for length := int(min(int64(len(buffer)), c.size-offset)); count < length; {
		position := offset + int64(count)
		count += copy(buffer[count:length], c.getBlock(position / BlockSize)[position%BlockSize:])
	}
	return count
}

func (c *content) getWritableBlock(index int64) *[BlockSize]byte {
	b := &c.blocks[index]
	if b.data == nil {
		c.blockCount++
		*b = block{data: new([BlockSize]byte)}
	} else if b.isFrozen {
		*b = block{data: new(*b.data)}
	}
	return b.data
}

func (c *content) freeBlocks(first, end int64) {
	for index := first; index < min(end, int64(len(c.blocks))); index++ {
		if c.blocks[index].data != nil {
			c.blocks[index] = block{}
			c.blockCount--
		}
	}
}

func (c *content) setSize(size int64) {
	count := (size + BlockSize - 1) / BlockSize
	if size < c.size {
		c.freeBlocks(count, int64(len(c.blocks)))
		c.blocks = c.blocks[:count]
		if c.getBlock(size/BlockSize) != &zeroBlock {
			clear(c.getWritableBlock(size / BlockSize)[size%BlockSize:])
		}
	}
	c.blocks = append(c.blocks, make([]block, count-int64(len(c.blocks)))...)
	c.size = size
}

type memoryFile struct {
	disk       *Memory
	name       string
	inode      *inode
	crashCount int
	isClosed   bool
}

func (f *memoryFile) runOperation(operation Operation, run func(current *content) error) error {
	return f.disk.runOperation(operation, f.name, func() error {
		if f.isClosed || f.crashCount != f.disk.crashCount {
			return fs.ErrClosed
		}
		return run(&f.inode.current)
	})
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.readVersion(&f.inode.current, buffer, offset)
}

func (f *memoryFile) ReadSynced(buffer []byte) error {
	_, err := f.readVersion(&f.inode.synced, buffer, 0)
	return err
}

func (f *memoryFile) readVersion(version *content, buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationRead, func(current *content) error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		f.inode.evictPages(current, f.disk.scheduler.Random(), readEvictionRate)
		count = version.copyBytes(buffer, offset)
		return nil
	})
	if err == nil && count < len(buffer) {
		return count, io.EOF
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationWrite, func(current *content) error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		freeBytes := int64(defaultCapacity)
		if capacity := f.disk.faults.Capacity; capacity != 0 {
			freeBytes = capacity - f.disk.root.countAllocatedBytes()
		}
		if end := offset + int64(len(data)); end > max(current.size, f.inode.speculativeEnd) {
			f.inode.speculativeEnd = end + current.size
		}
		for count < len(data) {
			position := offset + int64(count)
			if current.getBlock(position/BlockSize) == &zeroBlock {
				if freeBytes -= BlockSize; freeBytes < 0 {
					return ErrNoSpace
				}
			}
			length := min(int64(len(data)-count), BlockSize-position%BlockSize)
			current.setSize(max(current.size, position+length))
			count += copy(current.getWritableBlock(position / BlockSize)[position%BlockSize:], data[count:])
		}
		if f.disk.faults.WriteBackErrorRate > 0 && f.disk.scheduler.Random().IntN(4) == 0 {
			f.disk.injectWriteBackError(f.inode)
		}
		return nil
	})
	return count, err
}

// WriteDirect has the faults of a buffered write, which include those of a direct one.
func (f *memoryFile) WriteDirect(data []byte, offset int64, durability Durability) error {
	// The address is left out, since it would differ between the runs of a seed.
	if (int64(len(data))|offset)%BlockSize != 0 {
		return errors.ErrUnsupported
	}
	_, err := f.WriteAt(data, offset)
	if errors.Is(err, ErrNoSpace) {
		return errors.ErrUnsupported
	}
	if err != nil || durability == Unsynced {
		return err
	}
	return f.Sync()
}

func (f *memoryFile) Sync() error {
	return f.runOperation(OperationSync, func(*content) error { return f.disk.syncFile(f.inode) })
}

func (f *memoryFile) GetSize() (size int64, err error) {
	err = f.runOperation(OperationRead, func(current *content) error {
		size = current.size
		return nil
	})
	return size, err
}

func (f *memoryFile) GetStatus() (status FileStatus, err error) {
	err = f.runOperation(OperationRead, func(*content) error {
		status = f.disk.getStatus(f.inode)
		return nil
	})
	return status, err
}

func (f *memoryFile) GetAllocatedBytes() (byteCount int64, err error) {
	err = f.runOperation(OperationRead, func(current *content) error {
		byteCount = current.blockCount * BlockSize
		return nil
	})
	return byteCount, err
}

func (f *memoryFile) Allocate(size int64) error {
	return f.runOperation(OperationWrite, func(current *content) error {
		freeBytes := f.disk.getCapacity() - f.disk.root.countAllocatedBytes()
		current.setSize(max(current.size, size))
		for index := range (size + BlockSize - 1) / BlockSize {
			if current.blocks[index].data != nil {
				continue
			}
			if freeBytes -= BlockSize; freeBytes < 0 {
				return ErrNoSpace
			}
			current.blocks[index] = block{data: &allocatedBlock, isFrozen: true}
			current.blockCount++
		}
		return nil
	})
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runOperation(OperationWrite, func(current *content) error {
		if size <= current.size {
			f.inode.speculativeEnd = 0
		}
		current.setSize(size)
		return nil
	})
}

func (f *memoryFile) PunchHole(offset, length int64) error {
	return f.runOperation(OperationPunchHole, func(current *content) error {
		current.freeBlocks(findWholeBlocks(offset, length))
		return nil
	})
}

func (f *memoryFile) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	f.isClosed = true
	return nil
}

// WriteBack promises no durability, so it can only fail here. The next Sync does not report that failure again.
func (f *memoryFile) WriteBack(_, _ int64) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.disk.injectWriteBackError(f.inode)
	return f.inode.takeWriteBackError()
}
