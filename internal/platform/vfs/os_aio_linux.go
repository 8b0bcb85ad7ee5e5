package vfs

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curlew-grid/tierkv/internal/platform/rawio"
)

// aioRequest is the kernel's struct iocb on a little-endian machine.
type aioRequest struct {
	_, _                   uint64
	command, _             uint16
	descriptor             uint32
	address, length        uint64
	offset, _              int64
	flags, eventDescriptor uint32
}

// aioContext runs one asynchronous write at a time. Its caller waits in the runtime's network poller, and so keeps no
// thread. A thread that wakes from the disk would wait for a core behind those that run goroutines
// (journal/direct-writes.md).
type aioContext struct {
	id              uintptr
	eventDescriptor int
	event           *rawio.Descriptor
	request         aioRequest
	eventCount      [8]byte
}

// idleAIOContexts are never destroyed, since that takes the kernel tens of milliseconds.
var idleAIOContexts struct {
	sync.Mutex
	list []*aioContext
}

func acquireAIOContext() (*aioContext, error) {
	idle := &idleAIOContexts
	idle.Lock()
	defer idle.Unlock()
	if last := len(idle.list) - 1; last >= 0 {
		c := idle.list[last]
		idle.list = idle.list[:last]
		return c, nil
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	c, eventFile := &aioContext{eventDescriptor: descriptor}, os.NewFile(uintptr(descriptor), "eventfd")
	if c.event, err = rawio.NewDescriptor(eventFile); err != nil {
		return nil, errors.Join(err, eventFile.Close())
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&c.id)), 0); errno != 0 {
		return nil, errors.Join(errno, eventFile.Close())
	}
	return c, nil
}

func (c *aioContext) releaseContext() {
	idleAIOContexts.Lock()
	defer idleAIOContexts.Unlock()
	idleAIOContexts.list = append(idleAIOContexts.list, c)
}

// writeAt writes data, which is not empty.
func (c *aioContext) writeAt(descriptor int, data []byte, offset int64) error {
	// These are IOCB_CMD_PWRITE and IOCB_FLAG_RESFD.
	const writeCommand, eventFlag = 1, 1
	var pinner runtime.Pinner
	pinner.Pin(&data[0])
	defer pinner.Unpin()
	request := &c.request
	*request = aioRequest{
		command: writeCommand, descriptor: uint32(descriptor),
		address: uint64(getAddress(data)), length: uint64(len(data)), offset: offset,
		flags: eventFlag, eventDescriptor: uint32(c.eventDescriptor),
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.id, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return errno
	}
	switch result := c.waitForResult(); {
	case result < 0:
		return unix.Errno(-result)
	case result < int64(len(data)):
		return io.ErrShortWrite
	default:
		return nil
	}
}

// waitForResult returns the byte count of the submitted request, or its negated error number.
func (c *aioContext) waitForResult() int64 {
	// If this read fails, io_getevents waits instead.
	_, err := c.event.Read(c.eventCount[:])
	var event struct{ _, _, result, _ int64 }
	for {
		var count uintptr
		var errno unix.Errno
		if err == nil {
			count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.id, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		} else {
			count, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, c.id, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		}
		if errno == 0 && count == 1 {
			return event.result
		}
		if errno != 0 && errno != unix.EINTR {
			// The next write would take this one's result for its own.
			panic("io_getevents: " + errno.Error())
		}
	}
}
