package engine_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

type checkpoint struct {
	Index        keyspace.LogIndex
	State        *rangestate.State
	Deduplicator []byte
	References   []engine.Reference
	Deletions    deletion.Map
}

// replica's hot version always equals durable.References. Its log holds the entries after durable.Index.
type replica struct {
	appliedIndex keyspace.LogIndex
	state        *rangestate.State
	deduplicator *rangestate.Deduplicator
	memtables    []*engine.Memtable // newest first
	hot          *engine.Version
	// deletions is durable.Deletions and those applied since.
	deletions deletion.Map
	durable   checkpoint
}

func (m *model) findReplica(id keyspace.RangeID) *replica {
	for _, r := range m.replicas {
		if r.state.Descriptor.ID == id {
			return r
		}
	}
	return nil
}

func (r *replica) applyEntry(data []byte) (result rangestate.Result, statuses []kv.Status, err error) {
	r.appliedIndex++
	if rangestate.IsWriteBatch(data) {
		if len(r.memtables) == 0 || r.memtables[0].GetGeneration() != r.state.OpenGeneration {
			r.memtables = append([]*engine.Memtable{engine.NewMemtable(r.state.OpenGeneration)}, r.memtables...)
		}
		statuses, err = rangestate.ApplyWriteBatch(new(r.state.GetWriteScope()), r.deduplicator, data, r.memtables[0], nil)
		return result, statuses, err
	}
	command, err := rangestate.DecodeCommand(data)
	if err != nil {
		return result, nil, err
	}
	if deleteRange := command.DeleteRange; deleteRange != nil {
		status, next := rangestate.ApplyDeleteRange(r.state, r.deduplicator, deleteRange)
		if next != nil {
			r.state, r.deletions = next, r.deletions.Add(deleteRange.Span)
			for _, memtable := range r.memtables {
				memtable.DeleteSpan(deleteRange.Span)
			}
		}
		return result, []kv.Status{status}, nil
	}
	result, err = rangestate.Apply(r.state, command, r.appliedIndex, 1)
	r.state = result.State
	return result, nil, err
}

func (m *model) commitEntry(r *replica, data []byte) (rangestate.Result, []kv.Status, error) {
	m.logs[r.state.Descriptor.ID] = append(m.logs[r.state.Descriptor.ID], data)
	return r.applyEntry(data)
}

// applyCommand returns only refusals; any other error fails the test.
func (m *model) applyCommand(r *replica, command *rangestate.Command) (rangestate.Result, error) {
	result, _, err := m.commitEntry(r, rangestate.EncodeCommand(command))
	if !errors.Is(err, rangestate.ErrRefused) {
		m.requireNoError(errors.Join(err, r.state.Validate()))
	}
	return result, err
}

// applyWrites sends puts, deletes and retries of earlier writes, some of them to the wrong range.
func (m *model) applyWrites() error {
	for range 1 + m.random.IntN(6) {
		write := rangestate.Write{ID: kv.OperationID{Client: 1, Sequence: uint64(len(m.history))}, Kind: rangestate.WriteDelete, Key: []byte(pickElement(m.random, m.keys))}
		isRetry := len(m.history) > 0 && m.random.IntN(10) == 0
		if isRetry {
			write = pickElement(m.random, m.history)
		} else if m.random.IntN(3) > 0 {
			write.Kind, write.Value = rangestate.WritePut, m.generateValue()
		}
		r := m.findOwner(string(write.Key))
		if m.random.IntN(2) == 0 {
			r = m.pickReplica()
		}
		expectedStatus := kv.StatusOK
		if !r.state.Descriptor.Span.Contains(write.Key) {
			expectedStatus = kv.StatusWrongRange
		} else if r.state.IsFrozen() {
			expectedStatus = kv.StatusRetry
		}
		_, statuses, err := m.commitEntry(r, rangestate.AppendWrite(rangestate.BeginWriteBatch(nil, 0), write))
		switch {
		case err != nil || !slices.Equal(statuses, []kv.Status{expectedStatus}):
			return errors.Join(err, fmt.Errorf("write of %q returned %v, expected %v", write.Key, statuses, expectedStatus))
		case expectedStatus != kv.StatusOK:
		case isRetry:
			m.eventCounts["retried write"]++
		case write.Kind == rangestate.WritePut:
			m.history, m.expected[string(write.Key)] = append(m.history, write), string(write.Value)
		default:
			m.history = append(m.history, write)
			delete(m.expected, string(write.Key))
		}
	}
	return nil
}

