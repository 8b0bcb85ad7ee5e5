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

func (c *coordinator) removeEvacuatedNodes(nodeIDs []keyspace.NodeID) error {
	state := c.Host.GetSystemState()
	nodeIDs = slices.DeleteFunc(nodeIDs, func(id keyspace.NodeID) bool { return c.mayHoldLastCopies(state, id) })
	if len(nodeIDs) == 0 {
		return nil
	}
	return c.removeUnusedNodes(state, nodeIDs)
}

// removeUnusedNodes removes those of nodeIDs that no range uses. Reports lag, so it reads every descriptor linearizably.
// A move promotes a learner only if the system range then still lets its node keep replicas, so a node that is
// leaving in state, and is absent from these reads, cannot become a voter afterwards.
func (c *coordinator) removeUnusedNodes(state *system.State, nodeIDs []keyspace.NodeID) error {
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

// mayHoldLastCopies delays a decommission, after which the operator may erase the disk (I15).
// A silent node delays it only while objects are known to be damaged, and otherwise makes its checks if it returns.
func (c *coordinator) mayHoldLastCopies(state *system.State, id keyspace.NodeID) bool {
	if node, _ := state.FindNode(id); node.State != system.NodeDecommissioning {
		return false
	}
	deadline := c.Scheduler.Now().Add(copyQueryTimeout)
	hasCopies, err := router.CallNode(c.Router, nodeapi.HasUncheckedCopies, id, kv.Empty{}, deadline)
	if err != nil {
		return state.HasDamagedObjects()
	}
	return hasCopies
}

// listLastCopyHolders returns the value of PlacementStatus.LastCopyHolders.
func listLastCopyHolders(state *system.State, cluster *placement.Cluster, nodeIDs []keyspace.NodeID) []keyspace.NodeID {
	if !state.HasDamagedObjects() {
		return nil
	}
	return slices.DeleteFunc(placement.ListEvacuatedNodes(cluster), func(id keyspace.NodeID) bool {
		return !slices.Contains(nodeIDs, id) || !slices.ContainsFunc(cluster.Nodes, func(node placement.Node) bool {
			return node.ID == id && node.State == system.NodeDecommissioning && !node.IsLive
		})
	})
}

func (c *coordinator) abandonCopies(request system.RemoveNode) (kv.Empty, error) {
	state := c.Host.GetSystemState()
	if request.Version != state.Version {
		return kv.Empty{}, kv.NewError(kv.StatusFailed, "the request is for version %d of the system state, which is now %d",
			request.Version, state.Version)
	}
	if node, _ := state.FindNode(request.ID); node.State != system.NodeDecommissioning {
		return kv.Empty{}, kv.NewError(kv.StatusFailed, "node %d is not being decommissioned", request.ID)
	}
	c.Logger.Warn("an operator gives up the hot copies of a silent node, although objects are lost", "member", request.ID)
	return kv.Empty{}, c.removeUnusedNodes(state, []keyspace.NodeID{request.ID})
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
