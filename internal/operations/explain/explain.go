// Package explain tells an operator where a get of a key would find its answer.
package explain

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/cold"
	"github.com/curlew-grid/tierkv/internal/tiering/rangeread"
)

const (
	// coldReadTimeout is short, so that an outage of the bucket is explained instead of waited for.
	coldReadTimeout = 3 * time.Second
	routeTimeout    = 2 * time.Second
)

// Explanation describes one key on its range's leader.
type Explanation struct {
	// Route has a zero Leader, and is all that is set, if no leader answered.
	Route  kv.Route         `cbor:"1,keyasint"`
	Source rangeread.Source `cbor:"2,keyasint"`
	// Presence is table.Absent unless the entry was read.
	Presence  table.Presence `cbor:"3,keyasint"`
	ValueSize int            `cbor:"4,keyasint"`
	// Location is set for a cold block.
	Location cold.Location `cbor:"5,keyasint,omitzero"`
	// Failure is the error of reading Source.
	Failure string `cbor:"6,keyasint,omitempty"`
}

var explainKey = kv.NewQuery[kv.Empty, Explanation]("range.explain_key", kv.ForKeyAdmin, kv.MetadataMemory)

// ExplainKey asks the leader of the key's range. With an error, it still returns as much as is known; a zero range ID means nothing.
func ExplainKey(r *router.Router, key keyspace.Key, deadline time.Time) (Explanation, error) {
	explanation, err := router.CallRange(r, explainKey, key, kv.Empty{}, deadline)
	if kv.GetStatus(err) == kv.StatusRetry {
		request := kv.GetRoutesRequest{Span: keyspace.Span{Start: key, End: key + "\x00"}}
		if cached, routeErr := router.CallNode(r, kv.GetRoutes, 0, request, r.GetScheduler().Now().Add(routeTimeout)); routeErr == nil && len(cached.Routes) > 0 {
			explanation.Route.Descriptor = cached.Routes[0].Descriptor
		}
	} else if explanation.Failure != "" {
		err = kv.NewError(kv.StatusFailed, "%s", explanation.Failure)
	}
	return explanation, err
}

// Start registers the method behind ExplainKey.
func Start(services *nodeapi.Services, reader *rangeread.Reader) {
	nodeapi.RegisterRangeMethod(services.Methods, explainKey, func(target nodeapi.RangeTarget, _ kv.Empty) (Explanation, error) {
		rangeID := target.State.Descriptor.ID
		view, isFound := services.Host.AcquireView(rangeID)
		if !isFound {
			return Explanation{}, kv.NewError(kv.StatusRetry, "range %d has left node %d", rangeID, services.NodeID)
		}
		defer view.Release()
		if view.State.IsFrozen() || !view.State.Descriptor.Span.ContainsKey(target.Key) {
			return Explanation{}, kv.NewError(kv.StatusRetry, "the bounds of range %d are changing", rangeID)
		}
		entry, err := reader.LocateEntry(view, target.Key, services.Scheduler.Now().Add(coldReadTimeout))
		explanation := Explanation{
			Route:  kv.Route{Descriptor: view.State.Descriptor, Leader: services.NodeID},
			Source: entry.Source, Presence: entry.Presence, ValueSize: entry.ValueSize, Location: entry.Block,
		}
		if err != nil {
			explanation.Failure = err.Error()
		}
		return explanation, nil
	})
}
