// Package feedapi lists the methods for change feeds that users may call, and holds the consumer that all interfaces share.
package feedapi

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// ErrGap is wrapped by the error of a read that cannot deliver all changes after its cursor.
var ErrGap = errors.New("the feed has a gap")

// ErrStalled is wrapped by the error at ReadOptions.StallTimeout, together with the last failure.
var ErrStalled = errors.New("the feed makes no progress")

// DefaultStallTimeout outlasts a failover.
const DefaultStallTimeout = 30 * time.Second

// Range methods that are routed by keyspace.SystemKey.
var (
	// ListMethod is linearizable.
	ListMethod = kv.NewQuery[kv.Empty, Catalog]("feed.list", kv.ForClusterAdmin, kv.MetadataMemory)
	// GetMethod takes a name, and is linearizable.
	GetMethod = kv.NewQuery[string, Lookup]("feed.get", kv.ForUsers, kv.MetadataMemory)
	// CreateMethod returns once all ranges record the feed. After kv.StatusConditionFailed its caller repeats the lookup.
	CreateMethod = kv.NewCommand[CreateRequest, feedmeta.Descriptor](
		"feed.create", kv.ForClusterAdmin, kv.AuditArguments(describeCreation), kv.FenceByField("Feed.SystemVersion"),
		kv.MetadataMemory)
	// DeleteMethod also succeeds if the feed does not exist.
	DeleteMethod = kv.NewCommand[Reference, kv.Empty](
		"feed.delete", kv.ForClusterAdmin, kv.AuditArguments(describeReference), kv.FenceByField("ID"),
		kv.MetadataMemory)
	// ReportMethod updates a consumer's entry in the Catalog.
	ReportMethod = kv.NewCommand[Report, kv.Empty](
		"feed.report_lag", kv.ForSpanReader, kv.NoAudit("it changes only a metric"),
		kv.NoFence("the next report replaces it"), kv.MetadataMemory, kv.Repeatable)
)

var (
	// ReadRangeMethod is a range method, and linearizable. It reads the first element of ReadRequest.Positions, as far
	// as the range owns it, from both tiers.
	ReadRangeMethod = kv.NewQuery[ReadRequest, ReadResponse]("feed.read_range", kv.ForSpanReader, kv.ValueMemory)
	// ReadNodeMethod reads many ranges that the node leads, without a quorum or the bucket.
	ReadNodeMethod = kv.NewQuery[ReadRequest, ReadResponse]("feed.read_node", kv.ForSpanReader, kv.ValueMemory)
	// LocateSnapshotMethod is a node method. It returns the positions that continue a snapshot.
	LocateSnapshotMethod = kv.NewQuery[LocateRequest, feedmeta.Positions](
		"feed.locate_snapshot", kv.ForSpanReader, kv.MetadataMemory)
)

// Catalog describes the feeds.
type Catalog struct {
	Feeds     []feedmeta.Descriptor `cbor:"1,keyasint,omitempty"`
	Consumers []Report              `cbor:"2,keyasint,omitempty"`
	// RetainedBytes is the size of the changes in the bucket, which all feeds share, or -1 if it cannot be listed.
	RetainedBytes int64 `cbor:"3,keyasint,omitempty"`
}

// ListConsumers returns those of one feed.
func (c Catalog) ListConsumers(id feedmeta.ID) []Report {
	return slices.DeleteFunc(slices.Clone(c.Consumers), func(report Report) bool { return report.FeedID != id })
}

// Lookup is the response of GetMethod.
type Lookup struct {
	// Feed is nil if none has the name.
	Feed          *feedmeta.Descriptor `cbor:"1,keyasint,omitempty"`
	SystemVersion uint64               `cbor:"2,keyasint"`
	// ClusterVersion is the active version. A consumer of release 0.5 sends probes and compresses cursors from version 5 on.
	ClusterVersion int `cbor:"3,keyasint,omitempty"`
}

// Reference names one feed, and never a later one with the same name.
type Reference struct {
	Name string      `cbor:"1,keyasint"`
	ID   feedmeta.ID `cbor:"2,keyasint"`
	// SystemVersion lets a node tell a deleted feed from one that it has not learned of.
	SystemVersion uint64 `cbor:"3,keyasint,omitempty"`
}

// CreateRequest is the request of CreateMethod.
type CreateRequest struct {
	// Feed has the SystemVersion of a Lookup.
	Feed   Reference    `cbor:"1,keyasint"`
	Prefix keyspace.Key `cbor:"2,keyasint,omitempty"`
}

