package nodetest

import "github.com/curlew-grid/tierkv/internal/platform/vfs"

// Snapshot is a machine's disk and memory at one instant.
type Snapshot struct{ disk, volatile *vfs.Memory }

// TakeSnapshot copies the disk and the memory of a running node's machine.
func (m *Member) TakeSnapshot() Snapshot { return Snapshot{m.Disk.Clone(), m.volatile.Clone()} }

// RestoreSnapshot replaces the disk of a node that is down. The machine reboots unless includesMemory is set.
func (m *Member) RestoreSnapshot(snapshot Snapshot, includesMemory bool) {
	if m.Disk, m.volatile = snapshot.disk, nil; includesMemory {
		m.volatile = snapshot.volatile
	}
}
