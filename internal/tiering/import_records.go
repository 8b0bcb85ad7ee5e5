package tiering

import (
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

var errNotSystemRange = kv.NewError(kv.StatusInvalid, "the records of imports are in the system range")

func serveListRecords(target nodeapi.RangeTarget, request importapi.SpanRequest) (importapi.RecordList, error) {
	state := target.State.System
	if state == nil {
		return importapi.RecordList{}, errNotSystemRange
	}
	return importapi.RecordList{
		Records: state.Imports.SelectOverlapping(request.Span), Sequence: state.Imports.Sequence, RecoverySequence: uint64(state.Recovery.Pin.Sequence),
	}, nil
}

func (i *importer) serveChangeRecord(target nodeapi.RangeTarget, request importapi.ChangeRequest) (importmeta.Sequence, error) {
	state, change := target.State.System, request.Change
	if state == nil {
		return 0, errNotSystemRange
	} else if err := checkPrefix(change.Record.Prefix, request.Span); err != nil {
		return 0, err
	}
	// A restored record stays with its user, since the records of all users need not fit in the limit of the restoring one.
	userName := findUserName(state.Users, target.Authorization)
	if !state.Restore.IsActive() || !isClusterAdmin(state.Users, userName) {
		change.Record.UserName = userName
	}
	// After a refusal at apply, the next attempt gets its cause here.
	if _, err := state.Imports.ApplyChange(change); errors.Is(err, importmeta.ErrSuperseded) {
		return 0, kv.NewError(kv.StatusConditionFailed, "%v", err)
	} else if err != nil {
		return 0, kv.NewError(kv.StatusInvalid, "%v", err)
	}
	result, err := i.CommitForCaller(target, &rangestate.Command{System: &system.Command{ChangeImport: &change}})
	if err != nil {
		return 0, err
	}
	i.Host.SetSystemState(result.State.System)
	return result.State.System.Imports.Sequence, nil
}

// isClusterAdmin takes a result of findUserName.
func isClusterAdmin(users access.Users, userName string) bool {
	user, _ := users.Find(userName)
	return userName == "" || userName == access.RootUser || access.NewPrincipal(user).AuthorizeClusterAdmin() == nil
}

func findUserName(users access.Users, authorization *kv.Authorization) string {
	if authorization == nil {
		return ""
	}
	for _, user := range users {
		if authorization.UserName == "" && slices.Contains(user.Tokens, authorization.TokenHash) {
			return user.Name
		}
	}
	return authorization.UserName
}

func checkPrefix(prefix keyspace.Key, span keyspace.Span) error {
	if span != importapi.GetSpan(prefix) || len(prefix) > kv.MaxKeySize {
		return kv.NewError(kv.StatusInvalid, "span %.200s is not that of the valid prefix %.80q", span, prefix)
	}
	return nil
}

// readActiveRecords asks the system range for the active imports that overlap span.
func (i *importer) readActiveRecords(span keyspace.Span) ([]importmeta.Record, error) {
	deadline := i.Scheduler.Now().Add(nodeapi.CommitTimeout)
	list, err := router.CallRange(i.Router, importapi.ListRecords, keyspace.SystemKey, importapi.SpanRequest{Span: span}, deadline)
	if err != nil {
		return nil, kv.NewError(kv.StatusRetry, "read the records of imports: %v", err)
	}
	return slices.DeleteFunc(list.Records, func(record importmeta.Record) bool { return !record.IsActive() }), nil
}

// checkBeginRecord fails unless the import's record allows request to take a hold. It must follow the read of the
// command's fence.
func (i *importer) checkBeginRecord(request importapi.BeginRequest) error {
	if !request.HasRecord {
		return kv.NewError(kv.StatusInvalid, "an import needs a client of release 0.5 or later")
	}
	records, err := i.readActiveRecords(request.Span)
	isBeginning := func(record importmeta.Record) bool {
		return record.ID == request.ID && record.Prefix == request.Prefix && record.Phase == importmeta.PhaseBeginning
	}
	if err == nil && !slices.ContainsFunc(records, isBeginning) {
		return kv.NewError(kv.StatusConditionFailed, "import %d is no longer beginning", request.ID)
	}
	return err
}

// checkEndRecord fails if the import has a record that has not ended.
func (i *importer) checkEndRecord(request importapi.SpanRequest) error {
	records, err := i.readActiveRecords(request.Span)
	if slices.ContainsFunc(records, func(record importmeta.Record) bool { return record.ID == request.ID }) {
		return kv.NewError(kv.StatusInvalid, "import %d is open, and only a client of release 0.5 or later can end it", request.ID)
	}
	return err
}
