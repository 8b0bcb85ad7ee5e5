package vfs

// residentReadRate is the probability that a Memory has the pages of a read in its page cache.
const residentReadRate = 0.75

func (f *memoryFile) NewResidentReader() ResidentReader { return f }

// TryRead has no latency and no injected error, and succeeds on a stalled disk too, since it does not reach the medium.
func (f *memoryFile) TryRead(buffer []byte, offset int64) bool {
	disk, current := f.disk, &f.inode.current
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if f.isClosed {
		// The descriptor's number could belong to another file by now.
		panic("TryRead of the closed file " + f.name)
	}
	random := disk.scheduler.Random()
	switch {
	case f.crashCount != disk.crashCount:
		return false
	case disk.faults.BeforeOperation != nil:
		// That function must see every read, and may block.
		return false
	case offset < 0 || offset+int64(len(buffer)) > current.size:
		return false
	case random.Float64() >= residentReadRate:
		return false
	}
	f.inode.evictPages(current, random, readEvictionRate)
	current.copyBytes(buffer, offset)
	return true
}
