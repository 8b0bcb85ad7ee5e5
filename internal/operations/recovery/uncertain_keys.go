package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// maxNamedSpanCount bounds the spans in an error message.
const maxNamedSpanCount = 8

// ErrUncertainKeys is wrapped by the error of a recovery that needs Choices.UncertainKeys.
var ErrUncertainKeys = errors.New("the recovery has uncertain keys")

// UncertainKeysChoice decides on the values that a surviving replica holds and the recovery point lacks, in spans where
// the point marks a range deletion that the replica may have missed. A mark can be wider than its deletions, so keeping
// those values can revive a key, and dropping them can lose a write. The zero value stops the recovery.
// In the span of a recoverypoint.ReportedDeletion, it decides on the uploaded values too.
type UncertainKeysChoice uint8

// The choices for uncertain keys.
const (
	KeepUncertainKeys UncertainKeysChoice = iota + 1
	DropUncertainKeys
)

func newUncertainKeysError(spans []keyspace.Span) error {
	return fmt.Errorf("%w, which a range deletion may have removed, in %d spans including %v. Use --uncertain-keys keep, which can bring back deleted keys, or "+
		"--uncertain-keys drop, which loses the puts in those spans that were not uploaded; with --dry-run either lists all spans",
		ErrUncertainKeys, len(spans), spans[:min(len(spans), maxNamedSpanCount)])
}

// reportUnansweredCycle states the limit of both choices, if one of the uncertain pieces did not answer the cycle of point.
func (c Client) reportUnansweredCycle(point system.RecoveryPoint, uncertain []piece) {
	var entries []recoverypoint.Entry
	for _, part := range uncertain {
		if part.Entry.Epoch < point.ID {
			entries = append(entries, part.Entry)
		}
	}
	if len(entries) == 0 {
		return
	}
	period := "all range deletions"
	if completeUntil, missing := findCompleteUntil(point, entries); len(missing) == 0 {
		period = "the range deletions since about " + FormatTime(completeUntil)
	}
	c.reportLoss("%d spans, including %s, did not answer the cycle of point %d, so it lacks %s there. Unless a replica has reported "+
		"them, their uploaded keys return with either choice of --uncertain-keys. If there were none, or you can repeat them, choose keep.",
		len(entries), entries[0].Span, point.ID, period)
}

// reportUncertainKeys returns an error instead, unless the operator has made a choice.
func (c Client) reportUncertainKeys(spans []keyspace.Span) error {
	for _, span := range spans {
		switch c.UncertainKeys {
		case KeepUncertainKeys:
			c.reportLoss("Span %s keeps the keys of its surviving replica, although a range deletion may have removed them.", span)
		case DropUncertainKeys:
			c.reportLoss("Span %s will lose the puts that were not uploaded, since a range deletion may have removed them.", span)
		default:
			return newUncertainKeysError(spans)
		}
	}
	return nil
}

// isWholeSpanMarked reports whether the point has no manifest from its own cycle, and the replica precedes that cycle too.
// It also requires evidence of a range deletion since entry, or of a time in which the replica would have missed one.
// Without either, the unanswered cycle says no more than if it had not run.
func (s *service) isWholeSpanMarked(entry recoverypoint.Entry, applied *rangestate.State, pointID keyspace.GCEpoch) (bool, error) {
	if max(entry.Epoch, applied.GCEpoch) >= pointID {
		return false, nil
	}
	if !entry.HasNoReport || applied.GCEpoch < entry.Epoch || s.startTime.UnixNano() > entry.CompleteUntil {
		return true, nil
	}
	wasSuspected, err := s.options.WasSuspected()
	if err != nil {
		return false, kv.NewError(kv.StatusRetry, "read the witness records of node %d: %v", s.NodeID, err)
	}
	return wasSuspected, nil
}

// listUncertainSpans returns the disjoint spans in which the point marks a range deletion that the replica may lack.
// The purges of the point's manifest are such marks only if the replica precedes that manifest.
func (p sourcePart) listUncertainSpans(precedesManifest bool) []keyspace.Span {
	if p.isWholeSpanMarked {
		return []keyspace.Span{p.entry.Span}
	}
	var marked []keyspace.Span
	for _, purge := range p.point.Purges {
		// The entry that gave a purge its epoch follows all its deletions.
		if precedesManifest && (purge.Epoch == 0 || purge.Epoch > p.applied.State.GCEpoch) {
			marked = append(marked, purge.Span)
		}
	}
	return p.entry.Span.ListGaps(p.entry.Span.ListGaps(marked))
}

