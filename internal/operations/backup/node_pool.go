package backup

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const reachabilityPollInterval = time.Second

// nodePool spreads objects over the nodes of a cluster that may have only one range. Without nodes, it routes each
// object by its key. It is thread-safe.
type nodePool struct {
	router *router.Router

	mutex     sync.Mutex
	nodeIDs   []keyspace.NodeID
	nextIndex int
}

func newNodePool(r *router.Router, nodes []system.Node) *nodePool {
	pool := &nodePool{router: r}
	for _, node := range nodes {
		if node.State == system.NodeActive {
			pool.nodeIDs = append(pool.nodeIDs, node.ID)
		}
	}
	return pool
}

// selectNode returns 0 if the pool is empty.
func (p *nodePool) selectNode() keyspace.NodeID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.nodeIDs) == 0 {
		return 0
	}
	p.nextIndex = (p.nextIndex + 1) % len(p.nodeIDs)
	return p.nodeIDs[p.nextIndex]
}

func (p *nodePool) containsNode(nodeID keyspace.NodeID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Contains(p.nodeIDs, nodeID)
}

func (p *nodePool) removeNode(nodeID keyspace.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nodeIDs = slices.DeleteFunc(p.nodeIDs, func(id keyspace.NodeID) bool { return id == nodeID })
}

// callPoolNode calls an idempotent method on nodeID. If that node fails, it leaves the pool,
// and the range of key gets the call.
func callPoolNode[Request, Response any](
	p *nodePool, method kv.Method[Request, Response], nodeID keyspace.NodeID, key keyspace.Key, request Request, deadline time.Time,
) (Response, error) {
	if scheduler := p.router.GetScheduler(); p.containsNode(nodeID) {
		result := sched.NewFuture[*Response](scheduler)
		scheduler.Go(func() {
			nodeDeadline := rangewalk.LimitDeadline(deadline, scheduler.Now().Add(transferTimeout))
			if response, err := router.CallNode(p.router, method, nodeID, request, nodeDeadline); err == nil {
				result.Resolve(&response, nil)
			} else {
				result.Resolve(nil, nil)
			}
		})
		for {
			response, timeoutErr := result.Wait(scheduler.Now().Add(reachabilityPollInterval))
			if response != nil {
				return *response, nil
			} else if timeoutErr == nil || p.router.IsNodeUnreachable(nodeID) {
				break
			}
		}
		p.removeNode(nodeID)
	}
	return router.CallRange(p.router, method, key, request, deadline)
}
