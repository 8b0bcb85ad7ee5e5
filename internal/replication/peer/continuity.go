package peer

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// A copy at the original's location differs from it only by the lack of a machine record (I14). Its first confirmed
// boot writes one, so an empty file beside the record preserves that lack until the cluster has stored a token.

func (m *Manager) formatRebootName() string {
	return FormatRecordName(m.options.ClusterID, m.options.NodeID) + "-rebooted"
}

// HasMachineContinuity reports whether the machine's record has matched the disk at each start since Options.IsOwner last held.
func (m *Manager) HasMachineContinuity() bool {
	if m.machine.file == nil {
		return false
	}
	_, err := vfs.ReadFile(m.options.VolatileFS, m.formatRebootName())
	return errors.Is(err, fs.ErrNotExist)
}

// trackReboot must precede the confirmation of the disk.
func (m *Manager) trackReboot() error {
	if m.machine.file == nil || m.machineState != recordUnconfirmed && m.HasMachineContinuity() {
		return nil
	}
	if err := vfs.ReplaceFile(m.options.VolatileFS, m.formatRebootName(), nil); err != nil {
		return fmt.Errorf("write the machine's record of its reboot: %w", err)
	}
	m.options.Scheduler.Go(func() {
		m.waitUntilOwner()
		// A failure only causes another pin.
		_ = m.options.VolatileFS.Remove(m.formatRebootName())
	})
	return nil
}
