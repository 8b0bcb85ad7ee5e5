package tiering_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

type importFixture struct {
	*nodetest.Cluster
	t       *testing.T
	keys    []string
	rows    map[string]string
	options importapi.Options
}

func runImportTest(t *testing.T, test func(*importFixture)) {
	nodetest.Run(t, nodetest.Options{Tuning: smallObjects}, func(c *nodetest.Cluster) { test(newImportFixture(t, c)) })
}

func newImportFixture(t *testing.T, c *nodetest.Cluster) *importFixture {
	f := &importFixture{Cluster: c, t: t, keys: listKeys(0, 2000), rows: map[string]string{}}
	getValue := newValueSource(c.Random())
	for _, key := range f.keys {
		f.rows[key] = "imported " + getValue(key)
	}
	return f
}

func (f *importFixture) getClient() importapi.Client {
	return importapi.Client{Router: f.Router, Deadline: f.GetDeadline()}
}

func (f *importFixture) beginImport() {
	f.RequireNoError(f.getClient().BeginImport(f.options))
}

func (f *importFixture) runImport() error {
	return f.runWithClient(f.getClient())
}

func (f *importFixture) getSpan(first, end int) keyspace.Span {
	return keyspace.Span{Start: keyspace.Key(f.keys[first]), End: keyspace.Key(f.keys[end])}
}

// requireImported checks the contents in both tiers, and after compaction and collection.
func (f *importFixture) requireImported(skippedKeys ...string) {
	f.t.Helper()
	f.ExpectImported(f.rows, skippedKeys...)
	f.RequireContents()
	f.RequireIntact()
	f.EvictAll()
	f.CompactSpan(keyspace.UserSpan)
	f.CollectGarbage()
	f.RequireContents()
	if status, err := f.getClient().GetStatus(""); err != nil || len(status.Holds) > 0 {
		f.t.Errorf("the holds are %v (error %v), expected none", status.Holds, err)
	}
}

func (f *importFixture) requireRefusal(text string) {
	f.t.Helper()
	if err := f.runImport(); kv.GetStatus(err) != kv.StatusInvalid || !strings.Contains(err.Error(), text) {
		f.t.Fatalf("the error is %v, expected a refusal with %q", err, text)
	}
	f.RequireContents()
}

func TestImportUploadsEachRowOnceAndOverwritesNone(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.PutValue("cold", f.keys[10], f.keys[1500])
		f.SplitAt(keyspace.Key(f.keys[700]), keyspace.Key(f.keys[1250]))
		f.EvictAll()
		f.PutValue("hot", f.keys[20])
		f.TierAll()
		uploadedBytes := f.SumMetric("tierkv_upload_bytes_total")
		f.RequireNoError(f.runImport())
		if f.SumMetric("tierkv_upload_bytes_total") != uploadedBytes || f.SumMetric("tierkv_import_bytes_total") > 1.1*float64(f.GetManifest().GetBytes()) {
			t.Errorf("the import stored %v bytes for a manifest of %d", f.SumMetric("tierkv_import_bytes_total"), f.GetManifest().GetBytes())
		}
		f.requireImported()
	})
}

func TestImportHonoursDeletionsSinceItBegan(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.SplitAt(keyspace.Key(f.keys[1000]))
		f.beginImport()
		f.DeleteKeys(f.keys[:50]...)
		f.DeleteRange(f.getSpan(990, 1010))
		f.EvictAll()
		f.MergeAt(keyspace.Key(f.keys[1000]))
		f.CompactSpan(keyspace.UserSpan)
		f.CollectGarbage()
		f.SplitAt(keyspace.Key(f.keys[25]))
		// The Redis protocol sends this request.
		request := kv.Request{Kind: kv.KindDelete, Key: []byte(f.keys[50]), Condition: kv.ConditionPresent, IsCountedDelete: true}
		if response := f.Router.Execute(request, f.GetDeadline()); response.Status != kv.StatusConditionFailed {
			t.Errorf("the deletion of an absent key has the status %v", response.Status)
		}
		f.Sleep(time.Minute)
		if count := f.SumMetric("tierkv_tiering_edits_total", "compaction", "committed"); count > 4 {
			t.Errorf("%v compactions rewrote the tombstones that the import keeps", count)
		}
		f.RequireNoError(f.runImport())
		f.requireImported(append(f.keys[:51:51], f.keys[990:1010]...)...)
	})
}

