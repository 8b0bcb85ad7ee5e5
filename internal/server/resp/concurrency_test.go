package resp

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/responsebudget"
	"github.com/curlew-grid/tierkv/internal/rpc/rpctest"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

// observedWriter calls onWrite before each write.
type observedWriter struct {
	bytes.Buffer
	onWrite func()
}

func (w *observedWriter) Write(data []byte) (int, error) {
	w.onWrite()
	return w.Buffer.Write(data)
}

// runObservedSession returns the replies to input, and calls onWrite with the session's batch before it writes any of them.
func runObservedSession(t *testing.T, cluster *rpctest.Cluster, input string, timeout time.Duration, onWrite func(*batch)) string {
	commands := newTestBatch(cluster.NewRouter(t), timeout)
	output := &observedWriter{onWrite: func() { onWrite(commands) }}
	newSession(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(input), output}, noLimiter{}, commands).serveCommands()
	return output.String()
}

func TestBatchHoldsAtMostOneWindowOfSmallValues(t *testing.T) {
	const readCount, maxWindow = 4000, 512
	cluster, value := rpctest.StartCluster(t), make([]byte, responsebudget.MaxUnreservedSize)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		call.Complete(kv.Response{Value: value})
	})
	input, peakStepCount := "GET "+strings.Join(listKeys("k", readCount), "\nGET ")+"\n", 0
	replies := runObservedSession(t, cluster, input, time.Minute, func(commands *batch) {
		peakStepCount = max(peakStepCount, commands.getStepCount())
	})
	if count := strings.Count(replies, "$1024\r\n"); count != readCount || peakStepCount > maxWindow {
		t.Errorf("%d values in batches of up to %d, expected %d in batches of up to %d", count, peakStepCount, readCount, maxWindow)
	}
}

func TestWritesAfterLargeReadsOfDistinctKeysRunConcurrently(t *testing.T) {
	const keyCount = 20
	cluster, value := rpctest.StartCluster(t), strings.Repeat("v", responsebudget.MaxUnreservedSize+1)
	var isWritten [keyCount]atomic.Bool
	var writtenCount atomic.Int64
	allWritten := make(chan struct{})
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		if call.Kind == kv.KindGet {
			call.Complete(kv.Response{Value: []byte(value)})
			return
		}
		if !isWritten[call.Key[0]-'a'].Swap(true) && writtenCount.Add(1) == keyCount {
			close(allWritten)
		}
		// No write completes until all have arrived.
		go func() {
			select {
			case <-allWritten:
			case <-t.Context().Done():
			}
			call.Complete(kv.Response{})
		}()
	})
	connection := connectToServer(t.Context(), t, cluster, 3*DefaultTimeout)
	var input strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&input, "GET %c\nSET %[1]c 1\n", 'a'+index)
	}
	_, err := io.WriteString(connection, input.String())
	testcheck.RequireNoError(t, err)
	expected := fmt.Sprintf("$%d\r\n%s\r\n+OK\r\n", len(value), value)
	for index := range keyCount {
		actual := make([]byte, len(expected))
		if _, err := io.ReadFull(connection, actual); err != nil || string(actual) != expected {
			t.Fatalf("the replies of pair %d end in %q, expected +OK; error: %v", index, actual[len(actual)-10:], err)
		}
	}
}
