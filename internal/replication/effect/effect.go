// Package effect lists what an accepted log entry can do besides changing the replicated state.
//
// Apply, feeds, recovery, collection and exports act on these, and never on the kind of an entry. Each has a type
// switch that names every effect and has no default. TestSwitchesNameEveryEffect enforces that, so a new effect cannot
// reach a consumer that has not decided on it.
package effect

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// Effect is one of this package's struct types.
type Effect interface{ markEffect() }

// KeysWritten has the puts and deletes that take effect in the open generation, in order.
type KeysWritten struct{ Writes []Write }

// Write is a put or a delete. Its slices alias the log entry.
type Write struct {
	Key, Value []byte
	IsDelete   bool
}

// SpanDeleted removes all earlier writes of Span from both tiers.
type SpanDeleted struct{ Span keyspace.Span }

// SpanReplaced removes all earlier writes of Span from both tiers, and gives it the keys of Manifest.
type SpanReplaced struct {
	Span     keyspace.Span
	Manifest manifest.Manifest
	// IsRecovery is set for data of a recovery point, whose command an operator can abort. Otherwise it is a backup's.
	IsRecovery bool
	// IsRecorded is set if the state's RecoveredSpans records the entry.
	IsRecorded bool
	// KeepsHotData is set for a restore before cluster version 3, whose leader had no hot data of Span.
	KeepsHotData bool
}

// RowsImported adds Run below all writes of Span. Run may be empty.
type RowsImported struct {
	Span keyspace.Span
	Run  manifest.Run
}

// DataExpired removes the references that Cutoffs select, and hides their hot copies.
type DataExpired struct{ Cutoffs []manifest.Cutoff }

// GenerationSealed puts the later writes into a generation above Generation.
type GenerationSealed struct{ Generation keyspace.Generation }

// ColdTablesChanged is an upload, a compaction or another edit of the manifest that changes no key's value.
type ColdTablesChanged struct{}

// UploadProgressed shows that the leader has stored an object of an upload.
type UploadProgressed struct{}

// GCEpochAdvanced is the visit of the collection cycle Epoch, which may be below the range's own epoch.
type GCEpochAdvanced struct{ Epoch keyspace.GCEpoch }

// OperationBegun starts a merge, an import or a named snapshot. It changes no key, but decides on later entries.
type OperationBegun struct{}

// RangeSplit gives some keys to a new range.
type RangeSplit struct{}

// RangeFrozen makes the right range of a merge refuse all entries but the one that unfreezes it.
type RangeFrozen struct{}

// MergeCommitted gives the range the keys and the state of its frozen neighbour, which its own log lacks.
type MergeCommitted struct{}

// MembersChanged replaces the range's replicas.
type MembersChanged struct{}

// DigestRequested marks the index at which replicas are compared.
type DigestRequested struct{ ID uint64 }

func (KeysWritten) markEffect()       {}
func (SpanDeleted) markEffect()       {}
func (SpanReplaced) markEffect()      {}
func (RowsImported) markEffect()      {}
func (DataExpired) markEffect()       {}
func (GenerationSealed) markEffect()  {}
func (ColdTablesChanged) markEffect() {}
func (UploadProgressed) markEffect()  {}
func (GCEpochAdvanced) markEffect()   {}
func (OperationBegun) markEffect()    {}
func (RangeSplit) markEffect()        {}
func (RangeFrozen) markEffect()       {}
func (MergeCommitted) markEffect()    {}
func (MembersChanged) markEffect()    {}
func (DigestRequested) markEffect()   {}

// ContainsType reports whether effects has one of type T.
func ContainsType[T Effect](effects []Effect) bool {
	for _, candidate := range effects {
		if _, isMatch := candidate.(T); isMatch {
			return true
		}
	}
	return false
}
