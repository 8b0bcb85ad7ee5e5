package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// staleRecordCluster has a range that ends up on restarted, holder and absent. The last sees no new boot of the first.
type staleRecordCluster struct {
	*nodetest.Cluster
	restarted, holder, absent *nodetest.Member
	// removed has left the range.
	removed *nodetest.Member
	// diskCopy is from a clean shutdown of restarted.
	diskCopy *vfs.Memory
}

func (c *staleRecordCluster) stopAndCopyDisk() {
	c.restarted.RecordShutdown(c.GetDeadline())
	c.KillNode(c.restarted)
	c.diskCopy = c.restarted.Disk.Clone()
}

func (c *staleRecordCluster) startInOutage() {
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.StartNode(c.restarted)
	c.Sleep(5 * time.Second)
}

func (c *staleRecordCluster) moveReplica(receiver *nodetest.Member) {
	c.Sleep(2 * time.Second)
	c.RequireNoError(admin.MoveReplica(c.Router, c.ListRanges()[0].Descriptor.ID, c.removed.GetNodeID(), receiver.GetNodeID(), c.GetDeadline()))
	c.Sleep(time.Second)
}

func (c *staleRecordCluster) executeRequest(kind kv.Kind, value []byte) kv.Response {
	return c.Router.Execute(kv.Request{Kind: kind, Key: []byte("key"), Value: value}, c.Now().Add(10*time.Second))
}

// isPutLost starts the two nodes that lack the put.
func (c *staleRecordCluster) isPutLost(put kv.Response) bool {
	c.StartNode(c.restarted)
	c.StartNode(c.absent)
	c.Sleep(20 * time.Second)
	get := c.executeRequest(kv.KindGet, nil)
	return put.Status == kv.StatusOK && get.Status != kv.StatusRetry && string(get.Value) != "current"
}

func runWithSpareNode(t *testing.T, test func(*staleRecordCluster)) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4, Settings: []string{"auto_balance=false"}}, func(cluster *nodetest.Cluster) {
		cluster.PutValue("stale", "key")
		cluster.Sleep(5 * time.Second)
		descriptor := cluster.ListRanges()[0].Descriptor
		spareIndex := slices.IndexFunc(cluster.Nodes, func(member *nodetest.Member) bool {
			_, isMember := descriptor.FindReplicaOnNode(member.GetNodeID())
			return !isMember
		})
		nodes := slices.Concat(cluster.Nodes[spareIndex:], cluster.Nodes[:spareIndex])
		c := &staleRecordCluster{Cluster: cluster, absent: nodes[0], holder: nodes[1], removed: nodes[2], restarted: nodes[3]}
		test(c)
	})
}

func runWithStaleStop(t *testing.T, test func(*testing.T, *staleRecordCluster)) {
	for name, prepare := range map[string]func(*staleRecordCluster){
		"voter replaced before the start": func(c *staleRecordCluster) {
			c.stopAndCopyDisk()
			c.moveReplica(c.absent)
			c.KillNode(c.absent)
			c.startInOutage()
		},
		"voter replaced after a later crash": func(c *staleRecordCluster) {
			c.stopAndCopyDisk()
			c.startInOutage()
			c.KillNode(c.restarted)
			c.moveReplica(c.absent)
			c.KillNode(c.absent)
			c.startInOutage()
		},
		"move onto the node": func(c *staleRecordCluster) {
			c.restarted, c.absent = c.absent, c.restarted
			c.stopAndCopyDisk()
			// The leaders must reach the target of the move.
			for _, key := range []keyspace.Key{"key", keyspace.SystemKey} {
				_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, key, nodeapi.TransferRequest{NodeID: c.holder.GetNodeID()}, c.GetDeadline())
				c.RequireNoError(err)
			}
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.restarted, c.absent)
			c.startInOutage()
			c.moveReplica(c.restarted)
			c.KillNode(c.absent)
			c.SetLinkFaults(nodetest.LinkFaults{}, c.restarted, c.absent)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSpareNode(t, func(c *staleRecordCluster) {
				prepare(c)
				test(t, c)
			})
		})
	}
}

func TestStaleStopObjectLosesNoWrite(t *testing.T) {
	runWithStaleStop(t, func(t *testing.T, c *staleRecordCluster) {
		put := c.executeRequest(kv.KindPut, []byte("current"))
		c.KillNode(c.holder)
		c.KillNode(c.removed)
		c.CutPower(c.restarted)
		c.restarted.Disk, c.restarted.IsStopAllowed = c.diskCopy, true
		c.Bucket.SetFaults(objstore.Faults{})
		if c.isPutLost(put) {
			t.Fatal("a get missed an acknowledged put")
		}
	})
}

