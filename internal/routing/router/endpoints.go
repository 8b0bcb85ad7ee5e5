package router

import (
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// maxComparedEndpointCount bounds the connections to known members that a client of a large cluster opens at its start.
	maxComparedEndpointCount = 8
	// comparisonTimeout is what a known member that neither answers nor refuses adds to the start of a client.
	comparisonTimeout      = 100 * time.Millisecond
	comparisonPollInterval = time.Millisecond
)

// CompareEndpoints returns a kv.StatusInvalid error if two endpoints answer as members of different clusters,
// since the router would otherwise use whichever answers first. It must precede all other calls.
// It waits for each endpoint that the first cluster to answer does not list, for at most half the time until deadline.
func (r *Router) CompareEndpoints(deadline time.Time) error {
	endpoints, startTime := r.options.Endpoints, r.scheduler.Now()
	if len(endpoints) < 2 {
		return nil
	}
	deadline = startTime.Add(deadline.Sub(startTime) / 2)
	firstCount := min(len(endpoints), maxComparedEndpointCount)
	connections := r.awaitHandshakes(endpoints[:firstCount], deadline)
	unlisted := slices.DeleteFunc(slices.Clone(endpoints[firstCount:]), r.isMemberAddress)
	connections = append(connections, r.awaitHandshakes(unlisted, deadline)...)
	connections = slices.DeleteFunc(connections, func(c *connection) bool { return c.clusterID.Load() == nil })
	for _, c := range connections {
		if expected, actual := *connections[0].clusterID.Load(), *c.clusterID.Load(); actual != expected {
			return kv.NewError(kv.StatusInvalid, "endpoint %s is in cluster %s, but endpoint %s is in cluster %s",
				connections[0].address, expected, c.address, actual)
		}
	}
	return nil
}

// awaitHandshakes connects to addresses, and returns once each has answered or failed, or is a member that has had comparisonTimeout.
func (r *Router) awaitHandshakes(addresses []string, deadline time.Time) (connections []*connection) {
	startTime := r.scheduler.Now()
	for _, address := range addresses {
		if c := r.getConnection(address, startTime); c != nil {
			connections = append(connections, c)
		}
	}
	for now := startTime; now.Before(deadline); now = r.scheduler.Now() {
		if !slices.ContainsFunc(connections, func(c *connection) bool {
			return c.isUnanswered() && (now.Sub(startTime) < comparisonTimeout || !r.isMemberAddress(c.address))
		}) {
			break
		}
		r.scheduler.Sleep(comparisonPollInterval)
	}
	return connections
}

func (r *Router) isMemberAddress(address string) bool {
	for listed := range maps.Values(*r.nodeAddresses.Load()) {
		if listed == address {
			return true
		}
	}
	return false
}

// isUnanswered holds until the first handshake has ended, or connectTicks have passed.
func (c *connection) isUnanswered() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state == stateConnecting || c.state == stateSuspected
}