// deleteSpan mostly deletes a few keys, so that the tables around them stay.
func (m *model) deleteSpan() error {
	r, span := m.pickReplica(), keyspace.NewPrefixSpan(keyspace.Key(pickElement(m.random, m.keys)))
	if m.random.IntN(4) == 0 {
		span = m.pickSpan()
	}
	if span = span.Intersect(r.state.Descriptor.Span); span.IsEmpty() || r.state.IsFrozen() {
		return nil
	}
	id := kv.OperationID{Client: 2, Sequence: uint64(m.step)}
	maps.DeleteFunc(m.expected, func(key, _ string) bool { return span.ContainsKey(keyspace.Key(key)) })
	m.eventCounts["range deletion"]++
	command := &rangestate.DeleteRange{Span: span, ID: id, IsNumbered: true}
	_, err := m.applyCommand(r, &rangestate.Command{DeleteRange: command})
	return err
}

// generateValue returns an empty or unique value. A few are incompressible and span pages, so that holes get punched.
func (m *model) generateValue() []byte {
	value := fmt.Appendf(nil, "v%d%s", len(m.history), strings.Repeat(".", m.random.IntN(30)))
	switch m.random.IntN(40) {
	case 0:
		return nil
	case 1:
		for range 400 {
			value = fmt.Appendf(value, "%x", m.random.Uint64())
		}
	}
	return value
}

// saveReferences makes a new hot list durable, and only then releases the old one.
func (m *model) saveReferences(r *replica, references []engine.Reference) {
	previous := r.hot
	r.deletions = engine.PruneDeletions(r.deletions, references)
	r.durable.References, r.durable.Deletions = references, engine.PruneDeletions(r.durable.Deletions, references)
	r.hot = m.store.NewVersion(references)
	m.checkpoints[r.state.Descriptor.ID] = codec.Marshal(r.durable)
	previous.Release()
}

// saveCheckpoint advances the checkpoint to the applied index. references must hold the memtables' data.
func (m *model) saveCheckpoint(r *replica, references []engine.Reference) {
	r.memtables, r.durable = nil, checkpoint{Index: r.appliedIndex, State: r.state, Deduplicator: r.deduplicator.AppendEncoded(nil)}
	r.durable.Deletions = r.deletions
	delete(m.logs, r.state.Descriptor.ID)
	m.saveReferences(r, references)
}

func (m *model) flushSomeReplicas() error {
	return m.flushReplicas(pickAdjacent(m.random, m.replicas)...)
}

func (m *model) flushReplicas(replicas ...*replica) error {
	writer, err := m.store.NewFileWriter()
	if err != nil {
		return err
	}
	defer writer.Close()
	flushed := make([][]engine.Reference, len(replicas))
	for i, r := range replicas {
		for _, memtable := range r.memtables {
			// The clock may step backwards, so order must not depend on it.
			span, createdAt := r.state.Descriptor.Span, int64(m.step+m.random.IntN(50))
			reference, isEmpty, err := writer.AddTable(memtable.Snapshot().NewIterator(span, table.Forward), memtable.GetGeneration(), span, createdAt)
			if err != nil {
				return err
			}
			if !isEmpty {
				reference.LastDeletion = r.deletions.GetLast()
				flushed[i] = append(flushed[i], reference)
				m.eventCounts["flush"]++
			}
		}
	}
	if err := writer.Finish(); err != nil {
		return err
	}
	for i, r := range replicas {
		m.saveCheckpoint(r, slices.Concat(flushed[i], r.hot.GetReferences()))
	}
	return nil
}

func (m *model) sealGeneration() error {
	r := m.pickReplica()
	_, err := m.applyCommand(r, &rangestate.Command{Seal: &rangestate.Seal{Generation: r.state.OpenGeneration}})
	if r.state.IsFrozen() {
		return nil
	}
	return err
}

func (m *model) startHotCompaction() error {
	r := m.pickReplica()
	inputs := engine.PickCompaction(r.hot.GetReferences(), 2)
	// The policy is selective, so otherwise any adjacent references of one generation are taken.
	if inputs == nil && len(r.hot.GetReferences()) > 0 {
		inputs = pickAdjacent(m.random, r.hot.GetReferences())
		if count := slices.IndexFunc(inputs, func(input engine.Reference) bool { return input.Generation != inputs[0].Generation }); count > 0 {
			inputs = inputs[:count]
		}
	}
	if inputs == nil {
		return nil
	}
	id, pinned, deletions := r.state.Descriptor.ID, r.hot.Acquire(), r.durable.Deletions
	m.jobs = append(m.jobs, func() error {
		defer pinned.Release()
		return m.compactHotTables(m.findReplica(id), inputs, deletions)
	})
	return nil
}

