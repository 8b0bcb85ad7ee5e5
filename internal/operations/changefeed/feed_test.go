package changefeed_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/changefeed"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
)

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, index))
	}
	return keys
}

func requireLog(t *testing.T, copied *nodetest.FeedCopy, expected ...string) {
	t.Helper()
	if actual := copied.TakeLog(); !slices.Equal(actual, expected) {
		t.Fatalf("the feed has the changes %.40q, expected %.40q", actual, expected)
	}
}

// requireChanges checks each key's order, and not that among keys.
func requireChanges(t *testing.T, actual, expected []string) {
	t.Helper()
	sortByKey := func(log []string) []string {
		return slices.SortedStableFunc(slices.Values(log), func(a, b string) int {
			return strings.Compare(strings.Split(a, "=")[0], strings.Split(b, "=")[0])
		})
	}
	if actual, expected = sortByKey(actual), sortByKey(expected); !slices.Equal(actual, expected) {
		t.Fatalf("the feed has %d changes %.20q, expected %d: %.20q", len(actual), actual[:min(len(actual), 40)], len(expected), expected[:min(len(expected), 40)])
	}
}

// putAndLog returns log with the puts.
func putAndLog(c *nodetest.Cluster, log []string, value string, keys ...string) []string {
	c.PutValue(value, keys...)
	for _, key := range keys {
		log = append(log, key+"="+value)
	}
	return log
}

func requireStatus(t *testing.T, err error, expected kv.Status, text string) {
	t.Helper()
	if kv.GetStatus(err) != expected || !strings.Contains(fmt.Sprint(err), text) {
		t.Fatalf("the error is %v, expected status %q and the text %q", err, expected, text)
	}
}

func listChangeObjects(c *nodetest.Cluster) []objstore.ObjectInfo {
	return c.Bucket.ListObjects(changeindex.GetObjectPrefix(c.ReadSystemState().ClusterID))
}

func TestFeedHasEveryEffectiveChangeInEachTier(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("earlier", "m/a")
		c.CreateFeed("meters", "m/")
		c.PutValue("1", "m/a", "other")
		c.PutValue("2", "m/a")
		c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("m/a"), Value: []byte("refused"), Condition: kv.ConditionAbsent}, c.GetDeadline())
		c.DeleteKeys("m/a")
		c.PutValue("", "m/b")
		// This precedes any flush of the put that it hides.
		c.DeleteRange(keyspace.Span{Start: "a", End: "z"})
		c.PutValue("3", "m/b")
		restartNodes := func() {
			for _, member := range c.Nodes {
				c.CutPower(member)
				c.StartNode(member)
			}
		}
		for _, moveChanges := range []func(){func() {}, restartNodes, func() { c.SplitAt("n") }, c.EvictAll, func() { c.CollectGarbage() }, restartNodes} {
			moveChanges()
			copied := c.NewFeedCopy("meters", feedapi.ReadOptions{})
			requireLog(t, copied, "m/a=1", "m/a=2", "m/a deleted", "m/b=", `deleted ["m/", "m0")`, "m/b=3")
			requireLog(t, copied)
		}
		c.RequireIntact()
	})
}

func TestRangeDeletionWithoutAWriteIsUploaded(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		copied := c.CreateFeed("all", "")
		c.DeleteRange(keyspace.NewPrefixSpan("m/"))
		c.EvictAll()
		requireLog(t, copied, `deleted ["m/", "m0")`)
	})
}

func TestMergeOfUnequalGenerationsKeepsBothSidesInOrder(t *testing.T) {
	for _, busyKey := range []string{"a", "z"} {
		for _, uploadsFirst := range []bool{false, true} {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				c.SplitAt("m")
				// Each of these seals a generation of one side.
				for index := range 5 {
					c.CreateFeed(fmt.Sprint("side", index), keyspace.Key(busyKey))
				}
				late, early := c.CreateFeed("all", ""), c.NewFeedCopy("all", feedapi.ReadOptions{})
				log := putAndLog(c, nil, "1", "a", "z")
				c.RequireNoError(early.CatchUp(nil))
				if log = putAndLog(c, log, "2", "a", "z"); uploadsFirst {
					c.EvictAll()
				}
				c.MergeAt("m")
				log = putAndLog(c, log, "3", "a", "z")
				requireChanges(t, early.TakeLog(), log)
				c.SplitAt("n")
				log = putAndLog(c, log, "4", "a", "z")
				c.EvictAll()
				requireChanges(t, late.TakeLog(), log)
			})
		}
	}
}

