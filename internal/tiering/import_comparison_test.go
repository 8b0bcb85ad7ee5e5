package tiering_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

func (f *importFixture) selectRows(indexes ...int) map[string]string {
	rows := map[string]string{}
	for _, index := range indexes {
		rows[f.keys[index]] = f.rows[f.keys[index]]
	}
	return rows
}

// requireComparison checks a dry run of rows, and then the run.
func (f *importFixture) requireComparison(inputID uint64, rows map[string]string, expected importapi.HiddenRows) {
	f.t.Helper()
	for _, run := range []func(importapi.Options, importapi.Input) error{f.getClient().CompareInput, f.getClient().RunImport} {
		options := f.options
		options.Comparison = &importapi.Comparison{}
		f.RequireNoError(run(options, importapi.NewMemoryInput(inputID, rows, 100)))
		if !options.Comparison.IsComplete || options.Comparison.HiddenRows != expected {
			f.t.Fatalf("the comparison is %+v, expected %+v", options.Comparison, expected)
		}
	}
}

func TestImportCountsHiddenRowsInEveryTier(t *testing.T) {
	// Few rows among many cold entries are searched for, and otherwise the entries are read.
	for _, fillerCount := range []int{0, 20000} {
		runImportTest(t, func(f *importFixture) {
			f.SplitAt(keyspace.Key(f.keys[25]))
			var fillers []string
			for _, key := range listKeys(0, fillerCount) {
				fillers = append(fillers, f.keys[12]+"/"+key)
			}
			f.PutValue("filler", fillers...)
			// The tombstone of key 8 precedes a range deletion, and so hides nothing. That deletion precedes the import.
			f.PutValue("cold", f.keys[8], f.keys[10], f.keys[11], f.keys[16])
			f.EvictAll()
			f.DeleteKeys(f.keys[8])
			f.DeleteRange(f.getSpan(8, 9))
			f.options.AllowsDeletedKeys = true
			f.beginImport()
			f.PutValue(f.rows[f.keys[13]], f.keys[13])
			f.DeleteKeys(f.keys[11], f.keys[14])
			f.EvictAll()
			f.PutValue("hot", f.keys[20])
			f.DeleteKeys(f.keys[21])
			f.TierAll()
			f.DeleteRange(f.getSpan(15, 18))
			f.DeleteRange(f.getSpan(24, 27))
			f.PutValue("memtable", f.keys[17], f.keys[30])
			f.rows = f.selectRows(8, 9, 10, 11, 13, 14, 15, 16, 17, 20, 21, 24, 26, 30, 31)
			expected := importapi.HiddenRows{EqualCount: 1, DifferentCount: 4, DeletedCount: 7, FirstDifferentKey: keyspace.Key(f.keys[10])}
			f.requireComparison(2, f.rows, expected)
			f.requireImported(f.keys[11], f.keys[14], f.keys[15], f.keys[16], f.keys[21], f.keys[24], f.keys[26])
		})
	}
}

func TestResumedImportCountsLoadedRowsAsExisting(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.SplitAt(keyspace.Key(f.keys[750]))
		f.options.KeepsOpen = true
		f.requireComparison(2, f.rows, importapi.HiddenRows{})
		f.MergeAt(keyspace.Key(f.keys[750]))
		f.SplitAt(keyspace.Key(f.keys[1234]))
		importedBytes := f.SumMetric("tierkv_import_bytes_total")
		f.options.KeepsOpen = false
		f.requireComparison(2, f.rows, importapi.HiddenRows{EqualCount: int64(len(f.rows))})
		if f.SumMetric("tierkv_import_bytes_total") != importedBytes {
			t.Error("the repeat has loaded rows again")
		}
		f.requireImported()
	})
}

func TestComparisonContinuesAfterItsTimeLimit(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.PutValue("cold", f.keys[1:]...)
		f.EvictAll()
		f.Bucket.SetFaults(objstore.Faults{LatencyP50: 3 * time.Second, LatencyP99: 3 * time.Second})
		f.options.Comparison = &importapi.Comparison{}
		f.RequireNoError(importapi.Client{Router: f.Router}.CompareInput(f.options, importapi.NewMemoryInput(2, f.rows, 100)))
		if hidden := f.options.Comparison.HiddenRows; hidden.DifferentCount != int64(len(f.keys)-1) {
			t.Errorf("the hidden rows are %+v, expected all but one of %d", hidden, len(f.keys))
		}
		f.Bucket.SetFaults(objstore.Faults{})
	})
}

func TestImportIsNotComparedBeforeFinalization(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Tuning: smallObjects, ClusterVersion: version.Cluster5}, func(c *nodetest.Cluster) {
		f := newImportFixture(t, c)
		f.options.Comparison = &importapi.Comparison{}
		f.RequireNoError(f.runImport())
		if f.options.Comparison.IsComplete {
			t.Error("the rows were compared, which a node of release 0.5 cannot do")
		}
		f.requireImported()
	})
}

func TestOpenImportHonoursDeletionsOverSeveralRuns(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		first, second := f.selectRows(1, 3, 5), f.selectRows(2, 4, 6)
		f.options.KeepsOpen = true
		f.requireComparison(2, first, importapi.HiddenRows{})
		f.ExpectImported(first)
		f.DeleteKeys(f.keys[1], f.keys[2])
		f.DeleteRange(f.getSpan(3, 5))
		f.EvictAll()
		f.CompactSpan(keyspace.UserSpan)
		second[f.keys[1]], second[f.keys[5]] = "corrected", "corrected"
		f.requireComparison(4, second, importapi.HiddenRows{DifferentCount: 1, DeletedCount: 3, FirstDifferentKey: keyspace.Key(f.keys[5])})
		for _, expectsOpen := range []bool{true, false} {
			if wasOpen, err := f.getClient().FinishImport(""); wasOpen != expectsOpen || err != nil {
				t.Fatalf("finish gives %v and the error %v, expected %v", wasOpen, err, expectsOpen)
			}
		}
		f.rows = maps.Clone(second)
		f.requireImported(f.keys[1:5]...)
		// A script that is started again must not revive the keys that were erased during its first start.
		f.options.AllowsDeletedKeys = true
		err := f.getClient().RunImport(f.options, importapi.NewMemoryInput(2, first, 100))
		if err == nil || !strings.Contains(err.Error(), "has finished") {
			t.Errorf("the repeat of the first run gives the error %v", err)
		}
		f.RequireContents()
	})
}

func TestFinishRefusesAnUnfinishedRun(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.options.KeepsOpen = true
		f.interruptCommand(importapi.LoadRows.Name, 0, f.runWithClient)
		if _, err := f.getClient().FinishImport(""); kv.GetStatus(err) != kv.StatusInvalid {
			t.Fatalf("finish gives the error %v, expected a refusal", err)
		}
		f.RequireNoError(f.runImport())
		_, err := f.getClient().FinishImport("")
		f.RequireNoError(err)
		f.requireImported()
	})
}
