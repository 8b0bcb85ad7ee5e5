package parallelism

import (
	"os"
	"runtime"
	"sync/atomic"
)

// maxCoreCount is zero without a limit.
var maxCoreCount atomic.Int64

// LimitCores lowers the result of GetCoreCount to count, unless the environment sets GOMAXPROCS. It must precede RunGovernor.
func LimitCores(count int) {
	if os.Getenv("GOMAXPROCS") == "" {
		maxCoreCount.Store(int64(count))
		applyCoreLimit()
	}
}

// applyCoreLimit follows the runtime's choice of its default.
func applyCoreLimit() {
	if count := int(maxCoreCount.Load()); count > 0 && runtime.GOMAXPROCS(0) > count {
		runtime.GOMAXPROCS(count)
	}
}
