package namedsnapshot_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// runAtEveryStep prepares a cluster, holds an attempt to create "bill" at each step, starts operation, and causes each crash.
// check runs once both have ended. isFirstAttempt is set if the snapshot's instant precedes operation.
func runAtEveryStep(t *testing.T, prepare, operation func(*nodetest.Cluster), check func(t *testing.T, c *nodetest.Cluster, before nodetest.Contents, isFirstAttempt bool)) {
	for _, step := range attemptSteps {
		for _, crash := range crashes {
			t.Run(step.name+"/"+crash.name, func(t *testing.T) {
				t.Parallel()
				runWithGate(t, func(c *nodetest.Cluster, gate *putGate) {
					prepare(c)
					before := c.CopyExpected()
					gate.namePart = step.namePart
					waitForSnapshot := startTask(c, func() { c.CreateSnapshot("bill") })
					c.WaitUntil("the attempt reaches the step", func() bool { return gate.isReached })
					stepTime := c.Now()
					waitForOperation := startTask(c, func() { operation(c) })
					c.Sleep(8 * time.Second)
					crash.runCrash(c)
					gate.namePart = ""
					waitForSnapshot()
					waitForOperation()
					descriptor, _ := c.ReadSystemState().Snapshots.FindByName("bill")
					check(t, c, before, descriptor.CreateTime <= stepTime.UnixNano())
					c.WaitUntil("all barriers are released", func() bool { return !hasReplica(c, hasBarrier) })
					c.RequireIntact()
				})
			})
		}
	}
}

func findOldestObject(c *nodetest.Cluster, key string) (id manifest.ObjectID) {
	for reference := range c.GetManifest().FindReferences([]byte(key)) {
		id = reference.Table.Object
	}
	return id
}

func isReferenced(c *nodetest.Cluster, id manifest.ObjectID) bool {
	return slices.ContainsFunc(slices.Collect(c.GetManifest().ListReferences()), func(r *manifest.Reference) bool { return r.Table.Object == id })
}

func TestPurgeAndCrashAtEveryStepOfAnAttempt(t *testing.T) {
	erasedKeys := listKeys("c/1", 200)
	erasedSpan := keyspace.NewPrefixSpan("c/1")
	runAtEveryStep(t, func(c *nodetest.Cluster) {
		c.PutKeys(erasedKeys, func(string) string { return fmt.Sprint(c.Random().Uint64(), c.Random().Uint64()) })
		fillBothTiers(c)
	}, func(c *nodetest.Cluster) {
		erased := findOldestObject(c, erasedKeys[0])
		c.SetSetting("gc_interval", "2s")
		c.DeleteRange(erasedSpan)
		c.WaitUntil("the purge has rewritten the object", func() bool { return !isReferenced(c, erased) })
	}, func(_ *testing.T, c *nodetest.Cluster, expected nodetest.Contents, isFirstAttempt bool) {
		if _, isKept := c.ReadSnapshot("bill")[erasedKeys[0]]; !isFirstAttempt && !isKept {
			expected = c.CopyExpected()
		}
		replaceAllObjects(c)
		c.RequireSnapshot("bill", expected)
	})
}

// A rebuilt table holds later writes, so it must not enter the snapshot.
func TestObjectRepairAndCrashAtEveryStepOfAnAttempt(t *testing.T) {
	runAtEveryStep(t, func(c *nodetest.Cluster) {
		c.PutValue("cold", "a", "b", "c")
		c.TierAll()
		c.PutValue("hot", "c")
	}, func(c *nodetest.Cluster) {
		c.PutValue("later", "b")
		lost := findOldestObject(c, "a")
		name := lost.GetName(c.ReadSystemState().ClusterID)
		data, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
		c.RequireNoError(err)
		c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline()))
		c.WaitUntil("the range no longer references the object", func() bool {
			_, _ = verify.CheckSpan(c.Router, keyspace.UserSpan, c.GetDeadline())
			return !isReferenced(c, lost)
		})
		// No repair rebuilds an object for a snapshot.
		c.RequireNoError(c.Bucket.Put(name, data, c.GetDeadline()))
	}, func(_ *testing.T, c *nodetest.Cluster, expected nodetest.Contents, isFirstAttempt bool) {
		if !isFirstAttempt && c.ReadSnapshot("bill")["b"] == "later" {
			expected = c.CopyExpected()
		}
		replaceAllObjects(c)
		c.RequireSnapshot("bill", expected)
	})
}

func TestRestoreAndCrashAtEveryStepOfAnAttempt(t *testing.T) {
	location := backup.DirectoryLocation(t.TempDir())
	var restored nodetest.Contents
	nodetest.Run(t, nodetest.Options{Seed: 7}, func(c *nodetest.Cluster) {
		c.SplitAt("b/0007")
		c.PutValue("restored", "a/0001", "b/0001", "c/0001")
		_, err := backup.Create(c.Router, backup.Options{Location: location, Deadline: c.GetDeadline()})
		c.RequireNoError(err)
		restored = c.CopyExpected()
	})
	earlier := nodetest.Contents{"a/0001": "earlier", "c/0002": "earlier"}
	runAtEveryStep(t, func(c *nodetest.Cluster) {
		c.SplitAt("c/")
		c.PutValue("earlier", "a/0001", "c/0002")
		c.CreateSnapshot("earlier")
		c.DeleteKeys("a/0001", "c/0002")
	}, func(c *nodetest.Cluster) {
		// A crash may interrupt the restore, which then resumes.
		c.WaitUntil("the restore succeeds", func() bool {
			_, err := backup.Restore(c.Router, backup.RestoreOptions{Options: backup.Options{Location: location, Deadline: c.GetDeadline()}})
			return err == nil
		})
		c.RevertExpected(keyspace.UserSpan, restored)
	}, func(_ *testing.T, c *nodetest.Cluster, expected nodetest.Contents, isFirstAttempt bool) {
		if !isFirstAttempt && len(c.ReadSnapshot("bill")) > 0 {
			expected = restored
		}
		replaceAllObjects(c)
		c.RequireSnapshot("bill", expected)
		c.RequireSnapshot("earlier", earlier)
	})
}

