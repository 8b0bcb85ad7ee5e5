// Package rawio reads and writes non-blocking descriptors without telling the Go scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs in case the call blocks.
// That costs more than the call itself on a lightly loaded node (journal/wake-ups.md).
package rawio

import (
	"io"
	"os"
	"sync"
	"syscall"
)

// maxCallBytes bounds the time for which one call cannot be preempted.
const maxCallBytes = 256 << 10

// Descriptor is an io.ReadWriter that waits in the runtime's poller, and so obeys its source's deadlines and Close.
type Descriptor struct {
	source      syscall.RawConn
	read, write transfer
}

// transfer is the state of one direction. A closure for each call would be allocated.
type transfer struct {
	mutex     sync.Mutex
	step      func(descriptor uintptr) (isFinished bool)
	data      []byte
	byteCount int
	errno     syscall.Errno
}

// NewDescriptor requires source to be in non-blocking mode.
func NewDescriptor(source syscall.Conn) (*Descriptor, error) {
	rawSource, err := source.SyscallConn()
	d := &Descriptor{source: rawSource}
	d.read.step, d.write.step = d.read.advanceRead, d.write.advanceWrite
	return d, err
}

func (d *Descriptor) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	byteCount, err := d.read.runSteps("read", d.source.Read, buffer[:min(len(buffer), maxCallBytes)])
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

func (d *Descriptor) Write(data []byte) (int, error) {
	return d.write.runSteps("write", d.source.Write, data)
}

func (t *transfer) runSteps(callName string, poll func(func(uintptr) bool) error, data []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.byteCount, t.errno = data, 0, 0
	err := poll(t.step)
	if t.data = nil; err == nil && t.errno != 0 {
		err = os.NewSyscallError(callName, t.errno)
	}
	return t.byteCount, err
}

func (t *transfer) advanceRead(descriptor uintptr) bool {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		t.byteCount, t.errno = Read(descriptor, t.data)
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) advanceWrite(descriptor uintptr) bool {
	for t.errno = 0; t.byteCount < len(t.data) && (t.errno == 0 || t.errno == syscall.EINTR); {
		var byteCount int
		byteCount, t.errno = Write(descriptor, t.data[t.byteCount:min(len(t.data), t.byteCount+maxCallBytes)])
		t.byteCount += byteCount
	}
	return t.errno != syscall.EAGAIN
}
