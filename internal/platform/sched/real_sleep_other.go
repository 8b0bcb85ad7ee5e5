//go:build !linux

package sched

import "time"

// SleepPrecisely implements Scheduler. The poller of the runtime takes its timeout in nanoseconds on these systems.
func (r *Real) SleepPrecisely(duration time.Duration) { r.Sleep(duration) }