func TestStateStaysSmallThroughManyUploadsAndBoundaryChanges(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		late, early := c.CreateFeed("all", ""), c.NewFeedCopy("all", feedapi.ReadOptions{})
		var log []string
		for round := range 200 {
			log = putAndLog(c, log, fmt.Sprint(round), "a", "z")
			switch c.TierAll(); round % 10 {
			case 3:
				c.SplitAt("m")
			case 7:
				c.MergeAt("m")
				c.RequireNoError(early.CatchUp(nil))
			}
		}
		requireChanges(t, late.TakeLog(), log)
		requireChanges(t, early.TakeLog(), log)
		status, _ := c.Nodes[0].GetHost().GetReplica(c.ListRanges()[0].Descriptor.ID)
		if count := len(status.State.Feeds.Segments); count > 3*changeindex.Fanout {
			t.Errorf("the state lists %d segments, expected at most %d", count, 3*changeindex.Fanout)
		}
	})
}

func TestLeaderFromARaftSnapshotServesAllChanges(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 3}, func(c *nodetest.Cluster) {
		copied := c.CreateFeed("all", "")
		log := putAndLog(c, nil, "flushed", "a", "b")
		c.SplitAt("m")
		log = putAndLog(c, log, "memtable", "a", "b")
		added := c.AddNode()
		c.WaitUntil("the node has joined", func() bool { return added.GetNodeID() != 0 })
		moveLeadership(c, "a", added)
		requireChanges(t, copied.TakeLog(), log)
		log = putAndLog(c, log, "new leader", "a")
		c.EvictAll()
		requireChanges(t, c.NewFeedCopy("all", feedapi.ReadOptions{}).TakeLog(), log)
	})
}

func TestFollowerGetsEachWriteOnceThroughKillsAndSplits(t *testing.T) {
	for delay := time.Duration(0); delay < 40*time.Millisecond; delay += 4 * time.Millisecond {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			copied, keys := c.CreateFeed("all", ""), listKeys("k", 20)
			var log []string
			isFinished := false
			c.Go(func() {
				for round := range 30 {
					log = putAndLog(c, log, fmt.Sprint(round), keys...)
				}
				isFinished = true
			})
			c.Go(func() { c.SplitAt("k0010") })
			// The writes in flight are retried at the new leader, and after the split.
			c.GoAfter(delay, func() { c.KillNode(c.FindSystemLeader()) })
			copied.Options.ShouldFollow = true
			c.RequireNoError(copied.CatchUp(func() bool { return isFinished && len(copied.Log) >= len(log) }))
			copied.Options.ShouldFollow = false
			requireChanges(t, copied.TakeLog(), log)
		})
	}
}

func TestRangeWithoutAQuorumDelaysOnlyItsOwnKeys(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("m")
		copied := c.CreateFeed("all", "")
		copied.Options.ShouldFollow = true
		c.CutOffLastRange()
		var writeTime time.Time
		c.GoAfter(20*time.Second, func() {
			c.PutValue("1", "a")
			writeTime = c.Now()
		})
		c.RequireNoError(copied.CatchUp(func() bool { return len(copied.Log) > 0 && !writeTime.IsZero() }))
		if lag := c.Now().Sub(writeTime); lag > 100*time.Millisecond {
			t.Errorf("the change arrived after %s, expected at most 100 ms", lag)
		}
	})
}

func TestSnapshotAndFeedHaveEachWriteExactlyOnce(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("k0050")
		c.CreateSnapshot("older")
		c.CreateFeed("all", "")
		keys, isFinished := listKeys("k", 200), false
		c.Go(func() {
			for index := range keys {
				c.PutValue("1", keys[index*7%len(keys)])
			}
			isFinished = true
		})
		c.Sleep(20 * time.Millisecond)
		c.CreateSnapshot("base")
		c.WaitUntil("the writes have ended", func() bool { return isFinished })
		c.MergeAt("k0050")
		copied := c.NewFeedCopy("all", feedapi.ReadOptions{Snapshot: "base"})
		copied.Contents = c.ReadSnapshot("base")
		snapshotCount, changeCount := len(copied.Contents), len(copied.TakeLog())
		if snapshotCount == 0 || changeCount == 0 || snapshotCount+changeCount != len(keys) || !maps.Equal(copied.Contents, c.CopyExpected()) {
			t.Errorf("the snapshot has %d keys and the feed %d, expected some each and %d in total", snapshotCount, changeCount, len(keys))
		}
		requireStatus(t, c.NewFeedCopy("all", feedapi.ReadOptions{Snapshot: "older"}).CatchUp(nil), kv.StatusInvalid, "older than feed")
	})
}

