package importapi

import (
	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// InheritOpenImports follows a finalization. It gives a record to each import of release 0.4 that holds all its
// keys, so that a later recovery makes it fail. It may be repeated.
func (c Client) InheritOpenImports() error {
	for {
		status, err := c.getConsistentStatus("")
		for _, record := range status.listImports() {
			if err == nil && record.Sequence == 0 && record.IsActive() && len(status.listUnheldSpans(record)) == 0 {
				record.Phase, record.IsInherited = importmeta.PhaseOpen, true
				// Each record is checked against the same reading.
				err = ignoreRefusal(c.storeRecord(new(status), record))
			}
		}
		if !isSuperseded(err) {
			return err
		}
	}
}

// RestoreRecords adds the records of a backup. No range holds their keys, so the active ones have failed. It may be repeated.
func (c Client) RestoreRecords(records []importmeta.Record) error {
	for len(records) > 0 {
		list, err := callRange(c, ListRecords, keyspace.SystemKey, SpanRequest{Span: GetSpan(records[0].Prefix)})
		if err == nil {
			err = ignoreRefusal(c.storeRecord(&Status{sequence: list.Sequence}, records[0].MarkAdopted()))
		}
		if err == nil {
			records = records[1:]
		} else if !isSuperseded(err) {
			return err
		}
	}
	return nil
}

// ignoreRefusal skips a record that has ended already, that overlaps an active one, or that exceeds a limit.
func ignoreRefusal(err error) error {
	if kv.GetStatus(err) == kv.StatusInvalid {
		return nil
	}
	return err
}
