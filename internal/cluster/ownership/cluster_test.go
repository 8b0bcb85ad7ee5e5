package ownership_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// runWithData passes test a cluster with a cold and a hot key. The test fails if one of its nodes stops.
func runWithData(t *testing.T, test func(*nodetest.Cluster)) {
	t.Helper()
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "cold")
		c.EvictAll()
		c.PutValue("value", "hot")
		c.Sleep(3 * time.Second)
		test(c)
	})
}

// startNodes starts the nodes in parallel, since the start of a moved node blocks.
func startNodes(c *nodetest.Cluster, members ...*nodetest.Member) {
	startedCount := 0
	for _, member := range members {
		c.Go(func() {
			c.StartNode(member)
			startedCount++
		})
	}
	c.WaitUntil("all starts have returned", func() bool { return startedCount == len(members) })
}

func killNodes(c *nodetest.Cluster, members ...*nodetest.Member) {
	for _, member := range members {
		c.KillNode(member)
	}
}

func requireStopped(t *testing.T, expectedText string, members ...*nodetest.Member) {
	t.Helper()
	for _, member := range members {
		err := member.StopError
		if member.Node != nil || !errors.Is(err, ownership.ErrCopy) || !strings.Contains(err.Error(), expectedText) {
			t.Fatalf("%s has the stop error %v, expected ErrCopy with %q", member.Address, err, expectedText)
		}
		if names, _ := member.Disk.ListDirectory("."); !slices.Contains(names, "wal") || slices.Contains(names, "RETIRED") {
			t.Fatalf("%s has the files %v", member.Address, names)
		}
	}
}

// deleteHotKey sends a deletion that the cluster's expected contents do not record.
func deleteHotKey(c *nodetest.Cluster) error {
	response := c.NewRouter().Execute(kv.Request{Kind: kv.KindDelete, Key: []byte("hot")}, c.Now().Add(20*time.Second))
	return response.GetError()
}

// requireOwner checks that the cluster has its contents and can delete garbage, also after a restart of all nodes.
func requireOwner(t *testing.T, c *nodetest.Cluster) {
	t.Helper()
	for range 2 {
		c.PutValue("new value", "cold")
		c.EvictAll()
		c.CompactSpan(keyspace.UserSpan)
		if report := c.CollectGarbage(); report.DeletedObjects == 0 {
			t.Fatalf("the collection deleted nothing: %+v", report)
		}
		killNodes(c, c.Nodes...)
		startNodes(c, c.Nodes...)
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		c.RequireIntact()
	}
}

func getOwnerName(c *nodetest.Cluster) string {
	return ownership.GetObjectName(c.GetStatus().State.ClusterID)
}

func TestCopyOfRunningNodeRefusesToStart(t *testing.T) {
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				copied := c.CopyCluster(nodetest.CopyOptions{})
				startNodes(copied, copied.Nodes[:nodeCount]...)
				requireStopped(t, `is running at "node`, copied.Nodes[:nodeCount]...)
				requireOwner(t, c)
			})
		})
	}
}

func TestCopyOfStoppedNodeNeedsMemberInJoinList(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		c.KillNode(c.Nodes[2])
		copied := c.CopyCluster(nodetest.CopyOptions{})
		copied.StartNode(copied.Nodes[2])
		requireStopped(t, "add a member to --join", copied.Nodes[2])

		c.Nodes[2] = copied.Nodes[2]
		c.Nodes[2].IsStopAllowed = false
		c.StartNode(c.Nodes[2])
		requireOwner(t, c)
	})
}

func TestCopyRefusesToStartAfterItsOriginalHasMoved(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		copied := c.CopyCluster(nodetest.CopyOptions{})
		c.KillNode(c.Nodes[2])
		c.Nodes[2].Address = "moved:7401"
		c.StartNode(c.Nodes[2])
		c.Sleep(time.Second)
		copied.StartNode(copied.Nodes[2])
		requireStopped(t, `is running at "moved:7401"`, copied.Nodes[2])
	})
}

