package engine_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

var (
	firstSeed = flag.Uint64("model.seed", 1, "first seed of TestStorageMatchesMap")
	seedCount = flag.Uint64("model.seeds", 60, "number of seeds of TestStorageMatchesMap")
)

const (
	stepsPerSeed  = 1000
	maxRangeCount = 5
)

// model drives the engine, manifest and range state of one node. It replaces only Raft, the checkpoint store and the bucket.
type model struct {
	t           *testing.T
	random      *rand.Rand
	step        int
	eventCounts map[string]int

	// keys is every key that the test may use, in order. expected is the oracle.
	keys     []string
	expected map[string]string
	history  []rangestate.Write
	busyKey  string

	// What survives a crash.
	disk        *vfs.Memory
	checkpoints map[keyspace.RangeID][]byte
	logs        map[keyspace.RangeID][][]byte
	objects     map[manifest.ObjectID][]byte
	lastRangeID keyspace.RangeID

	// What a crash loses.
	process  *sched.Process
	store    *engine.Store
	replicas []*replica // in key order
	// jobs complete work that was prepared from an earlier state.
	jobs []func() error
}

type action struct {
	weight int
	run    func(*model) error
}

var actions = []action{
	{15, (*model).applyWrites}, {5, (*model).flushSomeReplicas}, {7, (*model).sealGeneration}, {7, (*model).startUpload},
	{5, (*model).startHotCompaction}, {8, (*model).startColdCompaction}, {4, (*model).evictTables}, {6, (*model).splitRange},
	{8, (*model).advanceSomeMerge}, {1, (*model).reinstallSnapshot}, {1, (*model).startSlowReader}, {30, (*model).completeJob},
	{1, (*model).injectFault}, {3, (*model).deleteSpan},
}

// TestStorageMatchesMap checks P4: through any sequence of the actions, gets and scans return what a plain map would.
func TestStorageMatchesMap(t *testing.T) {
	eventCounts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+testcheck.LimitSeedCount(*seedCount); seed++ {
		t.Run(fmt.Sprintf("-model.seed=%d", seed), func(t *testing.T) {
			err := sched.NewSimulation(seed).Run(func(process *sched.Process) { newModel(t, process, eventCounts).runSteps() })
			if err != nil {
				t.Fatal(err)
			}
		})
	}
	t.Log(eventCounts)
	for _, event := range []string{
		"flush", "hot compaction", "stale hot compaction", "upload", "stale upload", "cold compaction", "stale cold compaction", "dropped tombstone",
		"eviction", "split", "merge", "aborted merge", "snapshot", "retried write", "crash", "disk failure", "range deletion",
	} {
		if eventCounts[event] == 0 && *seedCount >= 10 && !t.Failed() {
			t.Errorf("no seed reached the event %q", event)
		}
	}
}

func newModel(t *testing.T, process *sched.Process, eventCounts map[string]int) *model {
	m := &model{
		t: t, random: process.Random(), eventCounts: eventCounts, expected: map[string]string{}, disk: vfs.NewMemory(process),
		checkpoints: map[keyspace.RangeID][]byte{}, logs: map[keyspace.RangeID][][]byte{}, objects: map[manifest.ObjectID][]byte{},
		lastRangeID: keyspace.FirstUserRangeID, process: process.GetSimulation().NewProcess("node"),
	}
	for meter := range 2 + m.random.IntN(8) {
		for _, suffix := range []string{"/", "/h/1", "/h/1\x00", "/state"} {
			m.keys = append(m.keys, fmt.Sprintf("m/%02d%s", meter, suffix))
		}
	}
	state := rangestate.NewState(keyspace.Descriptor{ID: m.lastRangeID, Span: keyspace.UserSpan, Replicas: []keyspace.Replica{{ID: 1, NodeID: 1}}})
	m.checkpoints[m.lastRangeID] = codec.Marshal(checkpoint{State: state, Deduplicator: new(rangestate.Deduplicator).AppendEncoded(nil)})
	m.requireNoError(m.crashNode())
	return m
}

