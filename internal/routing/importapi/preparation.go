package importapi

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// preparation is what PrepareRun passes to the other steps of its run.
type preparation struct {
	// acceptedID is the provisional import that the caller has begun or found with Options.AllowsDeletedKeys.
	acceptedID uint64
	// created is the import that PrepareRun has begun, and status the one after that.
	created importmeta.Record
	status  Status
}

// PrepareRun precedes the reading of the input, which can take hours. It fails if a run with options would be refused
// now, whatever its input. It returns the options for RunImport or CancelRun, which cannot revive a key that is deleted
// from now on, even if an open import ends first. With options.AllowsDeletedKeys, it begins the import for that.
func (c Client) PrepareRun(options Options) (Options, error) {
	options, status, err := c.checkRun(options)
	if err != nil || !options.AllowsDeletedKeys {
		return options, err
	}
	// The repeat of a run that only has to release its holds begins no import.
	ending, isEnding := status.findEndingImport(options.Prefix)
	if !isEnding || ending.Sequence != 0 && (ending.Phase != importmeta.PhaseFinished || ending.Prefix != options.Prefix) {
		o := opening{Client: c, options: options, isPreparation: true}
		var record importmeta.Record
		record, status, err = o.repeatOpen()
		if options.preparation.acceptedID = record.ID; record.ID == o.createdID {
			options.preparation.created, options.preparation.status = record, status
		}
	}
	options.AllowsDeletedKeys = false
	return options, err
}

func (c Client) checkRun(options Options) (Options, Status, error) {
	if now := c.Router.GetScheduler().Now(); !options.WriteTime.IsZero() && (options.WriteTime.After(now) || options.WriteTime.Unix() <= 0) {
		return options, Status{}, kv.NewError(kv.StatusInvalid, "the write time %s is not between 1970 and now", options.WriteTime.Format(time.RFC3339))
	}
	status, err := c.getConsistentStatus(options.Prefix)
	if err != nil {
		return options, status, err
	} else if status.HasRetention && options.WriteTime.IsZero() {
		return options, status, kv.NewError(kv.StatusInvalid, "a retention rule covers keys under prefix %q, so the import needs a write time", options.Prefix)
	} else if _, isEnding := status.findEndingImport(options.Prefix); isEnding {
		// The run may be the repeat that only has to release the holds.
		return options, status, nil
	}
	_, err = status.findResumableImport(&options)
	return options, status, err
}

// ContinuesImport reports that PrepareRun has found an open import, whose deletions AllowsDeletedKeys does not cover.
func (o Options) ContinuesImport() bool {
	return o.preparation.acceptedID != 0 && o.preparation.created.ID == 0
}

// CancelRun aborts the import that PrepareRun has begun for options, unless another command has changed it since.
func (c Client) CancelRun(options Options) error {
	if options.preparation.created.ID == 0 {
		return nil
	}
	return c.abortCreatedImport(&options.preparation.status, options.preparation.created)
}
