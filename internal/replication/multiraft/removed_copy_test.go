package multiraft_test

import (
	"errors"
	"log/slog"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

var withoutErrorLogs = nodetest.Options{LogLevel: slog.LevelError + 1}

func (c testCluster) moveReplica(source, target keyspace.NodeID) error {
	return admin.MoveReplica(c.Router, leftID, source, target, c.GetDeadline())
}

// moveWhileDown leaves holder down.
func (c testCluster) moveWhileDown(holder, target *nodetest.Member) {
	holderID := holder.GetNodeID()
	c.KillNode(holder)
	c.RequireNoError(c.moveReplica(holderID, target.GetNodeID()))
}

func (c testCluster) hasUncheckedCopies(member *nodetest.Member) bool {
	hasCopies, err := router.CallNode(c.Router, nodeapi.HasUncheckedCopies, member.GetNodeID(), kv.Empty{}, c.GetDeadline())
	c.RequireNoError(err)
	return hasCopies
}

func (c testCluster) hasProblem(code string) bool {
	return slices.ContainsFunc(c.GetStatus().ListProblems(), func(problem admin.Problem) bool { return problem.Code == code })
}

func (c testCluster) importAboveDeletedKeys(rows map[string]string) {
	client := importapi.Client{Router: c.Router, Deadline: c.GetDeadline()}
	c.RequireNoError(client.RunImport(importapi.Options{AllowsDeletedKeys: true}, importapi.NewMemoryInput(1, rows, 100)))
	c.ExpectImported(rows)
}

// requireRebuilt fails unless all keys are in the bucket after a minute, and holder keeps no copy for them.
func (c testCluster) requireRebuilt(holder *nodetest.Member) {
	c.t.Helper()
	c.Sleep(time.Minute)
	c.EvictAll()
	c.RequireContents()
	if getLocalState(holder, leftID) == nil && c.hasUncheckedCopies(holder) || c.hasProblem("last_copies_kept") || c.hasProblem("exports_kept") {
		c.t.Fatalf("the node has unchecked copies, or the problems %v name some, expected none", c.GetStatus().ListProblems())
	}
}

func TestRemovedReplicaRebuildsLostObject(t *testing.T) {
	for name, change := range map[string]func(testCluster){
		"no change": func(testCluster) {},
		"writes and deletions": func(c testCluster) {
			c.PutValue("later", "e")
			c.DeleteKeys("f")
			c.DeleteRange(keyspace.NewPrefixSpan("g"))
			c.EvictAll()
		},
		"split": func(c testCluster) { c.SplitAt("g") },
		"deletion and merge": func(c testCluster) {
			c.SplitAt("g")
			c.DeleteRange(keyspace.NewPrefixSpan("f"))
			c.MergeAt("g")
		},
		"import": func(c testCluster) {
			c.DeleteRange(keyspace.NewPrefixSpan("f"))
			c.importAboveDeletedKeys(map[string]string{"f": "imported"})
		},
		"collections": func(c testCluster) {
			c.CollectGarbage()
			c.CollectGarbage()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, withoutErrorLogs, func(c testCluster) {
				holder, target := c.loseObjectOfOneHolder()
				c.moveWhileDown(holder, target)
				change(c)
				c.StartNode(holder)
				c.requireRebuilt(holder)
			})
		})
	}
}

func TestRemovedReplicaRebuildsLostObjectOfSnapshot(t *testing.T) {
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		c.uploadGeneration(func() { c.PutValue("uploaded", "e", "f", "g") })
		expected := c.CreateSnapshot("before")
		holder, target := c.leaveOneHolder()
		c.deleteNewestObject()
		c.PutValue("later", "f")
		c.TierAll()
		c.moveWhileDown(holder, target)
		c.StartNode(holder)
		c.requireRebuilt(holder)
		c.RequireSnapshot("before", expected)
	})
}

func TestRemovedCopySurvivesOutageAndPowerLoss(t *testing.T) {
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		holder, target := c.loseObjectOfOneHolder()
		c.moveWhileDown(holder, target)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.StartNode(holder)
		c.Sleep(quietPeriod)
		if getLocalState(holder, leftID) != nil || !c.hasUncheckedCopies(holder) {
			t.Fatal("the node has its replica or no unchecked copy, expected only the copy")
		}
		c.CutPower(holder)
		c.StartNode(holder)
		c.Sleep(quietPeriod)
		// The copy does not block a new replica of its keys.
		c.RequireNoError(c.moveReplica(target.GetNodeID(), holder.GetNodeID()))
		c.Bucket.SetFaults(objstore.Faults{})
		c.requireRebuilt(holder)
	})
}

