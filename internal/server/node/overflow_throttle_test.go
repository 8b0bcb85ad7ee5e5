package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	// throttledRecoveryTimeout is the limit of the fault test.
	throttledRecoveryTimeout = 2 * time.Minute
	maxOverflowObjectCount   = 6
	maxOverflowGetCount      = 2 * maxOverflowObjectCount
)

// runWithSmallTables gives a backlog of a few MiB hundreds of tables.
func runWithSmallTables(t *testing.T, test func(c outageCluster)) {
	t.Helper()
	runWithRaftTuning(t, 8*followerDiskBytes, multiraft.Tuning{LogBudget: 1, MaxMemtableSize: 32 << 10, CompactionInputCount: 1000}, test)
}

// throttleBucket admits 20 requests a second and sends about 80, as cold reads do, so that three of four attempts are refused.
func (c outageCluster) throttleBucket() {
	c.Bucket.SetFaults(objstore.Faults{Throttle: 20})
	sendRequest := func() { _, _ = c.Bucket.GetAttributes("absent", c.GetDeadline()) }
	c.Go(func() {
		for {
			sendRequest()
			c.Sleep(time.Duration(c.Random().Int64N(int64(25 * time.Millisecond))))
		}
	})
	// These use up the initial burst.
	for range 20 {
		sendRequest()
	}
}

// requireThrottledRecovery expects a write within throttledRecoveryTimeout.
func (c outageCluster) requireThrottledRecovery(t *testing.T) {
	startTime := c.Now()
	c.WaitUntil("a write succeeds", func() bool {
		return c.Router.Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("absent")}, c.Now().Add(time.Second)).Status == kv.StatusOK
	})
	duration, objectCount := c.Now().Sub(startTime), c.countOverflowObjects()
	t.Logf("a write succeeded after %v, with %d overflow objects", duration, objectCount)
	if duration > throttledRecoveryTimeout || objectCount == 0 || objectCount > maxOverflowObjectCount {
		t.Errorf("expected a write within %v and 1 to %d overflow objects", throttledRecoveryTimeout, maxOverflowObjectCount)
	}
	c.requireRecovery()
}

func TestSnapshotOfManyTablesIsStoredInThrottledBucket(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithSmallTables(t, func(c outageCluster) {
		putRandomValues(c.Cluster, "bulk", 2*followerDiskBytes)
		c.KillNode(c.third)
		c.throttleBucket()
		c.requireThrottledRecovery(t)
	})
}

func TestManyTablesAreMovedToThrottledBucket(t *testing.T) {
	runWithSmallTables(t, func(c outageCluster) {
		// The pauses let the follower store every entry, so that it needs no snapshot.
		for round := range 7 {
			putRandomValues(c.Cluster, fmt.Sprint("bulk", round, "/"), followerDiskBytes/16)
			c.Sleep(2 * time.Second)
		}
		// The third node is not suspected yet, so the leader admits a write that the follower has no space for.
		c.PauseNode(c.third)
		large := kv.Request{Kind: kv.KindPut, Key: []byte("absent"), Value: []byte(drawRandomValue(c.Cluster, followerDiskBytes/10))}
		c.Router.Execute(large, c.Now().Add(10*time.Second))
		c.KillNode(c.third)
		c.throttleBucket()
		c.requireThrottledRecovery(t)
	})
}

func TestLeaderUploadsOverflowTablesFromThrottledBucket(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithSmallTables(t, func(c outageCluster) {
		c.overflowFollower()
		c.transferLeadership(c.follower)
		c.throttleBucket()
		*c.isUploadRefused, *c.overflowGetCount = false, 0
		startTime := c.Now()
		// An upload fails if the bucket refuses all attempts of one request for a minute, in about one schedule of 40.
		c.WaitUntil("an upload succeeds", func() bool {
			_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.GetDeadline())
			if err != nil && !strings.Contains(err.Error(), objstore.ErrThrottled.Error()) {
				t.Fatal(err)
			}
			return err == nil
		})
		duration := c.Now().Sub(startTime)
		t.Logf("the upload took %v and %d GETs of overflow objects", duration, *c.overflowGetCount)
		if *c.overflowGetCount == 0 || *c.overflowGetCount > maxOverflowGetCount {
			t.Errorf("expected 1 to %d GETs of overflow objects", maxOverflowGetCount)
		}
		if duration > throttledRecoveryTimeout {
			t.Errorf("expected the upload within %v", throttledRecoveryTimeout)
		}
		c.requireRecovery()
	})
}

func TestLeaderSendsOverflowTablesFromThrottledBucket(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithSmallTables(t, func(c outageCluster) {
		c.overflowFollower()
		c.Sleep(30 * time.Second)
		c.transferLeadership(c.follower)
		// The third node misses this entry, and the log is truncated.
		c.DeleteRange(keyspace.NewPrefixSpan("absent"))
		c.Sleep(30 * time.Second)
		c.KillNode(c.leader)
		c.throttleBucket()
		c.StartNode(c.third)
		*c.isUploadRefused = false
		c.requireThrottledRecovery(t)
	})
}

func TestSmallSnapshotsOfManyRangesShareSlowBucket(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const rangeCount, latency = 24, 3 * time.Second
	runWithRaftTuning(t, 8*followerDiskBytes, multiraft.Tuning{LogBudget: 1}, func(c outageCluster) {
		var keys []string
		for index := range rangeCount {
			keys = append(keys, fmt.Sprint("r", 10+index))
			c.SplitAt(keyspace.Key(keys[index]))
		}
		c.Sleep(30 * time.Second)
		for _, key := range keys {
			putRandomValues(c.Cluster, key+"/", followerDiskBytes/10)
		}
		c.Sleep(5 * time.Second)
		c.KillNode(c.third)
		*c.isUploadRefused = true
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: latency})
		startTime := c.Now()
		c.WaitUntil("the follower has all snapshots", func() bool { return c.GetStatus().OutOfSpaceCount == 0 })
		// Two snapshots at a time take over twice the latency for each.
		duration, objectCount := c.Now().Sub(startTime), c.countOverflowObjects()
		if objectCount < rangeCount/2 || duration > time.Duration(objectCount)*latency*3/2 {
			t.Errorf("%d snapshots took %v at a latency of %v", objectCount, duration, latency)
		}
	})
}
