package recovery_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// uploadFaultStore fails the puts of data objects while *isFailing is set.
type uploadFaultStore struct {
	objstore.Store
	isFailing *bool
}

func (s uploadFaultStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if *s.isFailing && strings.Contains(name, "/data/") {
		return errors.New("injected failure of an upload")
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

// runWithUploadFault gives test a function that stores a point whose cycle cannot upload the ranges with deletions.
func runWithUploadFault(t *testing.T, test func(c *nodetest.Cluster, publishWithoutUpload func())) {
	options, isFailing := newRangeOptions(3), false
	options.WrapStore = func(store objstore.Store) objstore.Store { return uploadFaultStore{store, &isFailing} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		// The first automatic cycle would otherwise upload the range.
		publishPoint(c)
		test(c, func() {
			isFailing = true
			publishPoint(c)
			isFailing = false
		})
	})
}

// loseMajorityAfterDeletion leaves only a node that stopped before the deletion of ["c", "x").
func loseMajorityAfterDeletion(c *nodetest.Cluster, publish func()) {
	c.Sleep(time.Second)
	c.KillNode(c.Nodes[2])
	c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
	publish()
	killNodes(c, c.Nodes[:2]...)
	c.StartNode(c.Nodes[2])
}

func recoverAfterMissedDeletion(c *nodetest.Cluster, publish func()) {
	loseMajorityAfterDeletion(c, publish)
	c.RequireNoError(newClient(c).RecoverRanges(nil))
}

func TestRangeDeletionOfThePointHidesWritesOfStaleSurvivor(t *testing.T) {
	for _, shouldUpload := range []bool{false, true} {
		runWithUploadFault(t, func(c *nodetest.Cluster, publish func()) {
			c.PutValue("cold", "a", "b", "m", "z")
			c.TierAll()
			// The survivor has this deletion, which must not hide the later write of "b".
			c.DeleteRange(keyspace.Span{Start: "b", End: "d"})
			// The next write carries the commit index, so the survivor applies this one again after its restart.
			c.PutValue("applied", "b0")
			c.Sleep(time.Second)
			if c.PutValue("hot", "b", "c", "m", "n", "y"); shouldUpload {
				recoverAfterMissedDeletion(c, func() { publishAll(c) })
			} else {
				// The point cannot rule out a second deletion of "b".
				loseMajorityAfterDeletion(c, publish)
				recoverUncertainKeys(t, c, recovery.KeepUncertainKeys)
			}
			c.RequireIntact()
		})
	}
}

// A manifest keeps a range deletion only while one of its tables needs it.
func TestPrunedRangeDeletionHidesWritesOfStaleSurvivor(t *testing.T) {
	for name, coldKeys := range map[string][]string{"no table": nil, "deleted table": {"m"}, "compacted table": {"a", "m"}} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
				c.PutValue("cold", coldKeys...)
				c.TierAll()
				c.PutValue("hot", "m", "n")
				recoverAfterMissedDeletion(c, func() {
					c.CompactSpan(keyspace.UserSpan)
					publishPoint(c)
				})
				c.RequireIntact()
			})
		})
	}
}

// slowVoteStore calls sleep before each HEAD of a data object, which a witness sends for its vote.
type slowVoteStore struct {
	objstore.Store
	sleep func()
}

func (s slowVoteStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	if strings.Contains(name, "/data/") {
		s.sleep()
	}
	return s.Store.GetAttributes(name, deadline)
}

func TestPointUsesFirstResponseOfRangeThatStopsDuringUpload(t *testing.T) {
	options, isFailing := newRangeOptions(3), false
	options.WrapStore = func(store objstore.Store) objstore.Store { return uploadFaultStore{store, &isFailing} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		publishPoint(c)
		c.PutValue("cold", "b", "m")
		c.EvictAll()
		c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
		c.PutValue("hot", "z")
		rangeID := c.ListRanges()[0].Descriptor.ID
		isFailing = true
		c.GoAfter(30*time.Second, func() { c.StopRanges(rangeID) })
		report, err := gc.PublishPoint(c.Router, 0, c.Now().Add(5*time.Minute))
		if c.RequireNoError(err); report.UnavailableSpans > 0 {
			t.Errorf("UnavailableSpans is %d, expected 0", report.UnavailableSpans)
		}
	})
}

func TestPointPrefersSecondResponseOfSplitRange(t *testing.T) {
	options, isFailing := newRangeOptions(3), false
	options.WrapStore = func(store objstore.Store) objstore.Store { return uploadFaultStore{store, &isFailing} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		publishPoint(c)
		c.PutValue("cold", "b", "m", "z")
		c.TierAll()
		c.DeleteRange(keyspace.NewPrefixSpan("m"))
		c.DeleteKeys("z")
		isFailing = true
		c.GoAfter(10*time.Second, func() {
			c.SplitAt("k")
			c.Sleep(time.Second)
			c.StopRanges(c.ListRanges()[0].Descriptor.ID)
			isFailing = false
			_, err := tiering.TierSpan(c.Router, keyspace.Span{Start: "k"}, false, c.Now().Add(time.Minute))
			c.RequireNoError(err)
		})
		report, err := gc.PublishPoint(c.Router, 0, c.Now().Add(5*time.Minute))
		c.RequireNoError(err)
		c.StopRanges()
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.Span{Start: "a"}, report.PointID))
		c.RequireIntact()
	})
}

