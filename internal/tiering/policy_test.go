package tiering

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const mebibyte = 1 << 20

var (
	defaultOptions = Options{}.applyDefaults()
	testStart      = time.Unix(1_000_000, 0)
)

func newLeader(id keyspace.RangeID, openBytes int64, openSince time.Time) nodeapi.ReplicaStatus {
	return nodeapi.ReplicaStatus{State: rangestate.NewState(keyspace.Descriptor{ID: id}), OpenBytes: openBytes, OldestWriteAt: openSince}
}

func sealLeader(leader *nodeapi.ReplicaStatus) {
	result, _ := rangestate.Apply(leader.State, &rangestate.Command{Seal: &rangestate.Seal{Generation: leader.State.OpenGeneration}}, 1, 1)
	*leader = nodeapi.ReplicaStatus{State: result.State, SealedBytes: leader.SealedBytes + leader.OpenBytes}
}

func requireDue(t *testing.T, policy *uploadPolicy, leaders []nodeapi.ReplicaStatus, elapsed time.Duration, expected ...keyspace.RangeID) []*task {
	t.Helper()
	tasks := policy.findDueUploads(leaders, settings.GetDefaults(), testStart.Add(elapsed))
	var actual []keyspace.RangeID
	for _, due := range tasks {
		actual = append(actual, due.getRangeID())
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("after %s ranges %v are due, expected %v", elapsed, actual, expected)
	}
	return tasks
}

func TestUploadsStartOnSizeAndShareAnObjectOnAge(t *testing.T) {
	policy, age := &uploadPolicy{options: defaultOptions}, settings.GetDefaults().UploadAge
	leaders := []nodeapi.ReplicaStatus{
		newLeader(2, settings.GetDefaults().UploadSize, testStart), newLeader(3, 1, testStart),
		newLeader(4, 1, testStart.Add(age/3)), newLeader(5, 1, testStart.Add(age*2/3)), newLeader(6, 0, time.Time{}),
	}
	requireDue(t, policy, leaders, age-time.Second, 2)
	requireDue(t, policy, leaders, age, 2, 3, 4)
}

func TestFailedUploadStaysDueWithoutSealingAgain(t *testing.T) {
	policy, age := &uploadPolicy{options: defaultOptions}, settings.GetDefaults().UploadAge
	leaders := []nodeapi.ReplicaStatus{newLeader(2, 1000, testStart)}
	if !requireDue(t, policy, leaders, age, 2)[0].needsSeal {
		t.Fatal("the first upload does not seal")
	}
	sealLeader(&leaders[0])
	leaders[0].OpenBytes, leaders[0].OldestWriteAt = 10, testStart.Add(age)
	if requireDue(t, policy, leaders, age+time.Second, 2)[0].needsSeal {
		t.Fatal("the retry seals 10 bytes on top of 1,000")
	}
}

func TestPairsLeftByAMergeWaitForTheUploadAge(t *testing.T) {
	policy := &uploadPolicy{options: defaultOptions}
	leaders := []nodeapi.ReplicaStatus{newLeader(2, 0, time.Time{})}
	sealLeader(&leaders[0])
	requireDue(t, policy, leaders, 0)
	requireDue(t, policy, leaders, settings.GetDefaults().UploadAge, 2)
}

func TestDiskPressureUploadsRangesThatFreeSpace(t *testing.T) {
	policy := &uploadPolicy{options: defaultOptions}
	leaders := []nodeapi.ReplicaStatus{newLeader(2, 9*mebibyte, testStart), newLeader(3, 100, testStart), newLeader(4, 9*mebibyte, testStart)}
	leaders[0].HasDiskPressure, leaders[1].HasDiskPressure = true, true
	requireDue(t, policy, leaders, 0, 2)
	leaders[0].OpenBytes = 0
	requireDue(t, policy, leaders, time.Second)
	requireDue(t, policy, leaders, pressurePollCount*defaultOptions.PollInterval, 3)
}

