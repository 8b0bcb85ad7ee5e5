package resp

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// slowLinkScenario is a stop during a pipeline of pairCount pairs of a GET and a SET.
type slowLinkScenario struct {
	pairCount, valueSize, bytesPerSecond int
	readLatency                          time.Duration
}

// runStop returns the number of executed writes, and the replies without the bytes of their values.
func (scenario slowLinkScenario) runStop(t *testing.T) (executedCount int, replies string) {
	runWithFakeClock(t, func(t *testing.T, cluster *kvtest.Cluster, clusterRouter *router.Router) {
		var writeCount atomic.Int64
		value, responseTime := make([]byte, scenario.valueSize), time.Now().Add(scenario.readLatency)
		cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
			if call.Kind.IsWrite() {
				writeCount.Add(1)
				call.Complete(kv.Response{})
			} else {
				time.AfterFunc(time.Until(responseTime), func() { call.Complete(kv.Response{Value: value}) })
			}
		})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		connection := &limitedConnection{Conn: serverEnd, ctx: ctx, shutdownTimeout: DefaultTimeout, backlogBudget: semaphore.NewWeighted(maxBacklogSize)}
		go serveConnection(connection, newTestBatch(clusterRouter, DefaultTimeout), nil)
		var input strings.Builder
		for index := range scenario.pairCount {
			fmt.Fprintf(&input, "GET r%d\nSET w%[1]d 1\n", index)
		}
		_, err := io.WriteString(clientEnd, input.String())
		testcheck.RequireNoError(t, err)
		synctest.Wait()
		stop()
		for buffer := make([]byte, writeBufferSize); err == nil; {
			var count int
			count, err = clientEnd.Read(buffer)
			replies += strings.ReplaceAll(string(buffer[:count]), "\x00", "")
			time.Sleep(time.Duration(count) * time.Second / time.Duration(scenario.bytesPerSecond))
		}
		executedCount = int(writeCount.Load())
	})
	return executedCount, replies
}

func TestStopAnswersExecutedWritesOnASlowLink(t *testing.T) {
	executedCount, replies := slowLinkScenario{pairCount: 30, valueSize: 100_000, bytesPerSecond: 100_000}.runStop(t)
	if okCount := strings.Count(replies, "+OK"); okCount != executedCount || executedCount == 0 {
		t.Errorf("%d of %d executed writes were answered", okCount, executedCount)
	}
	if replyCount := strings.Count(replies, "+OK") + strings.Count(replies, "$100000") + strings.Count(replies, "-UNAVAILABLE"); replyCount != 60 {
		t.Errorf("60 commands have %d replies", replyCount)
	}
}

func TestStopKeepsValuesThatItCanDeliver(t *testing.T) {
	for name, scenario := range map[string]slowLinkScenario{
		"slow link":  {pairCount: 30, valueSize: 100_000, bytesPerSecond: 500_000},
		"slow reads": {pairCount: 30, valueSize: 100_000, bytesPerSecond: 100_000_000, readLatency: 9 * time.Second},
	} {
		if _, replies := scenario.runStop(t); replies != strings.Repeat("$100000\r\n\r\n+OK\r\n", scenario.pairCount) {
			t.Errorf("%s: the replies are %q, expected all values", name, replies)
		}
	}
}

func TestStopExecutesNoWriteBehindAReplyThatItCuts(t *testing.T) {
	for bytesPerSecond, expectedCount := range map[int]int{100_000: 0, 1_000_000: 1} {
		executedCount, replies := slowLinkScenario{pairCount: 1, valueSize: kv.MaxValueSize, bytesPerSecond: bytesPerSecond}.runStop(t)
		if okCount := strings.Count(replies, "+OK"); executedCount != expectedCount || okCount != expectedCount {
			t.Errorf("at %d bytes/s, %d writes were executed and %d answered, expected %d", bytesPerSecond, executedCount, okCount, expectedCount)
		}
	}
}
