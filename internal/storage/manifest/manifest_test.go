package manifest

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func newSpan(start, end keyspace.Key) keyspace.Span { return keyspace.Span{Start: start, End: end} }

// newRun returns a run of one reference to the table that tableID identifies.
func newRun(tableID int64, start, end keyspace.Key) Run {
	return Run{{Table: Table{Offset: tableID}, Span: newSpan(start, end), Bytes: 1001}}
}

func listTableIDs(m Manifest, key string) []int64 {
	var tableIDs []int64
	for reference := range m.FindReferences([]byte(key)) {
		tableIDs = append(tableIDs, reference.Table.Offset)
	}
	return tableIDs
}

func requireTableIDs(t *testing.T, m Manifest, key string, expected ...int64) {
	t.Helper()
	if actual := listTableIDs(m, key); !slices.Equal(actual, expected) {
		t.Fatalf("key %q is looked up in tables %v, expected %v", key, actual, expected)
	}
}

func TestSplitAndMergeRestoresTheManifest(t *testing.T) {
	original := Manifest{Runs: []Run{newRun(3, "a", ""), slices.Concat(newRun(1, "a", "m"), newRun(2, "m", "z"))}}
	for _, key := range []keyspace.Key{"b", "m", "y"} {
		merged := Merge(original.Clip(newSpan("a", key)), original.Clip(newSpan(key, "")))
		if !reflect.DeepEqual(merged, original) {
			t.Errorf("split at %q and merge gave %+v, expected %+v", key, merged, original)
		}
	}
}