func (m *model) runSteps() {
	// Each seed scales the weights differently, so that some build long hot lists, some deep manifests and some long backlogs.
	var weighted []action
	for _, candidate := range actions {
		weighted = append(weighted, slices.Repeat([]action{candidate}, candidate.weight<<m.random.IntN(3))...)
	}
	for ; m.step < stepsPerSeed; m.step++ {
		m.process.Sleep(10 * time.Millisecond)
		if m.step%100 == 0 {
			m.busyKey = pickElement(m.random, m.keys)
		}
		err := pickElement(m.random, weighted).run(m)
		if err == nil && m.random.IntN(4) == 0 {
			err = m.checkView(m.createView(m.pickReplica()), m.expected)
		}
		if errors.Is(err, vfs.ErrInjected) {
			m.eventCounts["disk failure"]++
			err = m.crashNode()
		}
		m.requireNoError(err)
	}
	m.requireNoError(m.crashNode())
	m.requireNoError(m.checkFullyTiered())
}

func (m *model) requireNoError(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatalf("step %d: %v", m.step, err)
	}
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// pickAdjacent returns a non-empty part of elements, which must not be empty.
func pickAdjacent[T any](random *rand.Rand, elements []T) []T {
	start := random.IntN(len(elements))
	return elements[start : start+1+random.IntN(len(elements)-start)]
}

// pickReplica favours one range at a time. Its neighbours then keep the tables that it has compacted or evicted, which is what tests I1.
func (m *model) pickReplica() *replica {
	if m.random.IntN(5) == 0 {
		return pickElement(m.random, m.replicas)
	}
	return m.findOwner(m.busyKey)
}

func (m *model) findOwner(key string) *replica {
	return m.replicas[slices.IndexFunc(m.replicas, func(r *replica) bool { return r.state.Descriptor.Span.ContainsKey(keyspace.Key(key)) })]
}

func (m *model) pickSpan() keyspace.Span {
	a, b := keyspace.Key(pickElement(m.random, m.keys)), keyspace.Key(pickElement(m.random, m.keys))
	return pickElement(m.random, []keyspace.Span{{}, {Start: a}, {End: a}, {Start: min(a, b), End: max(a, b)}, keyspace.NewPrefixSpan(a[:len("m/00/")])})
}

func (m *model) completeJob() error {
	if len(m.jobs) == 0 {
		return nil
	}
	jobIndex := m.random.IntN(len(m.jobs))
	job := m.jobs[jobIndex]
	m.jobs = slices.Delete(m.jobs, jobIndex, jobIndex+1)
	return job()
}

// view is what a read pins.
type view struct {
	state     *rangestate.State
	memtables []*engine.Memtable
	snapshots []engine.MemtableSnapshot
	hot       *engine.Version
}

// createView sometimes omits evictable tables, which tests the cold tier long before an eviction would expose it (I2).
func (m *model) createView(r *replica) view {
	references := r.hot.GetReferences()
	references = references[:len(references)-m.random.IntN(2)*hotlist.CountEvictable(references, r.durable.State)]
	result := view{state: r.state, memtables: r.memtables, hot: m.store.NewVersion(references).AttachDeletions(r.deletions)}
	for _, memtable := range r.memtables {
		result.snapshots = append(result.snapshots, memtable.Snapshot())
	}
	return result
}

// startSlowReader scans a view after other actions may have compacted, evicted, split or merged its sources.
func (m *model) startSlowReader() error {
	pinned, expected := m.createView(m.pickReplica()), maps.Clone(m.expected)
	m.jobs = append(m.jobs, func() error {
		defer pinned.hot.Release()
		return m.checkScans(pinned, pinned.state.Descriptor.Span, expected)
	})
	return nil
}

// checkView gets every key of the range, scans a random span, and releases v.
func (m *model) checkView(v view, expected map[string]string) error {
	defer v.hot.Release()
	span := v.state.Descriptor.Span
	for _, key := range m.keys {
		if !span.ContainsKey(keyspace.Key(key)) {
			continue
		}
		value, presence, err := m.getValue(v, []byte(key))
		if err != nil {
			return err
		}
		if expectedValue, isPresent := expected[key]; isPresent != (presence == table.Present) || string(value) != expectedValue {
			return fmt.Errorf("get %q returned %.12q with presence %d, expected %.12q", key, value, presence, expectedValue)
		}
	}
	return m.checkScans(v, span.Intersect(m.pickSpan()), expected)
}

