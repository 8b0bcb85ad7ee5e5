package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/curlew-grid/tierkv/internal/base/cgroup"
)

// usableMemoryPercent leaves memory for the kernel's socket buffers and page cache.
const usableMemoryPercent = 90

// ignoreHangups keeps a node running when its terminal or its log's reader goes away, or a tool asks it to reload.
func ignoreHangups(logger *slog.Logger) {
	signal.Ignore(syscall.SIGPIPE)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			logger.Warn("ignoring SIGHUP: TLS files are reloaded without it, and changed flags need a restart")
		}
	}()
}

// measureMemory returns the least of the machine's memory and the limits of the process's cgroups.
func measureMemory() int64 {
	size := uint64(cgroup.ReadLimits().MemoryHighBytes)
	for _, getLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := getLimit(); err == nil {
			size = min(size, limit)
		}
	}
	return int64(size)
}

// fitMemoryLimit lowers limit to what a process can use of memorySize bytes.
func fitMemoryLimit(limit, memorySize int64, logger *slog.Logger) (int64, error) {
	usableSize := memorySize / 100 * usableMemoryPercent
	if usableSize < minMemoryLimit {
		return 0, newUsageError("the machine or cgroup has %s of memory, too little for a --memory-limit of %s",
			formatSize(memorySize), formatSize(minMemoryLimit))
	}
	if usableSize < limit {
		logger.Warn("lowering --memory-limit to fit the machine or cgroup",
			"requested", formatSize(limit), "memory", formatSize(memorySize), "limit", formatSize(usableSize))
	}
	return min(limit, usableSize), nil
}

// watchMemorySize calls setLimit whenever the part of initialLimit that fits into getMemorySize changes, until ctx ends.
func watchMemorySize(ctx context.Context, initialLimit int64, getMemorySize func() int64, setLimit func(int64), logger *slog.Logger) {
	for currentLimit := initialLimit; ctx.Err() == nil; time.Sleep(heapCheckInterval) {
		limit := min(initialLimit, max(getMemorySize()/100*usableMemoryPercent, minMemoryLimit))
		if limit != currentLimit {
			logger.Warn("the cgroup's memory limit has changed; requests, caches, memtables and new connections follow it",
				"limit", formatSize(limit), "initial_limit", formatSize(initialLimit))
			setLimit(limit)
			currentLimit = limit
		}
	}
}
