package feedmeta

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// MaxSequence is a position that no change follows.
const MaxSequence Sequence = math.MaxUint64

// Epoch tells apart the histories of a key that give one sequence to different changes, after a rollback of disks.
type Epoch uint64

// Position says that the changes of Span up to Sequence have been read.
type Position struct {
	_        struct{} `cbor:",toarray"`
	Span     keyspace.Span
	Sequence Sequence
	// Epoch is that of the range which last confirmed the position.
	Epoch Epoch
}

func (p Position) replaceSpan(span keyspace.Span) Position {
	p.Span = span
	return p
}

// Positions covers a span with adjacent spans in key order. It names no range, so it stays valid across splits and
// merges. Its methods never modify it.
type Positions []Position

// NewPositions returns one position for all of span.
func NewPositions(span keyspace.Span, sequence Sequence) Positions {
	return Positions{{Span: span, Sequence: sequence}}
}

// Validate fails unless there are spans, and they are adjacent and not empty.
func (p Positions) Validate() error {
	if len(p) == 0 {
		return fmt.Errorf("the list of positions is empty")
	}
	for i, position := range p {
		if position.Span.IsEmpty() || i > 0 && (p[i-1].Span.End == "" || p[i-1].Span.End != position.Span.Start) {
			return fmt.Errorf("the span of position %d is empty, or does not follow the previous one", i)
		}
	}
	return nil
}

// GetSpan returns the keys that have a position.
func (p Positions) GetSpan() keyspace.Span {
	return keyspace.Span{Start: p[0].Span.Start, End: p[len(p)-1].Span.End}
}

// AppendPosition is append, but extends the last span instead if position continues it. It can modify list.
func AppendPosition(list Positions, position Position) Positions {
	switch last := len(list) - 1; {
	case position.Span.IsEmpty():
	case last >= 0 && list[last].Sequence == position.Sequence && list[last].Epoch == position.Epoch && list[last].Span.End == position.Span.Start:
		list[last].Span.End = position.Span.End
	default:
		list = append(list, position)
	}
	return list
}

// selectOverlapping returns the positions whose spans overlap span.
func (p Positions) selectOverlapping(span keyspace.Span) Positions {
	if span.IsEmpty() {
		return nil
	}
	p = p[sort.Search(len(p), func(i int) bool { return p[i].Span.End == "" || p[i].Span.End > span.Start }):]
	return p[:sort.Search(len(p), func(i int) bool { return span.End != "" && p[i].Span.Start >= span.End })]
}

// Clip returns the positions of the keys in span, which may be none.
func (p Positions) Clip(span keyspace.Span) (clipped Positions) {
	if len(p) > 0 && span.ContainsSpan(p.GetSpan()) {
		return p
	}
	for _, position := range p.selectOverlapping(span) {
		clipped = append(clipped, position.replaceSpan(position.Span.Intersect(span)))
	}
	return clipped
}

// FindMin returns the lowest position in span, or MaxSequence if there is none.
func (p Positions) FindMin(span keyspace.Span) Sequence {
	lowest := MaxSequence
	for _, position := range p.selectOverlapping(span) {
		lowest = min(lowest, position.Sequence)
	}
	return lowest
}

// Update returns the positions with each sequence in span replaced by the result of compute.
func (p Positions) Update(span keyspace.Span, compute func(Sequence) Sequence) Positions {
	updated := make(Positions, 0, len(p))
	for _, position := range p {
		inside := position.Span.Intersect(span)
		if inside.IsEmpty() {
			updated = AppendPosition(updated, position)
			continue
		}
		if position.Span.Start < inside.Start {
			updated = AppendPosition(updated, position.replaceSpan(keyspace.Span{Start: position.Span.Start, End: inside.Start}))
		}
		updated = AppendPosition(updated, Position{Span: inside, Sequence: compute(position.Sequence), Epoch: position.Epoch})
		if inside.End != position.Span.End {
			updated = AppendPosition(updated, position.replaceSpan(keyspace.Span{Start: inside.End, End: position.Span.End}))
		}
	}
	return updated
}

// ReplaceEpochs returns the positions with the given epoch.
func (p Positions) ReplaceEpochs(epoch Epoch) (replaced Positions) {
	if !slices.ContainsFunc(p, func(position Position) bool { return position.Epoch != epoch }) {
		return p
	}
	for _, position := range p {
		position.Epoch = epoch
		replaced = AppendPosition(replaced, position)
	}
	return replaced
}

// Raise returns the positions with none in span below sequence.
func (p Positions) Raise(span keyspace.Span, sequence Sequence) Positions {
	if p.FindMin(span) >= sequence {
		return p
	}
	return p.Update(span, func(current Sequence) Sequence { return max(current, sequence) })
}

// VisitUnread decodes a list of changes, and passes on those that follow the positions. It clips span changes to those keys.
func (p Positions) VisitUnread(data []byte, visit func(Change)) error {
	return VisitChanges(data, func(change Change) {
		if change.Kind.IsSpanChange() {
			for _, span := range p.ListSpansBelow(change.GetSpan(), change.Sequence) {
				visit(NewSpanChange(change.Kind, change.Sequence, span))
			}
			return
		}
		index := sort.Search(len(p), func(i int) bool { return string(p[i].Span.Start) > string(change.Key) }) - 1
		if index >= 0 && p[index].Sequence < change.Sequence && p[index].Span.Contains(change.Key) {
			visit(change)
		}
	})
}

// ListSpansBelow returns the parts of span whose positions are below sequence.
func (p Positions) ListSpansBelow(span keyspace.Span, sequence Sequence) (spans []keyspace.Span) {
	for _, position := range p.Clip(span) {
		switch last := len(spans) - 1; {
		case position.Sequence >= sequence:
		case last >= 0 && spans[last].End == position.Span.Start:
			spans[last].End = position.Span.End
		default:
			spans = append(spans, position.Span)
		}
	}
	return spans
}
