package rangestate

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// RecoverSpan replaces the data of Span, in both tiers, by Manifest, which comes from a recovery point.
type RecoverSpan struct {
	// Epoch and RecoveryCount are from before the leader confirmed the pin, so a delayed command cannot follow
	// another attempt and undo the writes since.
	Epoch         keyspace.Epoch `cbor:"1,keyasint"`
	RecoveryCount uint64         `cbor:"2,keyasint,omitempty"`
	// GCEpoch is one in which the point was pinned. It has the role of a new object's epoch (I8).
	GCEpoch  keyspace.GCEpoch  `cbor:"3,keyasint"`
	Span     keyspace.Span     `cbor:"4,keyasint"`
	Manifest manifest.Manifest `cbor:"5,keyasint"`
	Purges   PurgeList         `cbor:"6,keyasint,omitempty"`
	// IsManualBoundary, if set, replaces that of the descriptor.
	IsManualBoundary *bool `cbor:"7,keyasint,omitzero"`
	// RecordsSpan adds Span to State.RecoveredSpans. Only entries of cluster version 2 lack it.
	RecordsSpan bool `cbor:"8,keyasint,omitempty"`
}

func (s *State) applyRecoverSpan(command *RecoverSpan) error {
	if err := s.checkEdit(command.Epoch, command.Span, nil); err != nil {
		return err
	}
	if command.RecoveryCount != s.RecoveryCount || command.GCEpoch+1 < s.GCEpoch || command.Span.IsEmpty() {
		return fmt.Errorf("the recovery of %s expects recovery count %d and GC epoch %d, not %d and %d",
			command.Span, command.RecoveryCount, command.GCEpoch, s.RecoveryCount, s.GCEpoch)
	}
	if len(s.Pending) > 0 || len(s.Manifest.Clip(command.Span).Runs) > 0 {
		s.Purges = s.Purges.AddSpan(command.Span)
	}
	s.Import.cancelSpan(command.Span)
	s.adoptPurges(command.Purges, command.Span)
	if command.IsManualBoundary != nil {
		s.Descriptor.IsManualBoundary = *command.IsManualBoundary
	}
	s.RecoveryCount, s.GCEpoch = s.RecoveryCount+1, max(s.GCEpoch, command.GCEpoch)
	s.Manifest = s.Manifest.RecoverSpan(command.Span, command.Manifest)
	if command.RecordsSpan {
		s.RecoveredSpans = s.RecoveredSpans.AddNumbered(command.Span, s.Manifest.Deletions.GetLast())
	}
	return s.Manifest.Validate(s.Descriptor.Span)
}

// adoptPurges begins those purges of another time or cluster again that lie in span.
func (s *State) adoptPurges(purges PurgeList, span keyspace.Span) {
	for _, purge := range purges.clipToSpan(span) {
		s.Purges = s.Purges.AddSpan(purge.Span)
	}
}
