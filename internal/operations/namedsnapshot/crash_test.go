package namedsnapshot_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// putGate delays the puts of the objects whose names contain namePart.
type putGate struct {
	cluster   *nodetest.Cluster
	namePart  string
	isReached bool
}

type gatedStore struct {
	objstore.Store
	gate *putGate
}

func (s gatedStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	for s.gate.namePart != "" && strings.Contains("^"+name, s.gate.namePart) {
		s.gate.isReached = true
		// An error would make the node consider the bucket unavailable.
		s.gate.cluster.Sleep(10 * time.Millisecond)
		deadline = deadline.Add(10 * time.Millisecond)
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func runWithGate(t *testing.T, test func(*nodetest.Cluster, *putGate)) {
	t.Helper()
	gate := new(putGate)
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return gatedStore{store, gate} }}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		gate.cluster = c
		test(c, gate)
	})
}

func startTask(c *nodetest.Cluster, run func()) (waitForTask func()) {
	isDone := false
	c.Go(func() {
		run()
		isDone = true
	})
	return func() { c.WaitUntil("the task ends", func() bool { return isDone }) }
}

func hasReplica(c *nodetest.Cluster, isMatch func(*rangestate.State) bool) bool {
	for _, member := range c.Nodes {
		for _, replica := range member.GetHost().ListReplicas() {
			if isMatch(replica.State) {
				return true
			}
		}
	}
	return false
}

func hasBarrier(state *rangestate.State) bool { return state.Snapshot != nil }

func restartNodes(c *nodetest.Cluster, members ...*nodetest.Member) {
	for _, member := range members {
		c.KillNode(member)
	}
	for _, member := range members {
		c.StartNode(member)
	}
}

// The steps of an attempt, by the put that ends each.
var attemptSteps = []struct{ name, namePart string }{
	{"capture", "/data/"}, {"object_set", "/objects"}, {"index", "/index"}, {"publication", "^snapshots/"},
}

var crashes = []struct {
	name     string
	runCrash func(*nodetest.Cluster)
}{
	{"no_crash", func(*nodetest.Cluster) {}},
	{"node1", func(c *nodetest.Cluster) { restartNodes(c, c.Nodes[0]) }},
	{"node2", func(c *nodetest.Cluster) { restartNodes(c, c.Nodes[1]) }},
	{"node3", func(c *nodetest.Cluster) { restartNodes(c, c.Nodes[2]) }},
	{"all_nodes", func(c *nodetest.Cluster) { restartNodes(c, c.Nodes...) }},
}

// Each operation changes the contents at most once, atomically.
var concurrentOperations = []struct {
	name         string
	runOperation func(*nodetest.Cluster)
}{
	{"upload", func(c *nodetest.Cluster) {
		c.PutValue("later", "b/0001")
		c.TierAll()
	}},
	{"range_deletion", func(c *nodetest.Cluster) { c.DeleteRange(keyspace.NewPrefixSpan("c/")) }},
	{"expiry", func(c *nodetest.Cluster) {
		c.SetRetention("a/0000", time.Second)
		c.WaitUntil("the key expires", func() bool { return c.GetKey("a/0000").Status == kv.StatusNotFound })
		c.ExpectAbsent("a/0000")
	}},
	{"split_and_merge", func(c *nodetest.Cluster) {
		c.SplitAt("c/0050")
		c.PutValue("later", "c/0100")
		c.MergeAt("c/")
	}},
	{"collection", func(c *nodetest.Cluster) {
		c.CompactSpan(keyspace.UserSpan)
		// A crash may fail the cycle.
		_, _ = gc.RunCollection(c.Router, 0, c.GetDeadline())
	}},
}

func TestOperationAndCrashAtEveryStepOfAnAttempt(t *testing.T) {
	for _, operation := range concurrentOperations {
		for _, step := range attemptSteps {
			for _, crash := range crashes {
				t.Run(fmt.Sprintf("%s/%s/%s", operation.name, step.name, crash.name), func(t *testing.T) {
					t.Parallel()
					runWithGate(t, func(c *nodetest.Cluster, gate *putGate) {
						fillBothTiers(c)
						expected := c.CopyExpected()
						gate.namePart = step.namePart
						waitForSnapshot := startTask(c, func() { c.CreateSnapshot("bill") })
						c.WaitUntil("the attempt reaches the step", func() bool { return gate.isReached })
						stepTime := c.Now()
						waitForOperation := startTask(c, func() { operation.runOperation(c) })
						c.Sleep(8 * time.Second)
						crash.runCrash(c)
						gate.namePart = ""
						waitForSnapshot()
						waitForOperation()
						if crash.name == "no_crash" && operation.name == "range_deletion" && step.name == "capture" {
							// The deletion has preempted the first attempt.
							expected = c.CopyExpected()
						} else if c.ReadSystemState().Snapshots.Published[0].CreateTime > stepTime.UnixNano() {
							if crash.name == "no_crash" {
								t.Fatal("the first attempt failed")
							} else if actual := c.ReadSnapshot("bill"); fmt.Sprint(actual) != fmt.Sprint(expected) {
								expected = c.CopyExpected()
							}
						}
						replaceAllObjects(c)
						c.RequireSnapshot("bill", expected)
						c.WaitUntil("all barriers are released", func() bool { return !hasReplica(c, hasBarrier) })
						c.RequireIntact()
					})
				})
			}
		}
	}
}

