package rangestate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestPurgesCoverEachErasureUntilItsEpochIsPurged(t *testing.T) {
	const cycleLag = 4
	random, state := rand.New(rand.NewPCG(1, 2)), new(State)
	drawKey := func() keyspace.Key { return keyspace.Key(fmt.Sprintf("k%03d", random.IntN(1000))) }
	var erased PurgeList
	for epoch := keyspace.GCEpoch(cycleLag); epoch < 100; epoch++ {
		for range random.IntN(3 * maxPurgeCount) {
			span := keyspace.NewPrefixSpan(drawKey())
			state.Purges, erased = state.Purges.AddSpan(span), append(erased, Purge{span, epoch})
		}
		left := keyspace.Span{End: drawKey()}
		state.Purges = mergePurges(state.Purges.clipToSpan(left), state.Purges.clipToSpan(keyspace.Span{Start: left.End}))
		// The first command is a deposed collector's.
		for _, command := range []AdvanceGCEpoch{{Epoch: epoch - cycleLag}, {Epoch: epoch, PurgedEpoch: epoch - cycleLag}} {
			state.Purges = state.advancePurges(&command)
			state.GCEpoch = max(state.GCEpoch, command.Epoch)
		}
		erased = slices.DeleteFunc(erased, func(purge Purge) bool { return purge.Epoch <= epoch-cycleLag })
		for _, expected := range erased {
			isCover := func(purge Purge) bool { return purge.Epoch == expected.Epoch && purge.Span.ContainsSpan(expected.Span) }
			if !slices.ContainsFunc(state.Purges, isCover) || len(state.Purges) > maxPurgeCount+cycleLag {
				t.Fatalf("in epoch %d the purges %v are too many, or do not cover %v", epoch, state.Purges, expected)
			}
		}
	}
}
