// Package fencing sends an operator's commands to the system range. A router abandons and repeats attempts, so one
// can arrive after its command has returned. A system.Ticket keeps it from undoing the commands that followed.
package fencing

import (
	"errors"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	commitTimeout = 10 * time.Second
	// Concurrent commands supersede each other's tickets. The limit of their random backoff doubles up to maxBackoff.
	minBackoff, maxBackoff = 5 * time.Millisecond, 500 * time.Millisecond
)

var (
	getSequence = kv.NewQuery[kv.Empty, system.CommandSequence](
		"fencing.get_sequence", kv.ForClusterAdmin, kv.MetadataMemory)
	cancelAttempts = kv.NewCommand[Request[kv.Empty], kv.Empty](
		"fencing.cancel_attempts", kv.ForClusterAdmin, kv.AuditName, kv.FenceByTicket, kv.MetadataMemory)
)

// ErrNoTicket refuses a request of an earlier release.
var ErrNoTicket = kv.NewError(kv.StatusInvalid, "the request has no ticket; use the `tierkv` command of the cluster's release")

// Request is the request of a fenced method. Its keys differ from those of any Change, so that a bare Change, as an
// earlier release sends it, decodes as a request without a ticket.
type Request[Change any] struct {
	Ticket system.Ticket `cbor:"100,keyasint"`
	Change Change        `cbor:"101,keyasint"`
}

// CheckTicket implements kv.TicketedRequest.
func (r Request[Change]) CheckTicket() error {
	if r.Ticket.ID == 0 {
		return ErrNoTicket
	}
	return nil
}

// AuditChange is kv.AuditArguments for the Change of a Request.
func AuditChange[Change any](format func(Change) string) kv.Audit {
	return kv.AuditArguments(func(request Request[Change]) string { return format(request.Change) })
}

// Condition is checked after each ticket has been read. A change thus never follows a command that was accepted after
// its Condition had ceased to hold, however long its caller is paused.
type Condition func() error

// CheckConditions returns the error of the first of conditions that does not hold.
func CheckConditions(conditions []Condition) error {
	for _, checkCondition := range conditions {
		if err := checkCondition(); err != nil {
			return err
		}
	}
	return nil
}

// CallSystemRange sends change with a current ticket. It takes another only once no attempt with the last one can take effect.
func CallSystemRange[Change, Response any](
	r *router.Router, method kv.Method[Request[Change], Response], change Change, deadline time.Time, conditions ...Condition,
) (response Response, _ error) {
	scheduler := r.GetScheduler()
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		request := Request[Change]{Change: change}
		sequence, err := router.CallRange(r, getSequence, keyspace.SystemKey, kv.Empty{}, deadline)
		if err == nil {
			request.Ticket = system.Ticket{Sequence: sequence, ID: system.CommandID(scheduler.Random().Uint64() | 1)}
		} else if kv.GetStatus(err) != kv.StatusDenied {
			return response, err
		}
		if err := CheckConditions(conditions); err != nil {
			return response, err
		}
		// After a denial the request has no ticket and cannot take effect. It is sent for its audit record.
		response, err = router.CallRange(r, method, keyspace.SystemKey, request, deadline)
		if kv.GetStatus(err) != kv.StatusConditionFailed {
			return response, err
		}
		scheduler.Sleep(time.Duration(scheduler.Random().Int64N(int64(backoff))))
	}
}

// CancelAttempts changes nothing, but no attempt of a command that has already ended takes effect after it returns nil.
func CancelAttempts(r *router.Router, deadline time.Time) error {
	_, err := CallSystemRange(r, cancelAttempts, kv.Empty{}, deadline)
	return err
}

// RegisterMethods serves the package's methods.
func RegisterMethods(s *nodeapi.Services) {
	nodeapi.RegisterRangeMethod(s.Methods, getSequence, serveGetSequence)
	nodeapi.RegisterRangeMethod(s.Methods, cancelAttempts, func(_ nodeapi.RangeTarget, request Request[kv.Empty]) (kv.Empty, error) {
		_, err := CommitCommand(s, request.Ticket, system.Command{IsEmpty: true})
		return kv.Empty{}, err
	})
}

func serveGetSequence(target nodeapi.RangeTarget, _ kv.Empty) (system.CommandSequence, error) {
	if target.State.System == nil {
		return 0, kv.NewError(kv.StatusInvalid, "key %q is not in the system range", target.Key)
	}
	return target.State.System.Commands.Sequence, nil
}

// CommitCommand commits command under ticket, on the system leader, and returns the new state.
// It also succeeds if an earlier attempt has committed. A handler returns its errors as they are.
func CommitCommand(s *nodeapi.Services, ticket system.Ticket, command system.Command) (*system.State, error) {
	if ticket.ID == 0 {
		return nil, ErrNoTicket
	}
	command.Ticket = &ticket
	proposal := s.Host.Propose(keyspace.SystemRangeID, &rangestate.Command{System: &command})
	result, err := proposal.Wait(s.Scheduler.Now().Add(commitTimeout))
	_, hasStatus := errors.AsType[*kv.Error](err)
	switch {
	case err == nil:
		s.Host.SetSystemState(result.State.System)
		return result.State.System, nil
	case errors.Is(err, system.ErrTicketSuperseded):
		return nil, kv.NewError(kv.StatusConditionFailed, "%v", err)
	case hasStatus || errors.Is(err, rangestate.ErrRefused):
		// ErrTicketUnknown is final, whereas a router would repeat StatusUnknown. Router.ObserveEffects has the ambiguity.
		return nil, err
	}
	return nil, kv.NewError(kv.StatusUnknown, "commit to the system range: %v", err)
}
