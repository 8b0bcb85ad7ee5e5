package nodetest

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// Meter attributes the simulation's real running time and its traffic to nodes. The time excludes system calls, TLS and concurrent garbage collection.
type Meter struct {
	busyTimes  map[*sched.Process]time.Duration
	running    *sched.Process
	switchTime time.Time
}

// StartMeter replaces the previous Meter, and resets the nodes' byte counts.
func (c *Cluster) StartMeter() *Meter {
	for _, member := range c.Nodes {
		member.Traffic.SentBytes, member.Traffic.ReceivedBytes = 0, 0
	}
	m := &Meter{busyTimes: map[*sched.Process]time.Duration{}, switchTime: time.Now()}
	c.GetSimulation().SetStepObserver(func(next *sched.Process) {
		now := time.Now()
		m.busyTimes[m.running] += now.Sub(m.switchTime)
		m.running, m.switchTime = next, now
	})
	return m
}

// RunUnmetered calls run, which must not block, without charging the running node for it.
func (m *Meter) RunUnmetered(run func()) {
	startTime := time.Now()
	run()
	m.switchTime = m.switchTime.Add(time.Since(startTime))
}

// GetBusyTime returns how long the tasks of the node's current process have run.
func (m *Meter) GetBusyTime(member *Member) time.Duration { return m.busyTimes[member.process] }

// DescribeUsage formats the node's busy time and traffic.
func (m *Meter) DescribeUsage(member *Member) string {
	return fmt.Sprintf("%.2f s CPU, %.2f MB sent, %.2f MB received, %d streams",
		m.GetBusyTime(member).Seconds(), float64(member.Traffic.SentBytes)/1e6, float64(member.Traffic.ReceivedBytes)/1e6, member.Traffic.StreamCount)
}

// FindSystemLeader returns the running node that leads the system range. There must be one.
func (c *Cluster) FindSystemLeader() *Member {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(member *Member) bool {
		if member.Node == nil {
			return false
		}
		replica, _ := member.GetHost().GetReplica(keyspace.SystemRangeID)
		return replica.IsLeader
	})]
}
