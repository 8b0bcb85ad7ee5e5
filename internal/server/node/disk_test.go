package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/storage/ballast"
)

const smallDiskBytes = 24 * mebibyte

// fillDisk leaves no free block, as if another process had taken them all.
func fillDisk(member *nodetest.Member) {
	member.Disk.SetFaults(vfs.Faults{Capacity: member.Disk.GetAllocatedBytes(), SyncLatency: 4 * time.Millisecond})
}

func TestStalledDiskGivesUpLeadership(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithLoad(t, keepDefaults, func(l *diskLoad) {
		stalled := l.Nodes[1]
		l.waitForWrites(mebibyte)
		stalled.Disk.SetFaults(vfs.Faults{IsStalled: true})
		stallReportTime := l.Now().Add(3200 * time.Millisecond)
		l.WaitUntil("the stalled node leads nothing", func() bool { return stalled.GetHost().GetNodeLoad().LeaderCount == 0 })
		if l.Sleep(stallReportTime.Sub(l.Now())); stalled.IsReady() {
			t.Error("the stalled node reports that it is ready")
		}
		l.waitForWrites(4 * mebibyte)
		stalled.Disk.SetFaults(vfs.Faults{})
		// The node gets no leaders for 30 s. After its catch-up under the full load, a lighter load keeps that wait cheap.
		l.waitForWrites(16 * mebibyte)
		l.readDelay *= 10
		l.WaitUntil("the node leads again", func() bool { return stalled.GetHost().GetNodeLoad().LeaderCount > 0 })
		l.requireNoFailure()
	})
}

func TestStalledDiskIsDetectedWithoutWrites(t *testing.T) {
	runWithLoad(t, keepDefaults, func(l *diskLoad) {
		l.waitForWrites(mebibyte)
		l.stopWriters()
		l.TierAll()
		l.Sleep(time.Minute)
		stalled := l.Nodes[1]
		stalled.Disk.SetFaults(vfs.Faults{IsStalled: true})
		// A read that had reached the disk stays blocked; the later ones must get through.
		l.RequireNoError(sched.RunParallel(l.Process, rangeCount, rangeCount, func(keyIndex int) error {
			l.Router.Execute(kv.Request{Kind: kv.KindGet, Key: getKey(keyIndex)}, l.Now().Add(callTimeout))
			return nil
		}))
		l.checkKeys()
		stalled.Disk.SetFaults(vfs.Faults{})
	})
}

func TestFailedSyncStopsNode(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"wal", "checkpoints", "tables"} {
		t.Run(directory, func(t *testing.T) {
			runWithLoad(t, keepDefaults, func(l *diskLoad) {
				failing, failureCount := l.Nodes[1], 0
				l.waitForWrites(mebibyte)
				failing.IsStopAllowed = true
				// The sync fails once, so a node that tried again would carry on.
				failing.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
					if operation != vfs.OperationSync || !strings.HasPrefix(name, directory+"/") || failureCount > 0 {
						return nil
					}
					failureCount++
					return vfs.ErrInjected
				}})
				l.SplitAt("3/5")
				l.WaitUntil("the node stops", func() bool { return failing.Node == nil })
				if !errors.Is(failing.StopError, vfs.ErrInjected) || errors.Is(failing.StopError, node.ErrRetired) {
					t.Fatalf("the node stopped with %v, expected the sync's error", failing.StopError)
				}
				l.waitForWrites(mebibyte)
				failing.IsStopAllowed = false
				l.StartNode(failing)
				l.waitForWrites(mebibyte)
				l.requireNoFailure()
			})
		})
	}
}

func TestDefaultLimitFitsSmallDisk(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	useSmallDisk := func(_ int, member *nodetest.Member) {
		if err := member.Disk.Remove(ballast.FileName); err != nil {
			t.Fatal(err)
		}
		member.Disk.SetFaults(vfs.Faults{Capacity: smallDiskBytes})
	}
	runWithLoad(t, useSmallDisk, func(l *diskLoad) {
		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		l.waitForRefusal()
		if l.getAcknowledgedBytes() < smallDiskBytes/2 || len(l.statusCounts) != 2 {
			t.Fatalf("puts of %d bytes ended with statuses %v, expected half the disk written and then only refusals", valueSize, l.statusCounts)
		}
		l.restartAllNodes()
		l.checkKeys()
		l.Bucket.SetFaults(objstore.Faults{})
		l.waitForWrites(smallDiskBytes)
	})
}

func TestSuddenlyFullDisksRefuseWritesAndRestart(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithLoad(t, keepDefaults, func(l *diskLoad) {
		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		l.waitForWrites(4 * mebibyte)
		for _, member := range l.Nodes {
			fillDisk(member)
		}
		l.waitForRefusal()
		l.checkKeys()
		for _, member := range l.Nodes {
			l.KillNode(member)
			fillDisk(member)
		}
		for _, member := range l.Nodes {
			l.StartNode(member)
		}
		l.checkKeys()
		l.waitForRefusal()
		for _, member := range l.Nodes {
			member.Disk.SetFaults(vfs.Faults{})
		}
		l.waitForWrites(mebibyte)
		l.Bucket.SetFaults(objstore.Faults{})
	})
}

