package sched

import (
	"runtime"
	"time"

	"github.com/curlew-grid/tierkv/internal/cputime"
)

// GetCPUTimePerCore implements Scheduler.
func (r *Real) GetCPUTimePerCore() time.Duration {
	return cputime.GetTotal() / time.Duration(runtime.GOMAXPROCS(0))
}

// GetCPUTimePerCore implements Scheduler. Simulated tasks take no time.
func (p *Process) GetCPUTimePerCore() time.Duration { return 0 }
