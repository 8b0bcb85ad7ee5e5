package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func (c *testCluster) readProcessStatus(node *devcluster.Node) procfs.ProcStatus {
	process, err := procfs.NewProc(node.GetPID())
	requireNoError(c.t, err)
	status, err := process.NewStatus()
	requireNoError(c.t, err)
	return status
}

// measurePeakAnonymousMemory samples the nodes until isDone. Pages of the binary, which the kernel can drop, do not count.
func (c *testCluster) measurePeakAnonymousMemory(isDone func() bool) (peakBytes uint64) {
	for ; !isDone(); time.Sleep(5 * time.Millisecond) {
		for _, node := range c.Nodes {
			peakBytes = max(peakBytes, c.readProcessStatus(node).RssAnon)
		}
	}
	return peakBytes
}

func TestLongRangeDeletionsStayWithinMemoryLimit(t *testing.T) {
	const memoryLimit, keyCount, deletionCount, callerCount, prefixSize = 128 << 20, 1000, 25_000, 32, 4096
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{settings: []string{"auto_split=false"}, nodeArguments: []string{"--memory-limit", "128MiB"}})
	for index := range keyCount {
		requireNoError(t, c.client.Put(newOperationContext(t), fmt.Appendf(nil, "k%06d", index*deletionCount/keyCount), []byte("value")))
	}
	c.runCommand("range", "tier")
	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	var callers sync.WaitGroup
	var nextIndex, successCount, finishedCount atomic.Int64
	defer callers.Wait()
	for range callerCount {
		callers.Go(func() {
			defer finishedCount.Add(1)
			// A caller ends at its first refusal, which lasts for the outage.
			for index := nextIndex.Add(1); index < deletionCount; index = nextIndex.Add(1) {
				prefix := make([]byte, prefixSize)
				_, _ = rand.Read(prefix[copy(prefix, fmt.Sprintf("k%06d", index)):])
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				err := c.client.DeletePrefix(ctx, prefix)
				if cancel(); err != nil {
					return
				}
				successCount.Add(1)
			}
		})
	}
	loadPeak := c.measurePeakAnonymousMemory(func() bool { return finishedCount.Load() == callerCount })
	c.killNodes(c.Nodes[2])
	c.setObjectStoreFaults(objstore.Faults{})
	c.restartNodes(c.Nodes[2])
	endTime := time.Now().Add(5 * time.Second)
	startPeak := c.measurePeakAnonymousMemory(func() bool { return time.Now().After(endTime) })
	// The kernel's peak includes the replay, which precedes the samples. File pages only accumulate during a start.
	status := c.readProcessStatus(c.Nodes[2])
	startPeak = max(startPeak, status.VmHWM-status.RssFile)
	t.Logf("%d range deletions; peaks of %d MiB during them and %d MiB after a restart", successCount.Load(), loadPeak>>20, startPeak>>20)
	if successCount.Load() < 200 || max(loadPeak, startPeak) > memoryLimit {
		t.Errorf("expected at least 200 range deletions and at most %d MiB", memoryLimit>>20)
	}
	requireNoError(t, c.client.DeletePrefix(newOperationContext(t), []byte("k")))
}