// Report describes a connected consumer.
type Report struct {
	// Span is what the caller needs the read right on.
	Span     keyspace.Span `cbor:"1,keyasint"`
	FeedID   feedmeta.ID   `cbor:"2,keyasint"`
	Consumer string        `cbor:"3,keyasint"`
	Part     feedmeta.Part `cbor:"4,keyasint,omitzero"`
	Lag      time.Duration `cbor:"5,keyasint,omitempty"`
}

// LocateRequest is the request of LocateSnapshotMethod.
type LocateRequest struct {
	// Span is what the caller needs the read right on.
	Span     keyspace.Span `cbor:"1,keyasint"`
	Feed     Reference     `cbor:"2,keyasint"`
	Snapshot uint64        `cbor:"3,keyasint"`
}

// ReadRequest is the request of ReadRangeMethod and ReadNodeMethod.
type ReadRequest struct {
	// Span is what the caller needs the read right on. It contains all positions.
	Span  keyspace.Span `cbor:"1,keyasint"`
	Feed  Reference     `cbor:"2,keyasint"`
	Part  feedmeta.Part `cbor:"3,keyasint,omitzero"`
	Reads []RangeRead   `cbor:"4,keyasint"`
	// CanJoinGroups is set if the caller reads ReadResponse.DividedGroup. CompleteUntil is the lowest of its positions.
	CanJoinGroups bool  `cbor:"5,keyasint,omitempty"`
	CompleteUntil int64 `cbor:"6,keyasint,omitempty"`
	// IsGroup asks ReadRangeMethod for all keys of a DividedGroup, in whichever ranges they are.
	IsGroup bool `cbor:"7,keyasint,omitempty"`
	// IsProbe asks ReadRangeMethod for a result without changes. That also replaces the sequence 0 by the feed's start.
	IsProbe bool `cbor:"8,keyasint,omitempty"`
	// PieceBytes, unless zero, lowers the size of ReadRangeMethod's page, and asks for ReadResponse.OpenChanges.
	PieceBytes int `cbor:"9,keyasint,omitempty"`
}

// RangeRead asks one range for the changes that follow Positions.
type RangeRead struct {
	_ struct{} `cbor:",toarray"`
	// RangeID is ignored by ReadRangeMethod.
	RangeID   keyspace.RangeID
	Positions feedmeta.Positions
}

// ReadResponse has a result for each of the first reads of its request. The others did not fit.
type ReadResponse struct {
	// Changes is encoded by feedmeta.AppendChange.
	Changes []byte        `cbor:"1,keyasint,omitempty"`
	Results []RangeResult `cbor:"2,keyasint,omitempty"`
	// Gap, if set, replaces the other fields. Only ReadRangeMethod sets it.
	Gap string `cbor:"3,keyasint,omitempty"`
	// Route is set by ReadRangeMethod.
	Route *kv.Route `cbor:"4,keyasint,omitempty"`
	// DividedGroup, if set, replaces Changes and Results, which could hold part of an atomic write to these keys.
	// Only ReadRangeMethod sets it.
	DividedGroup *keyspace.Span `cbor:"5,keyasint,omitempty"`
	// GroupTargets answers ReadRequest.IsGroup, with the LastSequence of each of its ranges.
	GroupTargets feedmeta.Positions `cbor:"6,keyasint,omitempty"`
	// ContinuesGroup is set with it if the next changes may again be writes to several ranges.
	ContinuesGroup bool `cbor:"7,keyasint,omitempty"`
	// OpenChanges is changelog.Page.OpenChanges.
	OpenChanges []byte `cbor:"8,keyasint,omitempty"`
}

// RecycleMemory lets a node reuse the memory of Changes once the response is encoded.
func (r ReadResponse) RecycleMemory() { bytepool.Recycle(r.Changes) }

// RangeResult is the outcome of a RangeRead.
type RangeResult struct {
	_ struct{} `cbor:",toarray"`
	// LastSequence is that of the range's newest change. It is zero if only ReadRangeMethod can serve the read.
	LastSequence feedmeta.Sequence
	// Positions follows the returned changes, and starts where the read does. ReadNodeMethod omits it if it has only
	// LastSequence, with the epoch of the read's first position.
	Positions feedmeta.Positions
}

func describeCreation(request CreateRequest) string {
	return fmt.Sprintf("%q of prefix %q", request.Feed.Name, request.Prefix)
}

func describeReference(reference Reference) string { return strconv.Quote(reference.Name) }
