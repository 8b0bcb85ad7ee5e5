// Package kvtest is an in-memory model of a cluster, for testing the code above kv.Handler.
package kvtest

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
)

// PageEntryCount is the most entries in one scan response.
const PageEntryCount = 7

// Interceptor replaces the handling of a call on a node. serve is the normal handling; the Interceptor completes the call, or never does.
type Interceptor func(nodeID keyspace.NodeID, call *kv.Call, serve func() kv.Response)

// Cluster is one map behind several nodes. Each node redirects the requests for ranges that it does not lead, and writes are deduplicated.
type Cluster struct {
	mutex       sync.Mutex
	id          keyspace.ClusterID
	addresses   map[keyspace.NodeID]string
	routes      *directory.Directory
	nextRangeID keyspace.RangeID
	values      map[string][]byte
	results     map[kv.OperationID]kv.Status
	interceptor Interceptor
}

// NewCluster returns a cluster whose nodes have the IDs 1, 2, ... and the given addresses. Node 1 leads its only user range.
func NewCluster(id keyspace.ClusterID, addresses ...string) *Cluster {
	c := &Cluster{
		id: id, addresses: map[keyspace.NodeID]string{}, routes: directory.New(), nextRangeID: keyspace.FirstUserRangeID + 1,
		values: map[string][]byte{}, results: map[kv.OperationID]kv.Status{},
	}
	descriptor := keyspace.Descriptor{ID: keyspace.FirstUserRangeID, Span: keyspace.UserSpan, Epoch: 1}
	for i, address := range addresses {
		c.addresses[keyspace.NodeID(i+1)] = address
		descriptor.Replicas = append(descriptor.Replicas, keyspace.Replica{ID: keyspace.ReplicaID(i + 1), NodeID: keyspace.NodeID(i + 1)})
	}
	c.routes.Update(kv.Route{Descriptor: descriptor, Leader: 1, Term: 1})
	return c
}

// SetInterceptor intercepts all later calls except kv.GetRoutes. Nil restores the normal handling.
func (c *Cluster) SetInterceptor(interceptor Interceptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interceptor = interceptor
}

// RefuseRequests answers all later calls with status.
func (c *Cluster) RefuseRequests(status kv.Status) {
	c.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		call.Complete(kv.Response{Status: status, Message: "injected"})
	})
}

// SetAddress changes the address that the nodes report for one of them.
func (c *Cluster) SetAddress(nodeID keyspace.NodeID, address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses[nodeID] = address
}

// SetLeader makes a node lead the range that owns key, in a new term.
func (c *Cluster) SetLeader(key string, leader keyspace.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	route := *c.routes.Find([]byte(key))
	route.Leader, route.Term = leader, route.Term+1
	c.routes.Update(route)
}

// SplitRange makes key the start of a new range with the given leader.
func (c *Cluster) SplitRange(key string, leader keyspace.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	left := *c.routes.Find([]byte(key))
	left.Descriptor.Epoch++
	right := left
	left.Descriptor.Span.End, right.Descriptor.Span.Start = keyspace.Key(key), keyspace.Key(key)
	right.Descriptor.ID, right.Leader = c.nextRangeID, leader
	c.nextRangeID++
	c.routes.Update(left)
	c.routes.Update(right)
}

// GetValue returns a key's value directly.
func (c *Cluster) GetValue(key string) (value string, isPresent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data, isPresent := c.values[key]
	return string(data), isPresent
}

// GetWriteCount returns the number of writes that were applied, not counting deduplicated retries.
func (c *Cluster) GetWriteCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.results)
}

// GetHandler returns one node.
func (c *Cluster) GetHandler(nodeID keyspace.NodeID) kv.Handler { return handler{c, nodeID} }

type handler struct {
	cluster *Cluster
	nodeID  keyspace.NodeID
}

func (h handler) Submit(calls []*kv.Call) {
	h.cluster.mutex.Lock()
	interceptor := h.cluster.interceptor
	h.cluster.mutex.Unlock()
	for _, call := range calls {
		serve := func() kv.Response { return h.cluster.serveRequest(h.nodeID, &call.Request) }
		if interceptor == nil || call.Method == kv.GetRoutes.Name {
			call.Complete(serve())
		} else {
			interceptor(h.nodeID, call, serve)
		}
	}
}

