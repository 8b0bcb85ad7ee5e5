package nodetest

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// SetSyncLatency replaces the faults of member's disk by a constant latency of syncs.
// With the random Faults.SyncLatency, some retry is always fast enough for a timeout.
func (c *Cluster) SetSyncLatency(member *Member, latency time.Duration) {
	member.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync && latency > 0 {
			c.Sleep(latency)
		}
		return nil
	}})
}
