package ownership_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

func TestCopyThatFoundItsOriginalStaysStopped(t *testing.T) {
	for name, isOriginalFirst := range map[string]bool{"at its start": true, "during the takeover": false} {
		t.Run(name, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				killNodes(c, c.Nodes...)
				moved := c.CopyCluster(nodetest.CopyOptions{})
				c.Bucket = c.Bucket.Clone()
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				first, second := moved, c
				if isOriginalFirst {
					first, second = c, moved
				}
				startNodes(first, first.Nodes...)
				c.Sleep(10 * time.Second)
				startNodes(second, second.Nodes...)
				c.RequireNoError(deleteHotKey(c))
				c.Sleep(10 * time.Second)
				killNodes(c, c.Nodes...)

				startNodes(moved, moved.Nodes...)
				if actual := readHotKey(moved, time.Minute); actual != "" {
					t.Errorf("the restarted copy returns %q for a key that the original has deleted", actual)
				}
				requireStopped(t, "delete the file STALE_COPY", moved.Nodes...)

				for _, member := range moved.Nodes {
					c.RequireNoError(member.Disk.Remove("STALE_COPY"))
				}
				startNodes(moved, moved.Nodes...)
				if actual := readHotKey(moved, time.Minute); actual != "value" {
					t.Errorf("without the marker, the copy returns %q, expected its own value", actual)
				}
			})
		})
	}
}

// resolveStaleCopies applies a remedy of docs/copies.md to stopped old directories, and returns the cluster that serves.
func resolveStaleCopies(c, moved *nodetest.Cluster, remedy string) *nodetest.Cluster {
	winner := c
	switch remedy {
	case "new copies":
		stopRunningNodes(moved)
		winner = c.CopyCluster(nodetest.CopyOptions{})
	case "deleted markers":
		winner = moved
		for _, member := range moved.Nodes {
			if member.Node == nil {
				c.RequireNoError(member.Disk.Remove("STALE_COPY"))
			}
		}
	}
	startNodes(winner, slices.DeleteFunc(slices.Clone(winner.Nodes), isRunning)...)
	return winner
}

func isRunning(member *nodetest.Member) bool { return member.Node != nil }

func stopRunningNodes(c *nodetest.Cluster) {
	for _, member := range c.Nodes {
		if isRunning(member) {
			c.KillNode(member)
		}
	}
}

var staleCopyRemedies = []string{"old directories", "new copies", "deleted markers"}

func TestLateOriginalStopsItsCopyAndBlocksTakeover(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, delaySeconds := range []int{0, 4, 20} {
		for _, remedy := range staleCopyRemedies {
			t.Run(fmt.Sprint(delaySeconds, " ", remedy), func(t *testing.T) {
				runWithData(t, func(c *nodetest.Cluster) {
					killNodes(c, c.Nodes...)
					moved := c.CopyCluster(nodetest.CopyOptions{})
					startNodes(moved, moved.Nodes...)
					c.Sleep(time.Duration(delaySeconds) * time.Second)
					c.StartNode(c.Nodes[2])
					if actual := readHotKey(moved, time.Minute); actual != "" {
						t.Errorf("the moved majority returns %q, expected a refusal", actual)
					}
					requireStopped(t, `is running at "node3`, moved.Nodes[2])
					c.KillNode(c.Nodes[2])
					winner := resolveStaleCopies(c, moved, remedy)
					c.Sleep(time.Minute)
					c.RequireNoError(gc.UnpinObjects(winner.Router, c.GetDeadline()))
					requireOwner(t, winner)
				})
			})
		}
	}
}

// The other copies retire a new copy of one node. That must not end the wait, which keeps the old directories usable.
func TestRetiredNewCopyDoesNotReleaseTakeover(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes...)
		c.Sleep(20 * time.Second)
		c.StartNode(c.Nodes[2])
		c.Sleep(time.Minute)
		c.KillNode(c.Nodes[2])
		moved.Nodes[2].Disk = c.Nodes[2].Disk.Clone()
		moved.StartNode(moved.Nodes[2])
		c.Sleep(time.Minute)
		stopRunningNodes(moved)
		startNodes(c, c.Nodes...)
		requireOwner(t, c)
	})
}

