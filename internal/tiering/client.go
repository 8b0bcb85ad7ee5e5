package tiering

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	// walkConcurrency is high because a leader packs the ranges that wait at the same time into one object.
	walkConcurrency  = 2048
	evictConcurrency = 64
	// evictTimeout ends the wait for a node that is down.
	evictTimeout = time.Minute
)

var (
	tierRange = kv.NewCommand[kv.Empty, tierResponse](
		"tiering.tier_range", kv.ForKeyAdmin, kv.AuditName, kv.NoFence("an upload changes no value"), kv.MetadataMemory)
	compactRange = kv.NewCommand[compactRequest, compactResponse](
		"tiering.compact_range", kv.ForKeyAdmin, kv.AuditName, kv.NoFence("a compaction changes no value"),
		kv.MetadataMemory)
	// ReclaimObjects is the node method that names the mostly dead objects. The node's leaders rewrite their references to them.
	// Each call replaces the previous list.
	ReclaimObjects = kv.NewCommand[[]manifest.ObjectID, kv.Empty](
		"tiering.reclaim_objects", kv.ForNodes, kv.AuditName, kv.NoFence("it only selects what compaction rewrites"),
		kv.MetadataMemory)
)

type tierResponse struct {
	Span    keyspace.Span    `cbor:"1,keyasint"`
	RangeID keyspace.RangeID `cbor:"2,keyasint"`
	// AppliedIndex is at or after the upload's commit.
	AppliedIndex keyspace.LogIndex `cbor:"3,keyasint"`
	Nodes        []keyspace.NodeID `cbor:"4,keyasint"`
}

func (r tierResponse) GetSpan() keyspace.Span { return r.Span }

type compactRequest struct {
	// WalkID is random, and shared by the calls of one CompactSpan. Zero means none.
	WalkID uint64 `cbor:"1,keyasint"`
}

type compactResponse struct {
	Span keyspace.Span `cbor:"1,keyasint"`
}

func (r compactResponse) GetSpan() keyspace.Span { return r.Span }

// TierSpan uploads every write that was acknowledged before the call, in all ranges that overlap span. With shouldEvict
// it then drops their hot copies and cached blocks on all replicas. It returns the number of ranges. A zero deadline never passes.
func TierSpan(r *router.Router, span keyspace.Span, shouldEvict bool, deadline time.Time) (int, error) {
	isTiered := map[keyspace.RangeID]bool{}
	indexesByNode := map[keyspace.NodeID]map[keyspace.RangeID]keyspace.LogIndex{}
	options := rangewalk.Options{Span: span, Concurrency: walkConcurrency, Deadline: deadline}
	err := rangewalk.CallAll(r, tierRange, kv.Empty{}, options, func(response tierResponse) {
		isTiered[response.RangeID] = true
		for _, nodeID := range response.Nodes {
			if indexesByNode[nodeID] == nil {
				indexesByNode[nodeID] = map[keyspace.RangeID]keyspace.LogIndex{}
			}
			indexesByNode[nodeID][response.RangeID] = max(indexesByNode[nodeID][response.RangeID], response.AppliedIndex)
		}
	})
	if err != nil || !shouldEvict {
		return len(isTiered), err
	}
	scheduler, nodeIDs := r.GetScheduler(), slices.Sorted(maps.Keys(indexesByNode))
	return len(isTiered), sched.RunParallel(scheduler, len(nodeIDs), evictConcurrency, func(index int) error {
		nodeID := nodeIDs[index]
		request := nodeapi.EvictRequest{Span: span.Intersect(keyspace.UserSpan), AppliedIndexes: indexesByNode[nodeID]}
		if err := evictOnNode(r, nodeID, request, rangewalk.LimitDeadline(deadline, scheduler.Now().Add(evictTimeout))); err != nil {
			return fmt.Errorf("the data is uploaded, but node %d did not evict it: %w", nodeID, err)
		}
		return nil
	})
}

// evictOnNode also succeeds if the node leaves the cluster first, since its copies will never be read.
func evictOnNode(r *router.Router, nodeID keyspace.NodeID, request nodeapi.EvictRequest, deadline time.Time) error {
	scheduler := r.GetScheduler()
	outcome := sched.NewFuture[kv.Empty](scheduler)
	scheduler.Go(func() { outcome.Resolve(router.CallNode(r, nodeapi.EvictSpan, nodeID, request, deadline)) })
	for {
		if _, err := outcome.Wait(scheduler.Now().Add(time.Second)); !errors.Is(err, sched.ErrTimeout) {
			return err
		}
		// The empty span selects no routes.
		cluster, err := router.CallNode(r, kv.GetRoutes, 0, kv.GetRoutesRequest{Span: keyspace.Span{Start: keyspace.MinKey, End: keyspace.MinKey}}, deadline)
		if err == nil && cluster.Addresses[nodeID] == "" {
			return nil
		}
	}
}

// CompactSpan rewrites the cold data of each range that overlaps span into one run, and returns the number of ranges. A zero deadline never passes.
func CompactSpan(r *router.Router, span keyspace.Span, deadline time.Time) (int, error) {
	isCompacted := map[keyspace.Key]bool{}
	options := rangewalk.Options{Span: span, Concurrency: walkConcurrency, Deadline: deadline}
	request := compactRequest{WalkID: r.GetScheduler().Random().Uint64()}
	err := rangewalk.CallAll(r, compactRange, request, options, func(response compactResponse) { isCompacted[response.Span.Start] = true })
	return len(isCompacted), err
}