func TestImportIsRefusedAfterForgottenDeletion(t *testing.T) {
	for name, deleteKey := range map[string]func(*importFixture){
		"upload": func(f *importFixture) { f.DeleteKeys(f.keys[5]); f.TierAll() },
		"compaction": func(f *importFixture) {
			f.EvictAll()
			f.DeleteKeys(f.keys[5])
			f.TierAll()
			f.CompactSpan(keyspace.UserSpan)
		},
		"range deletion": func(f *importFixture) { f.DeleteRange(f.getSpan(5, 6)) },
		"expiry": func(f *importFixture) {
			f.SetRetention(keyspace.Key(f.keys[5]), time.Minute)
			f.TierAll()
			f.WaitUntil("the key has expired", func() bool { return f.GetKey(f.keys[5]).Status == kv.StatusNotFound })
			f.ExpectAbsent(f.keys[5])
			f.SetRetention(keyspace.Key(f.keys[5]), 1000*time.Hour)
			f.options.WriteTime = f.Now()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runImportTest(t, func(f *importFixture) {
				f.PutValue("old", f.keys[5])
				deleteKey(f)
				f.SplitAt(keyspace.Key(f.keys[1]))
				f.MergeAt(keyspace.Key(f.keys[1]))
				f.requireRefusal("may have been deleted")
				_, err := f.getClient().PrepareRun(importapi.Options{Prefix: "~other"})
				f.RequireNoError(err)
				f.options.AllowsDeletedKeys = true
				f.RequireNoError(f.runImport())
				f.requireImported()
			})
		})
	}
}

func TestJobInProgressCannotRevealImportedKey(t *testing.T) {
	for name, runJob := range map[string]func(*importFixture){
		"upload":     func(f *importFixture) { f.TierAll() },
		"compaction": func(f *importFixture) { f.CompactSpan(keyspace.UserSpan) },
	} {
		t.Run(name, func(t *testing.T) {
			runImportTest(t, func(f *importFixture) {
				f.PutValue("old", f.keys[:10]...)
				if name == "compaction" {
					f.EvictAll()
					f.DeleteKeys(f.keys[5])
					f.EvictAll()
				} else {
					f.DeleteKeys(f.keys[5])
				}
				f.Bucket.SetFaults(objstore.Faults{LatencyP50: 2 * time.Second})
				finished, requestCount := sched.NewFuture[kv.Empty](f), f.Bucket.GetStats().Put
				f.Go(func() { runJob(f); finished.Resolve(kv.Empty{}, nil) })
				f.WaitUntil("the job stores its output", func() bool { return f.Bucket.GetStats().Put > requestCount })
				f.Bucket.SetFaults(objstore.Faults{})
				f.RequireNoError(f.runImport())
				_, _ = finished.Wait(f.GetDeadline())
				if f.SumMetric("tierkv_tiering_edits_total", name, "refused") == 0 {
					t.Error("the job in progress was not refused")
				}
				f.requireImported(f.keys[5])
			})
		})
	}
}

func TestRangeDeletionDuringLoadHidesRows(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.beginImport()
		f.Bucket.SetFaults(objstore.Faults{LatencyP50: 2 * time.Second})
		finished := sched.NewFuture[kv.Empty](f)
		f.Go(func() { finished.Resolve(kv.Empty{}, f.runImport()) })
		f.Sleep(time.Second)
		f.DeleteRange(f.getSpan(10, 20))
		f.Bucket.SetFaults(objstore.Faults{})
		_, err := finished.Wait(f.GetDeadline())
		f.RequireNoError(err)
		if m := f.GetManifest(); !m.HasDeletedKeys(&m.Runs[0][0]) {
			t.Errorf("the first table does not precede the range deletion: %+v", m)
		}
		f.requireImported(f.keys[10:20]...)
	})
}

func TestExportedRangeHasNoRowsThatLaterWritesHide(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.beginImport()
		f.Bucket.SetFaults(objstore.Faults{LatencyP50: 2 * time.Second})
		imported, exported := sched.NewFuture[kv.Empty](f), sched.NewFuture[kv.Empty](f)
		f.Go(func() { imported.Resolve(kv.Empty{}, f.runImport()) })
		f.Sleep(time.Second)
		f.PutValue("before the seal", f.keys[1])
		f.Bucket.SetFaults(objstore.Faults{LatencyP50: 5 * time.Second})
		runCount, options := 0, rangewalk.Options{Span: keyspace.UserSpan, Deadline: f.GetDeadline()}
		f.Go(func() {
			exported.Resolve(kv.Empty{}, tiering.ExportRanges(f.Router, options, func(r tiering.ExportedRange) { runCount = len(r.Manifest.Runs) }))
		})
		f.Sleep(100 * time.Millisecond)
		f.PutValue("after the seal", f.keys[2])
		f.Bucket.SetFaults(objstore.Faults{})
		for _, future := range []*sched.Future[kv.Empty]{exported, imported} {
			_, err := future.Wait(f.GetDeadline())
			f.RequireNoError(err)
		}
		if runCount != 1 {
			t.Errorf("the exported manifest has %d runs, expected only that of the upload", runCount)
		}
		f.requireImported()
	})
}

