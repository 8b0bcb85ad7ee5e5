package multiraft

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
)

const (
	// skipMemoryCost is the part of the memory limit for each skipped put a second: a record of 24 bytes for 10 s,
	// three times since a node follows twice as much as it leads, in an eighth of the limit.
	skipMemoryCost = 24 * 10 * 3 * 8
	// skipBurstDuration is how far a node may be ahead of that rate.
	skipBurstDuration = time.Second
)

// skipLimit bounds the rate of the puts that atomic writes skip, apart from one in each. They keep a deduplication
// record on every replica, but add nothing to the log or the memtables, whose budgets slow other writes. It is thread-safe.
type skipLimit struct {
	// hasDebt spares the mutex while few puts are skipped.
	hasDebt atomic.Bool
	mutex   sync.Mutex
	limiter admission.RateLimiter
}

func (l *skipLimit) recordResponse(response *kv.Response, options *Options) {
	if count := int64(response.GetSkipped().GetCount() - 1); count > 0 && options.MemoryLimit > 0 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.limiter.AddCost(options.Scheduler.Now(), time.Duration(count*skipMemoryCost*int64(time.Second)/options.MemoryLimit))
		l.hasDebt.Store(true)
	}
}

// refusesCall spares a write in doubt, which may have its records already.
func (l *skipLimit) refusesCall(call *kv.Call, options *Options) bool {
	if call.Kind != kv.KindAtomic || call.Condition == kv.ConditionNone || call.IsAmbiguous || !l.hasDebt.Load() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wait := l.limiter.GetWait(options.Scheduler.Now())
	l.hasDebt.Store(wait > 0)
	return wait > skipBurstDuration
}
