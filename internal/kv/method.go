package kv

import "github.com/curlew-grid/tierkv/internal/keyspace"

// Method names a control operation and fixes its request and response types, which travel as CBOR.
// A router retries methods, so each must be idempotent or fenced by a version in its request.
type Method[Request, Response any] struct {
	Name string
	// IsReadOnly marks a method without effects, whose timeout is StatusRetry and never StatusUnknown.
	IsReadOnly bool
	// IsUrgent marks a small and rare method, which a router sends before its queue and beyond its limit in flight.
	IsUrgent bool
}

// Empty is the request or response of a method that needs none.
type Empty struct{}

// GetRoutes is the node method that returns the node's cached routes and node addresses.
var GetRoutes = Method[GetRoutesRequest, GetRoutesResponse]{Name: "node.get_routes", IsReadOnly: true}

// GetRoutesRequest selects the routes that overlap Span. An empty span selects none.
type GetRoutesRequest struct {
	Span keyspace.Span `cbor:"1,keyasint"`
	// KnownAddresses is the AddressDigest of the last addresses that the caller received, or zero.
	KnownAddresses uint64 `cbor:"2,keyasint,omitempty"`
	// Keys, unless empty, selects the routes of those keys instead.
	Keys []keyspace.Key `cbor:"3,keyasint,omitempty"`
}

// GetRoutesResponse holds routes in key order, possibly with gaps.
type GetRoutesResponse struct {
	ClusterID keyspace.ClusterID `cbor:"1,keyasint"`
	Routes    RouteList          `cbor:"2,keyasint"`
	// Addresses is nil if AddressDigest equals KnownAddresses. Encoding them for each of 600 reconnecting nodes would keep a slow node slow.
	Addresses     map[keyspace.NodeID]string `cbor:"3,keyasint"`
	AddressDigest uint64                     `cbor:"4,keyasint,omitempty"`
	// CanRelay is set if the node reads Request.BypassedLeader. Any other would close the stream.
	CanRelay bool `cbor:"5,keyasint,omitempty"`
	// NodeID is the node that answers.
	NodeID keyspace.NodeID `cbor:"6,keyasint,omitempty"`
	// CanDecompress is set if the node reads the results of CompressFrame.
	CanDecompress bool `cbor:"7,keyasint,omitempty"`
	// CanAvoidBucket is set if the node reads Request.AvoidsBucket.
	CanAvoidBucket bool `cbor:"8,keyasint,omitempty"`
	// CanReauthorize is set if the node reads Request.Authorization.
	CanReauthorize bool `cbor:"9,keyasint,omitempty"`
	// CanWritesAvoidBucket is set if the node also reads Request.AvoidsBucket of a conditional write.
	CanWritesAvoidBucket bool `cbor:"10,keyasint,omitempty"`
}
