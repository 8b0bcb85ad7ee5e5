package lastcopy

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

var leftSpan, rightSpan = keyspace.Span{Start: "a", End: "m"}, keyspace.Span{Start: "m", End: "z"}

func newHotTable(generation keyspace.Generation, span keyspace.Span) engine.Reference {
	return engine.Reference{Offset: int64(generation), Generation: generation, Span: span}
}

func TestDecisionDropsOnlyTheTablesThatItCovers(t *testing.T) {
	first, second, third := newHotTable(1, leftSpan), newHotTable(2, leftSpan), newHotTable(3, leftSpan)
	damaged := []manifest.Reference{{Table: manifest.Table{OldestGeneration: 2}, NewestGeneration: 3, Span: leftSpan}}
	for name, test := range map[string]struct {
		decision      Decision
		tables        []engine.Reference
		expectedCount int
	}{
		"all judged":       {Decision{}, []engine.Reference{third, second, first}, 3},
		"later upload":     {Decision{}, []engine.Reference{newHotTable(4, leftSpan), first}, 1},
		"merged range":     {Decision{}, []engine.Reference{second, newHotTable(1, rightSpan), first}, 1},
		"all kept":         {Decision{Verdict: VerdictNeedsCopy, damaged: damaged, keptTables: []engine.Reference{third, second}}, []engine.Reference{third, second, first}, 3},
		"table not copied": {Decision{Verdict: VerdictNeedsCopy, damaged: damaged, keptTables: []engine.Reference{second}}, []engine.Reference{third, second, first}, 2},
	} {
		test.decision.judgedGenerations = deletion.Map{}.RaiseSpan(leftSpan, 3)
		record := replicarecord.Hot{References: test.tables}
		if count, _ := test.decision.DropTables(&record, len(test.tables)); count != test.expectedCount || record.UnjudgedDropCount != 0 {
			t.Errorf("%s: %d tables are dropped, %d of them unjudged, expected %d and 0", name, count, record.UnjudgedDropCount, test.expectedCount)
		}
	}
}

func TestReleaseWithoutPermissionViolatesI15(t *testing.T) {
	for name, decision := range map[string]Decision{
		"delayed":             {Verdict: VerdictDelayed},
		"blocked":             {Verdict: VerdictBlocked},
		"copy not stored":     {Verdict: VerdictNeedsCopy},
		"allowed with damage": {Verdict: VerdictAllowed, damaged: make([]manifest.Reference, 1)},
	} {
		for operation, release := range map[string]func(){
			"eviction": func() { decision.DropTables(&replicarecord.Hot{}, 0) },
			"deletion": func() { new(Keeper).deleteRemovedCopy(new(RemovedCopy), &decision) },
		} {
			if violation := invariant.CatchViolation(release); violation == nil || violation.Name != "I15" {
				t.Errorf("%s, %s: the violation is %v, expected I15", name, operation, violation)
			}
		}
	}
}
