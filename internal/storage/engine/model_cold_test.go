package engine_test

import (
	"bytes"
	"io"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

func (m *model) openColdTable(source manifest.Table) (table.Metadata, io.ReaderAt, error) {
	reader := bytes.NewReader(m.objects[source.Object][source.Offset:][:source.Info.Size])
	metadata, err := table.ReadMetadata(source.Info, reader)
	return metadata, reader, err
}

func (m *model) getColdValue(cold manifest.Manifest, key []byte) ([]byte, table.Presence, error) {
	for reference := range cold.FindReferences(key) {
		metadata, reader, err := m.openColdTable(reference.Table)
		if err != nil {
			return nil, table.Absent, err
		}
		probe := table.NewProbe(key)
		block, isFound, err := metadata.FindBlock(&probe)
		if err != nil {
			return nil, table.Absent, err
		}
		if isFound {
			if value, presence, err := block.ReadAndGet(reader, key, nil); presence != table.Absent || err != nil {
				return value, presence, err
			}
		}
	}
	return nil, table.Absent, nil
}

func (m *model) newColdIterator(cold manifest.Manifest, span keyspace.Span, direction table.Direction) table.Iterator {
	var iterators []table.Iterator
	for _, run := range cold.Runs {
		clipped := run.Clip(span)
		iterators = append(iterators, table.Concatenate(direction, len(clipped), func(i int) (table.Iterator, error) {
			metadata, reader, err := m.openColdTable(clipped[i].Table)
			if err != nil {
				return nil, err
			}
			openTable := func(part keyspace.Span) table.Iterator {
				return table.NewIterator(metadata.NewCursor(part, direction), table.NewReadAhead(reader, nil))
			}
			return cold.Deletions.NewIterator(clipped[i].Span, clipped[i].Table.LastDeletion, direction, openTable), nil
		}))
	}
	return table.Merge(direction, iterators...)
}

// writeRun stores input as tables of random lengths in a new object. It drops the tombstones that older cannot need (I3).
// Each reference ends at its table's first and last key, so runs have gaps.
func (m *model) writeRun(input table.Iterator, older manifest.Manifest) (run manifest.Run) {
	var object bytes.Buffer
	options := table.ColdOptions
	options.BlockSize = 1 + m.random.IntN(200)
	writer := table.NewWriter(&object, options)
	next := manifest.Reference{Table: manifest.Table{Object: manifest.NewObjectID(0, m.random)}}
	next.Table.LastDeletion = older.Deletions.GetLast()
	finishTable := func() {
		info, err := writer.Finish()
		m.requireNoError(err)
		next.Table.Info, next.Table.Offset, next.Bytes = info, int64(object.Len())-info.Size, info.Size
		run = append(run, next)
	}
	for input.Next() {
		key, value, isTombstone := input.GetEntry()
		if isTombstone && !older.MayContain(key) {
			m.eventCounts["dropped tombstone"]++
			continue
		}
		if writer.GetEntryCount() == 0 {
			next.Span.Start = keyspace.Key(key)
		}
		next.Span.End = keyspace.Key(key) + "\x00"
		writer.Add(key, value, isTombstone)
		if m.random.IntN(40) == 0 {
			finishTable()
		}
	}
	m.requireNoError(input.GetError())
	if writer.GetEntryCount() > 0 {
		finishTable()
	}
	m.objects[next.Table.Object] = object.Bytes()
	return run
}

// prepareUpload requires that the memtables of pairs are flushed.
func (m *model) prepareUpload(r *replica, pairs []rangestate.Pair) *rangestate.Command {
	input := m.store.NewIterator(hotlist.SelectPending(r.hot.GetReferences(), pairs), r.deletions, keyspace.Span{}, table.Forward)
	return &rangestate.Command{CommitUpload: &rangestate.CommitUpload{Epoch: r.state.Descriptor.Epoch, Pairs: pairs, Run: m.writeRun(input, r.state.Manifest)}}
}

func (m *model) prepareColdCompaction(r *replica, span keyspace.Span, inputs []manifest.Run) *rangestate.Command {
	older, err := r.state.Manifest.GetOlderRuns(span, inputs)
	m.requireNoError(err)
	source := manifest.Manifest{Runs: inputs, Deletions: older.Deletions}
	output := m.writeRun(m.newColdIterator(source, span, table.Forward), older)
	return &rangestate.Command{CommitCompaction: &rangestate.CommitCompaction{Epoch: r.state.Descriptor.Epoch, Span: span, Inputs: inputs, Output: output}}
}

func (m *model) startUpload() error {
	r := m.pickReplica()
	if len(r.state.Pending) == 0 {
		return nil
	}
	if err := m.flushReplicas(r); err != nil {
		return err
	}
	m.scheduleEdit(r, "upload", m.prepareUpload(r, r.state.Pending[:1+m.random.IntN(len(r.state.Pending))]))
	return nil
}

func (m *model) startColdCompaction() error {
	r := m.pickReplica()
	span := r.state.Descriptor.Span.Intersect(m.pickSpan())
	if runs := r.state.Manifest.Clip(span).Runs; len(runs) > 0 {
		m.scheduleEdit(r, "cold compaction", m.prepareColdCompaction(r, span, pickAdjacent(m.random, runs)))
	}
	return nil
}

// scheduleEdit commits a manifest edit later, and sometimes twice. The range must refuse it if it is no longer valid (I4).
func (m *model) scheduleEdit(r *replica, event string, command *rangestate.Command) {
	id := r.state.Descriptor.ID
	for range 1 + m.random.IntN(4)/3 {
		m.jobs = append(m.jobs, func() error {
			if target := m.findReplica(id); target == nil {
				return nil
			} else if _, refusal := m.applyCommand(target, command); refusal != nil {
				m.eventCounts["stale "+event]++
			} else {
				m.eventCounts[event]++
			}
			return nil
		})
	}
}