func (m *model) compactHotTables(r *replica, inputs []engine.Reference, deletions deletion.Map) error {
	writer, err := m.store.NewFileWriter()
	if err != nil {
		return err
	}
	defer writer.Close()
	output, _, err := writer.CompactTables(inputs, deletions)
	if err = errors.Join(err, writer.Finish()); err != nil || r == nil {
		return err
	}
	references, isReplaced := engine.ReplaceReferences(r.hot.GetReferences(), inputs, output)
	if !isReplaced {
		m.eventCounts["stale hot compaction"]++
		return nil
	}
	m.saveReferences(r, references)
	m.eventCounts["hot compaction"]++
	return nil
}

func (m *model) evictTables() error {
	r := m.pickReplica()
	if count := hotlist.CountEvictable(r.hot.GetReferences(), r.durable.State); count > 0 {
		m.evictOldest(r, 1+m.random.IntN(count))
	}
	return nil
}

func (m *model) evictOldest(r *replica, count int) {
	references := r.hot.GetReferences()
	m.saveReferences(r, references[:len(references)-count])
	m.eventCounts["eviction"] += count
}

// reinstallSnapshot replaces a replica's tables with copies of those that are not evictable, as a snapshot does.
func (m *model) reinstallSnapshot() error {
	r := m.pickReplica()
	writer, err := m.store.NewFileWriter()
	if err != nil {
		return err
	}
	defer writer.Close()
	sources := r.hot.GetReferences()
	imported := make([]engine.Reference, len(sources)-hotlist.CountEvictable(sources, r.durable.State))
	for i := range imported {
		data := make([]byte, sources[i].Info.Size)
		if err := m.store.ReadTable(sources[i], data, 0); err != nil {
			return err
		}
		if imported[i], err = writer.ImportTable(sources[i], bytes.NewReader(data)); err != nil {
			return err
		}
	}
	if err := writer.Finish(); err != nil {
		return err
	}
	m.saveReferences(r, imported)
	m.eventCounts["snapshot"]++
	return nil
}

func (m *model) splitRange() error {
	r, key := m.pickReplica(), keyspace.Key(pickElement(m.random, m.keys))
	if len(m.replicas) == maxRangeCount {
		return nil
	}
	if err := m.flushReplicas(r); err != nil {
		return err
	}
	if middleKey, isFound := r.hot.FindMiddleKey(r.state.Descriptor.Span); isFound && m.random.IntN(2) == 0 {
		key = middleKey
	}
	m.lastRangeID++
	result, _ := m.applyCommand(r, &rangestate.Command{Split: &rangestate.Split{Epoch: r.state.Descriptor.Epoch, Key: key, ChildID: m.lastRangeID}})
	if result.Child == nil {
		return nil
	}
	child := &replica{state: result.Child, deduplicator: &rangestate.Deduplicator{}, hot: r.hot.Acquire()}
	child.deduplicator.Merge(r.deduplicator)
	m.replicas = slices.Insert(m.replicas, slices.Index(m.replicas, r)+1, child)
	for _, half := range []*replica{child, r} {
		half.deletions = r.deletions.Clip(half.state.Descriptor.Span)
		m.saveCheckpoint(half, engine.ClipReferences(half.hot.GetReferences(), half.state.Descriptor.Span))
	}
	m.eventCounts["split"]++
	_, err := m.applyCommand(r, &rangestate.Command{SettleSplit: &rangestate.SettleSplit{Index: r.appliedIndex}})
	return err
}

// advanceSomeMerge takes a few steps of a range's merge with its right neighbour, so that other actions can fall between any two.
func (m *model) advanceSomeMerge() error {
	replicaIndex := m.random.IntN(len(m.replicas))
	for range 1 + m.random.IntN(4) {
		if err := m.advanceMerge(replicaIndex); err != nil {
			return err
		}
	}
	return m.checkView(m.createView(m.replicas[replicaIndex]), m.expected)
}

func (m *model) advanceMerge(replicaIndex int) error {
	left := m.replicas[replicaIndex]
	attempt := left.state.Merge.Attempt
	right := m.findReplica(attempt.RightID)
	var err error
	switch {
	case !left.state.HasMerge():
		if replicaIndex+1 < len(m.replicas) && !left.state.IsFrozen() {
			_, err = m.applyCommand(left, &rangestate.Command{PrepareMerge: &rangestate.PrepareMerge{
				Epoch: left.state.Descriptor.Epoch, ConfigVersion: left.state.Descriptor.ConfigVersion, Right: m.replicas[replicaIndex+1].state.Descriptor,
			}})
		}
	case left.state.Merge.IsAborted:
		_, unfreezeErr := m.applyCommand(right, &rangestate.Command{Unfreeze: &rangestate.Unfreeze{Attempt: attempt}})
		_, err = m.applyCommand(left, &rangestate.Command{FinishMerge: &rangestate.FinishMerge{Attempt: attempt}})
		err = errors.Join(unfreezeErr, err)
		m.eventCounts["aborted merge"]++
	case m.random.IntN(10) == 0:
		_, err = m.applyCommand(left, &rangestate.Command{AbortMerge: &rangestate.AbortMerge{Attempt: attempt}})
	case !right.state.IsFrozen():
		// The right range refuses if it has changed since PrepareMerge; the attempt then ends in an abort.
		_, _ = m.applyCommand(right, &rangestate.Command{Freeze: &rangestate.Freeze{Attempt: attempt}})
	default:
		err = m.commitMerge(left, right)
	}
	return err
}

