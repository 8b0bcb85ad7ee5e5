package devcluster

import (
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestDelayedSyncSucceedsLate(t *testing.T) {
	if err := CheckSyncInterception(); err != nil {
		t.Skip(err)
	}
	const delay = 300 * time.Millisecond
	p, exits := newShellProcess(t, "sync "+t.TempDir())
	p.InterceptsSyncs = true
	p.syncDelay.Store(int64(delay))
	startTime := time.Now()
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	if err := <-exits; !strings.Contains(err.Error(), "exit status 0") || time.Since(startTime) < delay {
		t.Errorf("after %v: %v; expected status 0 after at least %v", time.Since(startTime), err, delay)
	}
}

func TestChildOutlivesTheCallersThread(t *testing.T) {
	// One attempt can get the main thread, which never ends.
	for range 2 {
		p, exits := newShellProcess(t, "sleep 0.3")
		started := make(chan error)
		go func() {
			runtime.LockOSThread() // The thread ends with the goroutine, as in interceptSyncs.
			started <- p.Start()
		}()
		if err := <-started; err != nil {
			t.Fatal(err)
		}
		if err := <-exits; !strings.Contains(err.Error(), "exit status 0") {
			t.Error(err)
		}
	}
}