// runAtEveryDelay calls run with each crash, and with delays from zero to maxDelay.
func runAtEveryDelay(t *testing.T, maxDelay time.Duration, run func(t *testing.T, c *nodetest.Cluster, delay time.Duration, runCrash func(*nodetest.Cluster))) {
	const stepCount = 12
	t.Run("crash", func(t *testing.T) {
		for _, crash := range crashes {
			for step := range stepCount {
				delay := maxDelay * time.Duration(step) / stepCount
				t.Run(fmt.Sprintf("%s/%s", crash.name, delay), func(t *testing.T) {
					t.Parallel()
					nodetest.Run(t, nodetest.Options{Seed: uint64(step)}, func(c *nodetest.Cluster) { run(t, c, delay, crash.runCrash) })
				})
			}
		}
	})
}

func TestAttemptAndCrashAtEveryStepOfAnAbortedMerge(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	testcheck.SkipSimulationUnderRace(t)
	var abortCount atomic.Int64
	runAtEveryDelay(t, 6*time.Second, func(_ *testing.T, c *nodetest.Cluster, delay time.Duration, runCrash func(*nodetest.Cluster)) {
		fillBothTiers(c)
		c.Go(func() { _ = admin.MergeAt(c.Router, "c/", c.Now().Add(time.Second)) })
		for !hasReplica(c, (*rangestate.State).HasMerge) {
			c.Sleep(10 * time.Microsecond)
		}
		// The merge cannot commit without this node's replica of the right range.
		follower := c.Nodes[slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member != c.FindSystemLeader() })]
		reconnect := c.DisconnectNode(follower)
		expected := c.CopyExpected()
		waitForSnapshot := startTask(c, func() { c.CreateSnapshot("bill") })
		c.Sleep(delay)
		runCrash(c)
		waitForSnapshot()
		if len(c.ListRanges()) == 3 {
			abortCount.Add(1)
		}
		reconnect()
		c.Sleep(10 * time.Second)
		replaceAllObjects(c)
		c.RequireSnapshot("bill", expected)
		c.WaitUntil("all barriers are released", func() bool { return !hasReplica(c, hasBarrier) })
		c.RequireIntact()
	})
	if abortCount.Load() == 0 {
		t.Error("no merge was aborted")
	}
}

func TestAtomicWritesAndCrashAtEveryStepOfAnAttempt(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const groupCount = 4
	runAtEveryDelay(t, 300*time.Millisecond, func(t *testing.T, c *nodetest.Cluster, delay time.Duration, runCrash func(*nodetest.Cluster)) {
		c.RequireNoError(grouping.ChangeRule(c.Router, keygroup.Rule{Prefix: "m/", ComponentCount: 2}, c.GetDeadline()))
		c.SplitAt("m/2/")
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 10 * time.Millisecond})
		isCreated, versions := false, make([]int, groupCount)
		var waitFunctions []func()
		for group := range groupCount {
			waitFunctions = append(waitFunctions, startTask(c, func() {
				for ; !isCreated; c.Sleep(4 * time.Millisecond) {
					value := fmt.Appendf(nil, "%06d", versions[group]+1)
					newer, _ := kv.NewNewerCondition(len(value))
					request, err := kv.NewAtomicRequest(nil, []kv.Mutation{
						{Key: fmt.Appendf(nil, "m/%d/h/%s", group, value), Value: value}, {Key: fmt.Appendf(nil, "m/%d/state", group), Value: value, Condition: newer},
					})
					if c.RequireNoError(err); c.Router.Execute(request, c.GetDeadline()).Status == kv.StatusOK {
						versions[group]++
					}
				}
			}))
		}
		c.Sleep(50 * time.Millisecond)
		acknowledged := slices.Clone(versions)
		waitForSnapshot := startTask(c, func() { c.CreateSnapshot("bill") })
		c.Sleep(delay)
		runCrash(c)
		waitForSnapshot()
		isCreated = true
		for _, waitForWriter := range waitFunctions {
			waitForWriter()
		}
		actual, expected := c.ReadSnapshot("bill"), nodetest.Contents{}
		for group := range groupCount {
			stateKey := fmt.Sprintf("m/%d/state", group)
			version, _ := strconv.Atoi(actual[stateKey])
			for number := 1; number <= max(version, acknowledged[group], 1); number++ {
				value := fmt.Sprintf("%06d", number)
				expected[stateKey], expected[fmt.Sprintf("m/%d/h/%s", group, value)] = value, value
			}
		}
		if !maps.Equal(actual, expected) {
			t.Errorf("the snapshot has %q, expected %q", actual, expected)
		}
	})
}