func TestOneSuddenlyFullDiskCausesNoError(t *testing.T) {
	runWithLoad(t, keepDefaults, func(l *diskLoad) {
		l.waitForWrites(4 * mebibyte)
		fillDisk(l.Nodes[1])
		l.waitForWrites(8 * mebibyte)
		l.Nodes[1].Disk.SetFaults(vfs.Faults{})
		l.requireNoFailure()
	})
}

func TestSuddenlyFullDisksEvictUploadedTables(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	limitDisk := func(_ int, member *nodetest.Member) { member.DiskLimit = smallDiskBytes }
	runWithLoad(t, limitDisk, func(l *diskLoad) {
		l.waitForWrites(smallDiskBytes)
		for _, member := range l.Nodes {
			fillDisk(member)
		}
		l.waitForWrites(smallDiskBytes)
	})
}

func TestNodesOutlastDiskThatStaysFull(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithLoad(t, keepDefaults, func(l *diskLoad) {
		l.waitForWrites(mebibyte)
		// No block is ever free, so the ballast does not help.
		for _, member := range l.Nodes {
			member.Disk.SetFaults(vfs.Faults{Capacity: 1})
		}
		l.Sleep(time.Minute)
		for _, member := range l.Nodes {
			member.Disk.SetFaults(vfs.Faults{})
		}
		l.waitForWrites(mebibyte)
	})
}

// The large node keeps admitting writes until heartbeats say that the small ones are full, and must not keep a log that they cannot store.
func TestUploadsResumeAfterMajorityFillsWithWritesInFlight(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	limitDisks := func(nodeIndex int, member *nodetest.Member) {
		if nodeIndex > 0 {
			enforceDiskLimit(t, member, smallDiskBytes)
		}
	}
	runWithLoad(t, limitDisks, func(l *diskLoad) {
		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		l.waitForWrites(smallDiskBytes / 2)
		const burstCount = smallDiskBytes / valueSize
		l.RequireNoError(sched.RunParallel(l.Process, burstCount, burstCount, func(int) error { return l.putNextKey() }))
		l.waitForRefusal()
		l.checkKeys()
		l.Bucket.SetFaults(objstore.Faults{})
		l.waitForWrites(smallDiskBytes)
		l.stopWriters()
		l.TierAll()
	})
}

func TestBurstLargerThanDiskStaysWithinLimit(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	limitDisk := func(_ int, member *nodetest.Member) { enforceDiskLimit(t, member, smallDiskBytes) }
	runWithLoad(t, limitDisk, func(l *diskLoad) {
		const burstCount = 2 * smallDiskBytes / valueSize
		l.RequireNoError(sched.RunParallel(l.Process, burstCount, burstCount, func(int) error { return l.putNextKey() }))
		l.waitForWrites(mebibyte)
	})
}

func TestRestartedNodeIsNotReadyUntilConfirmed(t *testing.T) {
	runWithLoad(t, keepDefaults, func(l *diskLoad) {
		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		restarted, witness := l.Nodes[0], l.Nodes[1]
		l.CutPower(restarted)
		l.KillNode(witness)
		l.StartNode(restarted)
		l.Sleep(time.Minute)
		if restarted.IsReady() {
			t.Error("the node is ready, though nothing has confirmed its disk")
		}
		l.StartNode(witness)
		l.WaitUntil("the node is ready", restarted.IsReady)
		l.waitForWrites(mebibyte)
	})
}

func TestFailoverAtLimitLeavesNoOutcomeUnknown(t *testing.T) {
	limitDisk := func(_ int, member *nodetest.Member) { enforceDiskLimit(t, member, smallDiskBytes) }
	runWithLoad(t, limitDisk, func(l *diskLoad) {
		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		l.waitForRefusal()
		l.stopWriters()
		crashed := slices.MaxFunc(l.Nodes, func(a, b *nodetest.Member) int {
			return a.GetHost().GetNodeLoad().LeaderCount - b.GetHost().GetNodeLoad().LeaderCount
		})
		// Calls that are in flight at the crash are in doubt, though each would have been refused.
		l.PauseNode(crashed)
		l.GoAfter(100*time.Millisecond, func() { l.KillNode(crashed) })
		l.RequireNoError(sched.RunParallel(l.Process, writerCount, writerCount, func(int) error { return l.putNextKey() }))
		if l.statusCounts[kv.StatusUnknown] > 0 {
			t.Errorf("puts ended with statuses %v, expected no unknown outcome", l.statusCounts)
		}
		l.StartNode(crashed)
		l.Bucket.SetFaults(objstore.Faults{})
	})
}
