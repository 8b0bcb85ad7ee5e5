package sched

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curlew-grid/tierkv/internal/platform/rawio"
)

// kernelTimer is a timerfd. It has finalizers that close it when the pool drops it.
type kernelTimer struct {
	descriptor      uintptr
	reader          *rawio.Descriptor
	expirationCount [8]byte
}

var kernelTimers sync.Pool

func acquireKernelTimer() (*kernelTimer, error) {
	if timer, isPooled := kernelTimers.Get().(*kernelTimer); isPooled {
		return timer, nil
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	reader, err := rawio.NewDescriptor(os.NewFile(uintptr(descriptor), "timerfd"))
	return &kernelTimer{descriptor: uintptr(descriptor), reader: reader}, err
}

// waitFor requires a positive duration, since zero disarms the timer.
func (t *kernelTimer) waitFor(duration time.Duration) error {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		return errno
	}
	_, err := t.reader.Read(t.expirationCount[:])
	return err
}

// SleepPrecisely implements Scheduler. An idle runtime rounds its own timers up to whole milliseconds.
func (r *Real) SleepPrecisely(duration time.Duration) {
	if timer, err := acquireKernelTimer(); err == nil && timer.waitFor(max(duration, 1)) == nil {
		kernelTimers.Put(timer)
	} else {
		r.Sleep(duration)
	}
}
