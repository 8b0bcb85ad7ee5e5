package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
)

// callTimer times a worker's calls with the clock readings that it takes anyway.
type callTimer struct {
	// current is the timing of a call that is delivered or completed at worker.now.
	current kv.CallTiming
	// slowSyncStart and slowSyncEnd bound the last WAL sync that took at least settings.MinSlowRequestThreshold.
	slowSyncStart, slowSyncEnd time.Time
}

func (m *Manager) getUptime(now time.Time) uint32 { return uint32(now.Sub(m.openTime).Milliseconds()) }

func (t *callTimer) observeSync(submittedAt, now time.Time) {
	if now.Sub(submittedAt) >= settings.MinSlowRequestThreshold && !submittedAt.Before(t.slowSyncEnd) {
		t.slowSyncStart, t.slowSyncEnd = submittedAt, now
	}
}

func getCallDuration(call *kv.Call, uptime uint32) time.Duration {
	return time.Duration(int32(uptime-call.Timing.DeliveredAt))*time.Millisecond + call.Timing.Queue.GetDuration()
}

func (m *Manager) isSlow(duration time.Duration) bool {
	return duration >= settings.MinSlowRequestThreshold && duration >= m.System.GetSystemState().Settings.GetSlowRequestThreshold()
}

// finishCallTiming requires the worker's mutex.
func (s *hostedReplica) finishCallTiming(call *kv.Call) {
	if total := getCallDuration(call, s.worker.timer.current.DeliveredAt); s.worker.manager.isSlow(total) {
		s.worker.logSlowCall(s.rangeID, call, total)
	}
}

// logSlowCall requires the worker's mutex.
func (w *worker) logSlowCall(rangeID keyspace.RangeID, call *kv.Call, total time.Duration) {
	var walSync time.Duration
	if call.Kind.IsWrite() {
		walSync = min(w.timer.slowSyncEnd.Sub(w.timer.slowSyncStart), max(w.timer.slowSyncEnd.Sub(w.now.Add(-total)), 0))
		if len(w.unsynced) > 0 {
			walSync = max(walSync, w.now.Sub(w.unsynced[0].submittedAt))
		}
	}
	w.manager.slowCalls.RecordCall(w.now, rangeID, call, total, walSync)
}

// finishReadTiming follows the read of a call outside the worker.
func (s *hostedReplica) finishReadTiming(call *kv.Call, now time.Time) {
	m := s.worker.manager
	call.Timing.Reads.AddTiming(call.Response.Timing)
	if total := getCallDuration(call, m.getUptime(now)); m.isSlow(total) {
		m.slowCalls.RecordCall(now, s.rangeID, call, total, 0)
	}
}
