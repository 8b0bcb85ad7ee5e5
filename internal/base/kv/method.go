package kv

import "github.com/curlew-grid/tierkv/internal/base/keyspace"

// Empty is the request or response of a method that needs none.
type Empty struct{}

// GetRoutes is the node method that returns the node's cached routes and node addresses.
var GetRoutes = NewQuery[GetRoutesRequest, GetRoutesResponse]("node.get_routes", ForUsers, MetadataMemory)

// GetRoutesRequest selects the routes that overlap Span. An empty span selects none.
type GetRoutesRequest struct {
	Span keyspace.Span `cbor:"1,keyasint"`
	// KnownAddresses is the AddressDigest of the last addresses that the caller received, or zero.
	KnownAddresses uint64 `cbor:"2,keyasint,omitempty"`
	// Keys, unless empty, selects the routes of those keys instead.
	Keys []keyspace.Key `cbor:"3,keyasint,omitempty"`
	// AcceptsCompression, in a handshake, asks for compressed frames on its stream.
	AcceptsCompression bool `cbor:"4,keyasint,omitempty"`
}

// Recoveries tells a router which nodes `recover range` has replaced.
type Recoveries struct {
	LostNodes []keyspace.NodeID `cbor:"1,keyasint"`
	// RebuildCount is the number of rebuilds of the system range, and Members lists the nodes of its current state.
	RebuildCount uint32            `cbor:"2,keyasint,omitempty"`
	Members      []keyspace.NodeID `cbor:"3,keyasint"`
	// NextNodeID is the lowest ID of a later member. A rebuild skips the IDs that the old majority can issue.
	NextNodeID keyspace.NodeID `cbor:"4,keyasint"`
}

// Capabilities are the extensions of client frames that a node reads. A client of 0.5 uses only those that are set.
type Capabilities struct {
	CanRelay             bool `cbor:"5,keyasint,omitempty"`
	CanDecompress        bool `cbor:"7,keyasint,omitempty"`
	CanAvoidBucket       bool `cbor:"8,keyasint,omitempty"`
	CanReauthorize       bool `cbor:"9,keyasint,omitempty"`
	CanWritesAvoidBucket bool `cbor:"10,keyasint,omitempty"`
	CanPackPages         bool `cbor:"36,keyasint,omitempty"`
	CanReadCompactPuts   bool `cbor:"41,keyasint,omitempty"`
	CanReadImportFields  bool `cbor:"50,keyasint,omitempty"`
	CanReadDeadlines     bool `cbor:"55,keyasint,omitempty"`
}

// AllCapabilities is what every node since 0.5 sends, and what a router requires.
var AllCapabilities = Capabilities{
	CanRelay: true, CanDecompress: true, CanAvoidBucket: true, CanReauthorize: true, CanWritesAvoidBucket: true,
	CanPackPages: true, CanReadCompactPuts: true, CanReadImportFields: true, CanReadDeadlines: true,
}

// GetRoutesResponse holds routes in key order, possibly with gaps.
type GetRoutesResponse struct {
	ClusterID keyspace.ClusterID `cbor:"1,keyasint"`
	Routes    RouteList          `cbor:"2,keyasint"`
	// Addresses is nil if AddressDigest equals KnownAddresses. Encoding them for each of 600 reconnecting nodes would keep a slow node slow.
	Addresses     map[keyspace.NodeID]string `cbor:"3,keyasint"`
	AddressDigest uint64                     `cbor:"4,keyasint,omitempty"`
	// NextKey is set if Routes is a page that ends before the requested span does. The next page starts there.
	NextKey keyspace.Key `cbor:"60,keyasint,omitempty"`
	// NodeID is the node that answers.
	NodeID keyspace.NodeID `cbor:"6,keyasint,omitempty"`
	// RebuildCount is that of the node's Recoveries.
	RebuildCount uint32 `cbor:"31,keyasint,omitempty"`
	// Recoveries accompanies Addresses, if `recover range` has removed a node.
	Recoveries *Recoveries `cbor:"30,keyasint,omitempty"`
	Capabilities
}
