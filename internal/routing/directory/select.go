package directory

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// maxPageSize keeps a response far below kv.MaxMethodSize. It holds 100,000 routes with boundaries of 50 bytes.
	maxPageSize = 16 << 20
	// routeOverhead estimates the encoded size of a route without its boundaries.
	routeOverhead = 64
)

// SelectRoutes returns the routes that request selects, each once and in key order. It sorts request.Keys.
// The routes of a span come in pages, and nextKey is the value of kv.GetRoutesResponse.NextKey.
func (d *Directory) SelectRoutes(request kv.GetRoutesRequest) (routes []kv.Route, nextKey keyspace.Key) {
	if len(request.Keys) == 0 {
		return cutPage(d.List(request.Span))
	}
	slices.Sort(request.Keys)
	for _, key := range request.Keys {
		if len(routes) > 0 && routes[len(routes)-1].Descriptor.Span.ContainsKey(key) {
			continue
		}
		if route := d.Find([]byte(key)); route != nil {
			routes = append(routes, *route)
		}
	}
	return routes, ""
}

func cutPage(routes []kv.Route) (page []kv.Route, nextKey keyspace.Key) {
	pageSize := 0
	for index := range routes {
		span := routes[index].Descriptor.Span
		if pageSize >= maxPageSize {
			return routes[:index], span.Start
		}
		pageSize += routeOverhead + len(span.Start) + len(span.End)
	}
	return routes, ""
}
