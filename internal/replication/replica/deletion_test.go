package replica

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

func TestRangeDeletionsApplyWithoutACheckpoint(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		for range 20 {
			g.a.submitRequest(g.newPut("a", "value"))
			g.requireResponse(g.a.submitRequest(newGet("a")), kv.StatusOK, "value")
			request := g.newPut("a", "")
			request.Kind, request.Value, request.End = kv.KindDeleteRange, nil, []byte("b")
			g.requireResponse(g.a.submitRequest(request), kv.StatusOK, "")
			g.requireResponse(g.a.submitRequest(newGet("a")), kv.StatusNotFound, "")
		}
		g.broadcastCommit(g.a)
		for _, host := range g.listHosts() {
			if host.GetApplied() != g.a.GetApplied() || !host.HasUnsavedDeletions() {
				t.Errorf("replica %d is at %v, expected %v with unsaved deletions", host.id, host.GetApplied(), g.a.GetApplied())
			}
		}
	})
}

func TestRangeDeletionDuringAFlushHidesKeysOfItsTable(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		g.a.submitRequest(g.newPut("a", "value"))
		view := g.a.BeginCheckpoint().View
		defer view.Release()
		request := g.newPut("a", "")
		request.Kind, request.Value, request.End = kv.KindDeleteRange, nil, []byte("b")
		g.requireResponse(g.a.submitRequest(request), kv.StatusOK, "")
		writer, err := g.store.NewFileWriter()
		if err != nil {
			t.Fatal(err)
		}
		defer writer.Close()
		entries := view.Memtables[0].NewIterator(keyspace.UserSpan, table.Forward)
		reference, isEmpty, err := writer.AddTable(entries, 1, keyspace.UserSpan, 0)
		if err = errors.Join(err, writer.Finish()); err != nil || isEmpty {
			t.Fatalf("the flush returned error %v; its table is empty: %t", err, isEmpty)
		}
		g.a.InstallHot(HotTier{Version: g.store.NewVersion([]engine.Reference{reference})}, 1)
		if _, presence, err := g.a.GetHot().Version.Get([]byte("a")); presence != table.Absent || err != nil {
			t.Errorf("the deleted key has presence %d and error %v", presence, err)
		}
	})
}
