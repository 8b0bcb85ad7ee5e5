package rangestate

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// testRange applies commands through the log encoding, and checks that no command modifies the previous state.
type testRange struct {
	*State
	t     testing.TB
	index keyspace.LogIndex
}

func newTestRange(t testing.TB) *testRange {
	return &testRange{t: t, State: NewState(keyspace.Descriptor{
		ID: keyspace.FirstUserRangeID, Span: newSpan("a", "z"), Epoch: 1, ConfigVersion: 1, NextReplicaID: 4,
		Replicas: []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}},
	})}
}

func newSpan(start, end keyspace.Key) keyspace.Span { return keyspace.Span{Start: start, End: end} }

func newRun(tableID int64, epoch keyspace.GCEpoch, span keyspace.Span) manifest.Run {
	return manifest.Run{{Table: manifest.Table{Object: manifest.ObjectID{GCEpoch: epoch}, Offset: tableID}, Span: span, Bytes: 100}}
}

func (r *testRange) applyCommand(command Command) (Result, error) {
	r.t.Helper()
	decoded, err := DecodeCommand(EncodeCommand(&command))
	if err != nil {
		r.t.Fatal(err)
	}
	previous, encoded := r.State, codec.Marshal(r.State)
	r.index++
	result, err := Apply(previous, decoded, r.index, 1)
	if !bytes.Equal(encoded, codec.Marshal(previous)) {
		r.t.Fatalf("command %+v modified the previous state", command)
	}
	r.State = result.State
	if err := r.Validate(); err != nil {
		r.t.Fatal(err)
	}
	return result, err
}

func (r *testRange) requireAccepted(command Command) Result {
	r.t.Helper()
	result, err := r.applyCommand(command)
	if err != nil {
		r.t.Fatal(err)
	}
	return result
}

func (r *testRange) requireRefused(command Command, expected error) {
	r.t.Helper()
	previous := r.State
	if result, err := r.applyCommand(command); !errors.Is(err, expected) || !reflect.DeepEqual(result, Result{State: previous}) {
		r.t.Fatalf("got error %v and result %+v, expected %q and no effect", err, result, expected)
	}
}

func (r *testRange) sealGeneration() { r.requireAccepted(Command{Seal: &Seal{r.OpenGeneration}}) }

func (r *testRange) planUpload(tableID int64, epoch keyspace.GCEpoch) Command {
	return Command{CommitUpload: &CommitUpload{r.Descriptor.Epoch, r.Pending, newRun(tableID, epoch, r.Descriptor.Span), r.Erasures.Count, TombstoneDrop{}, nil}}
}

func (r *testRange) uploadTable(tableID int64) {
	r.sealGeneration()
	r.requireAccepted(r.planUpload(tableID, r.GCEpoch))
}

func (r *testRange) planCompaction(epoch keyspace.GCEpoch, inputs ...manifest.Run) Command {
	return Command{CommitCompaction: &CommitCompaction{Epoch: r.Descriptor.Epoch, Span: r.Descriptor.Span, Inputs: inputs, Output: newRun(99, epoch, r.Descriptor.Span)}}
}

func (r *testRange) planSplit(key keyspace.Key) Command {
	return Command{Split: &Split{Epoch: r.Descriptor.Epoch, Key: key, ChildID: keyspace.RangeID(key[0])}}
}

func (r *testRange) splitAt(key keyspace.Key) *testRange {
	child := r.requireAccepted(r.planSplit(key)).Child
	r.requireAccepted(Command{SettleSplit: &SettleSplit{r.index}})
	return &testRange{State: child, t: r.t}
}

func (r *testRange) planMerge(right *testRange) Command {
	return Command{PrepareMerge: &PrepareMerge{Epoch: r.Descriptor.Epoch, ConfigVersion: r.Descriptor.ConfigVersion, Right: right.Descriptor}}
}

func (r *testRange) prepareMerge(right *testRange) Attempt {
	return r.requireAccepted(r.planMerge(right)).State.Merge.Attempt
}

func (r *testRange) mergeWith(right *testRange) {
	attempt := r.prepareMerge(right)
	right.requireAccepted(Command{Freeze: &Freeze{attempt}})
	if !r.requireAccepted(Command{CommitMerge: &CommitMerge{attempt}}).NeedsRight {
		r.t.Fatal("CommitMerge did not ask for the right state")
	}
	r.State = Merge(r.State, right.State)
}

