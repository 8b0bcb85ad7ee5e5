package resp

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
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

func TestBatchHoldsOnlyTheSmallValuesThatItHasReserved(t *testing.T) {
	// A long batch may use 1/16 of the smallest memory limit, with 2 KiB for each key.
	const readCount, freeKeyCount = 4000, 128
	cluster, value := rpctest.StartCluster(t), make([]byte, responsebudget.MaxUnreservedSize)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		call.Complete(kv.Response{Value: value})
	})
	commands, peakStepCount := newTestBatch(cluster.NewRouter(t), time.Minute), 0
	for _, keyCount := range append([]int{4096}, slices.Repeat([]int{freeKeyCount}, 4096/freeKeyCount-1)...) {
		if !commands.Account.NewReservation().TryAddKeys(keyCount) {
			t.Fatalf("%d keys of another batch were refused", keyCount)
		}
	}
	output := &observedWriter{onWrite: func() { peakStepCount = max(peakStepCount, commands.getStepCount()) }}
	keys := listKeys("k", readCount)
	newSession(struct {
		io.Reader
		io.Writer
	}{strings.NewReader("GET " + strings.Join(keys, "\nGET ") + "\n" + encodeCommand(append([]string{"MGET"}, keys...)...) + "PING\n"), output}, noLimiter{}, commands).serveCommands()
	expectedStepCount := freeKeyCount + responsebudget.MaxUnreservedKeyCount
	if count := strings.Count(output.String(), "$1024\r\n"); count != 2*readCount || peakStepCount != expectedStepCount || !strings.HasSuffix(output.String(), "+PONG\r\n") {
		t.Errorf("%d values in batches of up to %d, expected %d in batches of up to %d, and +PONG", count, peakStepCount, 2*readCount, expectedStepCount)
	}
}

func TestCommandWithoutMemoryForItsKeysIsRefusedWithoutEffect(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	cluster := rpctest.StartCluster(t)
	clusterRouter := cluster.NewRouter(t)
	account := clusterRouter.GetForwardingBudget().OpenAccount(nil)
	if !account.NewReservation().WaitForKeys(responsebudget.GetBatchMemorySize(maxKeyCount), true, time.Time{}) {
		t.Fatal("the empty pool refused")
	}
	// Not even a part of the command fits the immediate pool.
	for isReserved := true; isReserved; {
		isReserved = account.NewReservation().TryAddKeys(responsebudget.MaxUnreservedKeyCount)
	}
	input := "SET k0 v\n" + encodeCommand(append([]string{"DEL"}, listKeys("k", 10_000)...)...) + "GET k0\n"
	expected := "+OK -UNAVAILABLE " + responsebudget.RefusalMessage + " $1 v"
	if replies := runSession(clusterRouter, strings.NewReader(input), 3*time.Second); replies != expected {
		t.Errorf("the replies are %q, expected %q", replies, expected)
	}
}

// isWriteDelayed reports whether a write behind unreadableCount reads without values starts only after their timeout.
func isWriteDelayed(t *testing.T, unreadableCount int) bool {
	cluster := rpctest.StartCluster(t)
	var hasTimedOut, isDelayed bool
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind == kv.KindGet {
			call.Complete(kv.Response{Status: kv.StatusRetry})
			return
		}
		call.Complete(serve())
	})
	input := "EXISTS " + strings.Join(listKeys("c", unreadableCount), "\nEXISTS ") + "\nSET hot 1\n"
	runObservedSession(t, cluster, input, 3*time.Second, func(*batch) {
		if !hasTimedOut {
			hasTimedOut, isDelayed = true, cluster.GetWriteCount() == 0
		}
	})
	return isDelayed
}

func TestUnreadableKeysDoNotDelayLaterCommands(t *testing.T) {
	if isWriteDelayed(t, 600) {
		t.Error("a write of a healthy key started only after the timeout of earlier reads")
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
