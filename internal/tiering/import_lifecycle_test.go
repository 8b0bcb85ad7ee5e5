package tiering_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func cloneMethodCall(request *kv.Request) kv.Request {
	return kv.Request{Kind: request.Kind, Method: request.Method, Key: slices.Clone(request.Key), Value: slices.Clone(request.Value)}
}

// interruptCommand runs command until its call of method with the given index, which fails like all later ones.
// The result delivers that call, as the network would after a delay.
func (f *importFixture) interruptCommand(method string, callIndex int, command func(importapi.Client) error) (deliverCall func()) {
	f.t.Helper()
	var delayed *kv.Request
	client := f.getClient()
	client.Router = f.NewFilteredRouter(func(request *kv.Request) error {
		if request.Method == method && delayed == nil {
			if callIndex--; callIndex < 0 {
				delayed = new(cloneMethodCall(request))
			}
		}
		if delayed != nil {
			return kv.NewError(kv.StatusDenied, "the command was killed")
		}
		return nil
	})
	if err := command(client); err == nil || delayed == nil {
		f.t.Fatalf("the command has ended with the error %v before its call of %s", err, method)
	}
	return func() { f.Router.Execute(*delayed, f.GetDeadline()) }
}

func (f *importFixture) runWithClient(client importapi.Client) error {
	return client.RunImport(f.options, importapi.NewMemoryInput(1, f.rows, 100))
}

func (f *importFixture) abortWithClient(client importapi.Client) error {
	_, err := client.AbortImport(f.options.Prefix)
	return err
}

func (f *importFixture) requireStates(expected ...string) {
	f.t.Helper()
	status, err := f.getClient().GetStatus("")
	f.RequireNoError(err)
	var actual []string
	for _, summary := range status.ListSummaries() {
		actual = append(actual, summary.State)
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("the imports have the states %q, expected %q", actual, expected)
	}
}

// beginAndErase opens an import of two ranges with the option that revives keys, and returns the keys that it then erases.
func (f *importFixture) beginAndErase() []string {
	f.SplitAt(keyspace.Key(f.keys[1000]))
	f.options.AllowsDeletedKeys = true
	f.beginImport()
	f.DeleteRange(f.getSpan(990, 1010))
	return f.keys[990:1010]
}

func TestRefusedDeleteHidesNoImportedRow(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.beginImport()
		request := kv.Request{Kind: kv.KindDelete, Key: []byte(f.keys[50]), Condition: kv.ConditionPresent}
		if response := f.Router.Execute(request, f.GetDeadline()); response.Status != kv.StatusConditionFailed {
			t.Errorf("the deletion of an absent key has the status %v", response.Status)
		}
		f.RequireNoError(f.runImport())
		f.requireImported()
	})
}

func TestRepeatOfInterruptedLastStepRevivesNoKey(t *testing.T) {
	for callIndex := range 2 {
		runImportTest(t, func(f *importFixture) {
			erased := f.beginAndErase()
			f.interruptCommand(importapi.EndRange.Name, callIndex, f.runWithClient)
			f.requireStates("ending")
			f.RequireNoError(f.runImport())
			f.requireImported(erased...)
		})
	}
}

func TestRepeatOfFinishedImportNeedsNewBegin(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		erased := f.beginAndErase()
		f.RequireNoError(f.runImport())
		f.ExpectImported(f.rows, erased...)
		f.requireRefusal("has finished")
		f.beginImport()
		f.RequireNoError(f.runImport())
		f.requireImported()
	})
}

func TestSecondRunIsRefusedWithSafeAdvice(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.beginAndErase()
		// This run reads its files while another one ends the import.
		prepared, err := f.getClient().PrepareRun(f.options)
		f.RequireNoError(err)
		f.RequireNoError(f.getClient().RunImport(f.options, importapi.NewMemoryInput(3, nil, 1)))
		f.options = prepared
		f.requireRefusal("add --keep-open to each `import run` but the last")
	})
}

// prepareAfterErasure starts a run that may revive the keys of an earlier erasure.
func (f *importFixture) prepareAfterErasure() importapi.Options {
	f.DeleteRange(f.getSpan(10, 20))
	f.options.AllowsDeletedKeys = true
	prepared, err := f.getClient().PrepareRun(f.options)
	f.RequireNoError(err)
	return prepared
}

