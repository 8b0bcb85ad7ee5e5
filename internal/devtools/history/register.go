package history

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// register is the model of one key.
//
// A write with an unknown outcome may take effect at any later time. Leaving such writes open makes the search exponential,
// so the model only lists them, and spends one when a later operation cannot be explained otherwise.
type register struct {
	value ValueID
	// unknownWrites is sorted, and shared between states.
	unknownWrites []unknownWrite
	// writtenAt is the start of the last write that has a Lifetime, or earlier.
	writtenAt time.Duration
}

// unknownWrite is equal for writes that no operation can distinguish.
// From the lowest bit, it holds whether the write is a delete (1 bit), its condition (7 bits) and the expected value.
type unknownWrite int64

func encodeUnknownWrite(value ValueID, condition kv.Condition, expected ValueID) unknownWrite {
	write := unknownWrite(condition) << 1
	if value == ValueAbsent {
		write |= 1
	}
	if condition == kv.ConditionEquals {
		write |= unknownWrite(expected) << 8
	}
	return write
}

func (r register) isConditionMet(o *Operation) bool {
	switch o.Condition {
	case kv.ConditionAbsent:
		return r.value == ValueAbsent
	case kv.ConditionPresent:
		return r.value != ValueAbsent
	case kv.ConditionEquals:
		return r.value == o.Expected
	default:
		return true
	}
}

// setValue also drops the unknown writes that expect the replaced put, since no value is written twice.
func (r register) setValue(value ValueID) register {
	expectsReplacedValue := func(write unknownWrite) bool { return ValueID(write>>8) == r.value }
	if r.value > ValueAbsent && slices.ContainsFunc(r.unknownWrites, expectsReplacedValue) {
		r.unknownWrites = slices.DeleteFunc(slices.Clone(r.unknownWrites), expectsReplacedValue)
	}
	r.value = value
	return r
}

func (r register) applyOperation(o *Operation) (next register, isLegal bool) {
	switch {
	case !o.IsWrite:
		return r, r.value == o.Value
	case o.Status == kv.StatusUnknown && o.Condition == kv.ConditionEquals && o.Expected != ValueAbsent && o.Expected != r.value:
		// Clients expect only values that they have seen, so this one is overwritten, and the write has no effect.
	case o.Status == kv.StatusUnknown:
		write := encodeUnknownWrite(o.Value, o.Condition, o.Expected)
		index, _ := slices.BinarySearch(r.unknownWrites, write)
		r.unknownWrites = slices.Insert(slices.Clip(r.unknownWrites), index, write)
	case o.Status == kv.StatusConditionFailed:
		return r, !r.isConditionMet(o)
	case !r.isConditionMet(o):
		return r, false
	default:
		if r = r.setValue(o.Value); o.Lifetime > 0 {
			r.writtenAt = o.Start.Elapsed
		}
	}
	return r, true
}

func (r register) listSuccessors(o *Operation) (successors []register) {
	if next, isLegal := r.applyOperation(o); isLegal {
		return []register{next}
	}
	candidates := slices.Concat(r.spendUnknownWrite(valueUnread), r.spendUnknownWrite(ValueAbsent))
	if o.Lifetime > 0 && o.End.Elapsed >= r.writtenAt+o.Lifetime {
		expired := r.setValue(ValueAbsent)
		expired.writtenAt = 0
		candidates = append(candidates, expired)
	}
	for _, spent := range candidates {
		if next, isLegal := spent.applyOperation(o); isLegal {
			successors = append(successors, next)
		}
	}
	return successors
}

// spendUnknownWrite returns the state after an unknown write of value whose condition is met, if there is one.
// It takes the narrowest condition, because a wider one is met in every state in which that one is.
func (r register) spendUnknownWrite(value ValueID) []register {
	for _, condition := range []kv.Condition{kv.ConditionEquals, kv.ConditionPresent, kv.ConditionAbsent, kv.ConditionNone} {
		index, isFound := slices.BinarySearch(r.unknownWrites, encodeUnknownWrite(value, condition, r.value))
		if isFound && r.isConditionMet(&Operation{Condition: condition, Expected: r.value}) {
			spent := register{value: r.value, unknownWrites: slices.Concat(r.unknownWrites[:index], r.unknownWrites[index+1:])}
			return []register{spent.setValue(value)}
		}
	}
	return nil
}

// isSubsumedBy reports whether each sequence of operations that is legal from r is legal from other.
func (r register) isSubsumedBy(other register) bool {
	if r.value != other.value || r.writtenAt < other.writtenAt {
		return false
	}
	remaining := other.unknownWrites
	for _, write := range r.unknownWrites {
		index := slices.Index(remaining, write)
		if index < 0 {
			return false
		}
		remaining = remaining[index+1:]
	}
	return true
}

// The state of registerModel is the set of registers that an order of operations can lead to.
var registerModel = porcupine.Model{
	Init: func() any { return []register{{}} },
	Step: func(state, input, _ any) (bool, any) {
		var successors []register
		for _, r := range state.([]register) {
			for _, next := range r.listSuccessors(input.(*Operation)) {
				if !slices.ContainsFunc(successors, next.isSubsumedBy) {
					successors = append(successors, next)
				}
			}
		}
		return len(successors) > 0, successors
	},
	// Porcupine skips a new state that equals a refuted one with the same operations. Skipping subsumed states too
	// keeps a refutation from visiting every subset of the unknown writes. The tests compare the verdicts with a reference.
	Equal: func(state, refuted any) bool {
		return !slices.ContainsFunc(state.([]register), func(r register) bool {
			return !slices.ContainsFunc(refuted.([]register), r.isSubsumedBy)
		})
	},
}
