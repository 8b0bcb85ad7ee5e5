package multiraft

import (
	"bytes"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// addChangeTables follows addTable for all memtables of a job.
func (j *checkpointJob) addChangeTables(writer *engine.FileWriter, createdAt int64) error {
	if j.view.State == nil || j.view.State.Feeds == nil {
		return nil
	}
	writer.SetOmitsPrefixes(true)
	writer.SetBypassesCache(j.isFollower)
	// Consumers read uploaded changes from the bucket. The same checkpoint records their upload.
	isUnneeded := func(r engine.Reference) bool {
		return r.IsChangeTable() && !j.view.State.NeedsChangeTable(r.Generation, r.Span)
	}
	if slices.ContainsFunc(j.hot.References, isUnneeded) {
		j.setReferences(slices.DeleteFunc(slices.Clone(j.hot.References), isUnneeded))
	}
	for _, changes := range j.view.ListMemtableChanges() {
		reference, _, err := writer.AddTable(changes.NewChunkIterator(0), changes.GetGeneration(), j.view.State.Descriptor.Span, createdAt)
		if err != nil {
			return err
		}
		j.setReferences(engine.InsertChangeTable(j.hot.References, changes.DescribeTable(reference)))
	}
	return nil
}

// encodeChangeTables passes the change table of each memtable to add, newest first.
func encodeChangeTables(memtables []engine.MemtableChanges, span keyspace.Span, yielder sched.Yielder, add func(reference engine.Reference, data []byte) error) error {
	for _, changes := range slices.Backward(memtables) {
		var buffer bytes.Buffer
		options := table.HotOptions
		options.Yield = yielder.YieldIfDue
		writer := table.NewWriter(&buffer, options)
		if err := writer.AddAll(changes.NewChunkIterator(0)); err != nil {
			return err
		}
		info, err := writer.Finish()
		if err != nil {
			return err
		}
		reference := engine.Reference{Info: info, Generation: changes.GetGeneration(), Span: span, Bytes: info.Size}
		if err := add(changes.DescribeTable(reference), buffer.Bytes()); err != nil {
			return err
		}
	}
	return nil
}

func (t *overflowTables) addChangeTables(writer *engine.OverflowWriter, yielder sched.Yielder) error {
	return encodeChangeTables(t.changes, t.view.State.Descriptor.Span, yielder, func(reference engine.Reference, data []byte) error {
		imported, err := writer.ImportTable(reference, bytes.NewReader(data))
		t.references = append(t.references, imported)
		return err
	})
}

// AcquireLeaderView is AcquireView for a range that this node believes to lead.
func (m *Manager) AcquireLeaderView(rangeID keyspace.RangeID) (view nodeapi.View, term keyspace.Term, isLeader bool) {
	m.runWithData(rangeID, func(s *hostedReplica) {
		if isLeader = s.replica.IsLeader(); isLeader {
			view, term = s.replica.AcquireView(), s.replica.GetTerm()
		}
	})
	return view, term, isLeader
}

// AcquireFeedViews fills in each element for a range that this node believes to lead. It locks each worker once,
// since a busy one releases its mutex only between batches.
func (m *Manager) AcquireFeedViews(views []nodeapi.FeedView) {
	for _, w := range m.workers {
		isOwned := func(view nodeapi.FeedView) bool { return m.getWorker(view.RangeID) == w }
		if !slices.ContainsFunc(views, isOwned) {
			continue
		}
		w.runLocked(func() {
			for i := range views {
				view := &views[i]
				if m.getWorker(view.RangeID) != w {
					continue
				}
				s := w.hostedReplicas.findReplica(view.RangeID)
				if s == nil || s.replica.GetState() == nil || !s.replica.IsLeader() {
					continue
				}
				if view.IsAtLastChange = len(view.Positions) == 1 && s.replica.IsAtLastChange(view.Positions[0]); !view.IsAtLastChange {
					view.View = s.replica.AcquireView()
				}
			}
		})
	}
}