func newReference(object byte, offset, size int64, start, end keyspace.Key) manifest.Reference {
	return manifest.Reference{
		Table: manifest.Table{Object: manifest.ObjectID{Random: [16]byte{object}}, Offset: offset, Info: table.Info{Size: size, EntryCount: size}},
		Span:  keyspace.Span{Start: start, End: end}, Bytes: size,
	}
}

func newManifest(newestFirst ...int64) (m manifest.Manifest) {
	for i, size := range newestFirst {
		m.Runs = append(m.Runs, manifest.Run{newReference(byte(i), 0, size, "a", "z")})
	}
	return m
}

// newState returns a range in which the inputs of all earlier compactions have been collected.
func newState(m manifest.Manifest) *rangestate.State {
	return &rangestate.State{Descriptor: keyspace.Descriptor{Span: keyspace.UserSpan}, Manifest: m, GCEpoch: 10}
}

func TestCompactionPicksRunsOfSimilarSize(t *testing.T) {
	for name, test := range map[string]struct {
		sizes                       []int64
		unusableCount, count, depth int
	}{
		"too few":           {sizes: []int64{10, 10, 10, 10}},
		"dissimilar":        {sizes: []int64{1, 2, 4, 8, 16, 32, 64}},
		"similar":           {sizes: []int64{10, 10, 10, 10, 10, 900}, count: 5, depth: 1},
		"too many":          {sizes: []int64{1, 3, 9, 27, 30, 200, 900, 3e3, 1e4, 3e4, 1e5, 3e5, 1e6, 3e6}, count: 5, depth: 9},
		"above damaged run": {sizes: []int64{10, 10, 10, 10, 10, 10, 10}, unusableCount: 2, count: 5, depth: 2},
		"bounded fan-in":    {sizes: slices.Repeat([]int64{10}, 40), count: maxInputRunCount, depth: 40 - maxInputRunCount},
	} {
		plan := planCompaction(newState(newManifest(test.sizes...)), len(test.sizes)-test.unusableCount, defaultOptions)
		if len(plan.inputs.Runs) != test.count || plan.depth != test.depth {
			t.Errorf("%s: the plan has %d runs at depth %d, expected %d at depth %d", name, len(plan.inputs.Runs), plan.depth, test.count, test.depth)
		}
	}
}

func TestCompactionStaysWithinItsRewriteBudget(t *testing.T) {
	equalRuns, belowLargerRuns := slices.Repeat([]int64{100}, 5), []int64{100, 100, 100, 100, 100, 400, 1000}
	for name, test := range map[string]struct {
		mebibytes                    []int64
		recentIndexes                []int
		hadOverwrites                bool
		unusableCount, expectedCount int
	}{
		"small range":             {mebibytes: slices.Repeat([]int64{12}, 5), expectedCount: 5},
		"above one object":        {mebibytes: slices.Repeat([]int64{13}, 5)},
		"whole range":             {mebibytes: equalRuns},
		"overwritten range":       {mebibytes: equalRuns, hadOverwrites: true, expectedCount: 5},
		"over the run limit":      {mebibytes: slices.Repeat([]int64{100}, 14), expectedCount: 5},
		"within the budget":       {mebibytes: belowLargerRuns, expectedCount: 5},
		"budget spent":            {mebibytes: belowLargerRuns, recentIndexes: []int{5}},
		"collection paused":       {mebibytes: belowLargerRuns, recentIndexes: []int{5, 6}, expectedCount: 5},
		"spent, over the limit":   {mebibytes: append(slices.Repeat([]int64{100}, 13), 900), recentIndexes: []int{13}, expectedCount: 8},
		"damaged, over the limit": {mebibytes: append([]int64{900, 900}, slices.Repeat([]int64{1}, 12)...), unusableCount: 12, expectedCount: 2},
	} {
		state := newState(newManifest(test.mebibytes...))
		for reference := range state.Manifest.ListReferences() {
			reference.Bytes, reference.HadOverwrites = reference.Bytes*mebibyte, test.hadOverwrites
		}
		for _, index := range test.recentIndexes {
			state.Manifest.Runs[index][0].Table.Object.GCEpoch = state.GCEpoch - 1
		}
		if plan := planCompaction(state, len(test.mebibytes)-test.unusableCount, defaultOptions); len(plan.inputs.Runs) != test.expectedCount {
			t.Errorf("%s: the plan has %d runs, expected %d", name, len(plan.inputs.Runs), test.expectedCount)
		}
	}
}

