package kv

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// RouteList is a list of routes in a method's response. It avoids CBOR's reflection, because every node and client loads the whole directory.
type RouteList []Route

// MarshalBinary implements encoding.BinaryMarshaler.
func (l RouteList) MarshalBinary() (data []byte, _ error) {
	for i := range l {
		data = appendRoute(data, &l[i])
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *RouteList) UnmarshalBinary(data []byte) error {
	*l = nil
	for reader := codec.NewReader(data); reader.HasMore(); {
		route := readRoute(&reader)
		if err := reader.GetError(); err != nil {
			return fmt.Errorf("route %d: %w", len(*l), err)
		}
		*l = append(*l, route)
	}
	return nil
}

// CollectRoutes requests all pages of the routes of span. It returns the last response, with the routes of all.
func CollectRoutes(span keyspace.Span, fetchPage func(GetRoutesRequest) (GetRoutesResponse, error)) (GetRoutesResponse, error) {
	var routes RouteList
	for {
		page, err := fetchPage(GetRoutesRequest{Span: span})
		if err != nil {
			return GetRoutesResponse{}, err
		}
		routes = append(routes, page.Routes...)
		if page.NextKey == "" {
			page.Routes = routes
			return page, nil
		}
		span.Start = page.NextKey
	}
}
