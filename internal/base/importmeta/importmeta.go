// Package importmeta holds the records of imports, which the system range stores. A record says what an import is meant
// to hold, so a range's missing hold can be told from one that was never taken or that was released.
package importmeta

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// These bound the system state. A record counts as its prefix and recordOverheadBytes.
const (
	maxActiveBytes, maxUserBytes      = 256 << 10, 32 << 10
	maxFinishedBytes, maxAbortedBytes = 64 << 10, 16 << 10
	recordOverheadBytes               = 64
)

// ErrSuperseded refuses a Change whose caller has not read the last change of its keys (I17).
var ErrSuperseded = errors.New("another command has changed an import of these keys")

// Phase is the progress of an import. It never falls.
type Phase uint8

const (
	// PhaseBeginning is the only phase in which a range may take a hold.
	PhaseBeginning Phase = iota + 1
	// PhaseOpen follows once all keys were held. A key without a hold then means that the import has failed.
	PhaseOpen
	// PhaseFinished follows once all rows were loaded. Like PhaseAborted, it precedes the release of any hold.
	PhaseFinished
	// PhaseAborted is also that of the record with which an abort that finds no import refuses a delayed begin.
	PhaseAborted
)

var phaseNames = map[Phase]string{PhaseBeginning: "beginning", PhaseOpen: "open", PhaseFinished: "finished", PhaseAborted: "aborted"}

// String returns the phase's name.
func (p Phase) String() string { return cmp.Or(phaseNames[p], "invalid") }

// Sequence counts the changes of a Catalog.
type Sequence uint64

// Record describes one import.
type Record struct {
	// ID is random, and is that of the ranges' holds.
	ID     uint64       `cbor:"1,keyasint"`
	Prefix keyspace.Key `cbor:"2,keyasint"`
	Phase  Phase        `cbor:"3,keyasint"`
	// InputID names the rows of the run that may finish the import. It is zero before the first run.
	// With PhaseFinished, zero means that a client of release 0.4 has finished or aborted the import.
	InputID uint64 `cbor:"4,keyasint,omitempty"`
	// RecoverySequence is that of the cluster's last recovery before a finished import's rows were checked.
	RecoverySequence uint64 `cbor:"5,keyasint,omitempty"`
	// UserName is the user who began the import, if the cluster has TLS.
	UserName string `cbor:"6,keyasint,omitempty"`
	// Sequence is that of the record's last change.
	Sequence Sequence `cbor:"7,keyasint,omitempty"`
	// IsInherited marks an import that was open at finalization, until a command of release 0.5 continues it. A client of 0.4 may still do that.
	IsInherited bool `cbor:"8,keyasint,omitempty"`
	// IsProvisional marks an import that a run has begun despite forgotten deletions, before it has read its input.
	// A command that continues it must pass the checks of a new import.
	IsProvisional bool `cbor:"9,keyasint,omitempty"`
}

// MarkAdopted returns the record for a cluster that has the data of r's, but not its holds.
func (r Record) MarkAdopted() Record {
	r.Phase, r.IsInherited = max(r.Phase, PhaseOpen), false
	return r
}

// IsActive reports whether the import has begun and has not ended.
func (r Record) IsActive() bool { return r.Phase == PhaseBeginning || r.Phase == PhaseOpen }

// Catalog holds all active imports, which do not overlap, and the last ended ones. It is immutable.
type Catalog struct {
	// Records is sorted by Sequence.
	Records  []Record `cbor:"1,keyasint,omitempty"`
	Sequence Sequence `cbor:"2,keyasint,omitempty"`
	// DroppedSequence is the highest one of a record that was dropped.
	DroppedSequence Sequence `cbor:"3,keyasint,omitempty"`
}

// Change adds Record, or replaces the one with its ID.
type Change struct {
	// ReadSequence is Catalog.Sequence as the caller read it.
	ReadSequence Sequence `cbor:"1,keyasint,omitempty"`
	Record       Record   `cbor:"2,keyasint"`
}

// SelectOverlapping returns the records with keys in span.
func (c Catalog) SelectOverlapping(span keyspace.Span) []Record {
	return slices.DeleteFunc(slices.Clone(c.Records), func(r Record) bool { return !keyspace.NewPrefixSpan(r.Prefix).Overlaps(span) })
}

