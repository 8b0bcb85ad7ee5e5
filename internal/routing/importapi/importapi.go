// Package importapi is the protocol of imports, which add rows to the cold tier without passing them through the log. See docs/import.md.
package importapi

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// The range methods. Each acts on the part of its span or prefix that the range owns.
var (
	DescribeRange = kv.NewQuery[SpanRequest, RangeStatus]("import.describe_range", kv.ForSpanAdmin, kv.MetadataMemory)
	BeginRange    = kv.NewCommand[BeginRequest, RangeStatus](
		"import.begin_range", kv.ForSpanAdmin, kv.AuditName, kv.FenceByField("ID"), kv.MetadataMemory)
	UploadRange = kv.NewCommand[SpanRequest, RangeStatus](
		"import.upload_range", kv.ForSpanAdmin, kv.AuditName, kv.NoFence("an upload changes no value"),
		kv.MetadataMemory)
	LoadRows = kv.NewCommand[LoadRequest, RangeStatus](
		"import.load_rows", kv.ForSpanAdmin, kv.AuditName, kv.FenceByField("ID"), kv.MetadataMemory)
	EndRange = kv.NewCommand[SpanRequest, RangeStatus](
		"import.end_range", kv.ForSpanAdmin, kv.AuditName, kv.FenceByField("ID"), kv.MetadataMemory)
	// CompareRows needs cluster version 6, and is routed by the start of its span.
	CompareRows = kv.NewQuery[CompareRequest, CompareResponse]("import.compare_rows", kv.ForSpanAdmin, kv.MetadataMemory)
)

// The methods of the system range. ChangeRecord returns the new sequence, and fails with
// kv.StatusConditionFailed if its caller must read the records again.
var (
	ListRecords  = kv.NewQuery[SpanRequest, RecordList]("import.list_records", kv.ForSpanAdmin, kv.MetadataMemory)
	ChangeRecord = kv.NewCommand[ChangeRequest, importmeta.Sequence](
		"import.change_record", kv.ForSpanAdmin, kv.AuditArguments(describeChange),
		kv.FenceByField("Change.ReadSequence"), kv.MetadataMemory)
)

// RecordList holds the records that overlap a span.
type RecordList struct {
	Records  []importmeta.Record `cbor:"1,keyasint,omitempty"`
	Sequence importmeta.Sequence `cbor:"2,keyasint,omitempty"`
	// RecoverySequence rises with each recovery of the cluster.
	RecoverySequence uint64 `cbor:"3,keyasint,omitempty"`
}

// ChangeRequest changes a record, whose prefix must have the span Span.
type ChangeRequest struct {
	Span   keyspace.Span     `cbor:"1,keyasint"`
	Change importmeta.Change `cbor:"2,keyasint"`
}

// SpanRequest names an import. In every request, the caller needs the admin right on Span.
type SpanRequest struct {
	Span keyspace.Span `cbor:"1,keyasint"`
	ID   uint64        `cbor:"2,keyasint,omitempty"`
}

// GetSpan returns the span on which the caller's rights are checked.
func (r SpanRequest) GetSpan() keyspace.Span { return r.Span }

// BeginRequest holds the keys under Prefix, whose span must be Span.
type BeginRequest struct {
	Span              keyspace.Span `cbor:"1,keyasint"`
	ID                uint64        `cbor:"2,keyasint"`
	Prefix            keyspace.Key  `cbor:"3,keyasint"`
	AllowsDeletedKeys bool          `cbor:"4,keyasint,omitempty"`
	// HasRecord is set by every client since release 0.5. A node refuses the others.
	HasRecord bool `cbor:"5,keyasint,omitempty"`
}

// GetSpan returns the span on which the caller's rights are checked.
func (r BeginRequest) GetSpan() keyspace.Span { return r.Span }

// LoadRequest carries all rows of one input inside Span. Its blocks may hold further rows, which are ignored.
type LoadRequest struct {
	Span    keyspace.Span `cbor:"1,keyasint"`
	ID      uint64        `cbor:"2,keyasint"`
	InputID uint64        `cbor:"3,keyasint"`
	// WriteTime is in Unix seconds, or zero for the time of the call.
	WriteTime int64    `cbor:"4,keyasint,omitempty"`
	Blocks    [][]byte `cbor:"5,keyasint"`
}

// GetSpan returns the span on which the caller's rights are checked.
func (r LoadRequest) GetSpan() keyspace.Span { return r.Span }

// RangeStatus describes a range after a call.
type RangeStatus struct {
	Span keyspace.Span `cbor:"1,keyasint"`
	// Holds are those that overlap the request's span.
	Holds []Hold `cbor:"2,keyasint,omitempty"`
	// HasRetention is set if a retention rule covers some of those keys.
	HasRetention bool `cbor:"3,keyasint,omitempty"`
	// ForgottenSpan is a part of the span, outside the holds, that may have had a deletion.
	ForgottenSpan *keyspace.Span `cbor:"4,keyasint,omitempty"`
	// EndedID is that of the last import that the range has ended.
	EndedID uint64 `cbor:"5,keyasint,omitempty"`
	// StoresRecords is always set. Without it, a client of release 0.5 would store no record.
	StoresRecords bool `cbor:"6,keyasint,omitempty"`
	// ComparesRows is set if the leader knows that every node serves CompareRows.
	ComparesRows bool `cbor:"7,keyasint,omitempty"`
}

// GetSpan implements rangewalk.Response.
func (s RangeStatus) GetSpan() keyspace.Span { return s.Span }

// Hold is a part of an open import.
type Hold struct {
	ID     uint64        `cbor:"1,keyasint"`
	Prefix keyspace.Key  `cbor:"2,keyasint"`
	Span   keyspace.Span `cbor:"3,keyasint"`
	// InputID names the input whose rows in Span are loaded, if any.
	InputID uint64 `cbor:"4,keyasint,omitempty"`
}

func describeChange(request ChangeRequest) string {
	return fmt.Sprintf("prefix %.80q is %s", request.Change.Record.Prefix, request.Change.Record.Phase)
}
