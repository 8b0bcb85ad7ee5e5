package multiraft_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// cutPowerAtOperation calls change, and restarts member just before the change's disk operation with the given index.
// It reports false if the cluster settled before that operation.
func (c testCluster) cutPowerAtOperation(member *nodetest.Member, operationIndex int, change func()) (isCut bool) {
	waitForRestart := func() {}
	member.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			return nil
		}
		if operationIndex--; operationIndex == -1 {
			isCut, waitForRestart = true, c.startTask(func() error {
				member.Disk.SetFaults(vfs.Faults{})
				c.restartNode(member)
				return checkSpansAreContiguous(member)
			})
			// The restart ends this task.
			c.Sleep(time.Hour)
		}
		return nil
	}})
	change()
	c.Sleep(time.Second)
	member.Disk.SetFaults(vfs.Faults{})
	waitForRestart()
	return isCut
}

// checkSpansAreContiguous fails unless each key is in exactly one of the node's replicas, which is true before and after each atomic change.
func checkSpansAreContiguous(member *nodetest.Member) error {
	var spans []keyspace.Span
	for _, status := range member.GetHost().ListReplicas() {
		spans = append(spans, status.State.Descriptor.Span)
	}
	slices.SortFunc(spans, func(a, b keyspace.Span) int { return cmp.Compare(a.Start, b.Start) })
	for index, span := range spans {
		if next := spans[(index+1)%len(spans)]; span.End != next.Start {
			return fmt.Errorf("%s recovered replicas with the spans %v", member.Address, spans)
		}
	}
	return nil
}

// forEachDiskOperation repeats test, which reports whether it reached the operation, until it has covered them all.
// All runs have one seed, so they are identical up to the power loss and no operation is skipped.
func forEachDiskOperation(t *testing.T, options nodetest.Options, test func(c testCluster, operationIndex int) bool) {
	const minOperationCount = 6
	testcheck.SkipSimulationUnderRace(t)
	t.Parallel()
	operationIndex := 0
	for isReached := true; isReached && !t.Failed(); operationIndex++ {
		t.Run(fmt.Sprint(operationIndex), func(t *testing.T) {
			runSerialCluster(t, options, func(c testCluster) { isReached = test(c, operationIndex) })
		})
	}
	if operationIndex < minOperationCount {
		t.Errorf("the change had only %d disk operations", operationIndex)
	}
}

func TestPowerFailsAtEachDiskOperationOfASplit(t *testing.T) {
	forEachDiskOperation(t, nodetest.Options{}, func(c testCluster, operationIndex int) bool {
		return c.cutPowerAtOperation(c.findFollower(), operationIndex, func() { c.SplitAt(boundary) })
	})
}

func TestPowerFailsAtEachDiskOperationOfAMerge(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	forEachDiskOperation(t, nodetest.Options{}, func(c testCluster, operationIndex int) bool {
		c.SplitAt(boundary)
		c.PutValue("after the split", leftKey, rightKey)
		return c.cutPowerAtOperation(c.findFollower(), operationIndex, func() { c.MergeAt(boundary) })
	})
}

func TestPowerFailsAtEachDiskOperationOfAnAbsorbingSnapshot(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	forEachDiskOperation(t, nodetest.Options{Tuning: shortLog}, func(c testCluster, operationIndex int) bool {
		follower, _, restore := c.mergeWithoutFollower()
		c.Sleep(time.Second)
		isCut := c.cutPowerAtOperation(follower, operationIndex, restore)
		if absorbedCount := c.SumMetric("tierkv_replicas_absorbed_total"); !isCut && absorbedCount != 1 {
			c.t.Errorf("snapshots absorbed %v replicas, expected 1", absorbedCount)
		}
		return isCut
	})
}