// ApplyChange returns the catalog after change.
func (c Catalog) ApplyChange(change Change) (Catalog, error) {
	record := change.Record
	overlapping := c.SelectOverlapping(keyspace.NewPrefixSpan(record.Prefix))
	index := slices.IndexFunc(c.Records, func(r Record) bool { return r.ID == record.ID })
	if index < 0 && change.ReadSequence < c.DroppedSequence || change.ReadSequence > c.Sequence ||
		slices.ContainsFunc(overlapping, func(r Record) bool { return r.Sequence > change.ReadSequence }) {
		return c, ErrSuperseded
	}
	if record.ID == 0 || record.Phase < PhaseBeginning || record.Phase > PhaseAborted {
		return c, fmt.Errorf("ID %d or phase %d of the import is invalid", record.ID, record.Phase)
	}
	records := slices.Clone(c.Records)
	if index >= 0 {
		previous := records[index]
		if previous.Prefix != record.Prefix || !previous.IsActive() || previous.Phase > record.Phase {
			return c, fmt.Errorf("import %d has another prefix, or cannot enter phase %d", record.ID, record.Phase)
		}
		record.UserName, records = previous.UserName, slices.Delete(records, index, index+1)
	} else if record.IsActive() {
		if index := slices.IndexFunc(overlapping, Record.IsActive); index >= 0 {
			return c, NewOverlapError(overlapping[index].Prefix, record.Prefix)
		} else if err := checkLimits(append(records, record), record.UserName); err != nil {
			return c, err
		}
	}
	c.Sequence++
	record.Sequence = c.Sequence
	c.Records = append(records, record)
	c.dropRecords(PhaseFinished, maxFinishedBytes)
	c.dropRecords(PhaseAborted, maxAbortedBytes)
	return c, nil
}

// AdoptRecords returns the catalog with those records of another cluster that fit. No range holds their keys, so the active ones have failed.
func (c Catalog) AdoptRecords(records []Record) Catalog {
	for _, record := range records {
		c, _ = c.ApplyChange(Change{ReadSequence: c.Sequence, Record: record.MarkAdopted()})
	}
	return c
}

// NewOverlapError refuses an import of prefix.
func NewOverlapError(openPrefix, prefix keyspace.Key) error {
	return fmt.Errorf("the open import of prefix %.80q overlaps prefix %.80q; finish or abort it first", openPrefix, prefix)
}

func measureRecords(records []Record, isCounted func(Record) bool) (byteCount int) {
	for _, record := range records {
		if isCounted(record) {
			byteCount += len(record.Prefix) + recordOverheadBytes
		}
	}
	return byteCount
}

func checkLimits(records []Record, userName string) error {
	const advice = "counted as each prefix and 64 bytes; finish or abort some, which `tierkv import status` lists"
	isOfUser := func(r Record) bool { return r.IsActive() && r.UserName == userName }
	if userName != "" && userName != access.RootUser && measureRecords(records, isOfUser) > maxUserBytes {
		return fmt.Errorf("the open imports of user %q would exceed %d bytes, %s", userName, maxUserBytes, advice)
	} else if measureRecords(records, Record.IsActive) > maxActiveBytes {
		return fmt.Errorf("the open imports of the cluster would exceed %d bytes, %s", maxActiveBytes, advice)
	}
	return nil
}

// dropRecords modifies c.Records in place. It takes the oldest records of the user with the most bytes, so that one
// user's imports do not displace those of the others.
func (c *Catalog) dropRecords(phase Phase, maxBytes int) {
	for measureRecords(c.Records, func(r Record) bool { return r.Phase == phase }) > maxBytes {
		userBytes, largestUser := map[string]int{}, ""
		for _, record := range c.Records {
			if record.Phase == phase {
				if userBytes[record.UserName] += len(record.Prefix) + recordOverheadBytes; userBytes[record.UserName] > userBytes[largestUser] {
					largestUser = record.UserName
				}
			}
		}
		index := slices.IndexFunc(c.Records, func(r Record) bool { return r.Phase == phase && r.UserName == largestUser })
		c.DroppedSequence = max(c.DroppedSequence, c.Records[index].Sequence)
		c.Records = slices.Delete(c.Records, index, index+1)
	}
}
