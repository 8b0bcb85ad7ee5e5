package hotlist

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

func TestWrongEditsViolateInvariants(t *testing.T) {
	span := keyspace.Span{Start: "a", End: "z"}
	durable := &rangestate.State{
		Descriptor: keyspace.Descriptor{Span: span}, OpenGeneration: 4, Pending: []rangestate.Pair{{Generation: 3, Span: span}},
	}
	pending, uploaded, oldest := newReference(3, 3, "a", "z"), newReference(2, 2, "a", "z"), newReference(1, 1, "a", "m")
	renumbered := newReference(9, 2, "a", "z")
	renumbered.LastDeletion = 1
	for name, test := range map[string]struct {
		references        []engine.Reference
		evictedGeneration deletion.Number
		// The expected violations are those without and with exhaustive checks.
		expectedNames [2]string
	}{
		"eviction":                  {[]engine.Reference{pending}, 2, [2]string{}},
		"compaction":                {[]engine.Reference{newReference(9, 3, "a", "z"), uploaded}, 0, [2]string{}},
		"eviction of pending data":  {nil, 3, [2]string{"I2", "I2"}},
		"eviction of a newer table": {[]engine.Reference{pending, oldest}, 2, [2]string{"I2", "I2"}},
		"future deletion number":    {[]engine.Reference{pending, renumbered, oldest}, 0, [2]string{"I2", "I2"}},
		"future generation":         {[]engine.Reference{newReference(9, 5, "a", "z"), pending}, 0, [2]string{"", "I2"}},
		"wider reference":           {[]engine.Reference{pending, uploaded, newReference(1, 1, "a", "z")}, 0, [2]string{"", "I1"}},
	} {
		before := List{References: []engine.Reference{pending, uploaded, oldest}}
		after := List{References: test.references, EvictedGenerations: deletion.Map{}.RaiseSpan(span, test.evictedGeneration)}
		var actualNames [2]string
		for index := range actualNames {
			invariant.SetExhaustive(index == 1)
			if violation := invariant.CatchViolation(func() { RequireValidEdit(before, after, durable) }); violation != nil {
				actualNames[index] = violation.Name
			}
		}
		if actualNames != test.expectedNames {
			t.Errorf("%s: the violations are %q, expected %q", name, actualNames, test.expectedNames)
		}
	}
}
