package control

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	describeConcurrency = 64
	describeTimeout     = 5 * time.Second
	copyQueryTimeout    = time.Second
	removalRetryDelay   = time.Second
)

// startRemoval runs removeEvacuatedNodes, one task at a time, for the nodes that the reports show as empty.
func (c *coordinator) startRemoval(cluster *placement.Cluster) {
	nodeIDs := placement.ListEvacuatedNodes(cluster)
	if len(nodeIDs) == 0 || !c.isRemoving.CompareAndSwap(false, true) {
		return
	}
	c.Scheduler.Go(func() {
		if err := c.removeEvacuatedNodes(nodeIDs); err != nil {
			c.Logger.Warn("cannot remove evacuated nodes yet", "members", nodeIDs, "error", err)
			c.Scheduler.Sleep(removalRetryDelay)
		}
		c.isRemoving.Store(false)
	})
}

// removeEvacuatedNodes removes those of nodeIDs that no range uses. Reports lag, so it reads every descriptor linearizably.
// A move promotes a learner only if the system range then still lets its node keep replicas, so a node that is
// leaving before these reads, and is absent from them, cannot become a voter afterwards.
func (c *coordinator) removeEvacuatedNodes(nodeIDs []keyspace.NodeID) error {
	state := c.Host.GetSystemState()
	if nodeIDs = slices.DeleteFunc(nodeIDs, func(id keyspace.NodeID) bool { return c.hasUncheckedCopies(state, id) }); len(nodeIDs) == 0 {
		return nil
	}
	routes, err := c.readAllRoutes()
	c.Directory.UpdateAll(routes)
	if err != nil {
		return err
	}
	isUsed := map[keyspace.NodeID]bool{}
	for i := range routes {
		for _, member := range routes[i].Descriptor.Replicas {
			isUsed[member.NodeID] = true
		}
	}
	for _, id := range nodeIDs {
		if _, isMember := state.FindNode(id); !isMember || isUsed[id] || state.IsDecommissioned(id) {
			continue
		}
		if state, _, err = c.proposeCommand(system.Command{RemoveNode: &system.RemoveNode{ID: id, Version: state.Version}}); err != nil {
			return err
		}
		c.Logger.Info("node removed", "member", id)
	}
	return nil
}

// hasUncheckedCopies delays a decommission, after which the operator may erase the disk (I15). A silent node delays none.
func (c *coordinator) hasUncheckedCopies(state *system.State, id keyspace.NodeID) (hasCopies bool) {
	if node, _ := state.FindNode(id); node.State == system.NodeDecommissioning {
		hasCopies, _ = router.CallNode(c.Router, nodeapi.HasUncheckedCopies, id, kv.Empty{}, c.Scheduler.Now().Add(copyQueryTimeout))
	}
	return hasCopies
}

// readAllRoutes returns routes in key order. After an error, some are missing.
func (c *coordinator) readAllRoutes() ([]kv.Route, error) {
	systemRoute, err := router.CallRange(c.Router, nodeapi.DescribeRange, keyspace.SystemKey, kv.Empty{}, c.Scheduler.Now().Add(describeTimeout))
	if err != nil {
		return nil, err
	}
	routes := []kv.Route{systemRoute}
	options := rangewalk.Options{Span: keyspace.UserSpan, Concurrency: describeConcurrency, CallTimeout: describeTimeout}
	err = rangewalk.CallAll(c.Router, nodeapi.DescribeRange, kv.Empty{}, options, func(route kv.Route) { routes = append(routes, route) })
	slices.SortStableFunc(routes, compareRouteStarts)
	return routes, err
}
