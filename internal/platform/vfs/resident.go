package vfs

// ResidentReader reads the parts of an open file that are in the page cache. It is thread-safe, and never waits for the disk.
type ResidentReader interface {
	// TryRead reports whether it has filled buffer from offset. After false the caller must use ReadAt, which reports any error.
	TryRead(buffer []byte, offset int64) bool
}

// noResidentReader serves a file whose reads could wait.
type noResidentReader struct{}

func (noResidentReader) TryRead([]byte, int64) bool { return false }
