// Package snapshotapi lists the methods for named snapshots that users may call, and calls them.
package snapshotapi

import (
	"fmt"
	"strconv"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
)

// Range methods that are routed by keyspace.SystemKey.
var (
	// ListMethod is linearizable.
	ListMethod = kv.NewQuery[kv.Empty, Catalog]("snapshot.list", kv.ForClusterAdmin, kv.MetadataMemory)
	// GetMethod takes a name, and is linearizable. It fails with kv.StatusInvalid if no snapshot has the name.
	GetMethod = kv.NewQuery[string, Handle]("snapshot.get", kv.ForUsers, kv.MetadataMemory)
	// CreateMethod makes one attempt. After kv.StatusConditionFailed that has no effect, and another may succeed.
	CreateMethod = kv.NewCommand[CreateRequest, snapshotmeta.Descriptor](
		"snapshot.create", kv.ForClusterAdmin, kv.AuditArguments(describeCreation), kv.FenceByField("SystemVersion"),
		kv.MetadataMemory)
	// DeleteMethod also succeeds if the snapshot does not exist.
	DeleteMethod = kv.NewCommand[Reference, kv.Empty](
		"snapshot.delete", kv.ForClusterAdmin, kv.AuditArguments(describeReference), kv.FenceByField("ID"),
		kv.MetadataMemory)
)

// Node methods. They fail with kv.StatusInvalid if the snapshot has been deleted.
var (
	// ReadMethod is a get, or one page of a scan.
	ReadMethod = kv.NewQuery[ReadRequest, ReadResponse]("snapshot.read", kv.ForSpanReader, kv.ValueMemory)
	// ListPartitionsMethod divides a span of a snapshot for parallel reads.
	ListPartitionsMethod = kv.NewQuery[PartitionsRequest, PartitionsResponse](
		"snapshot.list_partitions", kv.ForSpanReader, kv.MetadataMemory)
	// CheckMethod reads all tables of one range of a snapshot from the bucket.
	CheckMethod = kv.NewQuery[RangeRequest, CheckReport](
		"snapshot.check_range", kv.ForClusterAdmin, kv.MetadataMemory)
)

// Catalog lists the snapshots at one version of the system state.
type Catalog struct {
	SystemVersion uint64                    `cbor:"1,keyasint"`
	Snapshots     []snapshotmeta.Descriptor `cbor:"2,keyasint,omitempty"`
	// IsCreating is set while an attempt is in progress.
	IsCreating bool `cbor:"3,keyasint,omitempty"`
}

// Handle is a snapshot, and a version of the system state that lists it.
type Handle struct {
	Descriptor    snapshotmeta.Descriptor `cbor:"1,keyasint"`
	SystemVersion uint64                  `cbor:"2,keyasint"`
}

// Reference names one snapshot, and never a later one with the same name.
type Reference struct {
	Name string          `cbor:"1,keyasint"`
	ID   snapshotmeta.ID `cbor:"2,keyasint"`
	// SystemVersion lets a node tell a deleted snapshot from one that it has not learned of.
	SystemVersion uint64 `cbor:"3,keyasint,omitempty"`
}

// GetReference returns the name by which nodes find the snapshot.
func (h Handle) GetReference() Reference {
	return Reference{Name: h.Descriptor.Name, ID: h.Descriptor.ID, SystemVersion: h.SystemVersion}
}

// CreateOptions describes a snapshot to create.
type CreateOptions struct {
	Name   string        `cbor:"1,keyasint"`
	Prefix keyspace.Key  `cbor:"2,keyasint,omitempty"`
	TTL    time.Duration `cbor:"3,keyasint"`
	// IsTemporary lets `gc run --grace 0s` delete the snapshot.
	IsTemporary bool `cbor:"4,keyasint,omitempty"`
}