func (m *model) commitMerge(left, right *replica) error {
	if err := m.flushReplicas(left, right); err != nil {
		return err
	}
	if _, err := m.applyCommand(left, &rangestate.Command{CommitMerge: &rangestate.CommitMerge{Attempt: left.state.Merge.Attempt}}); err != nil {
		return err
	}
	visibleBefore := m.listVisibleKeys(left, right)
	left.state = rangestate.Merge(left.state, right.state)
	left.deletions = deletion.Concatenate(left.deletions, right.deletions)
	left.deduplicator.Merge(right.deduplicator)
	m.saveCheckpoint(left, engine.InterleaveReferences(left.hot.GetReferences(), right.hot.GetReferences()))
	delete(m.checkpoints, right.state.Descriptor.ID)
	m.replicas = slices.DeleteFunc(m.replicas, func(r *replica) bool { return r == right })
	right.hot.Release()
	m.eventCounts["merge"]++
	// A widened reference changes an answer only if a stale entry lies in the gap, which is too rare to rely on.
	if !maps.Equal(m.listVisibleKeys(left), visibleBefore) {
		return fmt.Errorf("the merge into %s changed which keys a table is visible for (I1)", left.state.Descriptor.Span)
	}
	return left.state.Validate()
}

// visibleKey is a key inside the span of a reference to a table, which its file or object and its offset identify.
type visibleKey struct {
	container any
	offset    int64
	key       string
}

func (m *model) listVisibleKeys(replicas ...*replica) map[visibleKey]bool {
	visible := map[visibleKey]bool{}
	for _, r := range replicas {
		for _, key := range m.keys {
			for _, reference := range r.hot.GetReferences() {
				if reference.Span.Contains([]byte(key)) {
					visible[visibleKey{reference.File, reference.Offset, key}] = true
				}
			}
			for reference := range r.state.Manifest.FindReferences([]byte(key)) {
				visible[visibleKey{reference.Table.Object, reference.Table.Offset, key}] = true
			}
		}
	}
	return visible
}

// injectFault crashes the node now, or fails the disk from one of its next modifications on, so that it crashes in the middle of an action.
func (m *model) injectFault() error {
	if m.random.IntN(3) == 0 {
		return m.crashNode()
	}
	remainingCount := m.random.IntN(10)
	m.disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead || operation == vfs.OperationOpen {
			return nil
		}
		if remainingCount--; remainingCount < 0 {
			return vfs.ErrInjected
		}
		return nil
	}})
	return nil
}

// crashNode cuts the power, and recovers from the checkpoints and logs.
func (m *model) crashNode() error {
	m.process.Kill()
	m.disk.SetFaults(vfs.Faults{})
	m.disk.Crash()
	m.process, m.replicas, m.jobs = m.process.GetSimulation().NewProcess("node"), nil, nil
	m.eventCounts["crash"]++

	var lists [][]engine.Reference
	for _, id := range slices.Sorted(maps.Keys(m.checkpoints)) {
		r := new(replica)
		err := codec.Unmarshal(m.checkpoints[id], &r.durable)
		m.requireNoError(err)
		r.appliedIndex, r.state, r.deletions = r.durable.Index, r.durable.State, r.durable.Deletions
		r.deduplicator, err = rangestate.DecodeDeduplicator(r.durable.Deduplicator)
		m.requireNoError(err)
		for _, data := range m.logs[id] {
			if _, _, err := r.applyEntry(data); !errors.Is(err, rangestate.ErrRefused) {
				m.requireNoError(err)
			}
		}
		m.replicas, lists = append(m.replicas, r), append(lists, r.durable.References)
	}
	store, versions, err := engine.OpenStore(engine.Options{
		FS: m.disk, Directory: "hot", Scheduler: m.process,
		BlockSize: 1 + m.random.IntN(200), MaxOpenFiles: 1 + m.random.IntN(20), MetadataCacheBytes: 1 + m.random.Int64N(10000),
	}, lists)
	m.store = store
	for i, version := range versions {
		m.replicas[i].hot = version
	}
	slices.SortFunc(m.replicas, func(a, b *replica) int {
		return cmp.Compare(a.state.Descriptor.Span.Start, b.state.Descriptor.Span.Start)
	})
	return err
}
