// Package groupcheck sends atomic and newest-wins writes to key groups, and checks that each group as a whole is
// linearizable. That implies atomicity, monotonic versions and right results. The simulator and the checker share it.
package groupcheck

import (
	"fmt"
	"math"
	"strings"

	"github.com/anishathalye/porcupine"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const keysPerGroup = 3

// contents has the values of a group's keys. An absent key has the empty string.
type contents [keysPerGroup]string

// operation is a write, or a read of the whole group if it has no mutations.
type operation struct {
	// start and end are positions in the order of all calls and returns.
	start, end int64
	isAtomic   bool
	mutations  []kv.Mutation
	status     kv.Status
	skipped    kv.MutationSet
	read       contents
	// mayBeAbsent has the keys that a read may lack regardless of the other keys.
	mayBeAbsent [keysPerGroup]bool
}

func (o *operation) matchesContents(state contents) bool {
	for index, value := range o.read {
		if value != state[index] && (value != "" || !o.mayBeAbsent[index]) {
			return false
		}
	}
	return true
}

func (o *operation) isRangeDeletion() bool { return !o.isAtomic && len(o.mutations) > 1 }

func getKeyIndex(key []byte) int { return int(key[len(key)-1] - '0') }

// applyTo is the specification of a write. It shares no code with the nodes.
func (o *operation) applyTo(before contents) (after contents, _ kv.Status, skipped kv.MutationSet) {
	after = before
	for index, mutation := range o.mutations {
		current, value := &after[getKeyIndex(mutation.Key)], string(mutation.Value)
		isMet := true
		switch condition := mutation.Condition; {
		case condition == kv.ConditionAbsent || condition == kv.ConditionPresent:
			isMet = (*current == "") == (condition == kv.ConditionAbsent)
		case condition == kv.ConditionEquals:
			isMet = *current != "" && *current == string(mutation.Expected)
		case condition.IsNewer():
			isMet = *current == "" || value[:condition.GetVersionSize()] > (*current)[:condition.GetVersionSize()]
		}
		switch {
		case isMet:
			*current = value
		case o.isAtomic && mutation.Condition.IsNewer():
			skipped |= 1 << index
		default:
			return before, kv.StatusConditionFailed, 0
		}
	}
	return after, kv.StatusOK, skipped
}

func (o *operation) String() string {
	if len(o.mutations) == 0 {
		return fmt.Sprintf("%d-%d read %q", o.start, o.end, o.read)
	}
	var text strings.Builder
	for _, mutation := range o.mutations {
		fmt.Fprintf(&text, " [%d=%q if %d %s]", getKeyIndex(mutation.Key), mutation.Value, mutation.Condition, mutation.Expected)
	}
	return fmt.Sprintf("%d-%d write%s, atomic %t: %s, skipped %b", o.start, o.end, &text, o.isAtomic, o.status, o.skipped)
}

// group is the record of one key group.
type group struct {
	prefix     string
	initial    contents
	operations []*operation
	// unknownCount is the number of writes with an unknown outcome, in which the search is exponential.
	unknownCount int
	// lastRead supplies compare-and-swap with values that are likely to be current.
	lastRead    contents
	nextVersion int
}

func (g *group) checkHistory() error {
	model := porcupine.Model{
		Init: func() any { return g.initial },
		Step: func(state, input, _ any) (bool, any) {
			o := input.(*operation)
			if len(o.mutations) == 0 {
				return o.matchesContents(state.(contents)), state
			}
			after, status, skipped := o.applyTo(state.(contents))
			return o.status == kv.StatusUnknown || status == o.status && skipped == o.skipped, after
		},
	}
	converted := make([]porcupine.Operation, len(g.operations))
	for index, o := range g.operations {
		if converted[index] = (porcupine.Operation{Input: o, Call: o.start, Return: o.end}); o.status == kv.StatusUnknown {
			converted[index].Return = math.MaxInt64
		}
	}
	if porcupine.CheckOperations(model, converted) {
		return nil
	}
	var text strings.Builder
	for _, o := range g.operations {
		fmt.Fprintln(&text, o)
	}
	return fmt.Errorf("the history of key group %q, which starts at %q, is not linearizable\n%s", g.prefix, g.initial, &text)
}