func TestIsolatedCopyDeletesNothingAndStops(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, test := range map[string]struct{ keepsAddresses, hasOutage, isOriginalStopped bool }{
		"new addresses":          {},
		"same addresses":         {keepsAddresses: true},
		"during a bucket outage": {keepsAddresses: true, hasOutage: true},
		"of a stopped original":  {keepsAddresses: true, isOriginalStopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				ownerName := getOwnerName(c)
				c.Bucket.SetFaults(objstore.Faults{IsDown: test.hasOutage})
				copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: test.keepsAddresses})
				if test.isOriginalStopped {
					c.EvictAll()
					c.Sleep(3 * time.Second)
					killNodes(c, c.Nodes...)
				}
				nodeRecords := c.Bucket.ListObjects("nodes/")
				startNodes(copied, copied.Nodes...)
				if test.hasOutage {
					c.Sleep(time.Minute)
					c.Bucket.SetFaults(objstore.Faults{})
				}
				if !test.isOriginalStopped {
					c.EvictAll()
				}
				if _, err := gc.RunCollection(copied.Router, 0, c.Now().Add(time.Minute)); err == nil {
					t.Error("the copy completed a collection")
				}
				c.Sleep(10 * time.Second)
				requireStopped(t, ownerName, copied.Nodes...)

				startNodes(copied, copied.Nodes...)
				if deleteHotKey(copied) == nil {
					t.Error("the restarted copy accepted a write")
				}
				requireStopped(t, ownerName, copied.Nodes...)
				// A copy at the same location cannot be told from a restart, which stores claims. Any other stores markers.
				actual := slices.DeleteFunc(c.Bucket.ListObjects("nodes/"), func(object objstore.ObjectInfo) bool {
					if test.keepsAddresses {
						return strings.Contains(object.Name, "/claim-")
					}
					return strings.Contains(object.Name, "/copy-")
				})
				if c.Bucket.GetStats().Delete > 0 || !slices.Equal(actual, nodeRecords) {
					t.Errorf("the bucket has %+v and the records %v, expected %v", c.Bucket.GetStats(), actual, nodeRecords)
				}
				if test.isOriginalStopped {
					startNodes(c, c.Nodes...)
				}
				requireOwner(t, c)
			})
		})
	}
}

func TestOriginalThatStartsSoonAfterColdCopyStaysOwner(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
		startNodes(copied, copied.Nodes...)
		c.Sleep(15 * time.Second)
		startNodes(c, c.Nodes...)
		c.Sleep(20 * time.Second)
		requireStopped(t, getOwnerName(c), copied.Nodes...)
		requireOwner(t, c)
	})
}

func TestRunningCopyNeverReachesRestartedOriginal(t *testing.T) {
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				killNodes(c, c.Nodes...)
				copied := c.CopyCluster(nodetest.CopyOptions{HasOwnBucket: true})
				members := copied.Nodes[:nodeCount]
				startNodes(copied, members...)
				// The second start finds an unchanged location.
				killNodes(copied, members...)
				startNodes(copied, members...)
				startNodes(c, c.Nodes...)
				for _, member := range members {
					_ = deleteHotKey(copied)
					copied.KillNode(member)
				}
				requireOwner(t, c)
			})
		})
	}
}

func TestMovedClusterTakesOwnership(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		c.Go(func() { startNodes(moved, moved.Nodes...) })
		if deleteHotKey(moved) == nil {
			t.Error("the moved cluster accepted a write before it owned the bucket")
		}
		c.Sleep(time.Minute)
		c.Bucket.SetFaults(objstore.Faults{})
		c.RequireNoError(gc.UnpinObjects(moved.Router, c.GetDeadline()))
		requireOwner(t, moved)
	})
}

func TestDeletingOwnerRecordReleasesFork(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		ownerName, copied := getOwnerName(c), c.CopyCluster(nodetest.CopyOptions{})
		c.Sleep(5 * time.Second)
		killNodes(c, c.Nodes...)
		startNodes(copied, copied.Nodes...)
		c.Sleep(10 * time.Second)
		requireStopped(t, fmt.Sprintf("delete the objects that start with %q", ownerName), copied.Nodes...)
		c.RequireNoError(c.Bucket.Delete([]string{ownerName}, c.GetDeadline()))
		startNodes(copied, copied.Nodes...)
		requireOwner(t, copied)
	})
}

func TestOwnerReplacesOldDamagedOrMissingRecord(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		name := getOwnerName(c)
		oldRecord, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
		c.RequireNoError(err)
		requireOwner(t, c)
		for _, data := range [][]byte{oldRecord, oldRecord[:10], {}, nil} {
			if c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline())); data != nil {
				c.RequireNoError(c.Bucket.Put(name, data, c.GetDeadline()))
			}
			c.Sleep(15 * time.Second)
			if actual, err := c.Bucket.Get(name, 0, -1, c.GetDeadline()); err != nil || slices.Equal(actual, data) {
				t.Fatalf("the record %x was not replaced; error %v", data, err)
			}
		}
	})
}

func TestStatusReportsOutageOfIdleCluster(t *testing.T) {
	for name, faults := range map[string]objstore.Faults{"errors": {IsDown: true}, "timeouts": {LatencyP50: time.Hour}} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				requireReport := func(expected bool) {
					t.Helper()
					c.Sleep(6 * time.Second)
					problems := c.GetStatus().ListProblems()
					isOutage := func(problem admin.Problem) bool { return problem.Code == "object_store_failing" }
					if slices.ContainsFunc(problems, isOutage) != expected {
						t.Fatalf("status has the problems %v; an outage is expected: %t", problems, expected)
					}
				}
				requireReport(false)
				c.Bucket.SetFaults(faults)
				for range 20 {
					requireReport(true)
				}
				c.Bucket.SetFaults(objstore.Faults{})
				c.Sleep(4 * time.Second)
				requireReport(false)
			})
		})
	}
}

