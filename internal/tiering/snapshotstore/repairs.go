package snapshotstore

import (
	"errors"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// The repair records of a snapshot are numbered from 0 and never replaced, so a failed put cannot damage its content.
const repairsElementPrefix = "repairs-"

// Repair replaces a damaged reference of a snapshot by tables with the same keys and values.
type Repair struct {
	Damaged     manifest.Reference `cbor:"1,keyasint"`
	Replacement manifest.Run       `cbor:"2,keyasint,omitempty"`
}

func (l Location) getRepairsName(number int) string {
	return l.getContentName(repairsElementPrefix + strconv.Itoa(number))
}

// readRepairs returns the repairs, oldest first, and the number of the next record. It skips a damaged record.
// Unless confirmsAbsence is set, it can miss the last records.
func (s Store) readRepairs(location Location, confirmsAbsence bool) (repairs []Repair, nextNumber int, _ error) {
	getAttributes := s.Objects.ProbeObject
	if confirmsAbsence {
		getAttributes = s.Objects.GetAttributes
	}
	for ; ; nextNumber++ {
		name := location.getRepairsName(nextNumber)
		if _, err := getAttributes(s.Priority, name, s.getDeadline()); errors.Is(err, objstore.ErrNotFound) {
			return repairs, nextNumber, nil
		} else if err != nil {
			return repairs, nextNumber, err
		}
		var record []Repair
		if err := s.readRecord(name, 0, -1, &record); err != nil && !objstore.IsDamage(err) {
			return repairs, nextNumber, err
		}
		repairs = append(repairs, record...)
	}
}

// AddRepairs stores a record. Concurrent calls for one snapshot can lose each other's records.
func (s Store) AddRepairs(location Location, repairs []Repair) error {
	_, number, err := s.readRepairs(location, true)
	if err != nil {
		return err
	}
	return s.putRecord(location.getRepairsName(number), repairs)
}

// applyRepairs ignores errors, since a repair that it misses only leaves a damaged table, whose reads fail.
func (s Store) applyRepairs(location Location, m manifest.Manifest) manifest.Manifest {
	for reference := range m.ListReferences() {
		// No other table is rebuilt.
		if reference.HasExactGenerations {
			repairs, _, _ := s.readRepairs(location, false)
			for _, repair := range repairs {
				m = m.ReplaceTable(repair.Damaged, repair.Replacement)
			}
			break
		}
	}
	return m
}
