package importapi

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Each step below reads a status, and changes the import's record only if no other command has changed it since.
// Otherwise it fails with kv.StatusConditionFailed, and starts again.

// NewDeletedKeysError refuses to begin an import.
func NewDeletedKeysError(span keyspace.Span) error {
	return kv.NewError(kv.StatusInvalid, "keys in %.200s may have been deleted, and the import could revive them. "+
		"To import safely, run `import begin` before any deletion, and add --keep-open to each `import run` but the last, since a successful run ends the import. "+
		"Otherwise remove the rows of erased keys from the files, and add --allow-deleted-keys, which can revive every erased key that they still have", span)
}

func newFailureError(status kv.Status, prefix keyspace.Key, unheld keyspace.Span) error {
	return kv.NewError(status, "the import of prefix %.80q has failed: the deletions in %.200s are no longer known, as after a restore or recovery. "+
		"End it with `import abort`. A new import needs --allow-deleted-keys, which also revives the keys that were erased during this one", prefix, unheld)
}

func isSuperseded(err error) bool { return kv.GetStatus(err) == kv.StatusConditionFailed }

func (c Client) newRecord(prefix keyspace.Key, phase importmeta.Phase) importmeta.Record {
	return importmeta.Record{ID: c.Router.GetScheduler().Random().Uint64() | 1, Prefix: prefix, Phase: phase}
}

// storeRecord advances status.sequence.
func (c Client) storeRecord(status *Status, record importmeta.Record) error {
	request := ChangeRequest{Span: GetSpan(record.Prefix), Change: importmeta.Change{ReadSequence: status.sequence, Record: record}}
	sequence, err := callRange(c, ChangeRecord, keyspace.SystemKey, request)
	if err == nil {
		status.sequence = sequence
	}
	return err
}

// releaseHolds follows the end of the import's record.
func (c Client) releaseHolds(record importmeta.Record) error {
	span := GetSpan(record.Prefix)
	_, err := walkRanges(c, EndRange, SpanRequest{span, record.ID}, span)
	return err
}

// findEndingImport returns an ended import that still has holds. Of those without a record, it considers only that of prefix.
func (s *Status) findEndingImport(prefix keyspace.Key) (importmeta.Record, bool) {
	for _, record := range s.listImports() {
		if !record.IsActive() && (record.Sequence != 0 || record.Prefix == prefix) {
			return record, true
		}
	}
	return importmeta.Record{}, false
}

// findResumableImport returns the import of options.Prefix, or the zero value if a new one may begin. If that import
// may have been open, it clears options.AllowsDeletedKeys: the option covers only the deletions before that.
func (s *Status) findResumableImport(options *Options) (found importmeta.Record, _ error) {
	for _, record := range s.listImports() {
		if record.Prefix != options.Prefix || found.ID != 0 {
			return found, kv.NewError(kv.StatusInvalid, "%v", importmeta.NewOverlapError(record.Prefix, options.Prefix))
		}
		found = record
	}
	if found.Phase == importmeta.PhaseOpen || found.ID != 0 && found.Sequence == 0 {
		if options.AllowsDeletedKeys {
			options.AllowsDeletedKeys, options.preparation.acceptedID = false, found.ID
		}
		if unheld := s.listUnheldSpans(found); len(unheld) > 0 && (found.Phase == importmeta.PhaseOpen || s.ForgottenSpan != nil) {
			return found, newFailureError(kv.StatusInvalid, found.Prefix, unheld[0])
		}
	} else if s.ForgottenSpan != nil && !options.AllowsDeletedKeys {
		return found, NewDeletedKeysError(*s.ForgottenSpan)
	}
	// ForgottenSpan omits the keys that the import holds.
	if found.IsProvisional && !options.AllowsDeletedKeys && options.preparation.acceptedID != found.ID {
		return found, NewDeletedKeysError(s.span)
	}
	return found, nil
}

