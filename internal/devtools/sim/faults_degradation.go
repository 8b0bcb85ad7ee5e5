package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// maxMovesPerRange bounds the mean number of terms that one degraded node costs a range.
const maxMovesPerRange = 6

// impairment sets or clears one gray failure of a machine.
type impairment struct {
	name      string
	setActive func(isActive bool)
}

func (c *cluster) drawImpairment(m *machine) impairment {
	peer, restoreLink := drawItem(c.random, c.machines...).host, func() {}
	return drawItem(c.random,
		impairment{"delay", func(isActive bool) {
			m.extraDelay = selectIfActive(c, isActive, 100*time.Millisecond, 200*time.Millisecond)
		}},
		impairment{"loss", func(isActive bool) { m.lossRate = selectIfActive(c, isActive, 0.1) }},
		impairment{"disk", func(isActive bool) {
			latency := c.scenario.DiskLatency + selectIfActive(c, isActive, 200*time.Millisecond)
			m.updateDiskFaults(func(f *vfs.Faults) { f.SyncLatency = latency })
		}},
		impairment{"CPU", func(isActive bool) {
			if m.hasSlowCPU = isActive; isActive {
				c.process.Go(m.throttleProcess)
			}
		}},
		impairment{"no bucket", func(isActive bool) { m.isCutFromBucket = isActive }},
		impairment{"cut link", func(isActive bool) {
			if isActive {
				restoreLink = c.network.blockLinks([]*host{m.host, peer}, []*host{m.host, peer})
			} else {
				restoreLink()
			}
		}})
}

func (m *machine) throttleProcess() {
	for scheduler := m.cluster.process; m.hasSlowCPU; scheduler.Sleep(20 * time.Millisecond) {
		if process := m.process; process != nil {
			process.Pause()
			scheduler.Sleep(120 * time.Millisecond)
			process.Resume()
		}
	}
}

// degradeNode impairs one machine, either steadily or in bursts.
func (c *cluster) degradeNode() {
	m := c.drawMachine()
	chosen, burstCount := c.drawImpairment(m), drawItem(c.random, 1, 1, 3, 10)
	activeTime := drawDuration(c.random, 3*time.Second, 10*time.Second) / time.Duration(burstCount)
	for index := range burstCount {
		if index > 0 {
			c.process.Sleep(activeTime)
		}
		chosen.setActive(true)
		c.waitDuringFaultFor(activeTime, "degraded node", "machine", m.address, "impairment", chosen.name)
		chosen.setActive(false)
	}
}

// probeDegradedNode checks that, without any other fault, every range takes writes and leaderships do not oscillate.
func (c *cluster) probeDegradedNode() {
	// maxWriteLatency is below the duration of most of these faults, so a range that waits for their end fails.
	const maxWriteLatency = 6 * time.Second
	c.runExclusively(func() {
		if c.scenario.DiskLimit != 0 || c.auditor.checkRedundancy() != nil {
			return
		}
		// An address change is not over while its takeover, which suspends service for 30 s, can still follow.
		if c.hasChangedAddress && slices.ContainsFunc(c.machines, func(m *machine) bool { return m.node == nil || !m.node.IsOwner() }) {
			return
		}
		terms, initialCommandCount, moveCount, hasEnded := c.listTerms(), c.countOperatorMoves(), 0, false
		c.process.Go(func() { c.degradeNode(); hasEnded = true })
		for ; !hasEnded; c.process.Sleep(pollInterval) {
			moveCount += c.countNewTerms(terms)
			key, startTime := c.workload.drawKey(c.random), c.simulation.GetElapsedTime()
			if key == counterKey {
				continue
			}
			if err := c.auditor.probeKeys([]string{key}); err != nil {
				c.failRun("while only one node is degraded: %w", err)
			} else if latency := c.simulation.GetElapsedTime() - startTime; latency > maxWriteLatency {
				c.failRun("while only one node is degraded, a put of key %q took %v", key, latency)
			}
		}
		limit := maxMovesPerRange * (len(terms) + c.countOperatorMoves() - initialCommandCount)
		if moveCount += c.countNewTerms(terms); moveCount > limit {
			c.failRun("one degraded node moved leaderships %d times, the limit is %d", moveCount, limit)
		}
	})
}

// countNewTerms advances the ranges of terms to their current terms. A term gap, which a restarted replica can leave, is one election.
func (c *cluster) countNewTerms(terms map[keyspace.RangeID]int) (count int) {
	for rangeID, term := range c.listTerms() {
		if previous, isOld := terms[rangeID]; isOld && term > previous {
			if terms[rangeID] = term; term-previous < rangestate.MinTermGap {
				count += term - previous
			} else {
				count++
			}
		}
	}
	return count
}

func (c *cluster) listTerms() map[keyspace.RangeID]int {
	terms := map[keyspace.RangeID]int{}
	for _, m := range c.machines {
		for _, status := range m.listReplicas() {
			terms[status.State.Descriptor.ID] = max(terms[status.State.Descriptor.ID], int(status.Term))
		}
	}
	return terms
}

// countOperatorMoves counts the operator's commands that can have changed a leader.
func (c *cluster) countOperatorMoves() (count int) {
	for name, value := range c.coverage {
		if strings.HasPrefix(name, "operator transfer:") || strings.HasPrefix(name, "operator move:") ||
			strings.HasPrefix(name, "operator merge:") {
			count += int(value)
		}
	}
	return count
}

// bucketPath is one machine's connection to the bucket.
type bucketPath struct {
	objstore.Store
	machine *machine
	process *sched.Process
}

// checkConnected lets a request time out while the machine is cut off.
func (p bucketPath) checkConnected(deadline time.Time) error {
	if !p.machine.isCutFromBucket {
		return nil
	}
	p.process.Sleep(deadline.Sub(p.process.Now()))
	return sched.ErrTimeout
}

func (p bucketPath) Put(name string, data []byte, deadline time.Time) error {
	if err := p.checkConnected(deadline); err != nil {
		return err
	}
	return p.Store.Put(name, data, deadline)
}

func (p bucketPath) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if err := p.checkConnected(deadline); err != nil {
		return nil, err
	}
	return p.Store.Get(name, offset, length, deadline)
}

func (p bucketPath) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	if err := p.checkConnected(deadline); err != nil {
		return objstore.Attributes{}, err
	}
	return p.Store.GetAttributes(name, deadline)
}
