// Package cgroup reads the limits of this process's cgroups that neither the runtime nor automemlimit reports.
package cgroup

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strings"
)

// mountPoint is where systemd and container runtimes mount the hierarchies.
const mountPoint = "sys/fs/cgroup"

// Limits holds the least values of the process's cgroups and their ancestors.
type Limits struct {
	// MemoryHighBytes is memory.high, above which the kernel throttles the process, or math.MaxInt64.
	MemoryHighBytes int64
	// CoreCount is the CPU quota, or +Inf. GOMAXPROCS rounds it up, and to at least 2.
	CoreCount float64
}

// ReadLimits takes a file that is absent or holds no number, such as "max", for no limit.
func ReadLimits() Limits { return readLimits(os.DirFS("/")) }

func readLimits(root fs.FS) Limits {
	readText := func(elements ...string) string {
		data, _ := fs.ReadFile(root, path.Join(elements...))
		return strings.TrimSpace(string(data))
	}
	limits := Limits{MemoryHighBytes: math.MaxInt64, CoreCount: math.Inf(1)}
	for _, directory := range listDirectories(readText("proc/self/cgroup")) {
		var highBytes, quota, period int64
		if _, err := fmt.Sscan(readText(directory, "memory.high"), &highBytes); err == nil {
			limits.MemoryHighBytes = min(limits.MemoryHighBytes, highBytes)
		}
		version1Text := readText(directory, "cpu.cfs_quota_us") + " " + readText(directory, "cpu.cfs_period_us")
		for _, text := range []string{readText(directory, "cpu.max"), version1Text} {
			if _, err := fmt.Sscan(text, &quota, &period); err == nil && quota > 0 && period > 0 {
				limits.CoreCount = min(limits.CoreCount, float64(quota)/float64(period))
			}
		}
	}
	return limits
}

// listDirectories returns the unified cgroup and the version 1 CPU cgroup in memberships, with their ancestors.
func listDirectories(memberships string) (directories []string) {
	for line := range strings.SplitSeq(memberships, "\n") {
		fields := strings.SplitN(line, ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			if directories = append(directories, path.Join(mountPoint, fields[1], group)); group == "/" {
				break
			}
		}
	}
	return directories
}