func TestPartsDivideKeyGroupsAndBatchesKeepAtomicWritesWhole(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		const groupCount, partCount, mutationCount = 60, 3, 7
		c.RequireNoError(grouping.ChangeRule(c.Router, keygroup.Rule{Prefix: "m/", ComponentCount: 2}, c.GetDeadline()))
		c.CreateFeed("all", "")
		for _, group := range listKeys("m/", groupCount) {
			var mutations []kv.Mutation
			for _, key := range listKeys(group+"/", mutationCount) {
				mutations = append(mutations, kv.Mutation{Key: []byte(key), Value: make([]byte, 10<<10)})
			}
			request, err := kv.NewAtomicRequest(nil, mutations)
			c.RequireNoError(err)
			response := c.Router.Execute(request, c.GetDeadline())
			c.RequireNoError(response.GetError())
		}
		for _, moveChanges := range []func(){func() {}, func() { c.SplitAt("n") }, c.EvictAll} {
			moveChanges()
			all, changeCount := nodetest.Contents{}, 0
			for index := range partCount {
				copied := c.NewFeedCopy("all", feedapi.ReadOptions{Part: feedmeta.Part{Index: index, Count: partCount}})
				changeCount += len(copied.TakeLog())
				maps.Copy(all, copied.Contents)
				if len(copied.BatchLengths) < 2 || slices.ContainsFunc(copied.BatchLengths, func(length int) bool { return length%mutationCount != 0 }) {
					t.Errorf("part %d has batches of %v changes, expected several multiples of %d", index, copied.BatchLengths, mutationCount)
				}
			}
			if len(all) != groupCount*mutationCount || changeCount != len(all) {
				t.Errorf("the parts have %d changes of %d keys, expected %d", changeCount, len(all), groupCount*mutationCount)
			}
		}
	})
}

func TestImportAndExpiryAreSpanChanges(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		copied := c.CreateFeed("all", "")
		importer := importapi.Client{Router: c.Router, Deadline: c.GetDeadline()}
		c.RequireNoError(importer.RunImport(importapi.Options{Prefix: "i/"}, importapi.NewMemoryInput(1, map[string]string{"i/1": "imported"}, 1)))
		requireLog(t, copied, `replaced ["i/", "i0")`)
		c.SetRetention("m/", time.Minute)
		c.PutValue("1", "m/a")
		c.TierAll()
		c.Sleep(time.Minute)
		c.WaitUntil("the key has expired", func() bool { return c.GetKey("m/a").Status == kv.StatusNotFound })
		c.Sleep(time.Minute)
		requireLog(t, copied, "m/a=1", `expired ["m/", "m0")`)
	})
}

func TestChangesOutlastCollectionUntilTheirRetentionEnds(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"feed_retention=10m"}}, func(c *nodetest.Cluster) {
		absent, current := c.CreateFeed("all", ""), c.NewFeedCopy("all", feedapi.ReadOptions{})
		c.PutValue("erased", "a")
		c.DeleteKeys("a")
		c.EvictAll()
		c.CompactSpan(keyspace.UserSpan)
		c.CollectGarbage()
		// One clock that is ahead deletes nothing.
		leader := c.FindSystemLeader()
		c.SetWallClockError(leader, 1000*time.Hour)
		c.Sleep(9 * time.Minute)
		c.SetWallClockError(leader, 0)
		requireLog(t, current, "a=erased", "a deleted")
		catalog, err := c.NewFeedClient().ListFeeds()
		if c.RequireNoError(err); catalog.RetainedBytes != listChangeObjects(c)[0].Size || len(catalog.Consumers) != 1 {
			t.Errorf("the catalog is %+v, expected the object's size and one consumer", catalog)
		}
		if c.Sleep(5 * time.Second); c.SumMetric("tierkv_feed_consumer_lag_seconds") < 1 {
			t.Error("the metric does not show the lag of the consumer that has stopped reading")
		}
		c.Sleep(4 * time.Minute)
		c.PutValue("new", "a")
		if err := absent.CatchUp(nil); !errors.Is(err, feedapi.ErrGap) || len(absent.Log) > 0 || len(listChangeObjects(c)) > 0 {
			t.Errorf("the read gave %q and error %v, and the objects are %v, expected only a gap", absent.Log, err, listChangeObjects(c))
		}
		if c.Sleep(time.Minute); c.SumMetric("tierkv_feed_consumer_lag_seconds") != 0 {
			t.Error("the metric still shows a consumer that has disconnected")
		}
		requireLog(t, current, "a=new")
	})
}

