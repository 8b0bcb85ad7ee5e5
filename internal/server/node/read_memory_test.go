package node_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// stalledStream is the node's end of a stream whose client sends one frame and reads nothing.
type stalledStream struct {
	frame  []byte
	closed *sched.Future[[]byte]
}

func (s *stalledStream) Send([]byte) error {
	_, err := s.closed.Wait(time.Time{})
	return err
}

func (s *stalledStream) Receive() (frame []byte, _ error) {
	if frame, s.frame = s.frame, nil; frame != nil {
		return frame, nil
	}
	return s.closed.Wait(time.Time{})
}

func (s *stalledStream) Close() { s.closed.Resolve(nil, io.ErrClosedPipe) }

// sendWithoutReading sends request count times to the leader of the only user range.
func sendWithoutReading(c *nodetest.Cluster, request kv.Request, count int) router.Stream {
	info, frame := c.ListRanges()[0], kv.BeginFrame(nil, 0)
	request.RangeID = info.Descriptor.ID
	for tag := range count {
		frame = kv.AppendRequest(frame, uint64(tag), &request)
	}
	stream := &stalledStream{frame: kv.FinishFrame(frame), closed: sched.NewFuture[[]byte](c)}
	leader := c.Nodes[slices.IndexFunc(c.Nodes, func(m *nodetest.Member) bool { return m.GetNodeID() == info.Leader })]
	c.Go(func() { _ = router.ServeStream(c, stream, leader.Node) })
	c.Sleep(time.Second)
	return stream
}

func getTotalAllocation() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc
}

func TestValuesAreNotReadBeforeThereIsMemoryForThem(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		const readCount = 1000
		value := make([]byte, mebibyte)
		c.PutValue(string(value), "compressible")
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		c.PutValue(string(value), "random")
		for tierIndex, moveData := range []func(){func() {}, c.TierAll, c.EvictAll} {
			moveData()
			for _, request := range []kv.Request{
				{Kind: kv.KindGet, Key: []byte("compressible")}, {Kind: kv.KindScan, Key: []byte("compressible")},
				{Kind: kv.KindGet, Key: []byte("random")}, {Kind: kv.KindScan, Key: []byte("random")},
			} {
				startBytes := getTotalAllocation()
				stream := sendWithoutReading(c, request, readCount)
				c.Sleep(2 * time.Second)
				if size := getTotalAllocation() - startBytes; size > readCount*mebibyte*3/4 {
					t.Errorf("reads of kind %d of %q in tier %d allocated %d MiB", request.Kind, request.Key, tierIndex, size/mebibyte)
				}
				stream.Close()
			}
			c.RequireContents()
		}
	})
}

func TestScanOfSmallValuesUsesShortPagesWhileMemoryIsShort(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		var keys []string
		for index := range 200 {
			keys = append(keys, fmt.Sprintf("small/%03d", index))
		}
		c.PutValue(strings.Repeat("v", 2000), keys...)
		c.PutValue(strings.Repeat("v", 128<<10), "large")
		for range 2 {
			defer sendWithoutReading(c, kv.Request{Kind: kv.KindGet, Key: []byte("large")}, 1000).Close()
		}
		for _, isReverse := range []bool{false, true} {
			var scanned []string
			pageCount, options := 0, router.ScanOptions{Span: keyspace.NewPrefixSpan("small/"), IsReverse: isReverse}
			for entry, err := range router.Scan(options, func(request kv.Request) kv.Response {
				pageCount++
				return c.Router.Execute(request, c.Now().Add(100*time.Millisecond))
			}) {
				c.RequireNoError(err)
				scanned = append(scanned, string(entry.Key))
			}
			if !slices.Equal(scanned, keys) || pageCount == 1 {
				t.Errorf("scan %+v returned %d keys in %d pages, expected %d in several", options, len(scanned), pageCount, len(keys))
			}
			slices.Reverse(keys)
		}
	})
}

func TestColdConditionalWritesDoNotExhaustTheCallBudget(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"disk_limit=256MiB"}}, func(c *nodetest.Cluster) {
		var keys []string
		for index := range 300 {
			keys = append(keys, fmt.Sprint("cold/", index))
		}
		c.PutValue("old", keys...)
		c.TierAll()
		c.EvictAll()
		c.PutValue("old", "hot")
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 10 * time.Second})
		swap := kv.Request{Kind: kv.KindPut, Value: make([]byte, 16<<10), Condition: kv.ConditionEquals, Expected: []byte("old")}
		for _, key := range keys {
			swap.Key = []byte(key)
			c.Router.Submit(&router.Operation{Request: swap, Completer: router.CompleterFunc(func(*router.Operation) {})})
			c.Sleep(time.Millisecond)
		}
		swap.Key = []byte("hot")
		response := c.Router.Execute(swap, c.Now().Add(500*time.Millisecond))
		c.RequireNoError(response.GetError())
	})
}

func TestColdConditionalWritesDoNotFillTheWindowOfHotOnes(t *testing.T) {
	for _, keyCount := range []int{1, 24} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			for index := range keyCount {
				c.PutValue("old", fmt.Sprint("cold/", index))
			}
			c.TierAll()
			c.EvictAll()
			c.PutValue("old", "hot")
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 2 * time.Second})
			deletion := kv.Request{Kind: kv.KindDelete, Condition: kv.ConditionEquals, Expected: make([]byte, 1<<20)}
			operations, pendingCount := make([]router.Operation, 24), 24
			for index := range operations {
				deletion.Key = []byte(fmt.Sprint("cold/", index%keyCount))
				operations[index].Request = deletion
				operations[index].Completer = router.CompleterFunc(func(*router.Operation) { pendingCount-- })
			}
			// This write alone fills a window, whatever the leader's budgets.
			first := &operations[0].Request
			first.Kind, first.Value, first.Expected = kv.KindPut, make([]byte, kv.MaxValueSize), make([]byte, kv.MaxValueSize)
			for index := range operations {
				c.Router.Submit(&operations[index])
			}
			c.Sleep(100 * time.Millisecond)
			update := kv.Request{Kind: kv.KindPut, Key: []byte("hot"), Value: []byte("old"), Condition: kv.ConditionPresent}
			response := c.Router.Execute(update, c.Now().Add(500*time.Millisecond))
			c.RequireNoError(response.GetError())
			c.Bucket.SetFaults(objstore.Faults{})
			c.WaitUntil("the cold writes complete", func() bool { return pendingCount == 0 })
			for index := range operations {
				if status := operations[index].Response.Status; status != kv.StatusConditionFailed {
					t.Errorf("cold write %d has status %v, expected a failed condition", index, status)
				}
			}
		})
	}
}