func TestUploadRemovesOnlyItsPairs(t *testing.T) {
	r := newTestRange(t)
	r.sealGeneration()
	upload := r.planUpload(1, 0)
	r.requireRefused(Command{Seal: &Seal{1}}, ErrRefused)
	r.sealGeneration()
	r.requireAccepted(upload)
	span := r.Descriptor.Span
	if !r.IsUploaded(1, span) || r.IsUploaded(2, span) || r.IsUploaded(r.OpenGeneration, span) || len(r.Manifest.Runs) != 1 {
		t.Fatalf("state after uploading generation 1 of 2: %+v", r.State)
	}
	r.requireRefused(upload, ErrRefused)
	r.requireAccepted(Command{CommitUpload: &CommitUpload{Epoch: 1, Pairs: r.Pending}})
	if len(r.Pending) != 0 || len(r.Manifest.Runs) != 1 {
		t.Fatalf("state after uploading an empty generation: %+v", r.State)
	}
}

func TestUploadMustNameTheOldestPairsExactly(t *testing.T) {
	r := newTestRange(t)
	r.sealGeneration()
	r.sealGeneration()
	for _, pairs := range [][]Pair{nil, r.Pending[1:], {{1, newSpan("a", "m")}}} {
		r.requireRefused(Command{CommitUpload: &CommitUpload{Epoch: 1, Pairs: pairs}}, ErrRefused)
	}
	r.requireRefused(Command{CommitUpload: &CommitUpload{Epoch: 1, Pairs: r.Pending, Run: newRun(1, 0, newSpan("a", ""))}}, ErrRefused)
}

func TestEditsFromBeforeASplitAndMergeAreRefused(t *testing.T) {
	r := newTestRange(t)
	r.uploadTable(1)
	r.sealGeneration()
	upload, compaction := r.planUpload(2, 0), r.planCompaction(0, r.Manifest.Runs...)
	r.mergeWith(r.splitAt("m"))
	r.requireRefused(upload, ErrStaleEpoch)
	r.requireRefused(compaction, ErrStaleEpoch)
}

func TestCompactionNeedsItsExactAdjacentInputs(t *testing.T) {
	r := newTestRange(t)
	for tableID := range int64(3) {
		r.uploadTable(tableID)
	}
	runs := r.Manifest.Runs
	r.requireRefused(r.planCompaction(0, runs[0], runs[2]), ErrRefused)
	compaction := r.planCompaction(0, runs[0], runs[1])
	r.uploadTable(4)
	r.requireAccepted(compaction)
	if actual := r.Manifest.Runs; len(actual) != 3 || actual[1][0].Table.Offset != 99 {
		t.Fatalf("runs are %+v, expected the output between the newer upload and the older run", actual)
	}
	r.requireRefused(compaction, ErrRefused)
}

func TestCollectedEpochsAreFenced(t *testing.T) {
	r := newTestRange(t)
	r.uploadTable(1)
	r.sealGeneration()
	r.requireAccepted(Command{AdvanceGCEpoch: &AdvanceGCEpoch{Epoch: 5}})
	// A deposed collector's older epoch must not reopen the fence.
	r.requireAccepted(Command{AdvanceGCEpoch: &AdvanceGCEpoch{Epoch: 2}})
	r.requireRefused(r.planUpload(2, 3), ErrRefused)
	r.requireRefused(r.planCompaction(3, r.Manifest.Runs...), ErrRefused)
	r.requireAccepted(r.planUpload(2, 4))
	r.requireAccepted(r.planCompaction(4, r.Manifest.Runs...))
}

