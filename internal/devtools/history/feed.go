package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

type feedChange struct {
	sequence feedmeta.Sequence
	// kind is KindPut, KindDelete for both kinds of deletion, KindSpanExpired or KindSpanReplaced.
	kind  feedmeta.Kind
	value ValueID
}

// Feed holds what one consumer has received of some keys, through any number of restarts.
type Feed struct {
	keys    []string // sorted
	changes map[string][]feedChange
	// nextIndexes gives, for the keys that have had a change since the last restart, the index of the one that must follow.
	nextIndexes map[string]int
}

// NewFeed returns a Feed that ignores all but keys.
func NewFeed(keys []string) *Feed {
	f := &Feed{keys: slices.Sorted(slices.Values(keys)), changes: map[string][]feedChange{}, nextIndexes: map[string]int{}}
	for _, key := range keys {
		f.changes[key] = nil
	}
	return f
}

// Restart allows each key's changes to be repeated from any of them on.
func (f *Feed) Restart() { clear(f.nextIndexes) }

// CountChanges returns the number of distinct changes of all keys.
func (f *Feed) CountChanges() (count int) {
	for _, changes := range f.changes {
		count += len(changes)
	}
	return count
}

// AddChange fails if a key's changes are out of order, or differ from those of an earlier delivery.
func (f *Feed) AddChange(change feedmeta.Change, identifyValue func(key string, value []byte) ValueID) (err error) {
	added := feedChange{sequence: change.Sequence, kind: change.Kind}
	if change.Kind == feedmeta.KindSpanDeleted {
		added.kind = feedmeta.KindDelete
	}
	if change.Kind.IsSpanChange() {
		span := change.GetSpan()
		start, _ := slices.BinarySearch(f.keys, string(span.Start))
		for i := start; i < len(f.keys) && span.ContainsKey(keyspace.Key(f.keys[i])); i++ {
			err = cmp.Or(err, f.addKeyChange(f.keys[i], added))
		}
	} else if _, isKnown := f.changes[string(change.Key)]; isKnown {
		if change.Kind == feedmeta.KindPut {
			added.value = identifyValue(string(change.Key), change.Value)
		}
		err = f.addKeyChange(string(change.Key), added)
	}
	return err
}

func (f *Feed) addKeyChange(key string, added feedChange) error {
	changes := f.changes[key]
	index, _ := slices.BinarySearchFunc(changes, added, func(a, b feedChange) int { return cmp.Compare(a.sequence, b.sequence) })
	if expected, isKnown := f.nextIndexes[key]; isKnown && index != expected || index < len(changes) && changes[index] != added {
		return fmt.Errorf("the feed delivered %+v for key %q out of order, or differently than before: %+v", added, key, changes[max(index-2, 0):])
	}
	if f.nextIndexes[key] = index + 1; index == len(changes) {
		f.changes[key] = append(changes, added)
	}
	return nil
}

// checkValue fails unless changes explain value. Without a put or deletion, any value is legal.
func checkValue(key string, changes []feedChange, value ValueID) error {
	for _, change := range slices.Backward(changes) {
		switch {
		case change.kind == feedmeta.KindSpanReplaced || change.kind == feedmeta.KindSpanExpired && value == ValueAbsent:
			return nil
		case change.kind == feedmeta.KindSpanExpired:
		case change.value != value:
			return fmt.Errorf("key %q has value %d, but the feed's change is %+v", key, value, change)
		default:
			return nil
		}
	}
	return nil
}

// CheckValues fails unless a copy that applied all changes has the given values.
func (f *Feed) CheckValues(values map[string]ValueID) error {
	for _, key := range f.keys {
		if err := checkValue(key, f.changes[key], values[key]); err != nil {
			return err
		}
	}
	return nil
}

// CheckContinuation fails unless rest, which started at a snapshot with values, has exactly the changes that the
// snapshot lacks. earlier is f before rest was read, and f has been read to its end again since.
func (f *Feed) CheckContinuation(values map[string]ValueID, rest, earlier *Feed) error {
	for _, key := range rest.keys {
		all, later := f.changes[key], rest.changes[key]
		start := len(earlier.changes[key])
		if len(later) > 0 {
			start = slices.Index(all, later[0])
		}
		if end := start + len(later); start < 0 || end < len(earlier.changes[key]) || end > len(all) || !slices.Equal(all[start:end], later) {
			return fmt.Errorf("key %q has the changes %+v after the snapshot, which do not end %+v", key, later, all)
		}
		if err := checkValue(key, all[:start], values[key]); err != nil {
			return fmt.Errorf("in the snapshot, %w", err)
		}
	}
	return nil
}

// Clone returns the changes so far.
func (f *Feed) Clone() *Feed { return &Feed{f.keys, maps.Clone(f.changes), maps.Clone(f.nextIndexes)} }

