package system

import (
	"errors"
	"slices"
)

// maxRecentCommandCount bounds CommandHistory.RecentIDs.
const maxRecentCommandCount = 256

// The refusals of a command whose ticket is out of date.
var (
	// ErrTicketSuperseded means that no attempt with the ticket has taken effect, and that none will.
	ErrTicketSuperseded = errors.New("another administrative command was accepted first")
	// ErrTicketUnknown means that no attempt with the ticket will take effect, but that one may have.
	ErrTicketUnknown = errors.New("the cluster has no record of whether this command took effect; it no longer can")
)

// CommandSequence counts the accepted commands that had a Ticket.
type CommandSequence uint64

// CommandID is chosen at random by the caller, and is not zero.
type CommandID uint64

// Ticket makes a command take effect at most once, and never after another command with a ticket.
type Ticket struct {
	// Sequence is CommandHistory.Sequence as the caller read it.
	Sequence CommandSequence `cbor:"1,keyasint,omitempty"`
	ID       CommandID       `cbor:"2,keyasint,omitempty"`
}

// CommandHistory records which tickets were accepted.
type CommandHistory struct {
	Sequence CommandSequence `cbor:"1,keyasint,omitempty"`
	// RecentIDs holds the IDs of the last accepted tickets, oldest first, so that a retry learns its outcome.
	RecentIDs []CommandID `cbor:"2,keyasint,omitempty"`
}

// CheckTicket reports whether the ticket has been accepted. It fails if the ticket is neither accepted nor current.
func (h CommandHistory) CheckTicket(ticket Ticket) (isAccepted bool, _ error) {
	switch age := h.Sequence - ticket.Sequence; {
	case age == 0:
		return false, nil
	case ticket.Sequence > h.Sequence || age > CommandSequence(len(h.RecentIDs)):
		return false, ErrTicketUnknown
	case h.RecentIDs[len(h.RecentIDs)-int(age)] != ticket.ID:
		return false, ErrTicketSuperseded
	}
	return true, nil
}

func (h CommandHistory) addCommand(id CommandID) CommandHistory {
	keptIDs := h.RecentIDs[max(len(h.RecentIDs)+1-maxRecentCommandCount, 0):]
	return CommandHistory{Sequence: h.Sequence + 1, RecentIDs: append(slices.Clip(keptIDs), id)}
}
