package multiraft_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
)

var (
	workerRangeCount = flag.Int("worker-ranges", 3000, "ranges of BenchmarkWorkers")
	workerProfile    = flag.String("worker-profile", "", "file for a CPU profile of BenchmarkWorkers without its setup")
)

const (
	// putInterval is the time between two puts to one range of the dense layout, at 667,000 puts/s.
	putInterval      = 18 * time.Millisecond
	putsPerRound     = 240
	putsPerReport    = 2
	putsPerGet       = 40
	putBytes         = 160
	randomValueBytes = 64
)

func readCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// timedSignal adds up the CPU time between the waits of a worker. The simulation runs one task at a time.
type timedSignal struct {
	sched.Signal
	total  *time.Duration
	wokeAt time.Duration
}

func (s *timedSignal) Wait(deadline time.Time) bool {
	if s.wokeAt != 0 {
		*s.total += readCPUTime() - s.wokeAt
	}
	isNotified := s.Signal.Wait(deadline)
	s.wokeAt = readCPUTime()
	return isNotified
}

type loadedRange struct {
	id          keyspace.RangeID
	start       keyspace.Key
	leaderIndex int
}

// workerLoad submits calls directly to the leaders: 81% to all ranges in turn, and 19% to 2% of the ranges.
type workerLoad struct {
	*nodetest.Cluster
	managers                  []*multiraft.Manager
	ranges                    []loadedRange
	batches                   [5][]*kv.Call
	putBatch                  kv.PutBatch
	freeCalls                 []*kv.Call
	nextRangeIndex            int
	submittedCount, doneCount int
	failureCount              int
}

func (l *workerLoad) CompleteCall(call *kv.Call) {
	if status := call.Response.Status; status != kv.StatusOK && status != kv.StatusNotFound {
		l.failureCount++
	}
	l.doneCount++
	l.freeCalls = append(l.freeCalls, call)
}

func (l *workerLoad) CompletePuts(tags []uint32, _ int, response *kv.Response) {
	if l.doneCount += len(tags); response.Status != kv.StatusOK {
		l.failureCount += len(tags)
	}
}

func (l *workerLoad) DetachPut(_ uint32, _ int, request *kv.Request) *kv.Call {
	call := &kv.Call{Request: *request, Completer: l}
	buffer := append(append(make([]byte, 0, putBytes), request.Key...), request.Value...)
	call.Key, call.Value = buffer[:len(request.Key)], buffer[len(request.Key):]
	return call
}

// submitCalls passes the puts in one batch, as a session does.
func (l *workerLoad) submitCalls(manager *multiraft.Manager, calls []*kv.Call) {
	l.putBatch.Reset(l)
	calls = slices.DeleteFunc(calls, func(call *kv.Call) bool {
		isAdded := l.putBatch.AddPut(0, &call.Request)
		if isAdded {
			l.freeCalls = append(l.freeCalls, call)
		}
		return isAdded
	})
	if len(l.putBatch.Puts) > 0 {
		calls = append(calls, &l.putBatch.Call)
	}
	manager.SubmitCalls(calls)
}

func (l *workerLoad) drawRange() loadedRange {
	if l.Random().IntN(100) < 19 {
		return l.ranges[l.Random().IntN(len(l.ranges)/50+1)]
	}
	l.nextRangeIndex = (l.nextRangeIndex + 1) % len(l.ranges)
	return l.ranges[l.nextRangeIndex]
}

func (l *workerLoad) addCall(kind kv.Kind, target loadedRange) {
	if len(l.freeCalls) == 0 {
		l.freeCalls = append(l.freeCalls, &kv.Call{Request: kv.Request{Key: make([]byte, 0, putBytes)}, Completer: l})
	}
	call := l.freeCalls[len(l.freeCalls)-1]
	l.freeCalls = l.freeCalls[:len(l.freeCalls)-1]
	l.submittedCount++
	key := binary.BigEndian.AppendUint64(append(call.Key[:0], target.start...), l.Random().Uint64())
	call.Request = kv.Request{Kind: kind, RangeID: target.id, Key: key}
	if kind == kv.KindPut {
		call.Value, call.DeduplicationTime = key[len(key):cap(key)], kv.NewDeduplicationTime(l.Now())
		for offset := len(call.Value) - randomValueBytes; offset < len(call.Value); offset += 8 {
			binary.LittleEndian.PutUint64(call.Value[offset:], l.Random().Uint64())
		}
		call.ID = kv.OperationID{Client: 1, Sequence: uint64(l.submittedCount)}
	}
	l.batches[target.leaderIndex] = append(l.batches[target.leaderIndex], call)
}