func TestErasureWhileRunReadsItsInputIsKept(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runImportTest(t, func(f *importFixture) {
			prepared := f.prepareAfterErasure()
			f.DeleteRange(f.getSpan(990, 1010))
			f.DeleteKeys(f.keys[1010])
			f.EvictAll()
			f.CompactSpan(keyspace.UserSpan)
			if !isRestarted {
				f.options = prepared
			}
			f.RequireNoError(f.runImport())
			f.requireImported(f.keys[990:1011]...)
		})
	}
}

func TestProvisionalImportKeepsChecksOfNewImport(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.RequireNoError(f.runImport())
		f.ExpectImported(f.rows)
		f.options = f.prepareAfterErasure()
		f.requireRefusal("has finished")
		f.requireStates()

		// This run is killed while it reads its input.
		f.options = importapi.Options{}
		f.prepareAfterErasure()
		f.requireRefusal("has finished")
		f.options.AllowsDeletedKeys = false
		f.requireRefusal("may have been deleted")
		f.options.AllowsDeletedKeys = true
		f.beginImport()
		f.RequireNoError(f.runImport())
		f.requireImported()
	})
}

func TestRunThatIsKilledWhileItBeginsAdmitsNoRunWithoutOption(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.DeleteRange(f.getSpan(10, 20))
		f.interruptCommand(importapi.ChangeRecord.Name, 1, func(client importapi.Client) error {
			_, err := client.PrepareRun(importapi.Options{AllowsDeletedKeys: true})
			return err
		})
		f.requireStates("beginning")
		f.requireRefusal("may have been deleted")
		f.options = f.prepareAfterErasure()
		if !f.options.ContinuesImport() {
			t.Error("ContinuesImport is false after a run has found an import, expected true")
		}
		f.RequireNoError(f.runImport())
		f.requireImported(f.keys[10:20]...)
	})
}

func TestKnownIssueCanceledImportHidesHotCopies(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "a hot key needs the bucket after a canceled run", func(hasRun bool) (hasFailed bool) {
		runImportTest(t, func(f *importFixture) {
			f.DeleteRange(f.getSpan(10, 20))
			f.PutValue("value", f.keys[15])
			if f.TierAll(); hasRun {
				prepared, err := f.getClient().PrepareRun(importapi.Options{AllowsDeletedKeys: true})
				f.RequireNoError(err)
				f.RequireNoError(f.getClient().CancelRun(prepared))
			}
			f.Bucket.SetFaults(objstore.Faults{IsDown: true})
			hasFailed = f.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(f.keys[15])}, f.Now().Add(5*time.Second)).Status != kv.StatusOK
		})
		return hasFailed
	})
}

func TestCanceledRunAbortsOnlyItsOwnImport(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.RequireNoError(f.getClient().CancelRun(f.prepareAfterErasure()))
		f.requireStates()
		prepared := f.prepareAfterErasure()
		f.beginImport()
		f.RequireNoError(f.getClient().CancelRun(prepared))
		f.RequireNoError(f.getClient().CancelRun(f.prepareAfterErasure()))
		f.requireStates("open")
	})
}

func TestDelayedAbortEndsNoLaterImport(t *testing.T) {
	for _, method := range []string{importapi.ChangeRecord.Name, importapi.EndRange.Name} {
		runImportTest(t, func(f *importFixture) {
			f.beginImport()
			deliverCall := f.interruptCommand(method, 0, f.abortWithClient)
			erased := f.beginAndErase()
			deliverCall()
			f.requireStates("open")
			f.RequireNoError(f.runImport())
			f.requireImported(erased...)
		})
	}
}

func TestDelayedBeginOpensNoImportAfterAbort(t *testing.T) {
	for _, method := range []string{importapi.ChangeRecord.Name, importapi.BeginRange.Name} {
		runImportTest(t, func(f *importFixture) {
			deliverCall := f.interruptCommand(method, 0, func(client importapi.Client) error { return client.BeginImport(f.options) })
			f.RequireNoError(f.abortWithClient(f.getClient()))
			// A range remembers only the last import that it has ended.
			f.options.Prefix = "other/"
			f.beginImport()
			f.RequireNoError(f.abortWithClient(f.getClient()))
			deliverCall()
			f.requireStates()
		})
	}
}

func TestCanceledAbortEndsNoImport(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.beginImport()
		client, errCanceled := f.getClient(), errors.New("canceled")
		client.CheckCanceled = func() error { return errCanceled }
		if err := f.abortWithClient(client); !errors.Is(err, errCanceled) {
			t.Errorf("the abort has the error %v", err)
		}
		f.requireStates("open")
	})
}

