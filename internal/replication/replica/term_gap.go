package replica

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// A disk that too few voters have checked may be an old copy, while the absent voters hold the log that it has lost.
// Raft identifies an entry by its index and term, so the range must reuse no term of that log. It must also exceed them all,
// or a returning voter could win an election and replace the later writes. The replica therefore skips to the
// Unix time in milliseconds, which rises faster than elections raise a term.

// minTermGap is the least skip. With a random addition, it separates the two logs if the clock is behind the replica's term.
const minTermGap = rangestate.MinTermGap

// TermTimeBits is the number of low bits of a term that a gap can set. The others count the rebuilds of the system range.
const TermTimeBits = 44

// termGap records the check that precedes a replica's first message in a boot.
type termGap struct {
	isChecked bool
	// maxLostTerm bounds the terms that a lost log can have. It is zero if the voters have excluded such a log.
	maxLostTerm keyspace.Term
}

// convertTimeToTerm keeps the bits of currentTerm above TermTimeBits, and leaves half of the lower values for elections.
func convertTimeToTerm(instant time.Time, currentTerm keyspace.Term) keyspace.Term {
	return currentTerm>>TermTimeBits<<TermTimeBits | keyspace.Term(min(max(instant.UnixMilli(), 0), 1<<(TermTimeBits-1)))
}

// ensureTermGap skips the terms of a possible lost log, unless the sender of a message in senderTerm has done so.
// A replica without data takes its members from the configurations of a vote request.
func (r *Replica) ensureTermGap(senderTerm keyspace.Term, configurations []Configuration) {
	members := r.group.GetMembers()
	if r.state == nil && len(configurations) > 0 {
		members = configurations[0].Members
	}
	if r.termGap.isChecked || len(members) == 0 {
		return
	}
	r.termGap.isChecked = true
	currentTerm := r.group.GetStatus().Term
	// The boot that accepted a loss may have ended before it saved this replica's gap, or applied a split in its log.
	if lossTime := r.host.GetAcceptedLossTime(); !lossTime.IsZero() {
		r.termGap.maxLostTerm = convertTimeToTerm(lossTime, currentTerm)
	}
	if r.host.IsBootWitnessed(members) && (r.termGap.maxLostTerm == 0 || currentTerm > r.termGap.maxLostTerm) {
		return
	}
	bootTime, now := r.host.GetBootInterval()
	r.termGap.maxLostTerm = max(r.termGap.maxLostTerm, convertTimeToTerm(bootTime, currentTerm), currentTerm+minTermGap)
	term := r.termGap.maxLostTerm + 1
	if senderTerm <= term {
		term = max(convertTimeToTerm(now, currentTerm), term+keyspace.Term(r.host.GetJitter(minTermGap)))
	}
	r.group.RaiseTerm(term)
	r.host.ScheduleProcessing()
}

// handleStalePreVote follows a rejection from a later term. After the voter's term gap, no election is in progress to wait for.
func (r *Replica) handleStalePreVote(rejection *consensus.Message) {
	if r.resetBackoff(); rejection.Term > r.group.GetStatus().Term+minTermGap {
		r.election.campaignAt, r.election.stepDeadline = r.host.GetTime(), time.Time{}
	}
}

// MayBeInLostLog reports whether an entry of term may precede an undetected rollback of the local disk.
func (r *Replica) MayBeInLostLog(term keyspace.Term) bool {
	return !r.termGap.isChecked || term <= r.termGap.maxLostTerm
}

// SkipTermGap is for the child of a split for which the parent's MayBeInLostLog is false.
func (r *Replica) SkipTermGap() { r.termGap.isChecked = true }
