package backup

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	fileMagic    = "tierkvbk"
	checksumSize = 4
	// maxObjectSize bounds the memory that a corrupt size can claim. Nodes write objects of little more than 64 MiB.
	maxObjectSize = 256 << 20
	// firstCatalogVersion is the first format version whose backups are all in the catalog.
	firstCatalogVersion = 4
	// firstSnapshotVersion is the first format version whose backups are expected to be one instant.
	firstSnapshotVersion = 4
	// markerVersion is the format version of markers, confirmations and deletion lists, which release 0.3 must obey too.
	markerVersion = 3
)

// Summary is the small file that is written after the objects and parts of a backup.
type Summary struct {
	// ID is a sequence number within the location, and a random suffix.
	ID        string             `cbor:"1,keyasint"`
	ClusterID keyspace.ClusterID `cbor:"2,keyasint"`
	// StartedAt and FinishedAt come from the clock of the client.
	StartedAt   time.Time `cbor:"3,keyasint"`
	FinishedAt  time.Time `cbor:"4,keyasint"`
	RangeCount  int       `cbor:"5,keyasint"`
	ObjectCount int       `cbor:"6,keyasint"`
	ObjectBytes int64     `cbor:"7,keyasint"`
	// Parts describes the files that hold the ranges, in key order.
	Parts []partInfo `cbor:"8,keyasint"`
	// Settings are text, which does not depend on the layout of settings.Settings.
	Settings []settings.Assignment `cbor:"9,keyasint,omitempty"`
	Users    access.Users          `cbor:"10,keyasint,omitempty"`
	// MissingSpans holds the keys of the ranges that had no quorum. The parts list them as empty.
	MissingSpans []keyspace.Span `cbor:"11,keyasint,omitempty"`
	// HasUnconfirmedSettings is set if the system range had no quorum, so that Settings and Users are one node's copy.
	HasUnconfirmedSettings bool               `cbor:"12,keyasint,omitempty"`
	RetentionRules         expiry.Rules       `cbor:"20,keyasint,omitempty"`
	Revocations            access.Revocations `cbor:"21,keyasint,omitempty"`
	// NeedsConfirmation is unset in the summaries of releases that wrote no confirmation.
	NeedsConfirmation bool `cbor:"22,keyasint,omitempty"`
	// ClusterVersion is the active version of the source, or zero up to version 3.
	ClusterVersion int            `cbor:"23,keyasint,omitempty"`
	KeyGroups      keygroup.Rules `cbor:"24,keyasint,omitempty"`
	// Imports holds the records of the active and finished imports.
	Imports []importmeta.Record `cbor:"50,keyasint,omitempty"`
	// SnapshotTime is about the instant that the backup holds, or zero if it was not taken from a snapshot.
	SnapshotTime time.Time `cbor:"25,keyasint,omitzero"`
}

// getFormatVersion returns that of the summary and the parts, which is the oldest cluster version that can restore them.
func (s *Summary) getFormatVersion() int { return max(s.ClusterVersion, markerVersion) }

// CheckComplete returns an error that wraps ErrIncomplete and says what the backup lacks, if anything.
func (s *Summary) CheckComplete() error {
	const maxListedCount = 10
	var omissions []string
	if count := len(s.MissingSpans); count > maxListedCount {
		omissions = append(omissions, fmt.Sprintf("the keys in %d spans, first %v", count, s.MissingSpans[:maxListedCount]))
	} else {
		for _, span := range s.MissingSpans {
			omissions = append(omissions, "the keys in "+span.String())
		}
	}
	if s.HasUnconfirmedSettings {
		omissions = append(omissions, "any recent change of settings and users")
	}
	if omissions == nil && s.SnapshotTime.IsZero() && s.ClusterVersion >= firstSnapshotVersion {
		return fmt.Errorf("%w: the cluster took no snapshot, so %s is not one instant across keys", ErrIncomplete, s.ID)
	} else if omissions == nil {
		return nil
	}
	return fmt.Errorf("%w: ranges had no quorum, so %s lacks %s", ErrIncomplete, s.ID, strings.Join(omissions, " and "))
}