func TestVersion1TablesAreUpgradedWithinTheRewriteBudget(t *testing.T) {
	state := newState(newManifest(100*mebibyte, 200*mebibyte, 300*mebibyte))
	upgraded := &state.Manifest.Runs[0][0].Table
	upgraded.Info.RootSize = 1
	if plan := planUpgrade(state, defaultOptions); plan.inputs.GetBytes() != 200*mebibyte {
		t.Errorf("the plan is %+v, expected the second run", plan)
	}
	upgraded.Object.GCEpoch = state.GCEpoch
	if plan := planUpgrade(state, defaultOptions); !plan.isEmpty() {
		t.Errorf("the plan is %+v, expected none until the replaced table is collected", plan)
	}
}

func TestManyTombstonesCauseAFullCompaction(t *testing.T) {
	m := newManifest(60, 100)
	m.Runs[0][0].Table.TombstoneCount = 60
	if plan := planCompaction(newState(m), 2, defaultOptions); len(plan.inputs.Runs) != 2 {
		t.Fatalf("the plan is %+v, expected both runs", plan)
	}
}

func TestOnlyARunOfManySmallTablesIsRewrittenAlone(t *testing.T) {
	for size, expected := range map[int64]int{mebibyte: 1, 10 * mebibyte: 0} {
		m := newManifest(1, 100)
		m.Runs = append(m.Runs, nil)
		for key := '0'; key < 'z'; key++ {
			m.Runs[2] = append(m.Runs[2], newReference(byte(key), 0, size, keyspace.Key(key), keyspace.Key(key+1)))
		}
		if plan := planCompaction(newState(m), 3, defaultOptions); len(plan.inputs.Runs) != expected || plan.depth != 0 {
			t.Errorf("with tables of %d bytes the plan has %d runs at depth %d, expected %d at depth 0", size, len(plan.inputs.Runs), plan.depth, expected)
		}
	}
}

func TestLargeTablesThatNothingOverlapsAreNotRewritten(t *testing.T) {
	runs := []manifest.Run{
		{newReference(1, 0, 10, "m", "n")},
		{newReference(2, 0, 100, "a", "h"), newReference(3, 0, 100, "h", "p"), newReference(4, 0, 1, "p", "q"), newReference(5, 0, 100, "q", "z")},
	}
	if actual, expected := findRewriteSpan(runs, 50), (keyspace.Span{Start: "h", End: "q"}); actual != expected {
		t.Fatalf("the span is %s, expected %s", actual, expected)
	}
}

func TestStepsCoverThePlanAndAreBounded(t *testing.T) {
	m := manifest.Manifest{Runs: []manifest.Run{{newReference(0, 0, 10, "a", "z")}, nil}}
	for key := 'a'; key < 'z'; key++ {
		m.Runs[1] = append(m.Runs[1], newReference(byte(key), 0, 100, keyspace.Key(key), keyspace.Key(key+1)))
	}
	next, stepCount := keyspace.MinKey, 0
	for rest := planFullCompaction(m, keyspace.UserSpan); !rest.isEmpty(); stepCount++ {
		var step compactionPlan
		if step, rest = rest.takeStep(400); step.span.Start != next || step.inputs.GetBytes() > 510 {
			t.Fatalf("the step after key %q has span %s and %d bytes", next, step.span, step.inputs.GetBytes())
		}
		next = step.span.End
	}
	if next != "" || stepCount < 6 {
		t.Fatalf("%d steps ended at key %q", stepCount, next)
	}
}

