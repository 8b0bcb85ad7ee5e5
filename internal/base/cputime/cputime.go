// Package cputime reads the CPU time of this process.
package cputime

import (
	"syscall"
	"time"
)

// GetTotal returns the user and system time since the start of the process.
func GetTotal() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
