package nodeapi

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

var (
	// RebuildFromRemovedCopy is the range method that repairs the range's part of a reference if its table is still
	// damaged. The leader tries the members, and then the tables that a removed replica has left.
	RebuildFromRemovedCopy = kv.NewCommand[RemovedCopyRequest, RemovedCopyResponse](
		"tiering.rebuild_from_removed_copy", kv.ForNodes, kv.AuditName,
		kv.NoFence("it replaces only a table that is still referenced and damaged, by equal content"),
		kv.MetadataMemory)
	// HasUncheckedCopies is the node method that reports whether a node that no range uses may still hold the last hot
	// copies of a damaged object.
	HasUncheckedCopies = kv.NewQuery[kv.Empty, bool]("node.has_unchecked_copies", kv.ForNodes, kv.MetadataMemory)
)

// RemovedCopyRequest is the request of RebuildFromRemovedCopy.
type RemovedCopyRequest struct {
	Reference manifest.Reference `cbor:"1,keyasint"`
	// NodeID has the removed replica's tables.
	NodeID keyspace.NodeID `cbor:"2,keyasint"`
}

// RemovedCopyResponse is the response of RebuildFromRemovedCopy.
type RemovedCopyResponse struct {
	Span keyspace.Span `cbor:"1,keyasint"`
	// UnrebuiltSpans still reference the damaged table, for Reason. Deletions are the manifest's in the reference's span.
	UnrebuiltSpans []keyspace.Span `cbor:"2,keyasint,omitempty"`
	Reason         string          `cbor:"3,keyasint,omitempty"`
	Deletions      deletion.Map    `cbor:"4,keyasint,omitzero"`
}

// GetSpan implements rangewalk.Response.
func (r RemovedCopyResponse) GetSpan() keyspace.Span { return r.Span }