type partInfo struct {
	Size int64 `cbor:"1,keyasint"`
	// Checksum is the file's own, so that another backup's part cannot replace it.
	Checksum uint32 `cbor:"2,keyasint"`
}

// Range is the content of a span. It is one range of the source, or a part of one whose bounds changed during the backup.
type Range struct {
	Span             keyspace.Span     `cbor:"1,keyasint"`
	Manifest         manifest.Manifest `cbor:"2,keyasint"`
	IsManualBoundary bool              `cbor:"3,keyasint,omitempty"`
	// Purges may extend beyond Span.
	Purges rangestate.PurgeList `cbor:"4,keyasint,omitempty"`
}

// clipToSpan returns the part of the range inside span, which must overlap it.
func (r Range) clipToSpan(span keyspace.Span) Range {
	span = r.Span.Intersect(span)
	return Range{
		Span: span, Manifest: r.Manifest.Clip(span), IsManualBoundary: r.IsManualBoundary && span.Start == r.Span.Start,
		Purges: r.Purges,
	}
}

func validateTable(t manifest.Table) error {
	if t.Info.Validate() != nil || t.ObjectSize < 1 || t.ObjectSize > maxObjectSize ||
		t.Offset < 0 || t.Offset > t.ObjectSize-t.Info.Size {
		return fmt.Errorf("table %+v at offset %d does not fit object %s of %d bytes",
			t.Info, t.Offset, t.Object, t.ObjectSize)
	}
	return nil
}

func (r Range) validateManifest() error {
	for reference := range r.Manifest.ListReferences() {
		if err := validateTable(reference.Table); err != nil {
			return err
		}
	}
	return r.Manifest.Validate(r.Span)
}

// validateRanges checks that ranges divide the user keys among them, in order.
func validateRanges(ranges []Range) error {
	nextKey := keyspace.UserSpan.Start
	for _, r := range ranges {
		if nextKey == "" || r.Span.Start != nextKey || r.Span.IsEmpty() {
			return fmt.Errorf("span %s is empty or does not start at key %q", r.Span, nextKey)
		}
		if err := r.validateManifest(); err != nil {
			return fmt.Errorf("span %s: %w", r.Span, err)
		}
		nextKey = r.Span.End
	}
	if nextKey != "" {
		return fmt.Errorf("no range holds key %q", nextKey)
	}
	return nil
}

func encodeFile(formatVersion int, content any) []byte {
	data := slices.Concat([]byte(fileMagic), []byte{byte(formatVersion)}, codec.Marshal(content))
	return binary.LittleEndian.AppendUint32(data, codec.ComputeChecksum(data))
}

// getStoredChecksum returns the last field of a file.
func getStoredChecksum(data []byte) uint32 {
	return binary.LittleEndian.Uint32(data[len(data)-checksumSize:])
}

// verifyFile checks what all format versions have in common.
func verifyFile(data []byte) error {
	if len(data) <= len(fileMagic)+checksumSize || !bytes.HasPrefix(data, []byte(fileMagic)) {
		return fmt.Errorf("%w: the file has %d bytes and no backup header", codec.ErrCorrupt, len(data))
	}
	if checksum := codec.ComputeChecksum(data[:len(data)-checksumSize]); checksum != getStoredChecksum(data) {
		return fmt.Errorf("%w: the file has checksum %08x, expected %08x", codec.ErrCorrupt, checksum, getStoredChecksum(data))
	}
	return nil
}

func decodeFile(data []byte, content any) error {
	if err := verifyFile(data); err != nil {
		return err
	}
	// Versions 2 to 4 only add fields. A release that ignored NeedsConfirmation could expire the last good backup.
	if found := int(data[len(fileMagic)]); found < 1 || found > version.Backup {
		return version.CheckFormat("the backup", found, version.Backup)
	}
	return codec.Unmarshal(data[len(fileMagic)+1:len(data)-checksumSize], content)
}
