package nodetest

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// LimitCPU gives the nodes a finite capacity, although simulated tasks take no time: each pauses for byteTime for every byte
// that it has sent. It replaces the Meter.
func (c *Cluster) LimitCPU(byteTime time.Duration) {
	c.LimitEachCPU(func(*Member) time.Duration { return byteTime })
}

// LimitEachCPU is LimitCPU for nodes of different speeds.
func (c *Cluster) LimitEachCPU(getByteTime func(*Member) time.Duration) {
	chargedBytes := make([]int64, len(c.Nodes))
	for index, member := range c.Nodes {
		chargedBytes[index] = member.Traffic.SentBytes
	}
	c.GetSimulation().SetStepObserver(func(next *sched.Process) {
		for index, member := range c.Nodes {
			if cost := time.Duration(member.Traffic.SentBytes-chargedBytes[index]) * getByteTime(member); member.process == next && cost >= time.Millisecond {
				chargedBytes[index] = member.Traffic.SentBytes
				next.Pause()
				c.GoAfter(cost, next.Resume)
			}
		}
	})
}