// BeginImport opens an import, or confirms that the one with the same prefix is open.
func (c Client) BeginImport(options Options) error {
	_, _, err := c.openImport(options, 0)
	return err
}

// opening is the state of one openImport.
type opening struct {
	Client
	options Options
	inputID uint64
	// isPreparation is set for a run that has not read its input.
	isPreparation bool
	// createdID and joinedID are the imports that an earlier attempt tried to create, and found or created.
	createdID, joinedID uint64
}

// openImport returns an open import that belongs to inputID, unless that is zero. If a run of inputID has loaded all
// rows and stopped before it released the holds, it returns that finished import instead.
func (c Client) openImport(options Options, inputID uint64) (importmeta.Record, Status, error) {
	return (&opening{Client: c, options: options, inputID: inputID}).repeatOpen()
}

func (o *opening) repeatOpen() (importmeta.Record, Status, error) {
	for {
		status, err := o.getConsistentStatus(o.options.Prefix)
		if err != nil {
			return importmeta.Record{}, status, err
		}
		if record, err := o.attemptOpen(&status); !isSuperseded(err) {
			return record, status, err
		}
	}
}

func (o *opening) isFinishedRun(record importmeta.Record) bool {
	return record.Phase == importmeta.PhaseFinished && record.Prefix == o.options.Prefix && record.InputID == o.inputID && o.inputID != 0
}

// isPossibleRepeat reports whether this is a run, and a client of release 0.4 has ended record with an unknown input.
func (o *opening) isPossibleRepeat(record importmeta.Record) bool {
	return record.Phase == importmeta.PhaseFinished && record.Prefix == o.options.Prefix && record.InputID == 0 && o.inputID != 0
}

func (o *opening) attemptOpen(status *Status) (importmeta.Record, error) {
	if joined := status.findRecord(o.joinedID); o.isFinishedRun(joined) {
		return joined, nil
	} else if joined.ID != 0 && !joined.IsActive() {
		return joined, newEndedError(joined)
	}
	if ending, isEnding := status.findEndingImport(o.options.Prefix); isEnding {
		if o.isFinishedRun(ending) && ending.RecoverySequence == status.recoverySequence {
			return ending, nil
		}
		// Without a record, this may be the repeat of the run that ended the import.
		o.options.AllowsDeletedKeys = o.options.AllowsDeletedKeys && ending.Sequence != 0
		return ending, cmp.Or(o.releaseHolds(ending), kv.NewError(kv.StatusConditionFailed, "an ended import had holds"))
	}
	record, err := status.findResumableImport(&o.options)
	mayReviveKeys := record.ID == 0 && status.ForgottenSpan != nil || record.IsProvisional
	switch {
	case mayReviveKeys && slices.ContainsFunc(status.records, o.isFinishedRun):
		return record, kv.NewError(kv.StatusInvalid, "an import of the same rows under prefix %.80q has finished, and a repeat could revive the keys "+
			"that were erased since it began. To load the rows again nevertheless, first run `import begin --allow-deleted-keys`", o.options.Prefix)
	case mayReviveKeys && slices.ContainsFunc(status.records, o.isPossibleRepeat):
		return record, kv.NewError(kv.StatusInvalid, "a client of release 0.4 has finished or aborted an import under prefix %.80q, and a repeat could revive the keys "+
			"that were erased since it began. To load the rows nevertheless, first run `import begin --allow-deleted-keys`", o.options.Prefix)
	case err != nil:
		return record, err
	case o.inputID != 0 && record.InputID != 0 && record.InputID != o.inputID && !o.options.ReplacesUnfinishedRun:
		return record, kv.NewError(kv.StatusInvalid, "a run with other rows is in progress under prefix %.80q, or has stopped before its end. Let it finish, "+
			"or add --replace-unfinished-run, which keeps its loaded rows and the remembered deletions, and makes it fail", o.options.Prefix)
	case record.ID == 0:
		record = o.newRecord(o.options.Prefix, importmeta.PhaseBeginning)
		o.createdID, record.IsProvisional = record.ID, o.isPreparation && mayReviveKeys
	}
	if o.joinedID = record.ID; record.Phase == importmeta.PhaseBeginning {
		if err := o.takeHolds(status, record); err != nil {
			return record, err
		}
	}
	// The change also refuses a delayed abort, so it is stored even if the import was open.
	record.Phase, record.InputID, record.IsInherited = importmeta.PhaseOpen, cmp.Or(o.inputID, record.InputID), false
	record.IsProvisional = record.IsProvisional && o.isPreparation
	return record, o.storeRecord(status, record)
}

