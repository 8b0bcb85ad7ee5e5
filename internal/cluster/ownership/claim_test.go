package ownership_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// requireNoStaleRead fails if c returns the key of deleteHotKey.
func requireNoStaleRead(t *testing.T, c *nodetest.Cluster) {
	t.Helper()
	if actual := readHotKey(c, time.Minute); actual != "" {
		t.Fatalf("the copies return %q for a key that the old directories have deleted", actual)
	}
}

// copyNodesAgain replaces the disks of stopped copies with those of their originals, and starts them.
// As in a new path, they have no machine record of the earlier copies.
func copyNodesAgain(c *nodetest.Cluster, originals, copies []*nodetest.Member) {
	for index, member := range copies {
		member.RestoreSnapshot(originals[index].TakeSnapshot(), false)
	}
	startNodes(c, copies...)
}

// The old directories stop before they have replaced the token.
func TestShortRunOfOldMajorityStopsCopies(t *testing.T) {
	for _, hasOutage := range []bool{false, true} {
		t.Run(fmt.Sprint("outage ", hasOutage), func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				killNodes(c, c.Nodes...)
				moved := c.CopyCluster(nodetest.CopyOptions{})
				c.Bucket.SetFaults(objstore.Faults{IsDown: hasOutage})
				startNodes(c, c.Nodes...)
				if c.RequireNoError(deleteHotKey(c)); hasOutage {
					c.Bucket.SetFaults(objstore.Faults{})
					c.Sleep(time.Second)
				}
				killNodes(c, c.Nodes...)
				startNodes(moved, moved.Nodes...)
				requireNoStaleRead(t, moved)
				requireHotKeyStatus(t, resolveStaleCopies(c, moved, "new copies"), time.Minute, kv.StatusNotFound)
			})
		})
	}
}

// Nodes 1 to 3 hold the system range, and 3 to 5 the keys.
func TestCopiesOfNodesThatServedWithoutSystemRangeAreStale(t *testing.T) {
	for name, test := range map[string]struct{ hasTakeover, areCopiesFirst bool }{
		"after a takeover":                  {hasTakeover: true},
		"partial move":                      {},
		"partial move onto another network": {areCopiesFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
				stopNodesCleanly(c, c.Nodes[:3]...)
				killNodes(c, c.Nodes[3:]...)
				moved := c.CopyCluster(nodetest.CopyOptions{IsIsolated: test.areCopiesFirst})
				originals, copies := c.Nodes[3:], moved.Nodes[3:]
				if !test.hasTakeover {
					for index, member := range moved.Nodes[:3] {
						member.Address = c.Nodes[index].Address
					}
				} else {
					startNodes(moved, moved.Nodes[:3]...)
					c.Sleep(time.Minute)
				}
				if test.areCopiesFirst {
					startNodesWithoutMarkers(moved, copies...)
				}
				startNodes(c, originals...)
				c.RequireNoError(deleteHotKey(c))
				killNodes(c, originals...)
				c.Sleep(5 * time.Second)
				if !test.hasTakeover {
					startNodes(moved, moved.Nodes[:3]...)
				}
				if !test.areCopiesFirst {
					startNodes(moved, copies...)
				}
				requireNoStaleRead(t, moved)
				requireStopped(t, "has run on its old directory", copies...)
				copyNodesAgain(moved, originals, copies)
				requireHotKeyStatus(t, moved, time.Minute, kv.StatusNotFound)
			})
		})
	}
}

// Only the copy of node 1 sees the old directories.
func TestCopyStoresClaimOfOriginalWithoutBucket(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		stopNodesCleanly(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		moved.StartNode(moved.Nodes[0])
		c.Bucket = c.Bucket.Clone()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		startNodes(c, c.Nodes...)
		c.RequireNoError(deleteHotKey(c))
		killNodes(c, c.Nodes...)
		startNodes(moved, moved.Nodes[1:]...)
		requireNoStaleRead(t, moved)
	})
}

func TestClaimsOfIdenticalCopyDoNotStopLaterMove(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		claimPrefix := fmt.Sprintf("nodes/%s/claim-", c.ReadSystemState().ClusterID)
		// The outage keeps the token from changing before the copy has read it.
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
		startNodes(copied, copied.Nodes...)
		c.Sleep(10 * time.Second)
		// The copy stores claims only if it reads the token before the original replaces it. The pause is shorter than a takeover.
		resumeNodes := pauseNodes(c, c.Nodes...)
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(2 * time.Second)
		resumeNodes()
		c.Sleep(18 * time.Second)
		if requireStopped(t, "", copied.Nodes...); len(c.Bucket.ListObjects(claimPrefix)) == 0 {
			t.Fatal("the copy has stored no claim")
		}
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes...)
		requireHotKeyStatus(t, moved, time.Minute, kv.StatusOK)
		moved.RequireIntact()
	})
}

