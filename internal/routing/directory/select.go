package directory

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// SelectRoutes returns the routes that request selects, each once and in key order. It sorts request.Keys.
func (d *Directory) SelectRoutes(request kv.GetRoutesRequest) (routes []kv.Route) {
	if len(request.Keys) == 0 {
		return d.List(request.Span)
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
	return routes
}