// A copy of the disk could repeat the vote for the absent voter, in the same term.
func TestReplicaThatMissedVoterChangeElectsNoLeader(t *testing.T) {
	runWithSpareNode(t, func(c *staleRecordCluster) {
		c.stopAndCopyDisk()
		c.moveReplica(c.absent)
		rangeID := c.ListRanges()[0].Descriptor.ID
		c.KillNode(c.absent)
		c.Sleep(2 * time.Second)
		// An idle leader would not step down.
		c.executeRequest(kv.KindGet, nil)
		c.startInOutage()
		statuses := c.holder.GetHost().(interface{ ListRaftStatuses() []multiraft.RaftStatus }).ListRaftStatuses()
		status := statuses[slices.IndexFunc(statuses, func(status multiraft.RaftStatus) bool { return status.RangeID == rangeID })]
		if status.Leader != 0 {
			t.Errorf("replica %d leads in term %d, expected no leader", status.Leader, status.Term)
		}
		if findProblem(c.Cluster, "disk_unconfirmed").Code == "" {
			t.Errorf("status lacks disk_unconfirmed: %+v", c.GetStatus().ListProblems())
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.PutValue("current", "key")
	})
}

// runWithTwoStopObjects restarts the last two of five nodes in a bucket outage, while the third is down.
// diskCopies are from their clean shutdowns.
func runWithTwoStopObjects(t *testing.T, test func(c *staleRecordCluster, diskCopies []*vfs.Memory)) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(cluster *nodetest.Cluster) {
		c := &staleRecordCluster{Cluster: cluster, absent: cluster.Nodes[2]}
		c.PutValue("stale", "key")
		c.Sleep(10 * time.Second)
		c.KillNode(c.absent)
		var diskCopies []*vfs.Memory
		for _, c.restarted = range c.Nodes[3:] {
			c.stopAndCopyDisk()
			diskCopies = append(diskCopies, c.diskCopy)
		}
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		for _, member := range c.Nodes[3:] {
			c.StartNode(member)
		}
		c.Sleep(5 * time.Second)
		test(c, diskCopies)
	})
}

func TestTwoStopObjectsLoseNoWrite(t *testing.T) {
	runWithTwoStopObjects(t, func(c *staleRecordCluster, diskCopies []*vfs.Memory) {
		put := c.executeRequest(kv.KindPut, []byte("current"))
		c.KillNode(c.Nodes[0])
		c.KillNode(c.Nodes[1])
		for i, member := range c.Nodes[3:] {
			c.CutPower(member)
			member.Disk, member.IsStopAllowed = diskCopies[i], true
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.StartNode(c.Nodes[3])
		if c.isPutLost(put) {
			t.Fatal("a get missed an acknowledged put")
		}
	})
}

func TestAbstentionForTwoStopObjectsEnds(t *testing.T) {
	for name, endAbstention := range map[string]func(*staleRecordCluster){
		"bucket":      func(c *staleRecordCluster) { c.Bucket.SetFaults(objstore.Faults{}) },
		"fifth voter": func(c *staleRecordCluster) { c.StartNode(c.absent) },
		"operator": func(c *staleRecordCluster) {
			c.RequireNoError(admin.ConfirmDisks(c.Router, []keyspace.NodeID{c.restarted.GetNodeID()}, false, c.GetDeadline()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoStopObjects(t, func(c *staleRecordCluster, _ []*vfs.Memory) {
				if findProblem(c.Cluster, "disk_unconfirmed").Code == "" {
					t.Errorf("status lacks disk_unconfirmed: %+v", c.GetStatus().ListProblems())
				}
				endAbstention(c)
				c.PutValue("current", "key")
				c.RequireContents()
			})
		})
	}
}

func TestFiveRebootedNodesServeInBucketOutage(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(c *nodetest.Cluster) {
		c.PutValue("stale", "key")
		c.Sleep(10 * time.Second)
		for _, member := range c.Nodes {
			member.RecordShutdown(c.GetDeadline())
			c.CutPower(member)
		}
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.PutValue("rebooted", "key")
		c.Sleep(5 * time.Second)
		// A majority also returns from a crash of all processes during the same outage.
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		for _, member := range c.Nodes[:3] {
			c.StartNode(member)
		}
		c.PutValue("current", "key")
		c.RequireContents()
	})
}

func TestRecordOfFormerMachineLosesNoWrite(t *testing.T) {
	if runOnFormerMachine(t, false, false) {
		t.Fatal("a get missed an acknowledged put")
	}
}

func TestUndetectedMoveLosesNoWrite(t *testing.T) {
	if runOnFormerMachine(t, true, false) {
		t.Fatal("a get missed an acknowledged put")
	}
}

func TestConfirmedMoveLosesNoWriteToOldDirectory(t *testing.T) {
	for _, keepsAddress := range []bool{false, true} {
		if runOnFormerMachine(t, keepsAddress, true) {
			t.Errorf("a get missed an acknowledged put with keepsAddress=%t", keepsAddress)
		}
	}
}

func runOnFormerMachine(t *testing.T, keepsAddress, isConfirmedByOperator bool) (isPutLost bool) {
	runWithSpareNode(t, func(c *staleRecordCluster) {
		c.KillNode(c.restarted)
		formerMachine, formerAddress := c.restarted.TakeSnapshot(), c.restarted.Address
		c.CutPower(c.restarted)
		if !keepsAddress {
			c.restarted.Address = "moved-" + formerAddress
		}
		c.StartNode(c.restarted)
		c.Sleep(10 * time.Second)
		c.KillNode(c.restarted)
		c.moveReplica(c.absent)
		// Without the bucket, the lease must come from the system range.
		c.RequireNoError(admin.MoveReplica(c.Router, keyspace.SystemRangeID, c.removed.GetNodeID(), c.absent.GetNodeID(), c.GetDeadline()))
		c.Sleep(time.Second)
		c.KillNode(c.absent)
		if c.StartNode(c.restarted); isConfirmedByOperator {
			c.RequireNoError(admin.ConfirmDisks(c.Router, []keyspace.NodeID{c.restarted.GetNodeID()}, false, c.GetDeadline()))
		}
		put := c.executeRequest(kv.KindPut, []byte("current"))
		for _, member := range []*nodetest.Member{c.holder, c.removed, c.restarted} {
			c.KillNode(member)
		}
		c.restarted.RestoreSnapshot(formerMachine, true)
		c.restarted.Address, c.restarted.IsStopAllowed = formerAddress, true
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		isPutLost = c.isPutLost(put)
	})
	return isPutLost
}

func TestMoveAfterCleanShutdownNeedsNoNewWitness(t *testing.T) {
	runWithSpareNode(t, func(c *staleRecordCluster) {
		c.stopAndCopyDisk()
		c.CutPower(c.restarted)
		c.moveReplica(c.absent)
		c.KillNode(c.absent)
		c.restarted.Address = "moved-" + c.restarted.Address
		c.StartNode(c.restarted)
		c.PutValue("current", "key")
		c.RequireContents()
	})
}

func TestKnownIssueMajorityWaitsForNewVoter(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "two of three voters accept no write", func(hasLostPower bool) (hasFailed bool) {
		runWithSpareNode(t, func(c *staleRecordCluster) {
			c.KillNode(c.absent)
			if hasLostPower {
				c.CutPower(c.restarted)
				c.StartNode(c.restarted)
				c.Sleep(10 * time.Second)
			}
			c.KillNode(c.restarted)
			c.StartNode(c.absent)
			c.Sleep(5 * time.Second)
			c.moveReplica(c.absent)
			c.KillNode(c.absent)
			c.StartNode(c.restarted)
			hasFailed = c.executeRequest(kv.KindPut, []byte("current")).Status != kv.StatusOK
		})
		return hasFailed
	})
}

