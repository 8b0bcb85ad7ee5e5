package recovery_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

var boundarySeedCount = flag.Int("boundary-seeds", 4, "seeds of TestUncertainKeysFollowSplitsAndMerges")

// recoverUncertainKeys requires the recovery and its dry run to stop before any change, and then recovers with choice.
func recoverUncertainKeys(t *testing.T, c *nodetest.Cluster, choice recovery.UncertainKeysChoice) {
	t.Helper()
	for _, isDryRun := range []bool{true, false} {
		client := newClient(c)
		client.IsDryRun = isDryRun
		if err := client.RecoverRanges(nil); !errors.Is(err, recovery.ErrUncertainKeys) {
			t.Fatalf("isDryRun %t: the recovery gave error %v, expected ErrUncertainKeys", isDryRun, err)
		}
	}
	if lost := c.Nodes[2].GetHost().GetSystemState().Recovery.LostNodes; len(lost) > 0 {
		t.Fatalf("the refused recovery has removed nodes %v", lost)
	}
	client, report := newClient(c), ""
	client.UncertainKeys, client.ReportLoss = choice, func(sentence string) { report += sentence }
	if c.RequireNoError(client.RecoverRanges(nil)); !strings.Contains(report, "a range deletion may have removed") {
		t.Errorf("the report names no uncertain span: %s", report)
	}
}

func TestRecoveryStopsAtDeletionThatWasNotUploaded(t *testing.T) {
	longKeys := []string{"d"}
	for index := range 20 {
		longKeys = append(longKeys, strings.Repeat("d", 1000+index))
	}
	for name, laterKeys := range map[string][]string{"over 16 KiB of keys": longKeys, "rewritten key": {"m"}} {
		t.Run(name, func(t *testing.T) {
			runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
				c.PutValue("hot", "b", "m")
				loseMajorityAfterDeletion(c, func() {
					c.PutValue("later", laterKeys...)
					publishWithoutUpload()
				})
				recoverUncertainKeys(t, c, recovery.DropUncertainKeys)
				c.ExpectAbsent(laterKeys...)
				c.RequireIntact()
			})
		})
	}
}

func TestRecoveryStopsAtDeletionOfPointWithDamagedTable(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		rangeID := moveRange(c, "a", c.Nodes...)
		c.PutValue("evicted", "n")
		c.EvictAll()
		publishPoint(c)
		earlier := c.ListDataObjects()
		c.PutValue("cold", "a")
		c.TierAll()
		name := findAddedObject(c, earlier)
		c.PutValue("hot", "b", "m")
		loseMajorityAfterDeletion(c, func() {
			// Like a compaction, this entry prunes the deletion from the manifest.
			command := &rangestate.Command{AdvanceGCEpoch: &rangestate.AdvanceGCEpoch{}}
			view, err := c.Nodes[0].GetHost().CommitWithView(rangeID, command, c.GetDeadline())
			c.RequireNoError(err)
			view.Release()
			publishWithoutUpload()
		})
		c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline()))
		recoverUncertainKeys(t, c, recovery.DropUncertainKeys)
		c.RequireIntact()
	})
}

// The mark of a deletion with long bounds covers all keys of the test.
func TestDroppedUncertainKeysKeepTheirTombstones(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		prefix := strings.Repeat("z", 100)
		c.PutValue("cold", prefix+"a")
		c.TierAll()
		c.DeleteKeys(prefix + "a")
		c.PutValue("hot", "b", prefix+"m")
		loseMajorityAfterDeletion(c, func() {
			c.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(prefix + "m")))
			c.PutValue("later", prefix+"m")
			publishWithoutUpload()
		})
		recoverUncertainKeys(t, c, recovery.DropUncertainKeys)
		c.ExpectAbsent(prefix + "m")
		c.RequireIntact()
	})
}

func TestCollectionReportsDeletionUntilItIsUploaded(t *testing.T) {
	options, isFailing := newRangeOptions(3), true
	options.WrapStore = func(store objstore.Store) objstore.Store { return uploadFaultStore{store, &isFailing} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		publishPoint(c)
		c.PutValue("hot", "b", "m")
		c.DeleteRange(keyspace.NewPrefixSpan("m"))
		for _, isFailing = range []bool{true, true, false} {
			report, err := gc.PublishPoint(c.Router, 0, c.Now().Add(5*time.Minute))
			if c.RequireNoError(err); (report.UnuploadedDeletions > 0) != isFailing {
				t.Errorf("isFailing %t: UnuploadedDeletions is %d", isFailing, report.UnuploadedDeletions)
			}
		}
	})
}