func TestMergeDoesNotCoverTheGapOfACompactedMiddleChild(t *testing.T) {
	shared := Manifest{Runs: []Run{newRun(1, "a", "z")}}
	middle := shared.Clip(newSpan("h", "p"))
	middle, err := middle.ReplaceRuns(newSpan("h", "p"), middle.Runs, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	merged := Merge(Merge(shared.Clip(newSpan("a", "h")), middle), shared.Clip(newSpan("p", "z")))
	requireTableIDs(t, merged, "g", 1)
	requireTableIDs(t, merged, "h")
	requireTableIDs(t, merged, "o")
	requireTableIDs(t, merged, "p", 1)
}

func TestMergePairsRunsFromTheOldest(t *testing.T) {
	left := Manifest{Runs: []Run{newRun(3, "a", "m"), newRun(2, "a", "m"), newRun(1, "a", "m")}}
	merged := Merge(left, Manifest{Runs: []Run{newRun(4, "m", "z")}})
	if len(merged.Runs) != 3 || len(merged.Runs[2]) != 2 {
		t.Fatalf("merged runs are %+v, expected three with the right side in the oldest", merged.Runs)
	}
	requireTableIDs(t, merged, "a", 3, 2, 1)
}

func TestReplaceRunsChangesOnlyItsSpan(t *testing.T) {
	m := Manifest{Runs: []Run{newRun(4, "a", "z"), newRun(3, "a", "z"), newRun(9, "x", "z"), newRun(2, "a", "z"), newRun(1, "a", "z")}}
	span := newSpan("h", "p")
	inputs := m.Clip(span).Runs[1:3]
	older, err := m.GetOlderRuns(span, inputs)
	if err != nil {
		t.Fatal(err)
	}
	requireTableIDs(t, older, "h", 1)
	replaced, err := m.ReplaceRuns(span, inputs, newRun(5, "h", "p"), 0)
	if err != nil || len(replaced.Runs) != len(m.Runs) {
		t.Fatalf("ReplaceRuns gave %d runs and error %v, expected %d runs", len(replaced.Runs), err, len(m.Runs))
	}
	requireTableIDs(t, replaced, "g", 4, 3, 2, 1)
	requireTableIDs(t, replaced, "h", 4, 5, 1)
	requireTableIDs(t, replaced, "x", 4, 3, 9, 2, 1)
	requireTableIDs(t, m, "h", 4, 3, 2, 1)
}

func TestStepsOverDisjointRunsEndInOneRun(t *testing.T) {
	m := Manifest{Runs: []Run{newRun(4, "d", "e"), newRun(3, "c", "d"), newRun(2, "b", "c"), newRun(1, "a", "b")}}
	for _, input := range m.Runs[:3] {
		var err error
		if m, err = m.ReplaceRuns(input[0].Span, []Run{input}, input, 1); err != nil {
			t.Fatal(err)
		}
	}
	if len(m.Runs) != 2 || len(m.Runs[0]) != 3 {
		t.Fatalf("runs are %+v, expected all outputs in one run at depth 1", m.Runs)
	}
}

func TestReplaceRunsRefusesWrongInputs(t *testing.T) {
	m := Manifest{Runs: []Run{newRun(3, "a", "z"), newRun(2, "a", "z"), newRun(1, "a", "z")}}
	for name, inputs := range map[string][]Run{
		"none":          nil,
		"not adjacent":  {m.Runs[0], m.Runs[2]},
		"reversed":      {m.Runs[1], m.Runs[0]},
		"unknown table": {newRun(7, "a", "z")},
		"narrower span": {newRun(2, "a", "m")},
		"past the end":  {m.Runs[2], m.Runs[2]},
	} {
		if _, err := m.ReplaceRuns(newSpan("a", "z"), inputs, nil, 0); err == nil {
			t.Errorf("inputs %q were accepted", name)
		}
	}
}

// TestRandomEditsMatchPerKeyLists compares a manifest with one plain list of tables for each key.
func TestRandomEditsMatchPerKeyLists(t *testing.T) {
	const keys = "abcdefghij"
	whole := newSpan("a", "k")
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var m Manifest
		expected := make([][]int64, len(keys))
		for tableID := range int64(60) {
			start := random.IntN(len(keys))
			end := start + 1 + random.IntN(len(keys)-start)
			span := newSpan(keyspace.Key(rune('a'+start)), keyspace.Key(rune('a'+end)))
			output, projected := newRun(tableID, span.Start, span.End), m.Clip(span).Runs
			switch choice := random.IntN(3); {
			case choice == 0 || len(projected) == 0:
				m = m.AddRun(output)
				for i := start; i < end; i++ {
					expected[i] = slices.Insert(expected[i], 0, tableID)
				}
			case choice == 1:
				m = Merge(m.Clip(newSpan("a", span.Start)), m.Clip(newSpan(span.Start, "k")))
			default:
				first := random.IntN(len(projected))
				inputs := projected[first : first+1+random.IntN(len(projected)-first)]
				var err error
				if m, err = m.ReplaceRuns(span, inputs, output, random.IntN(len(m.Runs))); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				for i := start; i < end; i++ {
					newerCount := len(listTableIDs(Manifest{Runs: projected[:first]}, keys[i:i+1]))
					inputCount := len(listTableIDs(Manifest{Runs: inputs}, keys[i:i+1]))
					expected[i] = slices.Replace(expected[i], newerCount, newerCount+inputCount, tableID)
				}
			}
			if err := m.Validate(whole); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for i := range keys {
				requireTableIDs(t, m, keys[i:i+1], expected[i]...)
			}
		}
	}
}

func TestValidateRefusesMalformedRuns(t *testing.T) {
	for name, run := range map[string]Run{
		"empty":       {},
		"empty span":  newRun(1, "c", "c"),
		"outside":     newRun(1, "c", ""),
		"overlapping": slices.Concat(newRun(1, "b", "d"), newRun(2, "c", "e")),
	} {
		if (Manifest{Runs: []Run{run}}).Validate(newSpan("a", "z")) == nil {
			t.Errorf("run %q was accepted", name)
		}
	}
}

func FuzzParseObjectID(f *testing.F) {
	valid := NewObjectID(17, rand.New(rand.NewPCG(1, 2))).String()
	if _, err := ParseObjectID(valid); err != nil {
		f.Fatal(err)
	}
	for _, text := range []string{valid, strings.ToUpper(valid), valid[2:], valid + ".tmp", valid[:33] + "017", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseObjectID(text); err == nil && id.String() != text {
			t.Fatalf("%q parsed as %s", text, id)
		}
	})
}
