package main

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// feedSource describes writeCount atomic writes of three keys of one group. The value of each key is the index of its write.
type feedSource struct {
	writeCount int
	// The writes cycle through keySetCount sets of keys. Each gapInterval-th write is preceded by a gap in the sequences.
	keySetCount, gapInterval int
}

// collectWrites returns the atomic writes that `batch write --atomic` makes of the source's changes.
func (source feedSource) collectWrites(t *testing.T) []*atomicWrite {
	run := &batchRun{parseLine: parseWriteLine, isAtomic: true}
	run.atomic = &atomicBatch{run: run, hasRules: true, rules: keygroup.Rules{{Prefix: "m/", ComponentCount: 2}}, nextRoundByKey: map[string]int{}}
	// A float64 cannot tell these sequences apart.
	const firstSequence = 1 << 60
	for index := range 3 * source.writeCount {
		writeIndex := index / 3
		line := fmt.Appendf(nil, `{"key":"m/1/%d-%d","value":"%d","sequence":%d}`,
			writeIndex%source.keySetCount, index%3, writeIndex, firstSequence+index+writeIndex/source.gapInterval)
		testcheck.RequireNoError(t, run.addLine(index+1, line))
	}
	testcheck.RequireNoError(t, run.atomic.closeWrite())
	return run.atomic.closed
}

func TestLongRunOfOneGroupInAFeedIsAppliedInWholeWrites(t *testing.T) {
	for _, source := range []feedSource{{500, 1, 500}, {500, 21, 500}, {500, 500, 1}, {500, 500, 21}, {500, 5, 47}} {
		values, lineCount := map[string]string{}, 0
		for _, write := range source.collectWrites(t) {
			testcheck.RequireNoError(t, write.err)
			for cursor := write.request.OpenMutations(); cursor.Next(); {
				values[string(cursor.Key)] = string(cursor.Value)
			}
			lineCount += len(write.lines)
			expected := map[string]string{}
			for index := range (lineCount + 2) / 3 * 3 {
				expected[fmt.Sprintf("m/1/%d-%d", index/3%source.keySetCount, index%3)] = fmt.Sprint(index / 3)
			}
			if !maps.Equal(values, expected) {
				t.Fatalf("%+v: the values after line %d are %v, expected %v", source, lineCount, values, expected)
			}
		}
		if lineCount != 3*source.writeCount {
			t.Errorf("%+v: %d lines were applied, expected %d", source, lineCount, 3*source.writeCount)
		}
	}
}

func TestKnownIssueGaplessFeedExceedsAtomicWrite(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "the changes of a feed are refused", func(hasTooManyKeys bool) bool {
		source := feedSource{writeCount: 100, keySetCount: kv.MaxAtomicCount / 3, gapInterval: 100}
		if hasTooManyKeys {
			source.keySetCount++
		}
		return slices.ContainsFunc(source.collectWrites(t), func(write *atomicWrite) bool { return write.err != nil })
	})
}
