package sim

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func (c *cluster) loseFrames() {
	c.network.faults.lossRate = drawItem(c.random, 0.01, 0.1, 0.4)
	c.waitDuringFault("frame loss", "rate", c.network.faults.lossRate)
	c.network.faults.lossRate = 0
}

func (c *cluster) duplicateFrames() {
	c.network.faults.duplicateRate = drawItem(c.random, 0.02, 0.15)
	c.waitDuringFault("frame duplication", "rate", c.network.faults.duplicateRate)
	c.network.faults.duplicateRate = 0
}

func (c *cluster) delayFrames() {
	c.network.faults.delayRate, c.network.faults.maxDelay = drawItem(c.random, 0.02, 0.3), drawDuration(c.random, 20*time.Millisecond, 10*time.Second)
	c.waitDuringFault("frame delay", "rate", c.network.faults.delayRate, "max_delay", c.network.faults.maxDelay)
	c.network.faults.delayRate = 0
}

// drawSides divides the machines and clients at random.
func (c *cluster) drawSides() (first, second []*host) {
	for _, h := range c.network.hosts {
		switch {
		case h == c.auditor.host:
		case drawBool(c.random):
			first = append(first, h)
		default:
			second = append(second, h)
		}
	}
	return first, second
}

func (c *cluster) blockTraffic(name string, from, to []*host, isTwoWay bool) {
	defer c.network.blockLinks(from, to)()
	if isTwoWay {
		defer c.network.blockLinks(to, from)()
	}
	c.waitDuringFault(name, "from", from, "to", to, "two_way", isTwoWay)
}

func (c *cluster) partitionNetwork() {
	first, second := c.drawSides()
	c.blockTraffic("partition", first, second, true)
}

func (c *cluster) partitionOneWay() {
	first, second := c.drawSides()
	c.blockTraffic("one-way partition", first, second, false)
}

func (c *cluster) cutLink() {
	c.blockTraffic("link cut", []*host{c.drawMachine().host}, []*host{c.drawMachine().host}, drawBool(c.random))
}

// isolateNode cuts a node off from the other nodes, but not from the clients.
func (c *cluster) isolateNode() {
	isolated, others := []*host{c.drawMachine().host}, c.network.hosts[:len(c.machines)]
	if drawBool(c.random) {
		isolated, others = others, isolated
	}
	c.blockTraffic("node isolation", isolated, others, drawBool(c.random))
}

// rotateIsolation starts a split or merge while one member of the range is cut off, and then cuts off one member after another.
// Each step of the change thus runs on a different majority.
func (c *cluster) rotateIsolation() {
	call := &adminCall{client: c.auditor, deadline: c.auditor.getDeadline(10 * time.Second)}
	key := c.workload.drawBoundary(c.random)
	route, err := router.CallRange(call.router, nodeapi.DescribeRange, key, kv.Empty{}, call.deadline)
	if err != nil {
		return
	}
	nodeIDs, duration := route.Descriptor.ListNodes(), drawDuration(c.random, 300*time.Millisecond, 2*time.Second)
	c.random.Shuffle(len(nodeIDs), func(i, j int) { nodeIDs[i], nodeIDs[j] = nodeIDs[j], nodeIDs[i] })
	if c.random.IntN(4) > 0 {
		nodeIDs = append(slices.DeleteFunc(nodeIDs, func(nodeID keyspace.NodeID) bool { return nodeID == route.Leader }), route.Leader)
	}
	for round := range 2 + c.random.IntN(3) {
		m := c.findMachine(nodeIDs[round%len(nodeIDs)])
		if m == nil {
			return
		}
		isolated, others := []*host{m.host}, c.network.hosts[:len(c.machines)]
		if c.random.IntN(4) == 0 {
			others = []*host{drawItem(c.random, others...)}
		}
		restoreOutbound, restoreInbound := c.network.blockLinks(isolated, others), c.network.blockLinks(others, isolated)
		c.waitDuringFaultFor(duration, "rotating isolation", "machine", m.address, "from", others, "key", key)
		if round == 0 {
			c.process.Go(drawItem(c.random, func() { call.splitAt(key) }, func() { call.splitAt(key) }, func() { call.mergeAt(route.Descriptor.Span.End) }))
			c.process.Sleep(time.Duration(c.random.Int64N(int64(6*c.scenario.NetworkLatency + 2*c.scenario.DiskLatency))))
		}
		restoreOutbound()
		restoreInbound()
		duration = drawDuration(c.random, 50*time.Millisecond, 2*time.Second)
	}
}

func (c *cluster) resetConnections() {
	m := c.drawMachine()
	for range 1 + c.random.IntN(10) {
		for _, end := range slices.Clone(m.streams) {
			end.Close()
		}
		drawItem(c.random, c.machines...).reportDisconnect(m.host)
		c.waitDuringFaultFor(drawDuration(c.random, time.Millisecond, 300*time.Millisecond), "connection reset", "machine", m.address)
	}
}