func TestDamagedObjectIsAGapAndAnOutageIsNot(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		late, current := c.CreateFeed("all", ""), c.NewFeedCopy("all", feedapi.ReadOptions{})
		c.PutValue("1", "a")
		requireLog(t, current, "a=1")
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.PutValue("2", "a")
		requireLog(t, current, "a=2")
		c.GoAfter(40*time.Second, func() { c.Bucket.SetFaults(objstore.Faults{}) })
		requireLog(t, late, "a=1", "a=2")
		c.Bucket.SetFaults(objstore.Faults{CorruptedNamePart: "/changes/"})
		if err := c.NewFeedCopy("all", feedapi.ReadOptions{}).CatchUp(nil); !errors.Is(err, feedapi.ErrGap) {
			t.Errorf("the read of a damaged object gave %v, expected a gap", err)
		}
	})
}

func TestAbsentConsumerKeepsNothingOnTheDisks(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		copied := c.CreateFeed("all", "")
		var log []string
		for round := range 5 {
			log = putAndLog(c, log, strings.Repeat(fmt.Sprint(round), 2000), listKeys("k", 200)...)
		}
		c.EvictAll()
		if byteCount := c.SumMetric("tierkv_engine_live_bytes"); byteCount > 0 {
			t.Errorf("the nodes hold %.0f bytes of tables, expected none", byteCount)
		}
		requireChanges(t, copied.TakeLog(), log)
	})
}

func TestInvalidCallsAndDeletion(t *testing.T) {
	nodetest.Run(t, nodetest.Options{ClusterVersion: version.PreviousCluster}, func(c *nodetest.Cluster) {
		copied := c.CreateFeed("meters", "m/")
		c.CreateFeed("other", "m/")
		requireLog(t, copied)
		cursor := copied.Options.Cursor
		_, err := c.NewFeedClient().CreateFeed("meters", "m/")
		requireStatus(t, err, kv.StatusInvalid, "already exists")
		for _, test := range []struct {
			name    string
			options feedapi.ReadOptions
			text    string
		}{
			{"missing", feedapi.ReadOptions{}, "no feed is named"},
			{"other", feedapi.ReadOptions{Cursor: cursor}, "belongs to the feed"},
			{"meters", feedapi.ReadOptions{Cursor: cursor[:len(cursor)-3]}, "checksum"},
			{"meters", feedapi.ReadOptions{Cursor: cursor, Part: feedmeta.Part{Count: 2}}, "belongs to part 1/1"},
			{"meters", feedapi.ReadOptions{Cursor: cursor, Prefix: "m/1"}, "belongs to the keys"},
			{"meters", feedapi.ReadOptions{Prefix: "n/"}, "records only"},
			{"meters", feedapi.ReadOptions{Part: feedmeta.Part{Index: 2, Count: 2}}, "does not exist"},
			{"meters", feedapi.ReadOptions{Snapshot: "missing"}, "no snapshot"},
		} {
			requireStatus(t, c.NewFeedCopy(test.name, test.options).CatchUp(nil), kv.StatusInvalid, test.text)
		}
		c.GoAfter(time.Second, func() {
			c.RequireNoError(errors.Join(c.NewFeedClient().DeleteFeed("meters"), c.NewFeedClient().DeleteFeed("other")))
		})
		copied.Options.ShouldFollow = true
		requireStatus(t, copied.CatchUp(nil), kv.StatusInvalid, "has been deleted")
		c.Sleep(5 * time.Second)
		requireStatus(t, c.NewFeedClient().DeleteFeed("meters"), kv.StatusNotFound, "no feed")
		c.PutValue("1", "m/a")
		if c.EvictAll(); len(listChangeObjects(c)) > 0 {
			t.Errorf("the bucket has the changes %v without a feed", listChangeObjects(c))
		}
		c.CreateFeed("meters", "m/")
		requireStatus(t, copied.CatchUp(nil), kv.StatusInvalid, "belongs to the feed")
	})
}

func TestCreationSurvivesACrashAtEveryStep(t *testing.T) {
	for delay, isCreated := time.Duration(0), false; !isCreated; delay += 2 * time.Millisecond {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.SplitAt("m")
			var copied *nodetest.FeedCopy
			leader := c.FindSystemLeader()
			c.Go(func() { copied = c.CreateFeed("all", "") })
			c.Sleep(delay)
			isCreated = copied != nil
			c.CutPower(leader)
			c.WaitUntil("the feed is created", func() bool { return copied != nil })
			log := putAndLog(c, nil, "1", "a", "z")
			requireChanges(t, copied.TakeLog(), log)
		})
	}
}