// Imprecision describes where a history differs from the writes that reached the ranges. The zero value allows nothing.
type Imprecision struct {
	// HasImports allows the tombstone that a counted deletion of an absent key leaves for an import, although its condition fails.
	HasImports bool
	// IsOmitted accepts the values of puts that took effect but are not recorded.
	IsOmitted func(ValueID) bool
	// OmittedDeleteCounts has, for each key, the number of deletes that may have taken effect but are not recorded.
	OmittedDeleteCounts map[string]int
	// SkipsAbsentKey accepts the deletes that write nothing if their key is absent.
	SkipsAbsentKey func(*Operation) bool
}

// CheckHistory fails unless the feed holds, once each and in an order that agrees with their times, all writes that
// began after creation and took effect before start, and no write that was refused.
func (f *Feed) CheckHistory(h History, creation, start Instant, imprecision Imprecision) error {
	for _, key := range f.keys {
		if err := checkKeyHistory(key, f.changes[key], h[key], creation, start, imprecision); err != nil {
			return fmt.Errorf("the feed of key %q %w; its changes are %+v", key, err, f.changes[key])
		}
	}
	return nil
}

// deleteSlot is a deletion in the feed. The puts around it bound its time.
type deleteSlot struct{ earliest, latest int64 }

func checkKeyHistory(key string, changes []feedChange, operations []*Operation, creation, start Instant, imprecision Imprecision) error {
	puts, isRead := map[ValueID]*Operation{}, map[ValueID]bool{}
	var deletes []*Operation
	for _, o := range operations {
		switch {
		case !o.IsWrite:
			isRead[o.Value] = isRead[o.Value] || o.End.Order < start.Order
		case imprecision.HasImports && o.Status == kv.StatusConditionFailed && o.IsCountedDelete:
			deletes = append(deletes, o)
		case o.Status != kv.StatusOK && o.Status != kv.StatusUnknown:
		case o.Value == ValueAbsent:
			deletes = append(deletes, o)
		default:
			puts[o.Value] = o
		}
	}
	var slots []deleteSlot
	var earliest int64
	// The key is absent in each slot, and until its first put.
	initial := deleteSlot{latest: math.MaxInt64}
	for _, change := range changes {
		if change.kind == feedmeta.KindDelete {
			slots = append(slots, deleteSlot{earliest, math.MaxInt64})
		} else if put := puts[change.value]; change.kind != feedmeta.KindPut || put == nil && imprecision.IsOmitted != nil && imprecision.IsOmitted(change.value) {
			continue
		} else if delete(puts, change.value); put == nil {
			return fmt.Errorf("has value %d twice, or although its put was refused", change.value)
		} else if earliest = max(earliest, put.Start.Order); put.Status == kv.StatusOK {
			if put.End.Order < earliest {
				return fmt.Errorf("has value %d after a put that began later", change.value)
			}
			initial.latest = min(initial.latest, put.End.Order)
			for i := range slots {
				slots[i].latest = min(slots[i].latest, put.End.Order)
			}
		}
	}
	isRequired := func(o *Operation) bool {
		return o.Start.Order > creation.Order && (o.Status == kv.StatusOK && o.End.Order < start.Order || o.Value != ValueAbsent && isRead[o.Value])
	}
	isReplaced := slices.ContainsFunc(changes, func(change feedChange) bool { return change.kind == feedmeta.KindSpanReplaced })
	for _, value := range slices.Sorted(maps.Keys(puts)) {
		// An imported row is recorded as a put without a duration.
		if put := puts[value]; isRequired(put) && (!isReplaced || put.Start != put.End) {
			return fmt.Errorf("lacks %v", puts[value])
		}
	}
	if maxCount := len(deletes) + imprecision.OmittedDeleteCounts[key]; len(slots) > maxCount {
		return fmt.Errorf("has %d deletions, but only %d can have taken effect", len(slots), maxCount)
	}
	// Both bounds of the slots increase, so giving each delete, in the order of their ends, its first slot finds a matching if one exists.
	slices.SortFunc(deletes, func(a, b *Operation) int { return cmp.Compare(a.End.Order, b.End.Order) })
	absences := append(slices.Clone(slots), initial)
	for _, o := range deletes {
		isDuring := func(slot deleteSlot) bool { return slot.earliest < o.End.Order && o.Start.Order < slot.latest }
		if !isRequired(o) || imprecision.SkipsAbsentKey != nil && imprecision.SkipsAbsentKey(o) && slices.ContainsFunc(absences, isDuring) {
			continue
		}
		index := slices.IndexFunc(slots, isDuring)
		if index < 0 {
			return fmt.Errorf("lacks %v", o)
		}
		slots = slices.Delete(slots, index, index+1)
	}
	return nil
}