func TestRunWithOtherRowsEndsNoUnfinishedRun(t *testing.T) {
	otherRows := map[string]string{"other": "1"}
	for _, isReplaced := range []bool{false, true} {
		runImportTest(t, func(f *importFixture) {
			erased := f.beginAndErase()
			f.interruptCommand(importapi.LoadRows.Name, 0, f.runWithClient)
			f.beginImport()
			otherOptions := importapi.Options{ReplacesUnfinishedRun: isReplaced}
			if err := f.getClient().RunImport(otherOptions, importapi.NewMemoryInput(3, otherRows, 1)); isReplaced {
				f.RequireNoError(err)
				f.rows = otherRows
			} else if kv.GetStatus(err) != kv.StatusInvalid || !strings.Contains(err.Error(), "a run with other rows") {
				t.Fatalf("the second run has the error %v, expected a refusal", err)
			} else {
				f.RequireNoError(f.runImport())
			}
			f.requireImported(erased...)
		})
	}
}

func TestAbortedRunSaysSo(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.options.ReportProgress = func(int64) { f.RequireNoError(f.abortWithClient(f.getClient())) }
		if err := f.runImport(); kv.GetStatus(err) != kv.StatusFailed || !strings.Contains(err.Error(), "has been aborted") {
			t.Errorf("the run has the error %v", err)
		}
	})
}

func TestImportContinuesAcrossFinalization(t *testing.T) {
	nodetest.Run(t, nodetest.Options{ClusterVersion: version.PreviousCluster}, func(c *nodetest.Cluster) {
		f := newImportFixture(t, c)
		erased := f.beginAndErase()
		f.interruptCommand(importapi.LoadRows.Name, 1, f.runWithClient)
		f.RequireNoError(upgrade.FinalizeUpgrade(c.Router, c.GetDeadline()))
		f.requireStates("open")
		f.RequireNoError(f.runImport())
		f.requireImported(erased...)
	})
}

func TestClientWithoutRecordsRevivesNoKey(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		beginRange := func(prefix keyspace.Key) kv.Status {
			request := importapi.BeginRequest{Span: importapi.GetSpan(prefix), ID: 7, Prefix: prefix, AllowsDeletedKeys: true}
			_, err := router.CallRange(f.Router, importapi.BeginRange, prefix, request, f.GetDeadline())
			return kv.GetStatus(err)
		}
		f.DeleteRange(keyspace.NewPrefixSpan("erased/"))
		f.options.Prefix = "open/"
		f.beginImport()
		for prefix, expected := range map[keyspace.Key]kv.Status{"erased/": kv.StatusInvalid, "open/": kv.StatusInvalid, "new/": kv.StatusInvalid} {
			if actual := beginRange(prefix); actual != expected {
				t.Errorf("its import of prefix %q has the status %v, expected %v", prefix, actual, expected)
			}
		}
		status, err := f.getClient().GetStatus("open/")
		f.RequireNoError(err)
		request := importapi.SpanRequest{Span: importapi.GetSpan("open/"), ID: status.Holds[0].ID}
		if _, err := router.CallRange(f.Router, importapi.EndRange, "open/", request, f.GetDeadline()); kv.GetStatus(err) != kv.StatusInvalid {
			t.Errorf("its end of an import with a record has the error %v", err)
		}
	})
}

// Each command stops at a random call, which may arrive at any later time, also twice.
func TestInterruptedCommandsReviveNoKey(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		var delayedCalls []kv.Request
		runInterrupted := func(command func(importapi.Client) error) error {
			client, remainingCount := f.getClient(), f.Random().IntN(12)
			client.Router = f.NewFilteredRouter(func(request *kv.Request) error {
				if !strings.HasPrefix(request.Method, "import.") || request.Method == importapi.DescribeRange.Name || request.Method == importapi.ListRecords.Name {
					return nil
				}
				delayedCalls = append(delayedCalls, cloneMethodCall(request))
				if remainingCount--; remainingCount < 0 {
					return kv.NewError(kv.StatusDenied, "the command was killed")
				}
				return nil
			})
			defer client.Router.Close()
			err := command(client)
			for range min(len(delayedCalls), 4) {
				f.Router.Execute(delayedCalls[max(0, len(delayedCalls)-1-f.Random().IntN(20))], f.GetDeadline())
			}
			if key := f.options.Prefix + "c"; f.Random().IntN(2) == 0 {
				f.SplitAt(key)
			} else if f.Random().IntN(2) == 0 {
				f.SplitAt(key)
				f.MergeAt(key)
			}
			return err
		}
		beginImport := func(client importapi.Client) error { return client.BeginImport(f.options) }
		for round := range 20 {
			prefix := fmt.Sprintf("m/%d/", round)
			f.options = importapi.Options{Prefix: keyspace.Key(prefix), AllowsDeletedKeys: true}
			f.rows, delayedCalls = map[string]string{prefix + "a": "1", prefix + "b": "1", prefix + "c": "1", prefix + "d": "1"}, nil
			_, _ = runInterrupted(beginImport), runInterrupted(f.abortWithClient)
			for runInterrupted(beginImport) != nil {
			}
			f.DeleteRange(keyspace.Span{Start: keyspace.Key(prefix + "b"), End: keyspace.Key(prefix + "d")})
			for err := runInterrupted(f.runWithClient); err != nil && !strings.Contains(err.Error(), "has finished"); err = runInterrupted(f.runWithClient) {
				if kv.GetStatus(err) != kv.StatusDenied {
					t.Fatalf("the run of round %d has the error %v", round, err)
				}
			}
			f.ExpectImported(f.rows, prefix+"b", prefix+"c")
			f.RequireContents()
			f.requireStates()
		}
	})
}

