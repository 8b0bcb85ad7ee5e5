package sched

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/cgroup"
	"github.com/curlew-grid/tierkv/internal/base/cputime"
	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
)

const quotaReadInterval = 10 * time.Second

// cpuUsage divides each increase of the process's CPU time by the cores of that time, since their number can change.
var cpuUsage struct {
	sync.Mutex
	totalTime, timePerCore time.Duration
	quotaCoreCount         float64
	quotaReadTime          time.Time
}

// GetCPUTimePerCore implements Scheduler.
func (r *Real) GetCPUTimePerCore() time.Duration {
	cpuUsage.Lock()
	defer cpuUsage.Unlock()
	if time.Since(cpuUsage.quotaReadTime) >= quotaReadInterval {
		cpuUsage.quotaCoreCount, cpuUsage.quotaReadTime = cgroup.ReadLimits().CoreCount, time.Now()
	}
	totalTime, coreCount := cputime.GetTotal(), min(float64(parallelism.GetCoreCount()), cpuUsage.quotaCoreCount)
	cpuUsage.timePerCore += time.Duration(float64(totalTime-cpuUsage.totalTime) / coreCount)
	cpuUsage.totalTime = totalTime
	return cpuUsage.timePerCore
}

// GetCPUTimePerCore implements Scheduler. Simulated tasks take no time.
func (p *Process) GetCPUTimePerCore() time.Duration { return 0 }
