package sched

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/rawio"
)

const (
	// A background task runs for minTimeSlice between yields. After a long wait it runs for a share of that wait, so that overload cannot starve it.
	minTimeSlice     = 250 * time.Microsecond
	maxTimeSlice     = 8 * time.Millisecond
	timeSliceDivisor = 3
)

// YieldToNetwork implements Scheduler.
func (r *Real) YieldToNetwork() { waitForNetworkPoll() }

// NewYielder implements Scheduler.
func (r *Real) NewYielder() Yielder { return &realYielder{} }

type realYielder struct{ sliceEnd time.Time }

func (y *realYielder) YieldIfDue() {
	start := time.Now()
	if y.sliceEnd.IsZero() {
		y.sliceEnd = start.Add(minTimeSlice)
	}
	if start.Before(y.sliceEnd) {
		return
	}
	waitForNetworkPoll()
	now := time.Now()
	y.sliceEnd = now.Add(min(max(now.Sub(start)/timeSliceDivisor, minTimeSlice), maxTimeSlice))
}

// wakeupPipe has finalizers that close it when the pool drops it.
type wakeupPipe struct {
	reader syscall.RawConn
	writer *rawio.Descriptor
	// step is the method value of advanceWait, and the other fields are its state.
	step       func(descriptor uintptr) bool
	data       [1]byte
	hasWritten bool
	err        error
}

var wakeupPipes sync.Pool

func acquireWakeupPipe() (*wakeupPipe, error) {
	if pipe, isPooled := wakeupPipes.Get().(*wakeupPipe); isPooled {
		return pipe, nil
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	connection, err := reader.SyscallConn()
	if err != nil {
		return nil, err
	}
	pipe := &wakeupPipe{reader: connection}
	pipe.step = pipe.advanceWait
	pipe.writer, err = rawio.NewDescriptor(writer)
	return pipe, err
}

// advanceWait writes a byte, and in its next call reads it. Returning false parks the goroutine until the poller
// reports the byte.
func (p *wakeupPipe) advanceWait(descriptor uintptr) bool {
	if p.hasWritten = !p.hasWritten; p.hasWritten {
		_, p.err = p.writer.Write(p.data[:])
		return p.err != nil
	}
	if _, errno := rawio.Read(descriptor, p.data[:]); errno != 0 {
		p.err = errno
	}
	return true
}

// waitForNetworkPoll parks the goroutine until the runtime next polls the network, which a processor does once it has no runnable goroutine.
// runtime.Gosched is not enough: the runtime prefers the goroutine that yielded to a poll, so requests can stay unread for 10 ms.
func waitForNetworkPoll() {
	pipe, err := acquireWakeupPipe()
	if err != nil {
		runtime.Gosched()
		return
	}
	if pipe.reader.Read(pipe.step) == nil && pipe.err == nil {
		wakeupPipes.Put(pipe)
	}
}
