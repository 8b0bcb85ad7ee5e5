package client

import "testing"

func TestOnlyBusyWriterFarFromItsLimitsDefersSmallWrites(t *testing.T) {
	w := &Writer{options: WriterOptions{MaxPending: 100, MaxPendingBytes: 1 << 20}}
	for index, step := range []struct {
		pendingCount, pendingBytes, size int
		expected                         bool
	}{
		{1, 0, 128, false}, {16, 0, 128, true}, {1, 0, 128, true}, {16, 0, 8 << 10, false}, {50, 0, 128, false}, {16, 1 << 19, 128, false},
	} {
		if w.pendingCount, w.pendingBytes = step.pendingCount, step.pendingBytes; w.shouldDefer(step.size) != step.expected {
			t.Errorf("step %d: shouldDefer is not %t", index, step.expected)
		}
	}
	w.pendingCount, w.pendingBytes = 1, 0
	for range 64 {
		w.shouldDefer(128)
	}
	if w.shouldDefer(128) {
		t.Error("a write is deferred after 64 that were alone")
	}
}