func TestDeletingClaimOfAbsentNodeReleasesTakeover(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		claimPrefix := fmt.Sprintf("nodes/%s/claim-", c.ReadSystemState().ClusterID)
		stopNodesCleanly(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		c.StartNode(c.Nodes[2])
		c.Sleep(10 * time.Second)
		c.KillNode(c.Nodes[2])
		startNodes(moved, moved.Nodes[:2]...)
		requireHotKeyStatus(t, moved, time.Minute, kv.StatusRetry)
		for _, object := range c.Bucket.ListObjects(claimPrefix) {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
		requireHotKeyStatus(t, moved, time.Minute, kv.StatusOK)
	})
}

// startNodesWithoutMarkers leaves the bucket as copies of an earlier release do.
func startNodesWithoutMarkers(c *nodetest.Cluster, members ...*nodetest.Member) {
	startNodes(c, members...)
	for _, object := range c.Bucket.ListObjects("nodes/") {
		if strings.Contains(object.Name, "/copy-") {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
	}
}

func stopNodesCleanly(c *nodetest.Cluster, members ...*nodetest.Member) {
	for _, member := range members {
		member.RecordShutdown(c.GetDeadline())
		c.KillNode(member)
	}
}

func runWithDataOnLastNodes(t *testing.T, test func(*nodetest.Cluster)) {
	t.Helper()
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		slices.SortFunc(c.Nodes, func(a, b *nodetest.Member) int { return cmp.Compare(a.GetNodeID(), b.GetNodeID()) })
		systemRanges, err := admin.ListSpanRanges(c.Router, keyspace.SystemSpan, c.GetDeadline())
		c.RequireNoError(err)
		moveReplicas(c, systemRanges[0].Descriptor, 1, 2, 3)
		moveReplicas(c, c.ListRanges()[0].Descriptor, 3, 4, 5)
		c.PutValue("value", "hot")
		c.Sleep(10 * time.Second)
		test(c)
	})
}

// isMoveStoppedByClaim stops the originals before any token has recorded that they have served since a copy's claim.
func isMoveStoppedByClaim(c *nodetest.Cluster, hasCrash bool) bool {
	c.PutValue("value", "hot")
	c.Sleep(10 * time.Second)
	state := c.ReadSystemState()
	name := fmt.Sprintf("nodes/%s/claim-1-2-%d", state.ClusterID, state.Ownership.GetNewestToken().Sequence)
	if c.RequireNoError(c.Bucket.Put(name, []byte{0}, c.GetDeadline())); hasCrash {
		killNodes(c, c.Nodes...)
	} else {
		stopNodesCleanly(c, c.Nodes...)
	}
	moved := c.CopyCluster(nodetest.CopyOptions{})
	startNodes(moved, moved.Nodes...)
	return readHotKey(moved, time.Minute) != "value" || slices.ContainsFunc(moved.Nodes, func(member *nodetest.Member) bool { return member.Node == nil })
}

func TestClaimOfIdenticalCopyDoesNotStopImmediateMove(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		if isMoveStoppedByClaim(c, false) {
			t.Error("a moved node has stopped, or the cluster serves nothing")
		}
	})
}

func TestKnownIssueClaimOfCopyStopsMoveAfterCrash(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{}, "a moved node exits as a copy", isMoveStoppedByClaim)
}

// recordlessStore fails the reads of the owner record while isFailing is set.
type recordlessStore struct {
	objstore.Store
	isFailing *bool
}

func (s recordlessStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if *s.isFailing && strings.HasSuffix(name, "/owner") {
		return nil, errors.New("injected failure")
	}
	return s.Store.Get(name, offset, length, deadline)
}

func TestVoidClaimStopsNoMovedNodeWhileOwnerRecordIsUnreadable(t *testing.T) {
	var isFailing bool
	wrapStore := func(store objstore.Store) objstore.Store { return recordlessStore{store, &isFailing} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		c.PutValue("value", "hot")
		c.Sleep(3 * time.Second)
		// An identical copy of node 1 has stored this claim, and the original's later leases make it void.
		c.Bucket.SetObject(fmt.Sprintf("nodes/%s/claim-1-9-1", c.ReadSystemState().ClusterID), []byte{0})
		c.Sleep(15 * time.Second)
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		isFailing = true
		c.GoAfter(30*time.Second, func() { isFailing = false })
		startNodes(moved, moved.Nodes...)
		c.Sleep(time.Minute)
		for _, member := range moved.Nodes {
			c.RequireNoError(member.StopError)
		}
		requireHotKeyStatus(t, moved, time.Minute, kv.StatusOK)
	})
}

// claimlessStore discards the puts of claims.
type claimlessStore struct{ objstore.Store }

func (s claimlessStore) Put(name string, data []byte, deadline time.Time) error {
	if strings.Contains(name, "/claim-") {
		return nil
	}
	return s.Store.Put(name, data, deadline)
}

func TestTokenAloneStopsCopies(t *testing.T) {
	nodetest.Run(t, nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return claimlessStore{store} }}, func(c *nodetest.Cluster) {
		c.PutValue("value", "hot")
		c.Sleep(3 * time.Second)
		killNodes(c, c.Nodes...)
		copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
		startNodes(copied, copied.Nodes...)
		c.Sleep(5 * time.Second)
		startNodes(c, c.Nodes...)
		c.Sleep(30 * time.Second)
		requireStopped(t, getOwnerName(c), copied.Nodes...)
		c.RequireContents()
	})
}