// resolveUncertainKeys applies choice, and fails if one is needed but not given.
func (from *sources) resolveUncertainKeys(part sourcePart, choice UncertainKeysChoice) error {
	spans, err := from.listSpansWithUncertainKeys(part)
	deletedSpans := part.listMissedDeletions()
	switch {
	case choice == 0 && len(part.tail.uncertainEntries) > 0:
		return newUncertainEntryError(part.tail.uncertainEntries)
	case err != nil || len(spans)+len(deletedSpans) == 0 || choice == KeepUncertainKeys:
		return err
	case choice == DropUncertainKeys:
		return from.dropUncertainKeys(part, spans)
	}
	return newUncertainKeysError(append(spans, deletedSpans...))
}

// listSpansWithUncertainKeys returns the uncertain spans in which the replica supplies a value.
func (from *sources) listSpansWithUncertainKeys(part sourcePart) (spans []keyspace.Span, _ error) {
	if from.view == nil {
		return nil, nil
	}
	for _, span := range part.listUncertainSpans(from.precedesPoint) {
		cold := from.cold.Manifest.Clip(span)
		hasValue := part.isWholeSpanMarked && len(cold.Runs) > 0 || from.hasOlderTables && !containsTables(part.point.Manifest, cold)
		writes := from.openHotWrites(part.tail, span)
		for !hasValue && writes.Next() {
			_, _, isTombstone := writes.GetEntry()
			hasValue = !isTombstone
		}
		if err := writes.GetError(); err != nil {
			return nil, err
		} else if hasValue {
			spans = append(spans, span)
		}
	}
	return spans, nil
}

// containsTables reports whether outer references all that inner does.
func containsTables(outer, inner manifest.Manifest) bool {
	candidates := slices.Collect(outer.ListReferences())
	for reference := range inner.ListReferences() {
		if !slices.ContainsFunc(candidates, func(candidate *manifest.Reference) bool {
			return candidate.Table.Object == reference.Table.Object && candidate.Table.Offset == reference.Table.Offset &&
				candidate.Span.ContainsSpan(reference.Span)
		}) {
			return false
		}
	}
	return true
}

func (from *sources) dropUncertainKeys(part sourcePart, spans []keyspace.Span) error {
	if err := from.checkAtomicWrites(part, spans); err != nil {
		return err
	}
	switch from.droppedSpans = spans; {
	case from.hasOlderTables:
		point := part.tail.editPoint(part.point.Manifest, 0, from.missed.recoveredSpans)
		for _, span := range spans {
			from.cold.Manifest = from.cold.Manifest.RecoverSpan(span, point)
		}
	case from.needsHotCopies && len(spans) > 0:
		return fmt.Errorf("--uncertain-keys drop would discard the last copy of a missing or damaged object in span %s; "+
			"use keep, and repeat the range deletions afterwards", spans[0])
	}
	from.cold = deleteSpans(from.cold, part.listMissedDeletions())
	return nil
}

// checkAtomicWrites fails if a key group would lose a put in droppedSpans, and keep another hot write. The two may be one
// atomic write, and dropping both could revive a key. A put in the exact span of a reported deletion is deleted, not dropped.
func (from *sources) checkAtomicWrites(part sourcePart, droppedSpans []keyspace.Span) error {
	if len(droppedSpans) == 0 || len(part.keyGroups) == 0 {
		return nil
	}
	var group []byte
	var hasDroppedWrite, hasKeptWrite bool
	writes, deletedSpans := from.openHotWrites(part.tail, part.entry.Span), part.listMissedDeletions()
	defer table.Close(writes)
	for writes.Next() {
		key, _, isTombstone := writes.GetEntry()
		if keyGroup := part.keyGroups.FindGroup(key); keyGroup == nil || containsKey(deletedSpans, key) {
			continue
		} else if !bytes.Equal(keyGroup, group) {
			group, hasDroppedWrite, hasKeptWrite = append(group[:0], keyGroup...), false, false
		}
		isDropped := !isTombstone && containsKey(droppedSpans, key)
		if hasDroppedWrite, hasKeptWrite = hasDroppedWrite || isDropped, hasKeptWrite || !isDropped; hasDroppedWrite && hasKeptWrite {
			return fmt.Errorf("--uncertain-keys drop could leave a part of an atomic write in key group %q; "+
				"use keep, and repeat the range deletions afterwards", group)
		}
	}
	return writes.GetError()
}

func containsKey(spans []keyspace.Span, key []byte) bool {
	return slices.ContainsFunc(spans, func(span keyspace.Span) bool { return span.Contains(key) })
}

// putFilter omits the puts in droppedSpans. It keeps the tombstones, without which cold values would return.
type putFilter struct {
	table.Iterator
	droppedSpans []keyspace.Span
}

func (f putFilter) Next() bool {
	for f.Iterator.Next() {
		key, _, isTombstone := f.GetEntry()
		if isTombstone || !containsKey(f.droppedSpans, key) {
			return true
		}
	}
	return false
}
