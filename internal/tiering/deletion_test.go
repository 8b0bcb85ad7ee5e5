package tiering_test

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const householdCount = 20

func getHouseholdSpan(index int) keyspace.Span {
	return keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprintf("h/%02d/", index)))
}

// putReadings writes ten keys for each household, with values that do not compress.
func putReadings(c *nodetest.Cluster, round int) {
	var keys []string
	for index := range 10 * householdCount {
		keys = append(keys, fmt.Sprintf("%s%d/%d", getHouseholdSpan(index/10).Start, round, index%10))
	}
	c.PutKeys(keys, func(key string) string { return string(new(sha256.Sum256([]byte(key)))[:]) })
}

// runDuring starts slowJob with a slow bucket, and calls action while the job's first request is in flight.
func runDuring(t *testing.T, c *nodetest.Cluster, slowJob, action func()) {
	c.Bucket.SetFaults(objstore.Faults{LatencyP50: 400 * time.Millisecond, LatencyP99: 400 * time.Millisecond})
	finished := sched.NewFuture[kv.Empty](c)
	c.Go(func() {
		slowJob()
		finished.Resolve(kv.Empty{}, nil)
	})
	c.Sleep(200 * time.Millisecond)
	action()
	if finished.IsResolved() {
		t.Fatal("the job ended before the action")
	}
	_, err := finished.Wait(c.GetDeadline())
	c.RequireNoError(err)
	c.Bucket.SetFaults(objstore.Faults{})
}

func TestErasedSpanStaysErasedInEveryTier(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("h/05/1", "h/07")
		putReadings(c, 0)
		c.EvictAll()
		putReadings(c, 1)
		c.TierAll()
		putReadings(c, 2)
		// The erasure must not need the bucket (I5).
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.DeleteRange(keyspace.Span{Start: "h/03/", End: "h/09/1"})
		c.DeleteRange(getHouseholdSpan(15))
		c.Bucket.SetFaults(objstore.Faults{})
		c.PutValue("new", "h/04/0/0", "h/15/1/1")
		for _, step := range []func(){
			func() {},
			func() { restartAllNodes(c) },
			func() { c.MergeAt("h/05/1", "h/07") },
			func() { c.SplitAt("h/15/1") },
			c.EvictAll,
			func() { c.CompactSpan(keyspace.UserSpan) },
		} {
			step()
			c.RequireIntact()
		}
	})
}

func TestUploadInFlightIsClippedAndCommits(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		putReadings(c, 0)
		runDuring(t, c, c.TierAll, func() {
			c.DeleteRange(getHouseholdSpan(3))
			c.DeleteRange(getHouseholdSpan(7))
			c.PutValue("new", "h/03/0/1")
		})
		if refusalCount := c.SumMetric("tierkv_tiering_edits_total", "refused"); refusalCount > 0 {
			t.Errorf("%v edits were refused", refusalCount)
		}
		c.RequireIntact()
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestColdCompactionInFlightDoesNotRestoreErasedKeys(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for round := range 2 {
			putReadings(c, round)
			c.EvictAll()
		}
		runDuring(t, c, func() { c.CompactSpan(keyspace.UserSpan) }, func() { c.DeleteRange(getHouseholdSpan(3)) })
		c.RequireIntact()
	})
}

func TestConditionalWriteDoesNotUseValueFromBeforeErasure(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("old", "a", "h/03/key", "z")
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 400 * time.Millisecond, LatencyP99: 400 * time.Millisecond})
		swapped := sched.NewFuture[kv.Response](c)
		c.Go(func() {
			swap := kv.Request{Kind: kv.KindPut, Key: []byte("h/03/key"), Value: []byte("new"), Condition: kv.ConditionEquals, Expected: []byte("old")}
			swapped.Resolve(c.Router.Execute(swap, c.GetDeadline()), nil)
		})
		c.Sleep(200 * time.Millisecond)
		c.DeleteRange(getHouseholdSpan(3))
		if response, _ := swapped.Wait(time.Time{}); response.Status != kv.StatusConditionFailed {
			t.Errorf("the swap has status %q, expected a failed condition", response.Status)
		}
		c.RequireIntact()
	})
}

