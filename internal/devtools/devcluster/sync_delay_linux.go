package devcluster

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncNotification and syncResponse are the kernel's seccomp_notif and seccomp_notif_resp.
type syncNotification struct {
	id uint64
	_  [72]byte
}

type syncResponse struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// interceptSyncs runs start, and makes each sync of the child that it starts wait for getDelay until exited is closed.
// A seccomp filter works for any build and, unlike an attached tracer, stops no other system call.
func interceptSyncs(start func() error, getDelay func() time.Duration, exited <-chan struct{}) error {
	started := make(chan error)
	go func() {
		// Only this thread and its child get the filter. The thread ends with the goroutine.
		runtime.LockOSThread()
		listener, err := installSyncFilter()
		if err == nil {
			defer unix.Close(listener)
			err = start()
		}
		if started <- err; err == nil {
			resumeSyncs(listener, getDelay, exited)
		}
	}()
	return <-started
}

func installSyncFilter() (listener int, err error) {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the system call's number
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 3},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_IO_GETEVENTS, Jt: 1}, // waits for a direct write
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err == nil {
		// Without the second flag, each preemption signal would restart the sync and its delay.
		const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
		result, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
			uintptr(unsafe.Pointer(&program)))
		if errno == 0 {
			return int(result), nil
		}
		err = errno
	}
	return 0, fmt.Errorf("delaying syncs needs the seccomp filters of Linux 5.19: %w", err)
}

func resumeSyncs(listener int, getDelay func() time.Duration, exited <-chan struct{}) {
	const pollMilliseconds = 100
	var delayed sync.WaitGroup
	defer delayed.Wait()
	for {
		select {
		case <-exited:
			return
		default:
		}
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		var notification syncNotification
		if _, err := unix.Poll(events, pollMilliseconds); err != nil || events[0].Revents&unix.POLLIN == 0 ||
			controlListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&notification)) != nil {
			continue
		}
		resumeAfter := func(delay time.Duration) {
			time.Sleep(delay)
			response := syncResponse{id: notification.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			// It fails only if the child has ended.
			_ = controlListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
		}
		if delay := getDelay(); delay == 0 {
			resumeAfter(0)
		} else {
			delayed.Go(func() { resumeAfter(delay) })
		}
	}
}

func controlListener(listener int, request uintptr, argument unsafe.Pointer) error {
	for {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument))
		if errno == 0 {
			return nil
		} else if !errors.Is(errno, unix.EINTR) {
			return errno
		}
	}
}
