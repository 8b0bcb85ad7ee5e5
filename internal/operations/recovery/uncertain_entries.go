package recovery

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// uncertainEntry is a log entry that would replace values of Span, although neither the surviving replica nor the point
// shows whether it was committed. It is a span recovery, or else a seal and the writes that follow it.
type uncertainEntry struct {
	Span           keyspace.Span `cbor:"1,keyasint"`
	IsSpanRecovery bool          `cbor:"2,keyasint,omitempty"`
}

// isSealUncertain reports whether a seal that may be uncommitted would make the following writes newer than the point,
// which has a seal of the same generation. If that is another entry, the point may have later values of their keys.
func (t *logTail) isSealUncertain(generation keyspace.Generation) bool {
	return generation < t.openGeneration && generation+1 >= t.nextGeneration
}

// isLoadUncertain reports whether a load that may be uncommitted, and results in next, may have been aborted.
// The recovery of a cluster cannot be aborted, and a later point shows the outcome.
func (t *logTail) isLoadUncertain(load effect.SpanReplaced, next *rangestate.State) bool {
	isInPoint := t.entry.Epoch == next.GCEpoch && t.hasPointNumber(load.Span, next, load.IsRecorded)
	return load.Span.Overlaps(t.entry.Span) && !t.state.RestoreFence.IsActive && t.entry.Epoch <= next.GCEpoch && !isInPoint
}

func newUncertainEntryError(entries []uncertainEntry) error {
	subject := "writes that may be older than the recovery point. Use --uncertain-keys keep, which can bring back " +
		"overwritten and deleted values, or --uncertain-keys drop, which loses those writes"
	if entries[0].IsSpanRecovery {
		subject = "a `recover span` that may not have been committed. Use --uncertain-keys keep, which ignores it as " +
			"`recover abort` requires, or --uncertain-keys drop, which executes it"
	}
	return fmt.Errorf("%w: in %d spans, including %s, the survivor has %s; with --dry-run either lists all spans",
		ErrUncertainKeys, len(entries), entries[0].Span, subject)
}

// reportUncertainEntries returns an error instead, unless the operator has made a choice.
func (c Client) reportUncertainEntries(entries []uncertainEntry) error {
	for _, entry := range entries {
		switch isKept := c.UncertainKeys == KeepUncertainKeys; {
		case c.UncertainKeys == 0:
			return newUncertainEntryError(entries)
		case entry.IsSpanRecovery && isKept:
			c.reportLoss("Span %s ignores a `recover span` that may have been committed; repeat it if it is still needed.", entry.Span)
		case entry.IsSpanRecovery:
			c.reportLoss("Span %s will execute a `recover span` that may have been aborted.", entry.Span)
		case isKept:
			c.reportLoss("Span %s keeps the last writes of its survivor, although the recovery point may have later values.", entry.Span)
		default:
			c.reportLoss("Span %s will lose the last writes of its survivor, since the recovery point may have later values.", entry.Span)
		}
	}
	return nil
}