// The old nodes have no system range, so they store no token, and their leases come from the bucket.
func TestClaimOfOldMinorityBlocksTakeover(t *testing.T) {
	for _, remedy := range staleCopyRemedies {
		t.Run(remedy, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				killNodes(c, c.Nodes...)
				moved := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
				c.StopRanges(keyspace.SystemRangeID)
				startNodesWithoutMarkers(moved, moved.Nodes...)
				startNodes(c, c.Nodes...)
				c.RequireNoError(deleteHotKey(c))
				if actual := readHotKey(moved, time.Minute); actual != "" {
					t.Fatalf("the moved cluster returns %q for a key that the old directories have deleted", actual)
				}
				killNodes(c, c.Nodes...)
				c.StopRanges()
				winner, expected := resolveStaleCopies(c, moved, remedy), kv.StatusNotFound
				if winner == moved {
					expected = kv.StatusOK
				}
				requireHotKeyStatus(t, winner, time.Minute, expected)
			})
		})
	}
}

// ownerPutStore calls afterPut between each conditional put of the owner record and its response.
type ownerPutStore struct {
	objstore.Store
	afterPut *func()
}

func (s ownerPutStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	err := s.Store.PutIfVersion(name, data, expected, deadline)
	if strings.HasSuffix(name, "/owner") {
		(*s.afterPut)()
	}
	return err
}

func TestOriginalThatStartsAtEndOfTakeoverLeavesOneWinner(t *testing.T) {
	for _, putLatency := range []time.Duration{1500 * time.Millisecond, 6 * time.Second} {
		t.Run(putLatency.String(), func(t *testing.T) { startOriginalsDuringPut(t, putLatency) })
	}
}

func startOriginalsDuringPut(t *testing.T, putLatency time.Duration) {
	t.Helper()
	afterPut := func() {}
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return ownerPutStore{store, &afterPut} }}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "hot")
		c.Sleep(3 * time.Second)
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		for _, member := range c.Nodes {
			member.IsStopAllowed = true
		}
		afterPut = func() {
			afterPut = func() {}
			c.Go(func() { startNodes(c, c.Nodes...) })
			c.Sleep(putLatency)
		}
		startNodes(moved, moved.Nodes...)
		c.Sleep(time.Minute)
		requireStopped(t, "", c.Nodes...)
		if actual := readHotKey(moved, 10*time.Second); actual != "value" {
			t.Errorf("the cluster that has stored its token returns %q, expected the value", actual)
		}
	})
}

func TestMovedNodeThatHasServedIgnoresItsOldDirectory(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint(isRestarted), func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				killNodes(c, c.Nodes...)
				startNodes(c, c.Nodes...)
				c.PutValue("new value", "hot")
				old := c.Nodes[2]
				c.KillNode(old)
				moved := c.CopyCluster(nodetest.CopyOptions{}).Nodes[2]
				c.Nodes[2], old.IsStopAllowed = moved, true
				c.StartNode(moved)
				c.Sleep(10 * time.Second)
				c.KillNode(c.Nodes[0])
				c.PutValue("newer value", "hot")
				if isRestarted {
					// Without a majority, the restarted node gets no lease.
					killNodes(c, c.Nodes[1:]...)
					c.StartNode(moved)
				}
				c.StartNode(old)
				c.Sleep(20 * time.Second)
				if moved.Node == nil {
					t.Fatalf("the moved node has stopped: %v", moved.StopError)
				}
				if c.KillNode(old); isRestarted {
					c.StartNode(c.Nodes[1])
				}
				c.PutValue("newest value", "hot")
			})
		})
	}
}
