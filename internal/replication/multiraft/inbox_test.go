package multiraft

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

func TestInboxOfASlowWorkerStaysWithinItsMemoryShare(t *testing.T) {
	const memoryLimit, frameBytes = 32 << 20, 64 << 10
	m := &Manager{Options: Options{MemoryLimit: memoryLimit, Scheduler: sched.NewReal()}, metrics: newMetrics(nil)}
	m.disk, m.Admission = diskbudget.New(nil, 0), admission.NewController(m.Scheduler, 2, nil)
	m.workers = []*worker{newWorker(m, 0), newWorker(m, 1)}
	for range 100 {
		m.workers[0].enqueueMessages(2, make([]byte, frameBytes))
	}
	if !m.getHealth().IsBacklogged {
		t.Error("the node does not report its full inbox")
	}
	queued := &m.workers[0].inbox
	if size := len(queued.messageData); size != memoryLimit/64+frameBytes || size != len(queued.messages)*frameBytes {
		t.Errorf("the inbox holds %d bytes in %d runs, expected one frame more than %d bytes", size, len(queued.messages), memoryLimit/64)
	}
}
