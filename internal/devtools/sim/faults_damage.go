package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// The faults in this file destroy durable state. The cluster promises to survive that on a minority only, so they strike one machine at a time.

// claimDamage reports whether m may lose durable state now: every range has all its replicas, none of them on a disk that was damaged earlier.
func (c *cluster) claimDamage(m *machine) bool {
	previous, previousID := c.damagedMachine, c.damagedNodeID
	if c.isDiskUnmounted || previous != nil && previous.getNodeID() <= previousID || c.auditor.checkRedundancy() != nil {
		return false
	}
	// The check blocks, so another fault may have made a claim.
	if c.damagedMachine != previous || c.damagedNodeID != previousID || m.getNodeID() == 0 || c.hasChangedAddress {
		return false
	}
	c.damagedMachine, c.damagedNodeID, c.unmountedNodeID = m, m.getNodeID(), 0
	return true
}

func getTopDirectory(name string) string {
	directory, _, _ := strings.Cut(name, "/")
	return directory
}

func (c *cluster) flipBits() {
	m := c.damagedMachine
	if m == nil || m.getNodeID() != c.damagedNodeID {
		if m = c.drawMachine(); !c.claimDamage(m) {
			return
		}
	} else if m.getNodeID() == c.unmountedNodeID && c.hasVoterWithoutDisk(m) {
		return
	}
	c.hasFlippedBits = true
	directory := drawItem(c.random, "checkpoints", "tables", "tables", "wal", "cache")
	c.hasFlippedLogBits = c.hasFlippedLogBits || directory == "checkpoints" || directory == "wal"
	files := slices.DeleteFunc(m.disk.ListFiles(), func(file vfs.FileInfo) bool { return file.Size == 0 || getTopDirectory(file.Name) != directory })
	for range min(len(files), 1+c.random.IntN(6)) {
		file := drawItem(c.random, files...)
		bitIndex := c.random.Int64N(8 * file.Size)
		c.logger.Info("fault: bit flip", "machine", m.address, "file", file.Name, "bit", bitIndex)
		if err := m.disk.FlipBit(file.Name, bitIndex); err != nil {
			c.failRun("%w", err)
		}
	}
	if drawBool(c.random) {
		m.holdNode(false)()
	}
}

// hasVoterWithoutDisk reports whether a range of m's node also counts on a node whose disk no machine has.
// That may be the one which ran on m while its disk was unmounted, so damage to m would be the range's second.
func (c *cluster) hasVoterWithoutDisk(m *machine) bool {
	for _, other := range c.machines {
		other.recordRoutes()
	}
	return slices.ContainsFunc(c.newestRoutes.List(keyspace.Span{}), func(route kv.Route) bool {
		nodeIDs := route.Descriptor.ListNodes()
		return slices.Contains(nodeIDs, m.getNodeID()) && slices.ContainsFunc(nodeIDs, c.isNodeLost)
	})
}

func (c *cluster) wipeDisk() {
	if m := c.drawMachine(); c.claimDamage(m) {
		defer m.holdNode(true)()
		m.attachDisk(vfs.NewMemory(c.process))
		c.waitDuringFault("wiped disk", "machine", m.address)
	}
}

// rollBackDisk restores a copy that was taken during other faults, while the witnesses of the lost state run.
func (c *cluster) rollBackDisk() {
	m := c.drawMachine()
	backup := m.disk.Clone()
	backup.Crash()
	c.process.Sleep(drawDuration(c.random, 100*time.Millisecond, 10*time.Second))
	var release func()
	c.runExclusively(func() {
		if !c.claimDamage(m) {
			return
		}
		c.process.Sleep(witnessTime)
		release = m.holdNode(true)
		m.attachDisk(backup)
		if drawBool(c.random) {
			release()
			release = nil
		}
		c.waitDuringFaultFor(3*time.Second, "rolled-back disk", "machine", m.address)
	})
	if release != nil {
		c.process.Sleep(drawDuration(c.random, 100*time.Millisecond, 10*time.Second))
		release()
	}
}
