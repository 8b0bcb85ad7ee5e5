package router

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
)

const (
	// maxComparedEndpointCount bounds the connections that a client of a large cluster opens at its start.
	maxComparedEndpointCount = 8
	// comparisonTimeout is what an endpoint that neither answers nor refuses adds to the start of a client.
	comparisonTimeout      = 100 * time.Millisecond
	comparisonPollInterval = time.Millisecond
)

// CompareEndpoints returns a kv.StatusInvalid error if two endpoints answer as members of different clusters,
// since the router would otherwise use whichever answers first. It must precede all other calls.
func (r *Router) CompareEndpoints() error {
	var connections []*connection
	for _, address := range r.options.Endpoints[:min(len(r.options.Endpoints), maxComparedEndpointCount)] {
		if c := r.getConnection(address, r.scheduler.Now()); c != nil {
			connections = append(connections, c)
		}
	}
	for range comparisonTimeout / comparisonPollInterval {
		if len(connections) < 2 || !slices.ContainsFunc(connections, (*connection).isConnecting) {
			break
		}
		r.scheduler.Sleep(comparisonPollInterval)
	}
	connections = slices.DeleteFunc(connections, func(c *connection) bool { return c.clusterID.Load() == nil })
	for _, c := range connections {
		if expected, actual := *connections[0].clusterID.Load(), *c.clusterID.Load(); actual != expected {
			return kv.NewError(kv.StatusInvalid, "endpoint %s is in cluster %s, but endpoint %s is in cluster %s",
				connections[0].address, expected, c.address, actual)
		}
	}
	return nil
}

func (c *connection) isConnecting() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state == stateConnecting
}