// runWithSeparateSystemRange gives test a user range on the first three of six nodes, with the hot keys "b" and "m".
func runWithSeparateSystemRange(t *testing.T, clusterVersion int, test func(c *nodetest.Cluster, rangeID keyspace.RangeID)) {
	options := newRangeOptions(6)
	options.ClusterVersion = clusterVersion
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[3:]...)
		rangeID := moveRange(c, "a", c.Nodes[:3]...)
		publishPoint(c)
		c.PutValue("hot", "b", "m")
		test(c, rangeID)
	})
}

func publishWithoutRange(t *testing.T, c *nodetest.Cluster, expectedDeletionCount int) {
	t.Helper()
	report, err := gc.PublishPoint(c.Router, 0, c.GetDeadline())
	if c.RequireNoError(err); report.UnavailableSpans != 1 || report.UnuploadedDeletions != expectedDeletionCount {
		t.Fatalf("the report is %+v, expected 1 unavailable span and %d with deletions", report, expectedDeletionCount)
	}
}

func TestRecoveryStopsAtDeletionOfRangeThatDidNotAnswer(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, stoppedIndex := range map[string]int{"follower answers": 0, "leader answers": 1} {
		t.Run(name, func(t *testing.T) {
			runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
				loseMajorityAfterDeletion(c, func() {
					c.KillNode(c.Nodes[stoppedIndex])
					publishWithoutRange(t, c, 1)
					c.StartNode(c.Nodes[stoppedIndex])
				})
				publishWithoutRange(t, c, 0)
				recoverUncertainKeys(t, c, recovery.DropUncertainKeys)
				c.ExpectAbsent("b")
				c.RequireIntact()
			})
		})
	}
}

func TestRecoveryStopsIfCycleReachedNoReplica(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		loseMajorityAfterDeletion(c, func() {})
		c.KillNode(c.Nodes[2])
		publishWithoutRange(t, c, 0)
		c.StartNode(c.Nodes[2])
		recoverUncertainKeys(t, c, recovery.DropUncertainKeys)
		c.ExpectAbsent("b")
		c.RequireIntact()
	})
}

func TestRecoveryStopsIfCycleReachedOnlyStaleSurvivor(t *testing.T) {
	for _, clusterVersion := range []int{version.PreviousCluster, version.Cluster} {
		runWithSeparateSystemRange(t, clusterVersion, func(c *nodetest.Cluster, _ keyspace.RangeID) {
			loseMajorityAfterDeletion(c, func() {})
			publishWithoutRange(t, c, 0)
			recoverUncertainKeys(t, c, recovery.DropUncertainKeys)
			c.ExpectAbsent("b")
			c.RequireIntact()
		})
	}
}

func TestRecoveryStopsAtUploadedKeysOfRangeThatDidNotAnswer(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		c.EvictAll()
		// This write carries the commit index of the upload.
		c.DeleteKeys("z")
		loseMajorityAfterDeletion(c, func() {
			c.KillNode(c.Nodes[0])
			publishWithoutRange(t, c, 1)
			c.StartNode(c.Nodes[0])
		})
		recoverUncertainKeys(t, c, recovery.KeepUncertainKeys)
		c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
		c.RequireIntact()
	})
}

func TestDropDiscardsNoLastCopyOfUploadedWrites(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		c.EvictAll()
		publishPoint(c)
		earlier := c.ListDataObjects()
		c.PutValue("uploaded", "b")
		c.TierAll()
		c.PutValue("hot", "z")
		// The survivor's restart makes its keys uncertain.
		killNodes(c, c.Nodes[:3]...)
		c.StartNode(c.Nodes[2])
		publishWithoutRange(t, c, 0)
		c.RequireNoError(c.Bucket.Delete([]string{findAddedObject(c, earlier)}, c.GetDeadline()))
		client := newClient(c)
		client.UncertainKeys = recovery.DropUncertainKeys
		if err := client.RecoverRanges(nil); err == nil || !strings.Contains(err.Error(), "last copy") {
			t.Fatalf("the error is %v, expected a refusal to discard the last copy", err)
		}
		recoverUncertainKeys(t, c, recovery.KeepUncertainKeys)
		c.RequireIntact()
	})
}

func TestRecoveryStopsAtStaleSurvivorIfManifestOfPointIsMissing(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		loseMajorityAfterDeletion(c, func() {
			parts := c.Bucket.ListObjects(fmt.Sprintf("%s/recovery/%020d", c.ReadSystemState().ClusterID, publishPoint(c)))
			c.RequireNoError(c.Bucket.Delete([]string{parts[0].Name}, c.GetDeadline()))
		})
		client := newClient(c)
		client.AcceptsMissingObjects = true
		if err := client.RecoverRanges(nil); !errors.Is(err, recovery.ErrUncertainKeys) {
			t.Fatalf("the error is %v, expected ErrUncertainKeys", err)
		}
	})
}