func TestSplitClipsBothHalves(t *testing.T) {
	r := newTestRange(t)
	r.uploadTable(1)
	r.sealGeneration()
	r.requireAccepted(Command{AdvanceGCEpoch: &AdvanceGCEpoch{Epoch: 3}})
	for _, key := range []keyspace.Key{"A", "a", "z"} {
		r.requireRefused(r.planSplit(key), ErrRefused)
	}
	split := r.planSplit("m")
	split.Split.IsManual = true
	child := r.requireAccepted(split).Child
	for half, span := range map[*State]keyspace.Span{r.State: newSpan("a", "m"), child: newSpan("m", "z")} {
		if half.Descriptor.Span != span || half.Descriptor.Epoch != 2 || half.GCEpoch != 3 || half.OpenGeneration != 3 ||
			!slices.Equal(half.Pending, []Pair{{2, span}}) || half.Manifest.Runs[0][0].Span != span {
			t.Errorf("half %s is %+v", span, half)
		}
	}
	if r.Descriptor.IsManualBoundary || !child.Descriptor.IsManualBoundary || !r.HasUnsettledSplit() || child.HasUnsettledSplit() {
		t.Errorf("parent is %+v and child is %+v", r.State, child)
	}
}

func TestMergeTakesTheLargerCounters(t *testing.T) {
	for _, isLeftAhead := range []bool{false, true} {
		left := newTestRange(t)
		right := left.splitAt("m")
		ahead, key := right, keyspace.Key("t")
		if isLeftAhead {
			ahead, key = left, "f"
		}
		ahead.mergeWith(ahead.splitAt(key))
		ahead.uploadTable(1)
		ahead.requireAccepted(Command{AdvanceGCEpoch: &AdvanceGCEpoch{Epoch: 7}})
		before, leftOpen, rightOpen := ahead.State, left.getOpenPair(), right.getOpenPair()
		left.mergeWith(right)
		if left.Descriptor.Epoch != before.Descriptor.Epoch+1 || left.OpenGeneration != before.OpenGeneration+1 || left.GCEpoch != 7 || left.HasMerge() {
			t.Errorf("merged state is %+v; the side with larger counters was %+v", left.State, before)
		}
		if len(left.Pending) != 2 || !slices.Contains(left.Pending, leftOpen) || !slices.Contains(left.Pending, rightOpen) {
			t.Errorf("pending pairs are %v, expected %v and %v", left.Pending, leftOpen, rightOpen)
		}
	}
}

func TestPendingPairsGrowLinearlyWithoutUploads(t *testing.T) {
	r := newTestRange(t)
	for cycle := range 20 {
		r.mergeWith(r.splitAt(keyspace.Key(rune('b' + cycle))))
	}
	if len(r.Pending) != 20 {
		t.Fatalf("20 merges left %d pending pairs", len(r.Pending))
	}
}

func TestSystemCommandsApplyOnlyToTheSystemRange(t *testing.T) {
	r := newTestRange(t)
	command := Command{System: &system.Command{IssueGCEpoch: &system.IssueGCEpoch{IssuedAt: 1}}}
	r.requireRefused(command, ErrRefused)
	r.System = system.NewState(keyspace.ClusterID{1}, system.Node{Address: "node1", Token: system.Token{1}}, settings.GetDefaults())
	expected := r.System.GCEpoch + 1
	if result := r.requireAccepted(command); result.System.GCEpoch != expected || r.System.GCEpoch != expected {
		t.Fatalf("result is %+v, expected GC epoch %d", result, expected)
	}
	r.requireRefused(Command{System: &system.Command{}}, ErrRefused)
}

func TestDecodeCommandRefusesAnUnknownCommand(t *testing.T) {
	data := append([]byte{entryKindCommand}, codec.Marshal(map[int]int{200: 1})...)
	if _, err := DecodeCommand(data); !errors.Is(err, codec.ErrCorrupt) {
		t.Fatalf("got error %v", err)
	}
}

func FuzzDecodeAndApplyCommand(f *testing.F) {
	r := newTestRange(f)
	r.uploadTable(1)
	right := r.splitAt("m")
	r.sealGeneration()
	for _, command := range []Command{
		r.planUpload(2, 0), r.planCompaction(0, r.Manifest.Runs...), r.planSplit("f"), r.planMerge(right), r.planChange(voter, voter, voter, learner),
	} {
		f.Add(EncodeCommand(&command))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if command, err := DecodeCommand(data); err == nil {
			fuzzed := testRange{State: r.State, t: t}
			if _, err := fuzzed.applyCommand(*command); err != nil && !errors.Is(err, ErrRefused) {
				t.Fatalf("error %v is not a refusal", err)
			}
		}
	})
}