func TestDecommissionWaitsForRemovedCopy(t *testing.T) {
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		holder, target := c.loseObjectOfOneHolder()
		holderID := holder.GetNodeID()
		c.moveWhileDown(holder, target)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.StartNode(holder)
		c.RequireNoError(admin.SetNodeState(c.Router, []keyspace.NodeID{holderID}, system.NodeDecommissioning, c.GetDeadline()))
		if c.Sleep(time.Minute); c.ReadSystemState().IsDecommissioned(holderID) {
			t.Fatal("the node is decommissioned, expected it to wait for the bucket")
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("the node is decommissioned", func() bool { return c.ReadSystemState().IsDecommissioned(holderID) })
		c.RequireContents()
	})
}

func runWithoutBalancing(t *testing.T, test func(c testCluster)) {
	runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1, Settings: []string{"auto_balance=false"}}, test)
}

func (c testCluster) waitUntilExit(decommissioned *nodetest.Member) {
	c.WaitUntil("the node exits", func() bool { return decommissioned.Node == nil })
	if !errors.Is(decommissioned.StopError, node.ErrDecommissioned) {
		c.t.Errorf("the node has stopped with %v, expected %v", decommissioned.StopError, node.ErrDecommissioned)
	}
	c.Nodes = slices.DeleteFunc(c.Nodes, func(member *nodetest.Member) bool { return member == decommissioned })
}

// No cycle has found the loss, so the decommission ends without the node.
func TestDecommissionedNodeChecksItsCopiesBeforeItExits(t *testing.T) {
	runWithoutBalancing(t, func(c testCluster) {
		holder, _ := c.loseObjectOfOneHolder()
		holderID := holder.GetNodeID()
		holder.IsStopAllowed = true
		c.KillNode(holder)
		c.RequireNoError(admin.DecommissionNodes(c.Router, []keyspace.NodeID{holderID}, nil, c.GetDeadline()))
		// The routers of restarted nodes do not know the holder's address.
		for _, member := range c.Nodes {
			if member != holder {
				c.restartNode(member)
			}
		}
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.StartNode(holder)
		c.Sleep(quietPeriod)
		// After a restart, the node knows at once that it is decommissioned.
		c.KillNode(holder)
		c.StartNode(holder)
		if c.Sleep(quietPeriod); holder.Node == nil {
			t.Fatalf("the node has stopped with %v, expected it to wait for the bucket", holder.StopError)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.waitUntilExit(holder)
		c.RequireContents()
	})
}

func TestDecommissionOfDeadNodeWaitsWhileObjectsAreLost(t *testing.T) {
	for name, acceptsDataLoss := range map[string]bool{"the node returns": false, "the loss is accepted": true} {
		t.Run(name, func(t *testing.T) {
			runWithoutBalancing(t, func(c testCluster) {
				holder, _ := c.loseObjectOfOneHolder()
				nodeIDs := []keyspace.NodeID{holder.GetNodeID()}
				holder.IsStopAllowed = true
				c.KillNode(holder)
				c.Sleep(quietPeriod)
				c.CollectGarbage()
				err := admin.DecommissionNodes(c.Router, nodeIDs, nil, c.GetDeadline())
				c.Sleep(time.Minute)
				if err == nil || !strings.Contains(err.Error(), "--accept-data-loss") || c.ReadSystemState().IsDecommissioned(nodeIDs[0]) {
					t.Fatalf("the command ended with %v, expected an unfinished decommission and an error that names the flag", err)
				}
				if acceptsDataLoss {
					c.RequireNoError(admin.DecommissionWithDataLoss(c.Router, nodeIDs, nil, c.GetDeadline()))
				}
				// The copies are used even then, if the disk turns up.
				c.StartNode(holder)
				c.waitUntilExit(holder)
				c.RequireContents()
			})
		})
	}
}

// The returning voter cannot keep its tables below the snapshot's, since generations between them are evicted.
func TestReplicaThatSnapshotReplacesRebuildsLostObject(t *testing.T) {
	for name, isMerged := range map[string]bool{"same range": false, "absorbed range": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1, Tuning: shortLog}, func(c testCluster) {
				if isMerged {
					c.SplitAt(boundary)
				}
				holder := c.findFollower()
				c.uploadGeneration(func() { c.PutValue("uploaded", "p", "q") })
				c.evictOnOtherNodes(holder)
				c.Sleep(quietPeriod)
				c.deleteNewestObject()
				restoreMessages := c.cutReplicaAt(holder, isCommitMerge)
				if isMerged {
					c.MergeAt(boundary)
				}
				c.KillNode(holder)
				restoreMessages()
				for range 2 {
					c.PutValue("later", "o", "r")
					c.TierAll()
				}
				c.evictOnOtherNodes(holder)
				c.Sleep(quietPeriod)
				c.StartNode(holder)
				c.requireRebuilt(holder)
			})
		})
	}
}