func (l *workerLoad) submitPuts(putCount int) {
	var target loadedRange
	for number := 1; number <= putCount; number++ {
		if number%putsPerReport == 1 {
			target = l.drawRange()
		}
		if l.addCall(kv.KindPut, target); number%putsPerGet == 0 {
			l.addCall(kv.KindGet, l.drawRange())
		}
		if number%putsPerRound == 0 || number == putCount {
			for index, manager := range l.managers {
				l.submitCalls(manager, l.batches[index])
				l.batches[index] = l.batches[index][:0]
			}
			l.Sleep(putInterval * putsPerRound / time.Duration(len(l.ranges)))
		}
	}
}

func newWorkerLoad(c *nodetest.Cluster, workerTime *time.Duration, prepare func(*nodetest.Cluster)) *workerLoad {
	var boundaries []keyspace.Key
	for index := range *workerRangeCount {
		boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("meter/%09d/", index)))
	}
	c.SplitAt(boundaries...)
	c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
	c.SetSetting("auto_balance", "false")
	prepare(c)
	c.Sleep(3 * time.Second)
	load := &workerLoad{Cluster: c}
	for index, member := range slices.DeleteFunc(slices.Clone(c.Nodes), func(m *nodetest.Member) bool { return m.Node == nil }) {
		manager := member.GetHost().(interface{ GetManager() *multiraft.Manager }).GetManager()
		manager.WrapWorkerSignals(func(signal sched.Signal) sched.Signal {
			return &timedSignal{Signal: signal, total: workerTime}
		})
		load.managers = append(load.managers, manager)
		for _, status := range manager.ListNonFollowers() {
			if descriptor := &status.State.Descriptor; status.IsLeader && descriptor.Span.Start >= boundaries[0] {
				load.ranges = append(load.ranges, loadedRange{descriptor.ID, descriptor.Span.Start, index})
			}
		}
	}
	ranges := load.ranges
	c.Random().Shuffle(len(ranges), func(i, j int) { ranges[i], ranges[j] = ranges[j], ranges[i] })
	return load
}

// prepareHeap gives the heap free, mapped, huge pages, as a node has. The advice fails outside the heap.
func prepareHeap() {
	const hugePageSize, radius = 2 << 20, 2 << 30
	defer runtime.GC()
	ballast := bytes.Repeat([]byte{1}, 1<<30)
	center := uintptr(unsafe.Pointer(&ballast[0])) &^ (hugePageSize - 1)
	for address := center - radius; address < center+radius; address += hugePageSize {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageSize, unix.MADV_COLLAPSE)
	}
}

// BenchmarkWorkers measures the CPU time of a node's workers for one put. All nodes share one core's cache.
// Run it with -cpu 1 -benchtime 500000x.
func BenchmarkWorkers(b *testing.B) {
	invariant.SetExhaustive(false)
	defer invariant.SetExhaustive(true)
	for _, variant := range []struct {
		name      string
		nodeCount int
		prepare   func(*nodetest.Cluster)
	}{
		{"healthy", 3, func(*nodetest.Cluster) {}},
		{"five replicas", 5, func(*nodetest.Cluster) {}},
		{"member down", 3, func(c *nodetest.Cluster) { c.KillNode(c.Nodes[2]) }},
		{"feed", 3, func(c *nodetest.Cluster) { c.CreateFeed("readings", "meter/") }},
		{"slow syncs", 3, func(c *nodetest.Cluster) {
			for _, member := range c.Nodes {
				c.SetSyncLatency(member, 40*time.Millisecond)
			}
		}},
	} {
		b.Run(variant.name, func(b *testing.B) { measureWorkers(b, variant.nodeCount, variant.prepare) })
	}
}

func measureWorkers(b *testing.B, nodeCount int, prepare func(*nodetest.Cluster)) {
	options := nodetest.Options{MemoryLimit: 1 << 30, NodeCount: nodeCount, Settings: []string{fmt.Sprint("replicas=", nodeCount)}}
	nodetest.Run(b, options, func(c *nodetest.Cluster) {
		var workerTime time.Duration
		load := newWorkerLoad(c, &workerTime, prepare)
		load.submitPuts(150 * len(load.ranges))
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
		prepareHeap()
		if *workerProfile != "" {
			file, err := os.Create(*workerProfile)
			c.RequireNoError(err)
			c.RequireNoError(pprof.StartCPUProfile(file))
			defer pprof.StopCPUProfile()
		}
		const metric = "tierkv_log_entries_total"
		steadyCount, entryCount := c.SumMetric(metric, "steady"), c.SumMetric(metric)
		workerTime = 0
		putCount := 0
		for b.Loop() {
			if putCount++; putCount%putsPerRound == 0 {
				load.submitPuts(putsPerRound)
			}
		}
		b.ReportMetric(float64(workerTime)/float64(putCount*len(load.managers)), "worker-ns/put/node")
		b.ReportMetric(100*(c.SumMetric(metric, "steady")-steadyCount)/(c.SumMetric(metric)-entryCount), "%steady")
		c.WaitUntil("all calls are complete", func() bool { return load.doneCount == load.submittedCount })
		if load.failureCount > 0 {
			b.Errorf("%d of %d calls failed", load.failureCount, load.submittedCount)
		}
	})
}