func TestCrashAtEveryStepOfADeletion(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for delay := time.Duration(0); delay < 60*time.Millisecond; delay += 5 * time.Millisecond {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			fillBothTiers(c)
			c.CreateSnapshot("deleted")
			expected := c.CreateSnapshot("kept")
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 10 * time.Millisecond})
			waitForDeletion := startTask(c, func() { c.RequireNoError(c.NewSnapshotClient().DeleteSnapshot("deleted")) })
			c.Sleep(delay)
			restartNodes(c, c.Nodes...)
			waitForDeletion()
			replaceAllObjects(c)
			if c.RequireSnapshot("kept", expected); len(listNames(c)) != 1 {
				t.Errorf("after a crash at %s, the snapshots are %q", delay, listNames(c))
			}
		})
	}
}

func TestRangeDeletionResumesDuringAnOutageOfTheBucket(t *testing.T) {
	runWithGate(t, func(c *nodetest.Cluster, gate *putGate) {
		fillBothTiers(c)
		gate.namePart = "/data/"
		waitForSnapshot := startTask(c, func() { c.CreateSnapshot("bill") })
		c.WaitUntil("the upload begins", func() bool { return gate.isReached })
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		gate.namePart = ""
		c.DeleteRange(keyspace.NewPrefixSpan("c/"))
		c.Bucket.SetFaults(objstore.Faults{})
		waitForSnapshot()
		c.RequireSnapshot("bill", c.CopyExpected())
	})
}

func TestRangeDeletionWaitsForShortUploadOfSnapshot(t *testing.T) {
	runWithGate(t, func(c *nodetest.Cluster, gate *putGate) {
		fillBothTiers(c)
		expected := c.CopyExpected()
		gate.namePart = "/data/"
		waitForSnapshot := startTask(c, func() { c.CreateSnapshot("bill") })
		c.WaitUntil("the upload begins", func() bool { return gate.isReached })
		waitForDeletion := startTask(c, func() { c.DeleteRange(keyspace.NewPrefixSpan("c/")) })
		c.Sleep(800 * time.Millisecond)
		gate.namePart = ""
		waitForSnapshot()
		waitForDeletion()
		replaceAllObjects(c)
		c.RequireSnapshot("bill", expected)
		c.RequireIntact()
	})
}

func TestRangeDeletionPreemptsSlowUploadOfSnapshot(t *testing.T) {
	runWithGate(t, func(c *nodetest.Cluster, gate *putGate) {
		fillBothTiers(c)
		gate.namePart = "/data/"
		waitForSnapshot := startTask(c, func() { c.CreateSnapshot("bill") })
		c.WaitUntil("the upload begins", func() bool { return gate.isReached })
		response := c.Router.Execute(kv.Request{Kind: kv.KindDeleteRange, Key: []byte("c/"), End: []byte("c0")}, c.Now().Add(2500*time.Millisecond))
		gate.namePart = ""
		c.RequireNoError(response.GetError())
		waitForSnapshot()
		expected := c.CopyExpected()
		maps.DeleteFunc(expected, func(key, _ string) bool { return strings.HasPrefix(key, "c/") })
		c.RequireSnapshot("bill", expected)
	})
}

func TestRangeDeletionsDoNotPreventSnapshot(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.CreateSnapshot("first")
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 1500 * time.Millisecond})
		isCreated := false
		waitForLoad := startTask(c, func() {
			for ; !isCreated; c.Sleep(100 * time.Millisecond) {
				c.PutValue("value", "key")
				c.DeleteRange(keyspace.NewPrefixSpan("c/"))
			}
		})
		_, err := c.NewSnapshotClient().CreateSnapshot(snapshotapi.CreateOptions{Name: "bill", TTL: time.Hour}, func(string) bool { return false })
		isCreated = true
		c.RequireNoError(err)
		waitForLoad()
		if count := c.SumMetric("tierkv_named_snapshot_attempts_total", "failed"); count != 2 {
			t.Errorf("%v attempts were preempted, expected 2", count)
		}
	})
}
