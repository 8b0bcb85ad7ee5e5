package multiraft

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

func TestSnapshotKeepsEqualMemtablesApart(t *testing.T) {
	scheduler := sched.NewSimulation(1).NewProcess("node")
	store, _, err := engine.OpenStore(engine.Options{FS: vfs.NewMemory(scheduler), Directory: TableDirectory, Scheduler: scheduler}, nil)
	if err != nil {
		t.Fatal(err)
	}
	view := replica.View{State: rangestate.NewState(keyspace.Descriptor{Span: keyspace.UserSpan}), Hot: store.NewVersion(nil)}
	for _, generation := range []keyspace.Generation{2, 1} {
		memtable := engine.NewMemtable(generation)
		memtable.Delete([]byte("key"))
		view.Memtables = append(view.Memtables, memtable.Snapshot())
	}
	source, err := (&Manager{Options: Options{Scheduler: scheduler}}).newSnapshotSource(view, scheduler.NewYielder())
	if err != nil {
		t.Fatal(err)
	}
	if len(source.references) != 2 || engine.RepeatsTable(source.references, 1) {
		t.Errorf("the snapshot has the references %+v, expected two distinct tables", source.references)
	}
}