func TestRepeatFinishesCreationThatCommitsAfterItsLookup(t *testing.T) {
	for _, prefix := range []keyspace.Key{"m/", "other/"} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			client, unfinished := c.NewFeedClient(), &feedmeta.Descriptor{ID: 2, Name: "meters", Prefix: "m/"}
			execute := client.Execute
			client.Execute = func(operation *router.Operation) {
				if execute(operation); len(c.ReadSystemState().Feeds.Descriptors) == 0 {
					command := &system.Command{Feed: &system.FeedCommand{ReadVersion: c.ReadSystemState().Version, Add: unfinished}}
					_, err := c.FindSystemLeader().GetHost().Propose(keyspace.SystemRangeID, &rangestate.Command{System: command}).Wait(c.GetDeadline())
					c.RequireNoError(err)
				}
			}
			feed, err := client.CreateFeed("meters", prefix)
			if prefix != unfinished.Prefix {
				requireStatus(t, err, kv.StatusInvalid, "already exists")
				return
			}
			if c.RequireNoError(err); feed.ID != unfinished.ID || !feed.IsActive {
				t.Errorf("the feed is %+v, expected an active one with ID %s", feed, unfinished.ID)
			}
			c.PutValue("1", "m/a")
			requireLog(t, c.NewFeedCopy("meters", feedapi.ReadOptions{}), "m/a=1")
		})
	}
}

func TestDelayedCreationDoesNotUndoADeletion(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		deliverAttempts := c.RecordAttempts(func(r *router.Router) error {
			_, err := feedapi.NewClient(r, c.GetDeadline()).CreateFeed("all", "")
			return err
		})
		c.RequireNoError(c.NewFeedClient().DeleteFeed("all"))
		if deliverAttempts(); len(c.ReadSystemState().Feeds.Descriptors) > 0 {
			t.Errorf("the feeds are %+v, expected none", c.ReadSystemState().Feeds)
		}
	})
}

// moveLeadership moves a replica of the range of key to member, and makes that the leader.
func moveLeadership(c *nodetest.Cluster, key keyspace.Key, member *nodetest.Member) {
	route, err := router.CallRange(c.Router, nodeapi.DescribeRange, key, kv.Empty{}, c.GetDeadline())
	c.RequireNoError(err)
	nodeIDs := append(route.Descriptor.ListNodes()[1:], member.GetNodeID())
	_, err = router.CallRange(c.Router, nodeapi.ChangeReplicas, key, nodeapi.NewChangeReplicasRequest(&route.Descriptor, nodeIDs), c.GetDeadline())
	c.RequireNoError(err)
	_, err = router.CallRange(c.Router, nodeapi.TransferLeadership, key, nodeapi.TransferRequest{NodeID: member.GetNodeID()}, c.GetDeadline())
	c.RequireNoError(err)
}

func TestDelayedInterruptionSparesLaterFeed(t *testing.T) {
	for _, clusterVersion := range []int{version.PreviousCluster, version.Cluster} {
		nodetest.Run(t, nodetest.Options{ClusterVersion: clusterVersion}, func(c *nodetest.Cluster) {
			first := c.CreateFeed("first", "")
			feeds := c.ReadSystemState().Feeds.Descriptors
			second := c.CreateFeed("second", "")
			changefeed.InterruptFeeds(c.Router, feeds)
			c.Sleep(time.Second)
			if firstErr, secondErr := first.CatchUp(nil), second.CatchUp(nil); !errors.Is(firstErr, feedapi.ErrGap) || secondErr != nil {
				t.Errorf("in version %d the reads gave %v and %v, expected a gap only in the first feed", clusterVersion, firstErr, secondErr)
			}
		})
	}
}

func TestMergesAfterEarlierTermGapCauseNoGap(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		copied := c.CreateFeed("all", "")
		c.KillNode(c.Nodes[1])
		c.KillNode(c.Nodes[2])
		c.StartNode(c.Nodes[1])
		c.Sleep(10 * time.Second)
		c.PutValue("before", "z")
		c.StartNode(c.Nodes[2])
		requireLog(t, copied, "z=before")
		var expected []string
		for index := range 70 {
			c.SplitAt("k")
			expected = putAndLog(c, expected, fmt.Sprint(index), "z")
			c.MergeAt("k")
		}
		requireLog(t, copied, expected...)
	})
}