func TestPointHasUsersAndSettingsOfItsTime(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		_, err := admin.ChangeUser(c.Router, access.Change{Name: "alice", IsCreate: true}, c.GetDeadline())
		c.RequireNoError(err)
		c.PutValue("hot", "b", "m")
		c.DeleteRange(keyspace.NewPrefixSpan("m"))
		c.GoAfter(2*time.Second, func() {
			_, err := admin.ChangeUser(c.Router, access.Change{Name: "alice", IsDelete: true}, c.GetDeadline())
			c.RequireNoError(err)
			c.SetSetting("recovery_points", "77")
		})
		c.KillNode(c.Nodes[2])
		publishWithoutUpload()
		killNodes(c, c.Nodes[:2]...)
		c.StartNode(c.Nodes[2])
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		if state := c.ReadSystemState(); len(state.Users) > 0 || state.Settings.GetRecoveryPoints() != 77 {
			t.Errorf("the cluster has %d users and recovery_points=%d, expected 0 and 77", len(state.Users), state.Settings.GetRecoveryPoints())
		}
	})
}

func TestPointAwaitsSlowUploadOfRangeDeletion(t *testing.T) {
	// Zero means no leader change. The others fall into the leader's wait and the collector's.
	for _, transferDelay := range []time.Duration{0, 2 * time.Second, 7 * time.Second} {
		t.Run(transferDelay.String(), func(t *testing.T) {
			options, sleep := newRangeOptions(3), func() {}
			options.WrapStore = func(store objstore.Store) objstore.Store { return slowVoteStore{store, func() { sleep() }} }
			nodetest.Run(t, options, func(c *nodetest.Cluster) {
				transferLeadership := func(member *nodetest.Member) {
					request := nodeapi.TransferRequest{NodeID: member.GetNodeID()}
					_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "m", request, c.GetDeadline())
					c.RequireNoError(err)
				}
				publishPoint(c)
				c.PutValue("hot", "b", "m")
				recoverAfterMissedDeletion(c, func() {
					transferLeadership(c.Nodes[0])
					sleep = func() { c.Sleep(5 * time.Second) }
					if transferDelay > 0 {
						c.Go(func() {
							c.Sleep(transferDelay)
							transferLeadership(c.Nodes[1])
						})
					}
					report, err := gc.PublishPoint(c.Router, 0, c.Now().Add(5*time.Minute))
					if c.RequireNoError(err); report.UnavailableSpans > 0 {
						t.Errorf("UnavailableSpans is %d, expected 0", report.UnavailableSpans)
					}
					sleep = func() {}
				})
				c.RequireIntact()
			})
		})
	}
}

func TestPointWithoutUploadHidesDeletedWrites(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		c.PutValue("hot", "b", "c", "m", "x")
		recoverAfterMissedDeletion(c, publishWithoutUpload)
		c.RequireIntact()
	})
}

// The purge of a deletion with long bounds covers all keys of the test.
func TestPointWithoutUploadHidesNoOtherWriteOfAPurge(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		prefix := strings.Repeat("p", 100)
		c.PutValue("cold", prefix+"a", prefix+"b", prefix+"c")
		c.TierAll()
		c.PutValue("hot", prefix+"a", prefix+"m", prefix+"z", prefix+"z\x00")
		c.DeleteKeys(prefix + "b")
		c.Sleep(time.Second)
		c.KillNode(c.Nodes[2])
		c.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(prefix + "m")))
		publishWithoutUpload()
		killNodes(c, c.Nodes[:2]...)
		c.StartNode(c.Nodes[2])
		recoverUncertainKeys(t, c, recovery.KeepUncertainKeys)
		c.RequireIntact()
	})
}

func TestPointWithoutUploadHidesNoLaterWrite(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		c.PutValue("hot", "b", "m")
		c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
		publishWithoutUpload()
		c.PutValue("later", "n")
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}

// The first point's record of deleted spans omits the key, since it is put again.
func TestNextCycleRepeatsFailedUpload(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		c.PutValue("hot", "b", "m")
		recoverAfterMissedDeletion(c, func() {
			c.PutValue("later", "m")
			publishWithoutUpload()
			publishPoint(c)
		})
		c.RequireIntact()
	})
}