func TestErasedBytesLeaveTheBucketWithoutAnOperator(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"gc_interval=2s", "gc_grace=0s"}}, func(c *nodetest.Cluster) {
		putReadings(c, 0)
		c.EvictAll()
		original := c.ListDataObjects()[0]
		c.DeleteRange(keyspace.Span{Start: "h/01/", End: "h/19/"})
		c.WaitUntil("one smaller object has replaced the erased one", func() bool {
			objects := c.ListDataObjects()
			return len(objects) == 1 && objects[0].Size < original.Size/4
		})
		c.RequireIntact()
	})
}

// replaceFollower kills a follower of the first range, and returns the spare node once that has received a snapshot.
func replaceFollower(c *nodetest.Cluster) *nodetest.Member {
	var holders []*nodetest.Member
	for _, member := range c.Nodes {
		if replica, isFound := member.GetHost().GetReplica(keyspace.FirstUserRangeID); !isFound {
			holders = append([]*nodetest.Member{member}, holders...)
		} else if !replica.IsLeader {
			holders = append(holders, member)
		}
	}
	// Only the leader has flushed a table before the deletions, so it must be the sender.
	c.KillNode(holders[1])
	c.WaitUntil("the spare node has the range", func() bool {
		_, isFound := holders[0].GetHost().GetReplica(keyspace.FirstUserRangeID)
		return isFound
	})
	return holders[0]
}

// The merge of an evicted range with its neighbours leaves parts of one table, as range deletions of release 1 did.
func TestSnapshotSendsFragmentedTableOnce(t *testing.T) {
	// A move for balance would replace the table with a copy.
	options := nodetest.Options{NodeCount: 4, Settings: []string{"repair_delay=1s", "zone_repair_delay=1s", "auto_balance=false"}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		putReadings(c, 0)
		c.TierAll()
		flusher := nodeapi.TransferRequest{NodeID: c.ListRanges()[0].Leader}
		for _, household := range []int{3, 7} {
			span := getHouseholdSpan(household)
			c.SplitAt(span.Start, span.End)
			c.DeleteRange(span)
			_, err := tiering.TierSpan(c.Router, span, true, c.GetDeadline())
			c.RequireNoError(err)
			c.MergeAt(span.Start)
			c.MergeAt(span.End)
		}
		// A split or merge may have moved the leadership.
		_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "h", flusher, c.GetDeadline())
		c.RequireNoError(err)
		view, _ := replaceFollower(c).GetHost().AcquireView(keyspace.FirstUserRangeID)
		defer view.Release()
		references := view.Hot.GetReferences()
		if len(references) != 3 || references[0].File != references[2].File || references[0].Offset != references[2].Offset {
			t.Errorf("the new replica has the references %+v, expected three parts of one table", references)
		}
		c.RequireContents()
	})
}

func TestSnapshotCarriesRangeDeletions(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4, Settings: []string{"repair_delay=1s", "zone_repair_delay=1s"}}, func(c *nodetest.Cluster) {
		putReadings(c, 0)
		c.TierAll()
		putReadings(c, 1)
		c.DeleteRange(getHouseholdSpan(3))
		c.PutValue("new", "h/03/0/1")
		c.DeleteRange(getHouseholdSpan(7))
		view, _ := replaceFollower(c).GetHost().AcquireView(keyspace.FirstUserRangeID)
		defer view.Release()
		for key, expected := range map[string]table.Presence{
			"h/03/0/0": table.Absent, "h/07/1/0": table.Absent, "h/03/0/1": table.Present, "h/04/0/0": table.Present,
		} {
			if _, presence, err := view.Hot.Get([]byte(key)); presence != expected || err != nil {
				t.Errorf("the new replica has %q with presence %d and error %v, expected %d", key, presence, err, expected)
			}
		}
		c.RequireContents()
	})
}

