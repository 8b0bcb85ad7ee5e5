package pipeline

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// testNode forwards to itself, in the virtual time of synctest. Keys with the prefix "cold" are in its bucket, and
// those with the prefix "down" in a range without a leader. The bucket never answers for the prefix "cold-silent". All keys have one value.
type testNode struct {
	router    *router.Router
	scheduler *sched.Real
	value     []byte
	// The bucket serves one request for each bucketInterval, in order, and answers after bucketLatency.
	bucketInterval, bucketLatency time.Duration
	// electionTime is when the range of the keys with the prefix "electing" gets a leader.
	electionTime time.Time
	// namesObjects puts the cold keys of each prefix in one object. Otherwise the node names none, like release 0.4.
	namesObjects bool

	mutex          sync.Mutex
	bucketIdleTime time.Time
	// responseTimes has the end of each key's last request, which concurrent reads share. Nothing is cached.
	responseTimes                    map[string]time.Time
	requestCount, silentRequestCount int
}

func runWithNode(t *testing.T, memoryLimit int64, valueSize int, run func(*testNode)) {
	// A pooled pipeline has a channel and a timer, which belong to one bubble. Two collections empty the pool.
	resetPool := func() { runtime.GC(); runtime.GC() }
	resetPool()
	defer resetPool()
	testcheck.RunInBubble(t, func(*testing.T) {
		cluster := kvtest.NewCluster(keyspace.ClusterID{1}, "n1")
		n := &testNode{scheduler: sched.NewReal(), value: make([]byte, valueSize), responseTimes: map[string]time.Time{}}
		defer n.scheduler.Stop()
		cluster.SetInterceptor(n.serveCall)
		n.router = router.New(router.Options{Scheduler: n.scheduler, Local: cluster.GetHandler(1), LocalAddress: "n1", MemoryLimit: memoryLimit})
		run(n)
	})
}

func (n *testNode) serveCall(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
	key, now := string(call.Key), time.Now()
	if strings.HasPrefix(key, "down") || strings.HasPrefix(key, "electing") && now.Before(n.electionTime) {
		call.Complete(kv.Response{Status: kv.StatusNotLeader})
		return
	}
	responseTime := now.Add(time.Millisecond)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if strings.HasPrefix(key, "cold") {
		if call.AvoidsBucket {
			response := kv.NeedsBucketResponse
			if n.namesObjects {
				response.ResumeKey, _, _ = bytes.Cut(bytes.Clone(call.Key), []byte("/"))
			}
			call.Complete(response)
			return
		} else if strings.HasPrefix(key, "cold-silent") {
			n.silentRequestCount++
			return
		} else if !n.responseTimes[key].After(now) {
			n.requestCount++
			n.bucketIdleTime = now.Add(max(n.bucketIdleTime.Sub(now), 0) + n.bucketInterval)
			n.responseTimes[key] = n.bucketIdleTime.Add(n.bucketLatency)
		}
		responseTime = n.responseTimes[key]
	}
	n.scheduler.Go(func() {
		n.scheduler.Sleep(time.Until(responseTime))
		call.Complete(kv.Response{Value: n.value})
	})
}

func listKeys(prefix string, count int) (keys [][]byte) {
	for index := range count {
		keys = append(keys, fmt.Append(nil, prefix, "/", index))
	}
	return keys
}

// newOptions returns those of a new connection, which counts its successful steps in successCount.
func (n *testNode) newOptions(successCount *int) Options {
	return Options{
		Router: n.router, Account: n.router.GetForwardingBudget().OpenAccount(nil), Windows: NewWindows(), BucketWindow: n.router.GetBucketWindow(),
		MaxValuesSize: kv.MaxBatchSize,
		Deliver: func(steps []*Step) {
			for _, s := range steps {
				if s.Response.Status == kv.StatusOK && len(s.Response.Value) == len(n.value) {
					*successCount++
				}
			}
		},
	}
}

// runBatch reads as a BatchGet does.
func (n *testNode) runBatch(keys [][]byte, timeout time.Duration) (successCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	options := n.newOptions(&successCount)
	options.Reservation = options.Account.NewReservation()
	defer options.Reservation.Release()
	RunCommand(ctx, options, kv.Request{Kind: kv.KindGet}, keys, true)
	return successCount
}

// runGets reads as a RESP pipeline does.
func (n *testNode) runGets(keys [][]byte) (successCount int) {
	options := n.newOptions(&successCount)
	options.Timeout, options.IsReadFailureShared = testTimeout, true
	p := New(options)
	defer p.Close()
	for _, key := range keys {
		p.AddCommand(kv.Request{Kind: kv.KindGet}, [][]byte{key}, true)
	}
	p.Run(context.Background())
	return successCount
}

// runMultiGet reads as an MGET does.
func (n *testNode) runMultiGet(keys [][]byte) (successCount int) {
	options := n.newOptions(&successCount)
	options.Timeout, options.IsReadFailureShared, options.Reservation = testTimeout, true, options.Account.NewReservation()
	defer options.Reservation.Release()
	RunCommand(context.Background(), options, kv.Request{Kind: kv.KindGet}, keys, true)
	return successCount
}