// takeHolds stores a new record, and replaces the ranges and holds of status.
func (o *opening) takeHolds(status *Status, record importmeta.Record) error {
	if record.Sequence == 0 {
		if err := o.storeRecord(status, record); err != nil {
			return err
		}
	}
	request := BeginRequest{
		Span: status.span, ID: record.ID, Prefix: record.Prefix, AllowsDeletedKeys: o.options.AllowsDeletedKeys, HasRecord: true,
	}
	held, err := walkRanges(o.Client, BeginRange, request, status.span)
	status.RangeSpans, status.Holds = held.RangeSpans, held.Holds
	if kv.GetStatus(err) != kv.StatusInvalid || record.ID != o.createdID {
		return err
	}
	// The ranges that accepted must not keep their holds.
	return AddAbortError(err, o.abortCreatedImport(status, record))
}

// abortCreatedImport leaves an import that another command has changed since status.
func (c Client) abortCreatedImport(status *Status, record importmeta.Record) error {
	record.Phase = importmeta.PhaseAborted
	if err := c.storeRecord(status, record); isSuperseded(err) {
		return nil
	} else if err != nil {
		return err
	}
	return c.releaseHolds(record)
}

// AddAbortError returns cause, with the text of abortErr unless that is nil.
func AddAbortError(cause, abortErr error) error {
	if abortErr == nil {
		return cause
	}
	return fmt.Errorf("%w; the import could not be aborted either: %v", cause, abortErr) //nolint:errorlint // The status is that of cause.
}

func newEndedError(record importmeta.Record) error {
	cause := "has been aborted"
	if record.Phase == importmeta.PhaseFinished && record.InputID == 0 {
		cause = "has been ended by a client of release 0.4"
	} else if record.Phase == importmeta.PhaseFinished {
		cause = "has been finished by `import finish`, or by a run with other rows"
	}
	return kv.NewError(kv.StatusFailed, "the import of prefix %.80q %s, so rows of this command are missing. "+
		"A repeat begins a new import, in which --allow-deleted-keys also revives the keys that were erased during this one", record.Prefix, cause)
}

// AbortImport ends the import of exactly prefix, and reports whether one was open. The rows that it has loaded stay.
func (c Client) AbortImport(prefix keyspace.Key) (wasOpen bool, _ error) {
	var imports []importmeta.Record
	for {
		status, err := c.getConsistentStatus(prefix)
		if err != nil {
			return false, err
		}
		found := slices.DeleteFunc(status.listImports(), func(record importmeta.Record) bool { return record.Prefix != prefix })
		// Without an import, a record of its own refuses a delayed begin.
		aborted := c.newRecord(prefix, importmeta.PhaseAborted)
		if index := slices.IndexFunc(found, importmeta.Record.IsActive); index >= 0 {
			aborted.ID = found[index].ID
		}
		imports = append(imports, found...)
		if err := c.storeRecord(&status, aborted); isSuperseded(err) {
			continue
		} else if err != nil {
			return false, err
		}
		for _, record := range imports {
			if err := c.releaseHolds(record); err != nil {
				return true, err
			}
		}
		return len(imports) > 0, nil
	}
}