func (m *model) getValue(v view, key []byte) ([]byte, table.Presence, error) {
	for _, memtable := range v.memtables {
		if value, presence := memtable.Get(key); presence != table.Absent {
			return value, presence, nil
		}
	}
	var resident engine.ResidentReader
	resident.SetStepLimit(8)
	value, presence, isAnswered := resident.Get(v.hot, key)
	var err error
	if !isAnswered {
		value, presence, err = v.hot.Get(key)
	}
	if presence != table.Absent || err != nil {
		return value, presence, err
	}
	return m.getColdValue(v.state.Manifest, key)
}

func (m *model) checkScans(v view, span keyspace.Span, expected map[string]string) error {
	var expectedPairs []string
	for _, key := range m.keys {
		if value, isPresent := expected[key]; isPresent && span.ContainsKey(keyspace.Key(key)) {
			expectedPairs = append(expectedPairs, key+"="+value)
		}
	}
	for _, direction := range []table.Direction{table.Forward, table.Reverse} {
		var sources []table.Iterator
		for _, snapshot := range v.snapshots {
			sources = append(sources, snapshot.NewIterator(span, direction))
		}
		merged := table.Merge(direction, append(sources, v.hot.NewIterator(span, direction), m.newColdIterator(v.state.Manifest, span, direction))...)
		var pairs []string
		for merged.Next() {
			if key, value, isTombstone := merged.GetEntry(); !isTombstone {
				pairs = append(pairs, string(key)+"="+string(value))
			}
		}
		if err := merged.GetError(); err != nil {
			return err
		}
		if !slices.Equal(pairs, expectedPairs) {
			return fmt.Errorf("scan of %s in direction %d returned %.24q, expected %.24q", span, direction, pairs, expectedPairs)
		}
		slices.Reverse(expectedPairs)
	}
	return nil
}

// checkFullyTiered uploads, compacts and evicts everything. The disk must then be empty, and the manifests must hold exactly the live keys.
func (m *model) checkFullyTiered() error {
	for slices.ContainsFunc(m.replicas, func(r *replica) bool { return r.state.HasMerge() }) {
		m.requireNoError(m.advanceSomeMerge())
	}
	var entryCount int64
	for _, r := range m.replicas {
		_, err := m.applyCommand(r, &rangestate.Command{Seal: &rangestate.Seal{Generation: r.state.OpenGeneration}})
		m.requireNoError(errors.Join(err, m.flushReplicas(r)))
		_, err = m.applyCommand(r, m.prepareUpload(r, r.state.Pending))
		m.requireNoError(err)
		if runs := r.state.Manifest.Runs; len(runs) > 0 {
			_, err = m.applyCommand(r, m.prepareColdCompaction(r, r.state.Descriptor.Span, runs))
		}
		m.requireNoError(errors.Join(err, m.flushReplicas(r)))
		m.evictOldest(r, hotlist.CountEvictable(r.hot.GetReferences(), r.durable.State))
		m.requireNoError(m.checkView(m.createView(r), m.expected))
		_, err = m.applyCommand(r, &rangestate.Command{AdvanceGCEpoch: &rangestate.AdvanceGCEpoch{}})
		if spanCount := r.deletions.CountSpans() + r.state.Manifest.Deletions.CountSpans(); spanCount > 0 || err != nil {
			return errors.Join(err, fmt.Errorf("%d deleted spans remain after full tiering", spanCount))
		}
		for reference := range r.state.Manifest.ListReferences() {
			entryCount += reference.Table.Info.EntryCount
		}
	}
	m.process.Sleep(time.Minute)
	if files := m.disk.ListFiles(); len(files) > 0 || m.store.GetAllocatedBytes() != 0 || entryCount != int64(len(m.expected)) {
		return fmt.Errorf("after full tiering: files %v, %d allocated bytes, %d cold entries for %d keys", files, m.store.GetAllocatedBytes(), entryCount, len(m.expected))
	}
	return nil
}