func TestCounterIsExactThroughSplitsMergesEvictionAndFailover(t *testing.T) {
	const clientCount = 16
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		key, successCount, isStopping := []byte("counter"), 0, false
		c.PutValue("0", string(key))
		incrementCounter := func() {
			current := c.GetKey(string(key)).Value
			count, err := strconv.Atoi(string(current))
			c.RequireNoError(err)
			swap := kv.Request{Kind: kv.KindPut, Key: key, Value: []byte(strconv.Itoa(count + 1)), Condition: kv.ConditionEquals, Expected: current}
			if response := c.Router.Execute(swap, c.GetDeadline()); response.Status != kv.StatusConditionFailed {
				c.RequireNoError(response.GetError())
				successCount++
			}
		}
		c.RequireNoError(sched.RunParallel(c, clientCount+1, clientCount+1, func(index int) error {
			for ; index < clientCount && !isStopping; c.Sleep(time.Duration(c.Random().Int64N(int64(200 * time.Millisecond)))) {
				incrementCounter()
			}
			for round := 0; index == clientCount && round < 2*len(c.Nodes); round++ {
				c.SplitAt("c", "d")
				c.EvictAll()
				c.KillNode(c.Nodes[round%len(c.Nodes)])
				c.Sleep(time.Second)
				c.StartNode(c.Nodes[round%len(c.Nodes)])
				c.MergeAt("c", "d")
			}
			isStopping = true
			return nil
		}))
		if actual := string(c.GetKey(string(key)).Value); actual != strconv.Itoa(successCount) || successCount < 100 {
			t.Errorf("the counter is %s after %d increments", actual, successCount)
		}
	})
}

// interceptedStore calls beforePut at the start of each upload.
type interceptedStore struct {
	objstore.Store
	beforePut func(name string)
}

func (s interceptedStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	s.beforePut(name)
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func TestRepairInFlightDoesNotRestoreErasedKeys(t *testing.T) {
	var eraseOnce func()
	wrapStore := func(store objstore.Store) objstore.Store {
		return interceptedStore{store, func(name string) {
			if erase := eraseOnce; erase != nil && strings.Contains(name, "/data/") {
				eraseOnce = nil
				erase()
			}
		}}
	}
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		putReadings(c, 0)
		c.TierAll()
		c.RequireNoError(c.Bucket.Delete([]string{c.ListDataObjects()[0].Name}, c.GetDeadline()))
		eraseOnce = func() { c.DeleteRange(getHouseholdSpan(3)) }
		c.WaitUntil("the object is repaired", func() bool { return len(c.FindProblems()) == 0 })
		if eraseOnce != nil {
			t.Fatal("no repair stored an object")
		}
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestRetriedErasureSparesLaterWrites(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Tuning: node.Tuning{Raft: multiraft.Tuning{DeduplicationWindow: time.Hour}}}, func(c *nodetest.Cluster) {
		request := kv.Request{Kind: kv.KindDeleteRange, Key: []byte("b"), End: []byte("y"), ID: kv.OperationID{Client: 1}, DeduplicationTime: kv.NewDeduplicationTime(c.Now())}
		// A router would give each attempt that was answered a new ID.
		sendAttempt := func() bool {
			for _, member := range c.Nodes {
				completed := sched.NewFuture[kv.Status](c)
				call := &kv.Call{Request: request, Completer: kv.CompleterFunc(func(call *kv.Call) { completed.Resolve(call.Response.Status, nil) })}
				call.RangeID = keyspace.FirstUserRangeID
				member.Submit([]*kv.Call{call})
				if status, _ := completed.Wait(time.Time{}); status == kv.StatusOK {
					return true
				}
			}
			return false
		}
		for _, change := range []func(){
			func() {},
			func() { restartAllNodes(c) },
			func() { c.SplitAt("m") },
			func() { c.MergeAt("m") },
		} {
			change()
			c.WaitUntil("an attempt succeeds", sendAttempt)
			c.RequireContents()
			c.PutValue("later", "c", "x")
		}
	})
}

func restartAllNodes(c *nodetest.Cluster) {
	for _, member := range c.Nodes {
		c.KillNode(member)
		c.StartNode(member)
	}
}