// Each of the 30 renewals stores the record and a backup, each with one HEAD.
func TestIdleRequestRateIsIndependentOfNodeCount(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 9}, func(c *nodetest.Cluster) {
		c.Sleep(10 * time.Second)
		before := c.Bucket.GetStats()
		c.Sleep(time.Minute)
		if after := c.Bucket.GetStats(); after.Put-before.Put > 2*30 || after.Head-before.Head > 2*30 || after.Get > before.Get {
			t.Errorf("an idle minute changed the request counts from %+v to %+v", before, after)
		}
	})
}

// The copy of the third node learns of the fourth only after its start.
func TestCopyWithStaleStateAndNewNodeNeverReachesOriginal(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		addNode := func(c *nodetest.Cluster, address string) {
			member := &nodetest.Member{Address: address, Disk: vfs.NewMemory(c.Process)}
			c.Nodes = append(c.Nodes, member)
			c.StartNode(member)
			c.WaitUntil("the node has joined", func() bool { return member.GetNodeID() != 0 })
		}
		c.SetSetting("auto_balance", "false")
		c.KillNode(c.Nodes[2])
		addNode(c, "node4:7401")
		killNodes(c, c.Nodes[0], c.Nodes[1], c.Nodes[3])
		copied := c.CopyCluster(nodetest.CopyOptions{HasOwnBucket: true})
		copied.Nodes = copied.Nodes[:3]
		startNodes(copied, copied.Nodes...)
		// The copy would exit if its original started during the takeover.
		copied.PutValue("value", "hot")
		c.Sleep(2 * time.Second)
		startNodes(c, c.Nodes...)
		addNode(copied, "copy-node5:7401")
		c.Sleep(10 * time.Second)
		for _, member := range copied.Nodes {
			routes, err := router.CallAddress(copied.Router, kv.GetRoutes, member.Address, kv.GetRoutesRequest{}, c.GetDeadline())
			c.RequireNoError(err)
			for id, address := range routes.Addresses {
				if strings.HasPrefix(address, "node") || address == "" && id != 4 {
					t.Errorf("%s gives clients the address %q for node %d", member.Address, address, id)
				}
			}
		}
		requireOwner(t, c)
	})
}

// The join list of the moved node suggests that the whole cluster has moved.
func TestDetachedNodeRejoinsMembersThatNameIt(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		c.Nodes[0] = moved.Nodes[0]
		c.Nodes[0].IsStopAllowed = false
		moved.StartNode(c.Nodes[0])
		startNodes(c, c.Nodes[1:]...)
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		requireOwner(t, c)
	})
}

func TestRenewalsKeepNodesIdle(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 1, Settings: []string{"replicas=1"}}, func(c *nodetest.Cluster) {
		var boundaries []keyspace.Key
		for index := range 1000 {
			boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("%04d", index)))
		}
		c.SplitAt(boundaries...)
		c.WaitUntil("the node skips scans", func() bool { return c.Nodes[0].GetHost().CountSkippableScans() > 0 })
	})
}

func TestForeignTokenFencesRunningOwner(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		name, successor := getOwnerName(c), c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, HasOwnBucket: true})
		startNodes(successor, successor.Nodes...)
		c.RequireNoError(gc.UnpinObjects(successor.Router, c.GetDeadline()))
		requireOwner(t, successor)
		record, err := successor.Bucket.Get(name, 0, -1, c.GetDeadline())
		c.RequireNoError(err)
		for _, member := range c.Nodes {
			member.IsStopAllowed = true
		}
		c.RequireNoError(c.Bucket.Put(name, record, c.GetDeadline()))
		c.Sleep(10 * time.Second)
		requireStopped(t, name, c.Nodes...)
	})
}

func TestDamagedRecordBarelyDelaysMovedCluster(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		name := getOwnerName(c)
		killNodes(c, c.Nodes...)
		c.RequireNoError(c.Bucket.Put(name, []byte("damaged"), c.GetDeadline()))
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 45 * time.Millisecond, LatencyP99: 220 * time.Millisecond})
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes...)
		for _, isDamageExpected := range []bool{true, false} {
			c.Sleep(30 * time.Second)
			record, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
			if c.RequireNoError(err); (string(record) == "damaged") != isDamageExpected {
				t.Fatalf("the owner record is %q, expected its replacement after 30 to 60 s", record)
			}
		}
	})
}