func TestNeighbouringTablesShareAnExtent(t *testing.T) {
	const size = 100 << 10
	shared := newReference(1, size, size, "b", "c")
	extents := planExtents([]manifest.Reference{
		newReference(1, 5*size, size, "d", "e"), shared, newReference(2, 0, size, "a", "b"), shared, newReference(1, 0, size, "a", "b"),
		newReference(1, 20*mebibyte, size, "x", "y"), newReference(3, 0, 30*mebibyte, "a", "z"),
	}, defaultOptions.ObjectSize)
	var actual [][3]int64
	for _, e := range extents {
		actual = append(actual, [3]int64{e.start, e.end, int64(len(e.tables))})
	}
	if expected := [][3]int64{{0, 6 * size, 3}, {20 * mebibyte, 20*mebibyte + size, 1}, {0, size, 1}}; !slices.Equal(actual, expected) {
		t.Fatalf("extents (start, end, table count) are %v, expected %v", actual, expected)
	}
}

func TestExtentsStayWithinTheirBudget(t *testing.T) {
	var references []manifest.Reference
	for i := range int64(1000) {
		references = append(references, newReference(byte(i/30), i%30*2*mebibyte, mebibyte, "a", "b"))
	}
	var total int64
	for _, e := range planExtents(references, defaultOptions.ObjectSize) {
		total += e.end - e.start
	}
	if total < defaultOptions.ObjectSize || total > 2*defaultOptions.ObjectSize {
		t.Fatalf("the extents hold %d bytes", total)
	}
}

func TestRunLimitJoinsAClosedRetentionWindowFirst(t *testing.T) {
	const openCount, closedCount = 10, 3
	sizes := append(slices.Repeat([]int64{mebibyte}, openCount), 2*mebibyte, 20*mebibyte, 200*mebibyte, 900*mebibyte)
	state := newState(newManifest(sizes...))
	for index, second := range append(slices.Repeat([]int64{250}, openCount), 170, 160, 150, 50) {
		state.Manifest.Runs[index][0].WriteTimes = manifest.NewWriteTimes(time.Unix(second, 0))
	}
	for duration, expectedCount := range map[expiry.Duration]int{
		expiry.WindowCount * expiry.Duration(100*time.Second): closedCount, expiry.Forever: openCount,
	} {
		options := defaultOptions.applyRetention(state, expiry.Segments{{Duration: duration}})
		if plan := planCompaction(state, len(sizes), options); len(plan.inputs.Runs) != expectedCount {
			t.Errorf("with a retention of %s the plan has %d runs, expected %d", duration, len(plan.inputs.Runs), expectedCount)
		}
	}
}

func TestOutputInheritsOnlyTheEpochsOfWritesThatCanHideAValue(t *testing.T) {
	newRun := func(epoch keyspace.GCEpoch, start, end keyspace.Key) manifest.Run {
		reference := newReference(1, 0, mebibyte, start, end)
		reference.Table.Object.GCEpoch = epoch
		return manifest.Run{reference}
	}
	inputs, older := []manifest.Run{newRun(9, "a", "z"), newRun(5, "f", "z")}, []manifest.Run{newRun(1, "a", "m")}
	for span, expected := range map[keyspace.Span]keyspace.GCEpoch{
		{Start: "a", End: "f"}: 9, {Start: "a", End: "g"}: 5, {Start: "l", End: "z"}: 5, {Start: "m", End: "z"}: 0,
	} {
		if epoch := findOldestEpoch(inputs, older, span); epoch != expected {
			t.Errorf("a table in span %s has the oldest epoch %d, expected %d", span, epoch, expected)
		}
	}
}
