package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// setWrongClocks steps the wall clocks of one, several or all machines by up to ten years, and later corrects them.
// As in production, the monotonic clocks are unaffected.
func (c *cluster) setWrongClocks() {
	machines := append(drawSubset(c.random, c.machines, drawItem(c.random, 0, 0.5, 1)), c.drawMachine())
	setError := func(wallError time.Duration) {
		for _, m := range machines {
			if m.wallClockError = wallError; m.process != nil {
				m.process.SetWallClockError(wallError)
			}
		}
	}
	distance := drawItem(c.random, 5*time.Second, time.Hour, 365*24*time.Hour, 3650*24*time.Hour)
	wallError := drawItem(c.random, -distance, distance)
	c.hasSetWrongClocks = true
	setError(wallError)
	c.waitDuringFault("wrong clocks", "machine_count", len(machines), "error", wallError)
	setError(0)
}

// checkTimedJobs requires uploads by age, eviction by age and automatic collection to work after a clock error.
// It shortens their intervals, and starts none of them itself.
func (c *client) checkTimedJobs() error {
	if !c.hasSetWrongClocks {
		return nil
	}
	var firstEpoch keyspace.GCEpoch
	err := c.waitUntil(func() error {
		state, err := admin.GetSystemState(c.router, c.getDeadline(progressTimeout))
		if err != nil {
			return err
		}
		firstEpoch = state.GCEpoch
		for _, name := range []string{"upload_age", "hot_retention", "gc_interval"} {
			err = errors.Join(err, admin.SetSetting(c.router, name, "2s", c.getDeadline(progressTimeout)))
		}
		return err
	})
	return errors.Join(err, c.waitUntil(func() error {
		for _, m := range c.machines {
			if err := m.checkReplicasCold(firstEpoch + 2); err != nil {
				return err
			}
		}
		return nil
	}))
}

// checkReplicasCold allows uploaded memtables, which a follower flushes only after IdleFlushAge.
func (m *machine) checkReplicasCold(minEpoch keyspace.GCEpoch) error {
	for _, status := range m.listReplicas() {
		state, tableCount := status.State, 0
		if view, isFound := m.getHost().AcquireView(state.Descriptor.ID); isFound {
			tableCount = len(view.Hot.GetReferences())
			view.Release()
		}
		backlogBytes := status.OpenBytes + status.SealedBytes
		if state.System == nil && (backlogBytes > 0 || tableCount > 0 || state.GCEpoch < minEpoch) {
			return fmt.Errorf("range %d on %s has %d bytes to upload, %d hot tables and GC epoch %d, expected 0, 0 and %d",
				state.Descriptor.ID, m.address, backlogBytes, tableCount, state.GCEpoch, minEpoch)
		}
	}
	return nil
}