func TestKeptKeysExcludeDeletionThatSurvivorHas(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
		c.PutValue("later", "n")
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[:2]...)
		publishWithoutRange(t, c, 1)
		recoverUncertainKeys(t, c, recovery.KeepUncertainKeys)
		c.RequireIntact()
	})
}

// The survivor misses the deletion, and the splits and merges after a random step.
func TestUncertainKeysFollowSplitsAndMerges(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for seed := range uint64(*boundarySeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
				random, isBoundary := rand.New(rand.NewPCG(seed, 0)), map[keyspace.Key]bool{}
				changeBoundaries := func(canMerge bool) {
					for range random.IntN(6) {
						if key := []keyspace.Key{"c", "g", "n", "y"}[random.IntN(4)]; !isBoundary[key] {
							c.SplitAt(key)
							isBoundary[key] = true
						} else if canMerge {
							c.MergeAt(key)
							isBoundary[key] = false
						}
					}
				}
				c.PutValue("hot", "b", "d", "m", "p", "z")
				changeBoundaries(true)
				var replacement *nodetest.Member
				loseMajorityAfterDeletion(c, func() {
					c.PutValue("later", "m", "p")
					if seed%2 == 0 {
						replacement = replaceStoppedVoter(c)
					}
					changeBoundaries(replacement != nil)
					for range 1 + random.IntN(2) {
						publishWithoutUpload()
						changeBoundaries(replacement != nil)
					}
					if replacement != nil {
						c.KillNode(replacement)
					}
				})
				if err := newClient(c).RecoverRanges(nil); err != nil {
					recoverUncertainKeys(t, c, recovery.DropUncertainKeys)
				}
				// An upload between the cycles may have saved these.
				for _, key := range []string{"m", "p"} {
					if c.GetKey(key).Status == kv.StatusNotFound {
						c.ExpectAbsent(key)
					}
				}
				c.RequireContents()
			})
		})
	}
}

// replaceStoppedVoter moves the user ranges of the third node to a new one, since a merge needs all replicas.
func replaceStoppedVoter(c *nodetest.Cluster) *nodetest.Member {
	added := c.AddNode()
	c.WaitUntil("the node joins", func() bool { return added.GetNodeID() != 0 })
	for _, key := range []keyspace.Key{"a", "c", "g", "n", "y"} {
		moveRange(c, key, c.Nodes[0], c.Nodes[1], added)
	}
	return added
}

// runWithAtomicWrite gives test a range whose only hot writes are an atomic delete and put, which all its replicas have.
func runWithAtomicWrite(t *testing.T, test func(c *nodetest.Cluster)) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		c.RequireNoError(grouping.ChangeRule(c.Router, keygroup.Rule{Prefix: "m/", ComponentCount: 2}, c.GetDeadline()))
		c.PutValue("100", "m/1/pending")
		publishAll(c)
		request, err := kv.NewAtomicRequest(nil, []kv.Mutation{{Key: []byte("m/1/pending"), IsDelete: true}, {Key: []byte("m/1/billed"), Value: []byte("100")}})
		c.RequireNoError(err)
		response := c.Router.Execute(request, c.GetDeadline())
		c.RequireNoError(response.GetError())
		c.ExpectAbsent("m/1/pending")
		c.ExpectImported(map[string]string{"m/1/billed": "100"})
		c.Sleep(time.Second)
		test(c)
		c.RequireIntact()
	})
}

func TestUnansweredCyclesAloneNeedNoChoice(t *testing.T) {
	runWithAtomicWrite(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes[:2]...)
		publishWithoutRange(t, c, 0)
		publishWithoutRange(t, c, 0)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
	})
}

func TestDropLeavesNoPartOfAnAtomicWrite(t *testing.T) {
	runWithAtomicWrite(t, func(c *nodetest.Cluster) {
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[2], c.Nodes[:2]...)
		c.Sleep(5 * time.Second)
		killNodes(c, c.Nodes[:2]...)
		publishWithoutRange(t, c, 0)
		client := newClient(c)
		client.UncertainKeys = recovery.DropUncertainKeys
		if err := client.RecoverRanges(nil); err == nil || !strings.Contains(err.Error(), `atomic write in key group "m/1/"`) {
			t.Fatalf("the error is %v, expected a refusal that names the key group", err)
		}
		recoverUncertainKeys(t, c, recovery.KeepUncertainKeys)
	})
}
