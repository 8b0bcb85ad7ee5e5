package s3sim

import (
	"bytes"
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

const (
	creationEvents = unix.IN_CREATE | unix.IN_MOVED_TO
	removalEvents  = unix.IN_DELETE | unix.IN_MOVED_FROM
)

// directoryWatcher reads inotify's queue on demand. A library that delivers events on a channel could not tell that
// all changes before a listing have arrived.
type directoryWatcher struct {
	descriptor int
	buffer     [64 << 10]byte
}

// newDirectoryWatcher returns nil if the user has reached a limit of inotify.
func newDirectoryWatcher(directory string) *directoryWatcher {
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil
	}
	watcher := &directoryWatcher{descriptor: descriptor}
	if _, err := unix.InotifyAddWatch(descriptor, directory, creationEvents|removalEvents); err != nil {
		watcher.close()
		return nil
	}
	return watcher
}

// visitChanges passes the changes since its last call, in order. It returns false if it has missed any.
func (w *directoryWatcher) visitChanges(visit func(fileName string, isPresent bool)) (isComplete bool) {
	for {
		length, err := unix.Read(w.descriptor, w.buffer[:])
		if err != nil {
			return errors.Is(err, unix.EAGAIN)
		}
		for events := w.buffer[:length]; len(events) > 0; {
			// The fields of struct inotify_event are wd, mask, cookie and len.
			mask := binary.NativeEndian.Uint32(events[4:])
			end := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(events[12:])
			if mask&(creationEvents|removalEvents) == 0 {
				return false // The queue has overflowed, or the directory is gone.
			}
			visit(string(bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00")), mask&creationEvents != 0)
			events = events[end:]
		}
	}
}

func (w *directoryWatcher) close() {
	_ = unix.Close(w.descriptor) // Nothing was written to it.
}