// Validate returns a kv.StatusInvalid error that names the first invalid field.
func (o CreateOptions) Validate() error {
	if o.TTL < snapshotmeta.MinTTL || o.TTL > snapshotmeta.MaxTTL {
		return kv.NewError(kv.StatusInvalid, "the snapshot's TTL is %s, expected 1s to 100 years", o.TTL)
	}
	if len(o.Prefix) > kv.MaxKeySize {
		return kv.NewError(kv.StatusInvalid, "the snapshot's prefix has %d bytes, expected at most %d", len(o.Prefix), kv.MaxKeySize)
	}
	return snapshotmeta.ValidateName(o.Name)
}

// CreateRequest is the request of CreateMethod.
type CreateRequest struct {
	Options CreateOptions `cbor:"1,keyasint"`
	// RequestID is random, and shared by the attempts of one CreateSnapshot.
	RequestID uint64 `cbor:"2,keyasint"`
	// SystemVersion is that of the caller's Catalog. No attempt begins if the snapshots have changed since, so a delayed
	// request cannot undo a deletion (I17).
	SystemVersion uint64 `cbor:"3,keyasint"`
}

// ReadRequest is the request of ReadMethod.
type ReadRequest struct {
	// Span is what the caller needs the read right on. A get reads its first key.
	Span        keyspace.Span `cbor:"1,keyasint"`
	Snapshot    Reference     `cbor:"2,keyasint"`
	IsGet       bool          `cbor:"3,keyasint,omitempty"`
	Limit       int           `cbor:"4,keyasint,omitempty"`
	IsReverse   bool          `cbor:"5,keyasint,omitempty"`
	MaxPageSize uint32        `cbor:"16,keyasint,omitempty"`
}

// GetRequest returns the get or scan.
func (r ReadRequest) GetRequest() kv.Request {
	if r.IsGet {
		return kv.Request{Kind: kv.KindGet, Key: []byte(r.Span.Start)}
	}
	return kv.Request{Kind: kv.KindScan, Key: []byte(r.Span.Start), End: []byte(r.Span.End), Limit: r.Limit, IsReverse: r.IsReverse, MaxPageSize: r.MaxPageSize}
}

// ReadResponse has the fields of a kv.Response.
type ReadResponse struct {
	Value      []byte `cbor:"1,keyasint,omitempty"`
	ResumeKey  []byte `cbor:"2,keyasint,omitempty"`
	IsNotFound bool   `cbor:"3,keyasint,omitempty"`
}

// PartitionsRequest is the request of ListPartitionsMethod.
type PartitionsRequest struct {
	// Span is what the caller needs the read right on.
	Span     keyspace.Span `cbor:"1,keyasint"`
	Snapshot Reference     `cbor:"2,keyasint"`
}

// PartitionsResponse is the response of ListPartitionsMethod.
type PartitionsResponse struct {
	Partitions []snapshotmeta.Partition `cbor:"1,keyasint"`
	// KeyGroups has the cluster's rules at the snapshot's creation.
	KeyGroups keygroup.Rules `cbor:"2,keyasint,omitempty"`
}

// RangeRequest names one range of a snapshot.
type RangeRequest struct {
	Snapshot Reference `cbor:"1,keyasint"`
	// RangeIndex is below Descriptor.RangeCount.
	RangeIndex int `cbor:"2,keyasint,omitempty"`
}

// CheckReport is the result of checking a snapshot, or one of its ranges.
type CheckReport struct {
	TableCount int   `cbor:"1,keyasint,omitempty" json:"tables"`
	Bytes      int64 `cbor:"2,keyasint,omitempty" json:"bytes"`
	// Problems describes the missing and corrupt objects.
	Problems []string `cbor:"3,keyasint,omitempty" json:"problems"`
}

func describeCreation(request CreateRequest) string {
	return fmt.Sprintf("%q of prefix %q for %s", request.Options.Name, request.Options.Prefix, request.Options.TTL)
}

func describeReference(reference Reference) string { return strconv.Quote(reference.Name) }
