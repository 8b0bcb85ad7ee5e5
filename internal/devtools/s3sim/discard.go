package s3sim

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
)

// A disk that is mounted with "discard" can serve no sync while it frees a whole object. Nodes on the same machine would
// wait for work that a real bucket does elsewhere (journal/steady-state-tail.md).
const (
	truncationStepBytes = 2 << 20
	truncationInterval  = 4 * time.Millisecond
)

// truncationMutex lets one file at a time be truncated.
var truncationMutex sync.Mutex

// openObject opens an object's file with a shared lock, which keeps it from being truncated after a deletion.
func (b *bucket) openObject(name string) (*os.File, error) {
	lock := b.getNameLock(name)
	lock.Lock()
	defer lock.Unlock()
	file, err := os.Open(b.getPath(name))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// unlinkObject removes an object's name. It returns the open file, for truncateInSteps, if that is larger than one step.
func (b *bucket) unlinkObject(name string) (largeFile *os.File, _ error) {
	lock := b.getNameLock(name)
	lock.Lock()
	defer lock.Unlock()
	if info, err := os.Lstat(b.getPath(name)); err == nil && info.Size() > truncationStepBytes {
		largeFile, _ = os.OpenFile(b.getPath(name), os.O_WRONLY, 0) // Otherwise Remove frees it at once.
	}
	return largeFile, os.Remove(b.getPath(name))
}

// truncateInSteps frees the space of file unless it has a name or a reader, and closes it.
func truncateInSteps(file *os.File) {
	defer file.Close()
	truncationMutex.Lock()
	defer truncationMutex.Unlock()
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 || syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return
	}
	// An unaligned size would clear part of a page, which sendfile may have left in a socket.
	for size := (info.Size() - 1) &^ (truncationStepBytes - 1); size > 0 && file.Truncate(size) == nil; size -= truncationStepBytes {
		time.Sleep(truncationInterval)
	}
}
