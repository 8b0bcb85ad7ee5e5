package system

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
)

func TestTicketIsAcceptedOnceAndOnlyWhileCurrent(t *testing.T) {
	state := NewState(keyspace.ClusterID{1}, Node{Address: "a"}, settings.GetDefaults())
	requireOutcome := func(ticket Ticket, expectedErr error, expectedIDCount keyspace.RangeID) {
		t.Helper()
		next, _, err := Apply(state, &Command{Ticket: &ticket, AllocateRangeIDs: &AllocateRangeIDs{Count: 1}})
		if !errors.Is(err, expectedErr) || err == nil && next.NextRangeID-state.NextRangeID != expectedIDCount {
			t.Fatalf("ticket %+v gave state %+v and error %v, expected %d new IDs and %v", ticket, next, err, expectedIDCount, expectedErr)
		} else if err == nil {
			state = next
		}
	}
	first := Ticket{Sequence: 0, ID: 7}
	requireOutcome(Ticket{Sequence: 1, ID: 7}, ErrTicketUnknown, 0)
	requireOutcome(first, nil, 1)
	for sequence := CommandSequence(1); sequence <= maxRecentCommandCount; sequence++ {
		requireOutcome(first, nil, 0)
		requireOutcome(Ticket{Sequence: 0, ID: 8}, ErrTicketSuperseded, 0)
		requireOutcome(Ticket{Sequence: sequence, ID: 8}, nil, 1)
	}
	requireOutcome(first, ErrTicketUnknown, 0)

	// The lost majority may have issued any sequence from the survivor's on.
	survivorSequence := state.Commands.Sequence
	state = state.RebuildWithout(nil)
	requireOutcome(Ticket{Sequence: survivorSequence, ID: 9}, ErrTicketUnknown, 0)
	requireOutcome(Ticket{Sequence: state.Commands.Sequence, ID: 9}, nil, 1)
}