// The lagging member has evicted nothing, but never got the table's writes.
func TestLaggingMemberDoesNotCountAsHolder(t *testing.T) {
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		route, holder := c.describeRange(leftKey), c.findFollower()
		nodeIDs := slices.DeleteFunc(route.Descriptor.ListNodes(), func(id keyspace.NodeID) bool { return id == route.Leader || id == holder.GetNodeID() })
		lagging := c.findMember(nodeIDs[0])
		restoreMessages := c.cutReplica(lagging, leftID)
		c.uploadGeneration(func() { c.PutValue("uploaded", "e", "f") })
		_, err := router.CallNode(c.Router, nodeapi.EvictSpan, route.Leader, nodeapi.EvictRequest{Span: keyspace.UserSpan}, c.GetDeadline())
		c.RequireNoError(err)
		target := c.AddNode()
		c.WaitUntil("the node is ready", target.IsReady)
		c.Sleep(quietPeriod)
		c.deleteNewestObject()
		c.RequireNoError(c.moveReplica(holder.GetNodeID(), target.GetNodeID()))
		c.Sleep(quietPeriod)
		c.RequireContents()
		restoreMessages()
	})
}

func TestMoveAfterImportRebuildsLostObject(t *testing.T) {
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		c.uploadGeneration(func() {
			c.PutValue("uploaded", "e", "f", "g")
			c.DeleteRange(keyspace.NewPrefixSpan("f"))
		})
		c.importAboveDeletedKeys(map[string]string{"f": "imported"})
		holder, target := c.leaveOneHolder()
		c.deleteNewestObject()
		c.RequireNoError(c.moveReplica(holder.GetNodeID(), target.GetNodeID()))
		// Only a rebuild before the move's end survives this.
		c.KillNode(holder)
		c.RequireContents()
		c.StartNode(holder)
	})
}

// losePartlyEvictedTable leaves holder with the last copies of "f" and "g", but not of the older keys of their lost table.
func (c testCluster) losePartlyEvictedTable() (holder, target *nodetest.Member, restoreObject func()) {
	c.EvictAll()
	c.uploadGeneration(func() { c.PutValue("new", "f", "g") })
	c.CompactSpan(keyspace.UserSpan)
	holder, target = c.leaveOneHolder()
	name, content := c.deleteNewestObject()
	return holder, target, func() { c.Bucket.SetObject(name, content) }
}

func TestMoveWaitsForLostObjectWithPartialCopies(t *testing.T) {
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		holder, target, restoreObject := c.losePartlyEvictedTable()
		request := nodeapi.ChangeReplicasRequest{RangeID: leftID, Nodes: c.planMove(leftKey, holder.GetNodeID(), target.GetNodeID())}
		if _, err := router.CallRange(c.Router, nodeapi.ChangeReplicas, leftKey, request, c.Now().Add(quietPeriod)); err == nil || !c.hasProblem("last_copies_kept") {
			t.Fatalf("the move ended with %v and the problems %v, expected an error and last_copies_kept", err, c.GetStatus().ListProblems())
		}
		restoreObject()
		c.RequireNoError(c.changeReplicas(leftKey, request.Nodes))
		c.requireRebuilt(holder)
	})
}

func TestRemovedReplicaExportsPartialCopies(t *testing.T) {
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		holder, target, restoreObject := c.losePartlyEvictedTable()
		c.moveWhileDown(holder, target)
		c.DeleteRange(keyspace.NewPrefixSpan("g"))
		c.StartNode(holder)
		c.Sleep(time.Minute)
		names, err := holder.Disk.ListDirectory(lastcopy.LostWritesDirectory)
		if c.RequireNoError(err); len(names) != 1 || !strings.HasPrefix(names[0], "object-") {
			t.Fatalf("the exports are %q, expected one of an object", names)
		}
		lines, err := vfs.ReadFile(holder.Disk, path.Join(lastcopy.LostWritesDirectory, names[0]))
		if expected := `{"key_hex":"66","value_hex":"6e6577","lost":true}` + "\n"; err != nil || string(lines) != expected {
			t.Fatalf("the export is %q (error: %v), expected %q", lines, err, expected)
		}
		if !c.hasProblem("last_copies_kept") || !c.hasProblem("exports_kept") || !c.hasUncheckedCopies(holder) {
			t.Fatalf("the problems are %v, expected last_copies_kept and exports_kept, and the delay of a decommission", c.GetStatus().ListProblems())
		}
		restoreObject()
		c.WaitUntil("the copy is deleted", func() bool { return !c.hasProblem("last_copies_kept") })
	})
}

