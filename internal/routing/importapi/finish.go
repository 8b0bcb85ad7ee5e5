package importapi

import (
	"cmp"
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// finishRun records the end of a run that has sent its rows, and returns the import's record after that. If loadErr is
// set, it returns that error or its cause.
func (c Client) finishRun(record importmeta.Record, input Input, keepsOpen bool, loadErr error) (importmeta.Record, error) {
	if loadErr != nil && kv.GetStatus(loadErr) != kv.StatusFailed {
		return record, loadErr
	}
	for {
		status, err := c.getConsistentStatus(record.Prefix)
		if err != nil {
			return record, errors.Join(loadErr, err)
		}
		// An import without a record can only be judged by its holds.
		current, unheld := cmp.Or(status.findRecord(record.ID), record), status.listUnheldSpans(record)
		// A copy of this run that keeps the import open has cleared the input.
		hasOtherInput := current.InputID != input.ID && current.InputID != 0 && !current.IsInherited
		switch {
		case current.Phase == importmeta.PhaseFinished && current.InputID == input.ID:
			return current, nil
		case !current.IsActive():
			return record, newEndedError(current)
		case len(unheld) > 0:
			return record, newFailureError(kv.StatusFailed, record.Prefix, unheld[0])
		case loadErr != nil:
			return record, loadErr
		case hasOtherInput || len(planLoads(input, &status)) > 0:
			return record, kv.NewError(kv.StatusFailed, "a run with other rows has loaded the import of prefix %.80q too, "+
				"so rows of this command may be missing", record.Prefix)
		}
		if keepsOpen {
			err = c.storeOpenRun(&status, current, input.ID)
		} else {
			current = markFinished(current, input.ID, &status)
			err = c.storeRecord(&status, current)
		}
		if !isSuperseded(err) {
			return current, err
		}
	}
}

func markFinished(record importmeta.Record, inputID uint64, status *Status) importmeta.Record {
	record.Phase = importmeta.PhaseFinished
	record.InputID = inputID
	record.RecoverySequence = status.recoverySequence
	return record
}

// storeOpenRun frees the import for a run with other rows. The run first gets a finished record of its own, which
// refuses its repeat in a later import that could revive keys.
func (c Client) storeOpenRun(status *Status, record importmeta.Record, inputID uint64) error {
	hasRecord := slices.ContainsFunc(status.records, func(other importmeta.Record) bool {
		return other.Phase == importmeta.PhaseFinished && other.Prefix == record.Prefix && other.InputID == inputID
	})
	if !hasRecord {
		finished := markFinished(c.newRecord(record.Prefix, importmeta.PhaseFinished), inputID, status)
		if err := c.storeRecord(status, finished); err != nil {
			return err
		}
	}
	record.InputID = 0
	return c.storeRecord(status, record)
}

// FinishImport ends the import of exactly prefix after runs that kept it open, and reports whether it was open.
// Unlike AbortImport, it fails if a run has not finished, or if a restore or recovery may have removed rows.
func (c Client) FinishImport(prefix keyspace.Key) (wasOpen bool, _ error) {
	var finishedID uint64
	for {
		status, err := c.getConsistentStatus(prefix)
		if err != nil {
			return false, err
		}
		imports := status.listImports()
		index := slices.IndexFunc(imports, func(record importmeta.Record) bool {
			return record.Prefix == prefix && record.Phase != importmeta.PhaseAborted
		})
		if index < 0 {
			return false, nil
		}
		record := imports[index]
		if !record.IsActive() {
			return true, c.releaseHolds(record)
		}
		// An import that has begun meanwhile is not the caller's (I17).
		finishedID = cmp.Or(finishedID, record.ID)
		switch unheld := status.listUnheldSpans(record); {
		case record.ID != finishedID:
			return false, nil
		case record.Phase != importmeta.PhaseOpen || record.InputID != 0 || record.IsProvisional:
			return true, kv.NewError(kv.StatusInvalid, "a command is in progress under prefix %.80q, or has stopped before its end. "+
				"Repeat it, or end the import without its rows by `import abort`", prefix)
		case len(unheld) > 0:
			return true, newFailureError(kv.StatusInvalid, prefix, unheld[0])
		}
		err = c.storeRecord(&status, markFinished(record, EmptyInputID, &status))
		if err == nil {
			return true, c.releaseHolds(record)
		} else if !isSuperseded(err) {
			return true, err
		}
	}
}
