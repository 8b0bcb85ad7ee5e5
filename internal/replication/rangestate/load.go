package rangestate

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// LoadManifest replaces the data inside Span by Manifest, which comes from a backup. It may be repeated.
type LoadManifest struct {
	// PreviousIndex is the log index at which the leader saw that the range has no write to lose and that the restore is in progress.
	// The command applies only as the next entry, so a delayed one cannot undo a write or a range deletion.
	PreviousIndex keyspace.LogIndex `cbor:"1,keyasint"`
	Span          keyspace.Span     `cbor:"2,keyasint"`
	Manifest      manifest.Manifest `cbor:"3,keyasint"`
	// IsManualBoundary replaces Descriptor.IsManualBoundary if the range starts where Span does.
	IsManualBoundary bool `cbor:"4,keyasint,omitempty"`
	// ReplacesHotData makes the command act like RecoverSpan: every replica deletes its hot data of Span, and no upload
	// or compaction from before it changes a loaded key. Entries before cluster version 3 lack it.
	ReplacesHotData bool `cbor:"5,keyasint,omitempty"`
	// Purges lists the erased spans whose bytes the backup's objects may hold.
	Purges PurgeList `cbor:"6,keyasint,omitempty"`
}

// EditManifest returns m with the content of the command's span replaced.
func (l *LoadManifest) EditManifest(m manifest.Manifest) manifest.Manifest {
	if l.ReplacesHotData {
		return m.RecoverSpan(l.Span, l.Manifest)
	}
	return m.ReplaceSpan(l.Span, l.Manifest)
}

func (s *State) applyLoadManifest(load *LoadManifest, index keyspace.LogIndex) error {
	if index != load.PreviousIndex+1 {
		return fmt.Errorf("the command has log index %d, expected %d", index, load.PreviousIndex+1)
	}
	for _, run := range load.Manifest.Runs {
		if err := s.checkEdit(s.Descriptor.Epoch, load.Span, run); err != nil {
			return err
		}
	}
	if !load.ReplacesHotData && s.Manifest.Deletions.OverlapsSpan(load.Span, 0) {
		// The pending pairs hold only deleted keys, and an upload of them in progress needs the deletions replaced here.
		s.Pending = nil
	}
	s.Manifest = load.EditManifest(s.Manifest)
	s.Import.cancelSpan(load.Span)
	s.adoptPurges(load.Purges, load.Span)
	if load.Span.Start == s.Descriptor.Span.Start {
		s.Descriptor.IsManualBoundary = load.IsManualBoundary
	}
	return s.Manifest.Validate(s.Descriptor.Span)
}