// If such a range loses its majority, a point cannot take a replica's manifest, and lacks its range deletions.
func TestFinishedRunLeavesNoExposedRows(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.PutValue("live", f.keys[5])
		f.interruptCommand(importapi.UploadRange.Name, 0, f.runWithClient)
		f.RequireNoError(f.runImport())
		f.Sleep(time.Second)
		for _, replica := range f.Nodes[0].GetHost().ListReplicas() {
			if replica.State.HasExposedImport() {
				t.Errorf("range %d has not uploaded the writes that precede its rows", replica.State.Descriptor.ID)
			}
		}
	})
}

func TestRunSpansFinalization(t *testing.T) {
	nodetest.Run(t, nodetest.Options{ClusterVersion: version.PreviousCluster}, func(c *nodetest.Cluster) {
		f := newImportFixture(t, c)
		erased := f.beginAndErase()
		f.options.ReportProgress = func(int64) { f.RequireNoError(upgrade.FinalizeUpgrade(c.Router, c.GetDeadline())) }
		f.RequireNoError(f.runImport())
		f.requireImported(erased...)
	})
}

func TestRunContinuesImportWithoutRecord(t *testing.T) {
	for _, isInherited := range []bool{false, true} {
		runImportTest(t, func(f *importFixture) {
			f.SplitAt(keyspace.Key(f.keys[1000]))
			f.BeginImportWithoutRecord(f.options.Prefix)
			f.DeleteRange(f.getSpan(990, 1010))
			if isInherited {
				f.RequireNoError(upgrade.FinalizeUpgrade(f.Router, f.GetDeadline()))
			}
			f.requireStates("open")
			f.options.AllowsDeletedKeys = true
			f.RequireNoError(f.runImport())
			f.requireImported(f.keys[990:1010]...)
		})
	}
}

func TestRunAfterPartlyEndedImportWithoutRecordRevivesNoKey(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.SplitAt(keyspace.Key(f.keys[1000]))
		f.BeginImportWithoutRecord(f.options.Prefix)
		f.DeleteRange(f.getSpan(990, 1010))
		status, err := f.getClient().GetStatus("")
		f.RequireNoError(err)
		f.CommitCommand(keyspace.Key(f.keys[0]), &rangestate.Command{EndImport: &rangestate.EndImport{ID: status.Holds[0].ID}})
		f.options.AllowsDeletedKeys = true
		f.requireRefusal("may have been deleted")
	})
}

// Release 0.5 stored such a record when a client of 0.4 ended an import.
func TestRunAfterFinishedRecordWithoutInputNeedsNewBegin(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.DeleteRange(f.getSpan(990, 1010))
		record := importmeta.Record{ID: 7, Prefix: f.options.Prefix, Phase: importmeta.PhaseOpen, IsInherited: true}
		for sequence, phase := range []importmeta.Phase{importmeta.PhaseOpen, importmeta.PhaseFinished} {
			record.Phase = phase
			change := &importmeta.Change{ReadSequence: importmeta.Sequence(sequence), Record: record}
			f.CommitCommand(keyspace.SystemKey, &rangestate.Command{System: &system.Command{ChangeImport: change}})
		}
		f.options.AllowsDeletedKeys = true
		f.requireRefusal("has finished")
		f.beginImport()
		f.RequireNoError(f.runImport())
		f.requireImported()
	})
}
