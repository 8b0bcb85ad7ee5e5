package tiering

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

func TestOnlyTombstonesOutsideImportsAreRemoved(t *testing.T) {
	state, held := rangestate.NewState(keyspace.Descriptor{Span: keyspace.UserSpan}), keyspace.NewPrefixSpan("a/")
	state.Import.Holds = []rangestate.ImportHold{{ID: 1, Span: held}}
	tombstones := manifest.Table{Info: table.Info{Size: 100, EntryCount: 10}, TombstoneCount: 10}
	state.Manifest.Runs = []manifest.Run{{{Span: held, Bytes: 100, Table: tombstones}}}
	if plan := planDeletionRemoval(state); !plan.isEmpty() {
		t.Errorf("the plan rewrites %s, whose tombstones the import keeps", plan.span)
	}
	other := manifest.Reference{Span: keyspace.NewPrefixSpan("b/"), Bytes: 100, Table: tombstones}
	state.Manifest.Runs[0] = append(state.Manifest.Runs[0], other)
	if plan := planDeletionRemoval(state); plan.isEmpty() || plan.span.Overlaps(held) || !plan.span.ContainsSpan(other.Span) {
		t.Errorf("the plan is %+v, expected one for %s alone", plan, other.Span)
	}
}