// A cycle that awaits an upload advances the epoch twice, and its point has the state at the second entry.
func TestSurvivorWithOnlyFirstEntryOfCycleIsOlderThanPoint(t *testing.T) {
	for _, isUploadResumed := range []bool{false, true} {
		options, isFailing := newRangeOptions(3), false
		options.WrapStore = func(store objstore.Store) objstore.Store { return uploadFaultStore{store, &isFailing} }
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			moveRange(c, keyspace.SystemKey, c.Nodes...)
			rangeID := moveRange(c, "a", c.Nodes...)
			previousID := publishPoint(c)
			c.PutValue("old", "a", "m")
			c.DeleteRange(keyspace.NewPrefixSpan("z"))
			isFailing = true
			c.Go(func() {
				c.WaitUntil("the survivor has the cycle's epoch", func() bool {
					status, _ := c.Nodes[2].GetHost().GetReplica(rangeID)
					return status.State.GCEpoch > previousID
				})
				c.KillNode(c.Nodes[2])
				if c.DeleteRange(keyspace.NewPrefixSpan("m")); isUploadResumed {
					c.PutValue("new", "a")
					isFailing = false
				}
			})
			_, err := gc.PublishPoint(c.Router, 0, c.Now().Add(5*time.Minute))
			c.RequireNoError(err)
			killNodes(c, c.Nodes[:2]...)
			isFailing = false
			c.StartNode(c.Nodes[2])
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			c.RequireIntact()
		})
	}
}

// The cycle's first upload commits late, which prunes the deletion's number, and its last upload fails.
func TestPointWithoutUploadHidesWritesOfSurvivorWithFirstEntryOfCycle(t *testing.T) {
	options, sleep := newRangeOptions(3), func() {}
	options.WrapStore = func(store objstore.Store) objstore.Store { return slowVoteStore{store, func() { sleep() }} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes...)
		moveRange(c, "a", c.Nodes...)
		publishPoint(c)
		c.PutValue("old", "a")
		c.DeleteRange(keyspace.NewPrefixSpan("y"))
		sleep = func() { c.Sleep(7 * time.Second) }
		c.GoAfter(5*time.Second, func() {
			c.PutValue("hot", "m", "z")
			c.Sleep(time.Second)
			c.KillNode(c.Nodes[2])
			c.DeleteRange(keyspace.NewPrefixSpan("m"))
		})
		_, err := gc.PublishPoint(c.Router, 0, c.Now().Add(5*time.Minute))
		c.RequireNoError(err)
		killNodes(c, c.Nodes[:2]...)
		sleep = func() {}
		c.StartNode(c.Nodes[2])
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}

func TestRangeDeletionAfterEntryOfCycleKeepsDeletedSpansInPoint(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		c.PutValue("hot", "b", "m")
		recoverAfterMissedDeletion(c, func() {
			// The leader applies each entry of the cycle together with the next range deletion.
			defer c.AddFilter(func(message nodetest.RaftMessage) bool {
				return hasCommand(message, func(command *rangestate.Command) bool { return command.AdvanceGCEpoch != nil }) &&
					!hasCommand(message, func(command *rangestate.Command) bool { return command.DeleteRange != nil })
			})()
			isPublished := false
			c.Go(func() {
				publishWithoutUpload()
				isPublished = true
			})
			for !isPublished {
				c.DeleteRange(keyspace.NewPrefixSpan("z"))
				c.Sleep(time.Second)
			}
		})
		c.RequireIntact()
	})
}

func TestPurgeLastsUntilItsRangeIsUploaded(t *testing.T) {
	options, isFailing := newRangeOptions(3), true
	options.Settings = append(options.Settings, "gc_interval=1m")
	options.WrapStore = func(store objstore.Store) objstore.Store { return uploadFaultStore{store, &isFailing} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("hot", "b", "m")
		recoverAfterMissedDeletion(c, func() {
			c.Sleep(15 * time.Minute)
			isFailing = false
		})
		c.RequireIntact()
	})
}

// Each upload outlasts the leader's wait, so that every response of the range has NeedsUpload.
func TestPurgeEndsDespiteSlowUploads(t *testing.T) {
	options, sleep := newRangeOptions(3), func() {}
	options.Settings = append(options.Settings, "gc_interval=1m")
	options.WrapStore = func(store objstore.Store) objstore.Store { return slowVoteStore{store, func() { sleep() }} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		rangeID := moveRange(c, "a", c.Nodes...)
		sleep = func() { c.Sleep(5 * time.Second) }
		c.DeleteRange(keyspace.NewPrefixSpan("m"))
		for range 300 {
			c.PutValue("hot", "a")
			c.Sleep(2 * time.Second)
			if status, _ := c.Nodes[0].GetHost().GetReplica(rangeID); len(status.State.Purges) == 0 {
				return
			}
		}
		t.Error("the range still has a purge after 10 minutes")
	})
}

// The purge of the second deletion covers the cold key, whose tombstone the survivor must keep.
func TestPointWithoutUploadHidesWritesThatAreDeletedAgain(t *testing.T) {
	runWithUploadFault(t, func(c *nodetest.Cluster, publishWithoutUpload func()) {
		prefix := strings.Repeat("z", 100)
		c.PutValue("cold", prefix+"a")
		c.TierAll()
		c.DeleteKeys(prefix + "a")
		c.PutValue("hot", "b", "m")
		recoverAfterMissedDeletion(c, func() {
			c.DeleteKeys("m")
			c.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(prefix + "m")))
			publishWithoutUpload()
		})
		c.RequireIntact()
	})
}
