// Package vfs is a node's view of its data directory.
package vfs

import (
	"errors"
	"io"
	"unsafe"
)

// ErrNoSpace is wrapped by the error of a write to a full disk.
var ErrNoSpace = errors.New("no space left on device")

// FS holds files under slash-separated names relative to the data directory. A missing file gives an error that wraps fs.ErrNotExist.
// Create, Remove, Rename and Link are durable only after SyncDirectory. All methods are thread-safe and may block.
type FS interface {
	// Create creates or truncates a file and opens it for reading and writing.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	Remove(name string) error
	// RemoveAll removes a file, or a directory with its contents. A missing name is not an error.
	RemoveAll(name string) error
	// Rename atomically moves a file or directory, replacing a file at newName.
	Rename(oldName, newName string) error
	// Link gives a file the further name newName, which must not exist. A file system without hard links gives errors.ErrUnsupported.
	Link(oldName, newName string) error
	// CreateDirectory creates a directory and its parents, and makes them durable even if they exist.
	CreateDirectory(name string) error
	// ListDirectory returns the sorted base names in a directory; "." is the root.
	ListDirectory(name string) ([]string, error)
	SyncDirectory(name string) error
	// GetFileStatus describes the file that has the name now.
	GetFileStatus(name string) (FileStatus, error)
	// GetSpace returns the size of the underlying disk and its free bytes.
	GetSpace() (totalBytes, freeBytes int64, err error)
}

// FileStatus tells a file from another that has taken its name.
type FileStatus struct {
	// InodeNumber is equal for all names and descriptors of a file. Some file systems change it while the file is closed.
	InodeNumber uint64
	Size        int64
}

// AlignBuffer returns an empty slice of the capacity of buffer that starts at an address fit for File.WriteDirect.
// That capacity must be at least BlockSize.
func AlignBuffer(buffer []byte) []byte {
	skippedBytes := -getAddress(buffer) % BlockSize
	return buffer[skippedBytes:skippedBytes]
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

func isAligned(data []byte, offset int64) bool {
	return len(data) > 0 && (getAddress(data)|uintptr(len(data))|uintptr(offset))%BlockSize == 0
}

// Durability says whether a direct write includes a sync.
type Durability bool

// The values of Durability.
const (
	Unsynced Durability = false
	Synced   Durability = true
)

// File is an open file. All methods are thread-safe.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the file's data and size durable. After a failure of Sync or WriteBack, also in an earlier process,
	// ReadAt may return data that is not durable and that no later Sync will write.
	Sync() error
	// ReadSynced fills buffer with the start of the file as the disk holds it, bypassing the page cache.
	// It must follow a Sync, and must not overlap other calls.
	ReadSynced(buffer []byte) error
	// WriteBack sends an extent to the disk and waits, without making it durable. A large file that is written back piece by piece
	// never puts a long queue in front of the WAL's syncs.
	WriteBack(offset, length int64) error
	// WriteDirect writes data to the disk without a copy in the page cache, and waits. After errors.ErrUnsupported the
	// caller must write all of data with WriteAt. That is the result if the disk is full, or if the address, length or
	// offset is not a multiple of BlockSize, which is the largest common sector size.
	WriteDirect(data []byte, offset int64, durability Durability) error
	// NewResidentReader returns a reader that is valid until Close.
	NewResidentReader() ResidentReader
	GetSize() (int64, error)
	GetStatus() (FileStatus, error)
	// GetAllocatedBytes returns the disk space that the file takes, which excludes its holes.
	GetAllocatedBytes() (int64, error)
	// Truncate also extends a file. A file that grows in several writes is extended before each: for a write beyond the end,
	// XFS allocates up to the file's size again in advance, which the disk limit does not count (I12).
	Truncate(size int64) error
	// Allocate gives the first size bytes of the file disk space, and extends it with zeros if it is shorter.
	Allocate(size int64) error
	// PunchHole frees the whole 4 KiB blocks in the extent, which then read as zeros. The file's size does not change.
	PunchHole(offset, length int64) error
}
