package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	maxPartitionCount  = 1 << 20
	refreshConcurrency = 8
	refreshTimeout     = 2 * time.Second
)

// PartitionMap divides the keys among the processes of an ingest tier, so that each sends to few nodes and fills its
// frames. It lists spans in key order, and never changes. Encode it, for example as JSON, to share it.
//
// It is only a hint: any client may write any key, and an outdated map costs packets but no correctness.
type PartitionMap []PartitionSpan

// PartitionSpan assigns the keys from Start up to the next span's Start to one partition.
type PartitionSpan struct {
	Start     []byte `json:"start"`
	Partition int    `json:"partition"`
}

// FindPartition returns the partition of key. Keys before the first span belong to partition 0.
func (m PartitionMap) FindPartition(key []byte) int {
	if end := sort.Search(len(m), func(i int) bool { return bytes.Compare(m[i].Start, key) > 0 }); end > 0 {
		return m[end-1].Partition
	}
	return 0
}

// PlanPartitions divides the ranges that hold keys with prefix among partitions 0 to partitionCount-1, in equal numbers.
// Ranges on the same nodes stay together, so the map outlasts splits and changes of leader. Two calls can return
// different maps. With fewer ranges than partitions, some partitions are empty.
//
// With zones, the process of partition i runs in zones[i % len(zones)], and the cluster keeps the leaders of its ranges
// in that zone from now on, until ClearLeaderZones. That needs the admin right on prefix.
func (c *Client) PlanPartitions(ctx context.Context, prefix []byte, partitionCount int, zones ...string) (PartitionMap, error) {
	if partitionCount < 1 || partitionCount > maxPartitionCount {
		return nil, newInvalidArgumentError(
			fmt.Errorf("partitionCount is %d, expected 1 to %d", partitionCount, maxPartitionCount))
	}
	span, err := router.NewScanSpan(prefix, nil, nil)
	if err != nil {
		return nil, convertError(ctx, err)
	}
	if len(zones) > 0 {
		return c.planZonePartitions(ctx, span, partitionCount, zones)
	}
	addresses, err := c.loadRoutes(ctx, 0, span)
	if err != nil {
		return nil, convertError(ctx, err)
	}
	c.refreshRoutes(ctx, addresses, span)
	return partitionRoutes(c.router.GetDirectory().List(span), partitionCount), nil
}

// loadRoutes copies the routes that a node has cached for span. A nodeID of zero selects any node.
func (c *Client) loadRoutes(ctx context.Context, nodeID keyspace.NodeID, span keyspace.Span) (addresses map[keyspace.NodeID]string, _ error) {
	cluster, err := kv.CollectRoutes(span, func(request kv.GetRoutesRequest) (page kv.GetRoutesResponse, err error) {
		response := c.executeRequest(ctx, kv.Request{
			Kind: kv.KindNodeMethod, NodeID: nodeID, Method: kv.GetRoutes.Name, Value: codec.Marshal(request),
		})
		err = cmp.Or(response.GetError(), codec.Unmarshal(response.Value, &page))
		return page, err
	})
	if err != nil {
		return nil, err
	}
	c.router.GetDirectory().UpdateAll(cluster.Routes)
	return cluster.Addresses, nil
}

// refreshRoutes asks every node, since only a range's replicas know of its split at once. It skips one that does not answer,
// and leaves the caller half of the time until the deadline of ctx.
func (c *Client) refreshRoutes(ctx context.Context, addresses map[keyspace.NodeID]string, span keyspace.Span) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	nodeIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(addresses)), func(id keyspace.NodeID) bool { return addresses[id] == "" })
	_ = sched.RunParallel(c.router.GetScheduler(), len(nodeIDs), refreshConcurrency, func(index int) error {
		if ctx.Err() != nil || c.router.IsNodeUnreachable(nodeIDs[index]) {
			return nil
		}
		callContext, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_, _ = c.loadRoutes(callContext, nodeIDs[index], span)
		return nil
	})
}

// partitionRoutes takes routes in key order.
func partitionRoutes(routes []kv.Route, partitionCount int) PartitionMap {
	spans := make(PartitionMap, len(routes))
	nodeSets, order := make([][]keyspace.NodeID, len(routes)), make([]int, len(routes))
	for index := range routes {
		descriptor := &routes[index].Descriptor
		spans[index].Start = []byte(descriptor.Span.Start)
		nodeSets[index], order[index] = slices.Sorted(slices.Values(descriptor.ListNodes())), index
	}
	slices.SortStableFunc(order, func(a, b int) int { return slices.Compare(nodeSets[a], nodeSets[b]) })
	for rank, index := range order {
		spans[index].Partition = int(int64(rank) * int64(partitionCount) / int64(len(routes)))
	}
	return slices.CompactFunc(spans, func(a, b PartitionSpan) bool { return a.Partition == b.Partition })
}