func TestRemovedCopyLeavesFullDiskInOutage(t *testing.T) {
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		c.uploadGeneration(func() { c.putUntilFailure("c/", smallDiskLimit) })
		holder, target := c.leaveOneHolder()
		c.moveWhileDown(holder, target)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.StartNode(holder)
		if c.Sleep(quietPeriod); holder.GetHost().GetNodeLoad().DiskBytes < smallDiskLimit {
			t.Fatalf("the node uses %d bytes, expected its copy of at least %d", holder.GetHost().GetNodeLoad().DiskBytes, smallDiskLimit)
		}
		holder.DiskLimit = smallDiskLimit
		c.restartNode(holder)
		c.Sleep(quietPeriod)
		if load := holder.GetHost().GetNodeLoad(); load.DiskBytes > smallDiskLimit || c.hasUncheckedCopies(holder) {
			t.Fatalf("the node uses %d bytes, expected at most %d and no copy", load.DiskBytes, smallDiskLimit)
		}
		c.Bucket.SetFaults(objstore.Faults{})
	})
}

func TestRemovedCopyOfKnownDamageOutlastsFullDiskInOutage(t *testing.T) {
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		c.PutValue("old", "c/", "c/x")
		c.EvictAll()
		c.uploadGeneration(func() { c.putUntilFailure("c/", 5<<20) })
		c.CompactSpan(keyspace.UserSpan)
		holder, target := c.leaveOneHolder()
		name, content := c.deleteNewestObject()
		c.moveWhileDown(holder, target)
		// The export does not fit under this limit.
		holder.DiskLimit = 16 << 20
		c.StartNode(holder)
		c.WaitUntil("the copy is reported", func() bool { return c.hasProblem("last_copies_kept") })
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.Sleep(time.Minute)
		holder.Disk.SetFaults(vfs.Faults{Capacity: holder.Disk.GetAllocatedBytes() - 1<<20})
		if c.Sleep(2 * time.Minute); !c.hasUncheckedCopies(holder) {
			t.Fatal("the node has deleted its copy, expected it to keep the last copies of a damaged object")
		}
		// The disk is over its capacity even without the ballast, and the deletion's record may need a new block.
		holder.Disk.SetFaults(vfs.Faults{Capacity: holder.Disk.GetAllocatedBytes() + 64<<10})
		c.Bucket.SetObject(name, content)
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("the copy is deleted", func() bool { return !c.hasUncheckedCopies(holder) })
	})
}

// The hexadecimal export of the copy takes twice its size, in one file for each range.
func TestRemovedCopyOutlastsItsExport(t *testing.T) {
	const diskLimit, copyBytes = 16 << 20, 5 << 20
	runCluster(t, withoutErrorLogs, func(c testCluster) {
		c.PutValue("old", "c/", "c/5x", "c/x")
		c.EvictAll()
		c.uploadGeneration(func() { c.putUntilFailure("c/", copyBytes) })
		c.CompactSpan(keyspace.UserSpan)
		holder, target := c.leaveOneHolder()
		name, content := c.deleteNewestObject()
		c.moveWhileDown(holder, target)
		for digit := '2'; digit <= '9'; digit++ {
			c.SplitAt("c/" + keyspace.Key(digit))
		}
		holder.DiskLimit = diskLimit
		c.StartNode(holder)
		c.Sleep(2 * time.Minute)
		load := holder.GetHost().GetNodeLoad()
		if !c.hasUncheckedCopies(holder) || !c.hasProblem("exports_kept") || load.DiskBytes > load.DiskLimit/2 {
			t.Fatalf("the node uses %d of %d bytes with the problems %v, expected its copy, an export, and half free for caches and writes",
				load.DiskBytes, load.DiskLimit, c.GetStatus().ListProblems())
		}
		// Only the exports make eviction urgent under this limit.
		holder.DiskLimit = diskLimit * 9 / 16
		c.restartNode(holder)
		if c.Sleep(2 * time.Minute); !c.hasUncheckedCopies(holder) {
			t.Fatal("the node has deleted its copy, expected the exports not to displace it")
		}
		c.Bucket.SetObject(name, content)
		c.WaitUntil("the copy is deleted", func() bool { return !c.hasUncheckedCopies(holder) })
	})
}