func TestImportResumesAfterEachCall(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for allowedCount, isFinished := 0, false; !isFinished; allowedCount++ {
		runImportTest(t, func(f *importFixture) {
			f.SplitAt(keyspace.Key(f.keys[1000]))
			callCount, isEnding := 0, false
			client := f.getClient()
			client.Router = f.NewFilteredRouter(func(request *kv.Request) error {
				if strings.HasPrefix(request.Method, "import.") {
					if callCount++; callCount > allowedCount {
						return kv.NewError(kv.StatusFailed, "the command was killed")
					}
					isEnding = isEnding || request.Method == importapi.EndRange.Name
				}
				return nil
			})
			if isFinished = client.RunImport(f.options, importapi.NewMemoryInput(1, f.rows, 100)) == nil; !isFinished {
				for _, member := range f.Nodes {
					f.KillNode(member)
					f.StartNode(member)
				}
				f.CollectGarbage()
				f.RequireNoError(f.runImport())
			}
			if entryCount, _ := countEntries(f.Cluster); !isEnding && int(entryCount) != len(f.keys) {
				t.Errorf("after a kill at call %d, the tables have %d entries, expected %d", allowedCount, entryCount, len(f.keys))
			}
			f.requireImported()
		})
	}
}

func TestOpenImportSuspendsRetention(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runImportTest(t, func(f *importFixture) {
		f.SetRetention("", 10*time.Minute)
		f.requireRefusal("needs a write time")
		f.PutValue("live", f.keys[5])
		f.beginImport()
		f.TierAll()
		f.Sleep(20 * time.Minute)
		f.options.WriteTime = f.Now().Add(-5 * time.Minute)
		f.RequireNoError(f.runImport())
		f.ExpectImported(f.rows)
		f.RequireContents()
		f.Sleep(8 * time.Minute)
		f.ExpectAbsent(f.keys...)
		f.RequireContents()
	})
}

func TestStatusReportsOpenImport(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		requireSeverity := func(step string, expected admin.Severity) {
			var actual admin.Severity
			for _, problem := range f.GetStatus().ListProblems() {
				if problem.Code == "import_open" {
					actual = problem.Severity
				}
			}
			if actual != expected {
				t.Errorf("%s, import_open has the severity %q, expected %q", step, actual, expected)
			}
		}
		requireSeverity("before the import", "")
		f.beginImport()
		requireSeverity("without a retention rule", admin.SeverityNotice)
		f.SetRetention("", time.Hour)
		requireSeverity("with a retention rule", admin.SeverityWarning)
		f.options.WriteTime = f.Now()
		f.RequireNoError(f.runImport())
		requireSeverity("after the import", "")
	})
}

func TestSnapshotAndConditionalWriteSeeImportAtOneInstant(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.PutValue("live", f.keys[5])
		f.beginImport()
		before := f.CreateSnapshot("before")
		f.RequireNoError(f.runImport())
		request := kv.Request{Kind: kv.KindPut, Key: []byte(f.keys[6]), Value: []byte("late"), Condition: kv.ConditionAbsent}
		if response := f.Router.Execute(request, f.GetDeadline()); response.Status != kv.StatusConditionFailed {
			t.Errorf("a put if absent of an imported key has the status %v", response.Status)
		}
		f.ExpectImported(f.rows)
		after := f.CreateSnapshot("after")
		f.requireImported()
		f.RequireSnapshot("before", before)
		f.RequireSnapshot("after", after)
	})
}

func TestOverlappingImportIsRefusedUntilAbort(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		other := importapi.Options{Prefix: keyspace.Key(f.keys[5])}
		f.RequireNoError(f.getClient().BeginImport(other))
		f.requireRefusal("overlaps")
		if wasOpen, err := f.getClient().AbortImport(other.Prefix); !wasOpen || err != nil {
			t.Fatalf("the abort gives %t and the error %v", wasOpen, err)
		}
		f.RequireNoError(f.runImport())
		f.requireImported()
	})
}
