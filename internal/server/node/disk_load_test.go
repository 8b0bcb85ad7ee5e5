package node_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	mebibyte    = 1 << 20
	valueSize   = 8 << 10
	writerCount = 16
	rangeCount  = 6
	callTimeout = 20 * time.Second
	// refusalDuration is how long every write must be refused before the disks count as full.
	refusalDuration = 5 * time.Second
)

// diskLoad writes incompressible values under keys of their own, reads each back at once, and remembers every outcome.
type diskLoad struct {
	*nodetest.Cluster
	t *testing.T
	// outcomes holds the status of each put, by key index. It is StatusUnknown while the put runs.
	outcomes                         []kv.Status
	statusCounts                     map[kv.Status]int
	lastSuccessTime, lastRefusalTime time.Time
	// readDelay separates a put from its get, and so sets the rate.
	readDelay  time.Duration
	isStopping bool
	stopped    *sched.Future[struct{}]
}

// runWithLoad runs test on three nodes that lead two ranges each. prepare may change a node's disk and limit while it is down.
func runWithLoad(t *testing.T, prepare func(nodeIndex int, member *nodetest.Member), test func(l *diskLoad)) {
	t.Helper()
	t.Parallel()
	nodetest.Run(t, nodetest.Options{Seed: 1}, func(c *nodetest.Cluster) {
		for nodeIndex, member := range c.Nodes {
			c.KillNode(member)
			prepare(nodeIndex, member)
			c.StartNode(member)
		}
		for index := 1; index < rangeCount; index++ {
			c.SplitAt(keyspace.Key(fmt.Sprint(index)))
		}
		l := &diskLoad{Cluster: c, t: t, statusCounts: map[kv.Status]int{}, readDelay: 20 * time.Millisecond}
		for _, member := range c.Nodes {
			c.WaitUntil("every node leads a user range", func() bool { return member.GetHost().GetNodeLoad().LeaderCount >= 2 })
		}
		l.startWriters()
		test(l)
		l.stopWriters()
		l.checkKeys()
		c.WaitUntil("all replicas match", func() bool { return len(c.FindProblems()) == 0 })
	})
}

func keepDefaults(int, *nodetest.Member) {}

func getKey(keyIndex int) []byte { return fmt.Appendf(nil, "%d/%d", keyIndex%rangeCount, keyIndex) }

func getValue(keyIndex int) []byte {
	var seed [32]byte
	copy(seed[:], getKey(keyIndex))
	value := make([]byte, valueSize)
	_, _ = rand.NewChaCha8(seed).Read(value) // It never fails.
	return value
}

func (l *diskLoad) startWriters() {
	l.isStopping, l.stopped = false, sched.NewFuture[struct{}](l.Process)
	l.Go(func() {
		l.stopped.Resolve(struct{}{}, sched.RunParallel(l.Process, writerCount, writerCount, func(int) error {
			for !l.isStopping {
				if err := l.putNextKey(); err != nil {
					l.GetSimulation().Abort(err)
				}
			}
			return nil
		}))
	})
}

func (l *diskLoad) stopWriters() {
	l.isStopping = true
	_, err := l.stopped.Wait(time.Time{})
	l.RequireNoError(err)
}

func (l *diskLoad) putNextKey() error {
	keyIndex := len(l.outcomes)
	l.outcomes = append(l.outcomes, kv.StatusUnknown)
	status := l.Router.Execute(kv.Request{Kind: kv.KindPut, Key: getKey(keyIndex), Value: getValue(keyIndex)}, l.Now().Add(callTimeout)).Status
	l.outcomes[keyIndex] = status
	l.statusCounts[status]++
	if status != kv.StatusOK {
		if status == kv.StatusDiskLimit {
			l.lastRefusalTime = l.Now()
		}
		l.Sleep(time.Second)
		return nil
	}
	l.lastSuccessTime = l.Now()
	l.Sleep(l.readDelay)
	if response := l.Router.Execute(kv.Request{Kind: kv.KindGet, Key: getKey(keyIndex)}, l.Now().Add(callTimeout)); response.Status != kv.StatusRetry {
		return checkRead(keyIndex, kv.StatusOK, response)
	}
	return nil
}

// checkRead requires an acknowledged write to be there and a refused one not to be.
func checkRead(keyIndex int, outcome kv.Status, response kv.Response) error {
	isPresent := response.Status == kv.StatusOK && bytes.Equal(response.Value, getValue(keyIndex))
	if isPresent && (outcome == kv.StatusOK || outcome == kv.StatusUnknown) || response.Status == kv.StatusNotFound && outcome != kv.StatusOK {
		return nil
	}
	return fmt.Errorf("get %q gave status %q (%s) and %d bytes, after a put with status %q", getKey(keyIndex), response.Status, response.Message, len(response.Value), outcome)
}

func (l *diskLoad) checkKeys() {
	l.t.Helper()
	l.RequireNoError(sched.RunParallel(l.Process, len(l.outcomes), writerCount, func(keyIndex int) error {
		outcome := l.outcomes[keyIndex]
		return checkRead(keyIndex, outcome, l.GetKey(string(getKey(keyIndex))))
	}))
}

func (l *diskLoad) getAcknowledgedBytes() int64 {
	return int64(l.statusCounts[kv.StatusOK]) * valueSize
}

func (l *diskLoad) waitForWrites(byteCount int64) {
	l.t.Helper()
	targetBytes := l.getAcknowledgedBytes() + byteCount
	l.WaitUntil(fmt.Sprintf("%d more bytes are acknowledged", byteCount), func() bool { return l.getAcknowledgedBytes() >= targetBytes })
}

// waitForRefusal waits until writes end in StatusDiskLimit and none succeeds any more.
func (l *diskLoad) waitForRefusal() {
	l.t.Helper()
	startTime := l.Now()
	l.WaitUntil("all writes are refused", func() bool {
		return l.lastRefusalTime.Sub(l.lastSuccessTime) > refusalDuration && l.lastRefusalTime.After(startTime)
	})
}

func (l *diskLoad) requireNoFailure() {
	l.t.Helper()
	if len(l.statusCounts) > 1 {
		l.t.Fatalf("puts ended with statuses %v, expected only success", l.statusCounts)
	}
}

func (l *diskLoad) restartAllNodes() {
	for _, member := range l.Nodes {
		l.KillNode(member)
	}
	for _, member := range l.Nodes {
		l.StartNode(member)
	}
}

// enforceDiskLimit fails the test if a file operation ever finds the disk above the member's limit.
func enforceDiskLimit(t *testing.T, member *nodetest.Member, limit int64) {
	member.DiskLimit = limit
	isAboveLimit, wasWithinLimit := false, false
	member.Disk.SetFaults(vfs.Faults{SyncLatency: 4 * time.Millisecond, BeforeOperation: func(operation vfs.Operation, _ string) error {
		if operation != vfs.OperationSync || isAboveLimit {
			return nil
		}
		// The node first has to shrink the ballast that it made without a limit.
		allocatedBytes := member.Disk.GetAllocatedBytes()
		if isAboveLimit = wasWithinLimit && allocatedBytes > limit; isAboveLimit {
			t.Errorf("%s allocated %d bytes, above its limit of %d: %v", member.Address, allocatedBytes, limit, member.Disk.ListFiles())
		}
		wasWithinLimit = wasWithinLimit || allocatedBytes <= limit
		return nil
	}})
}