// The target once lost power, and has never met the failed voter.
func TestMoveToUnwitnessedNodeStopsNoRange(t *testing.T) {
	for _, isSuspected := range []bool{false, true} {
		runWithSpareNode(t, func(c *staleRecordCluster) {
			target, failedID := c.AddNode(), c.holder.GetNodeID()
			c.Sleep(5 * time.Second)
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, target, c.holder)
			moveCrashedNodes(c.Cluster, target)
			transferFirstRange(c.Cluster, c.restarted)
			if c.KillNode(c.holder); isSuspected {
				c.Sleep(5 * time.Second)
			}
			moveFrom := func(sourceID keyspace.NodeID) error {
				return admin.MoveReplica(c.Router, keyspace.FirstUserRangeID, sourceID, target.GetNodeID(), c.GetDeadline())
			}
			if err := moveFrom(c.removed.GetNodeID()); err == nil || !strings.Contains(err.Error(), "start or replace them first") {
				t.Errorf("the move of a running voter returned %v, expected a refusal", err)
			}
			c.PutValue("current", "key")
			c.WaitUntil("the learner is removed", func() bool { return c.ListRanges()[0].Descriptor.HasOnlyVoters() })
			c.RequireNoError(moveFrom(failedID))
			c.RequireContents()
		})
	}
}

func TestAbstentionEnds(t *testing.T) {
	for name, endAbstention := range map[string]func(*staleRecordCluster){
		"bucket": func(c *staleRecordCluster) { c.Bucket.SetFaults(objstore.Faults{}) },
		"operator": func(c *staleRecordCluster) {
			c.RequireNoError(admin.ConfirmDisks(c.Router, []keyspace.NodeID{c.restarted.GetNodeID()}, false, c.GetDeadline()))
		},
		"witness before a crash": func(c *staleRecordCluster) {
			c.StartNode(c.absent)
			c.Sleep(3 * time.Second)
			c.KillNode(c.absent)
			c.KillNode(c.restarted)
			c.StartNode(c.restarted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStaleStop(t, func(t *testing.T, c *staleRecordCluster) {
				if c.Sleep(2 * time.Second); findProblem(c.Cluster, "disk_unconfirmed").Code == "" {
					t.Errorf("status lacks disk_unconfirmed: %+v", c.GetStatus().ListProblems())
				}
				endAbstention(c)
				c.PutValue("current", "key")
				c.RequireContents()
			})
		})
	}
}