// serveRequest answers every method but kv.GetRoutes with the ID of the node that ran it.
func (c *Cluster) serveRequest(nodeID keyspace.NodeID, request *kv.Request) kv.Response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Method == kv.GetRoutes.Name {
		return c.serveGetRoutes(nodeID, request)
	}
	if request.Kind == kv.KindNodeMethod {
		return kv.Response{Value: codec.Marshal(nodeID)}
	}
	route := c.routes.FindForRequest(request)
	switch {
	case route == nil || route.Descriptor.ID != request.RangeID:
		return kv.Response{Status: kv.StatusWrongRange, Route: route}
	case route.Leader != nodeID:
		return kv.Response{Status: kv.StatusNotLeader, Route: route}
	case request.Kind == kv.KindRangeMethod:
		return kv.Response{Value: codec.Marshal(nodeID)}
	case request.Kind == kv.KindScan:
		return c.serveScan(request, route.Descriptor.Span)
	case request.Kind == kv.KindDeleteRange:
		return kv.Response{Status: c.applyDeleteRange(request, &route.Descriptor), Route: route}
	case request.Kind.IsWrite():
		return kv.Response{Status: c.applyWrite(request)}
	}
	if value, isPresent := c.values[string(request.Key)]; isPresent {
		return kv.Response{Value: value}
	}
	return kv.Response{Status: kv.StatusNotFound}
}

func (c *Cluster) serveGetRoutes(nodeID keyspace.NodeID, request *kv.Request) kv.Response {
	var selection kv.GetRoutesRequest
	if err := codec.Unmarshal(request.Value, &selection); err != nil {
		return kv.Response{Status: kv.StatusInvalid, Message: err.Error()}
	}
	routes, nextKey := c.routes.SelectRoutes(selection)
	return kv.Response{Value: codec.Marshal(kv.GetRoutesResponse{
		ClusterID: c.id, Routes: routes, NextKey: nextKey, Addresses: c.addresses, NodeID: nodeID, Capabilities: kv.AllCapabilities,
	})}
}

func (c *Cluster) applyWrite(request *kv.Request) kv.Status {
	if status, isDuplicate := c.results[request.ID]; isDuplicate {
		return status
	}
	status := kv.StatusOK
	switch current, isPresent := c.values[string(request.Key)]; {
	case request.Condition == kv.ConditionAbsent && isPresent,
		request.Condition == kv.ConditionPresent && !isPresent,
		request.Condition == kv.ConditionEquals && (!isPresent || !bytes.Equal(current, request.Expected)):
		status = kv.StatusConditionFailed
	case request.Kind == kv.KindPut:
		c.values[string(request.Key)] = bytes.Clone(request.Value)
	default:
		delete(c.values, string(request.Key))
	}
	c.results[request.ID] = status
	return status
}

func (c *Cluster) applyDeleteRange(request *kv.Request, descriptor *keyspace.Descriptor) kv.Status {
	if status, isDuplicate := c.results[request.ID]; isDuplicate {
		return status
	}
	span, status := request.GetSpan(), kv.StatusConditionFailed
	if descriptor.Span.ContainsSpan(span) && (request.Epoch == 0 || request.Epoch == descriptor.Epoch) {
		maps.DeleteFunc(c.values, func(key string, _ []byte) bool { return span.ContainsKey(keyspace.Key(key)) })
		status = kv.StatusOK
	}
	c.results[request.ID] = status
	return status
}

func (c *Cluster) serveScan(request *kv.Request, rangeSpan keyspace.Span) (response kv.Response) {
	span := keyspace.Span{Start: keyspace.Key(request.Key), End: keyspace.Key(request.End)}
	served := span.Intersect(rangeSpan)
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(c.values)), func(key string) bool { return !served.ContainsKey(keyspace.Key(key)) })
	limit := PageEntryCount
	if request.Limit > 0 {
		limit = min(limit, request.Limit)
	}
	if request.IsReverse {
		slices.Reverse(keys)
	}
	switch {
	case len(keys) > limit && request.IsReverse:
		keys, response.ResumeKey = keys[:limit], []byte(keys[limit-1])
	case len(keys) > limit:
		keys, response.ResumeKey = keys[:limit], []byte(keys[limit])
	case request.IsReverse && served.Start != span.Start:
		response.ResumeKey = []byte(served.Start)
	case !request.IsReverse && served.End != span.End:
		response.ResumeKey = []byte(served.End)
	}
	for _, key := range keys {
		response.Value = codec.AppendBytes(codec.AppendBytes(response.Value, key), c.values[key])
	}
	return response
}
