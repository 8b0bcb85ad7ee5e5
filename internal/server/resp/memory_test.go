package resp

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

// startLimitedServer returns a function that connects to a server with a memory limit of 128 MiB.
func startLimitedServer(t *testing.T, cluster *rpctest.Cluster) (connect func() net.Conn) {
	clusterRouter := router.New(router.Options{Scheduler: sched.NewReal(), Dialer: rpc.Dialer{}, Endpoints: cluster.Addresses, MemoryLimit: 128 << 20})
	listener, served := rpctest.Listen(t), make(chan error)
	ctx, stop := context.WithCancel(t.Context())
	go func() { served <- serveIgnoringPauses(ctx, listener, clusterRouter, time.Minute) }()
	t.Cleanup(func() {
		stop()
		testcheck.RequireNoError(t, <-served)
		clusterRouter.Close()
	})
	return func() net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		testcheck.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
}

func readReplyLine(connection net.Conn, input string) string {
	// WriteString would copy all of a large input.
	_, _ = io.Copy(connection, io.LimitReader(strings.NewReader(input), int64(len(input))))
	line, _ := bufio.NewReader(connection).ReadString('\n')
	return strings.TrimSpace(line)
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	// The second cycle empties the pools.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

func TestIdleConnectionsKeepNothingOfTheirLastBatch(t *testing.T) {
	const connectionCount = 20
	connect := startLimitedServer(t, rpctest.StartCluster(t))
	command, initialSize := encodeCommand(append([]string{"EXISTS"}, listKeys("k", 4000)...)...), measureLiveHeap()
	for range connectionCount {
		if reply := readReplyLine(connect(), command); reply != ":0" {
			t.Fatalf("EXISTS replied %q", reply)
		}
	}
	if size := (measureLiveHeap() - initialSize) / connectionCount; size > 1<<20 {
		t.Errorf("each idle connection holds %d bytes", size)
	}
}

func TestValuesOfACommandAreBoundedAfterSmallOnes(t *testing.T) {
	cluster, value := rpctest.StartCluster(t), make([]byte, 1<<20)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if response := serve(); response.Status == kv.StatusNotFound && call.Key[0] == 'b' {
			call.Complete(kv.Response{Value: value})
		} else {
			call.Complete(response)
		}
	})
	command := encodeCommand(append(append([]string{"MGET"}, listKeys("a", 160)...), listKeys("b", 50)...)...)
	if reply := readReplyLine(startLimitedServer(t, cluster)(), command); reply != "-ERR the replies have more than 33554432 bytes" {
		t.Errorf("MGET replied %q", reply)
	}
}

func TestLargeCommandsInProgressAreBoundedByTheMemoryLimit(t *testing.T) {
	cluster, value := rpctest.StartCluster(t), strings.Repeat("v", 2<<20)
	var measure sync.Once
	command, initialSize := encodeCommand("SET", "a", value, "IFEQ", value), measureLiveHeap()
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		go func() {
			measure.Do(func() {
				time.Sleep(time.Second)
				if size := measureLiveHeap() - initialSize; size > 100<<20 {
					t.Errorf("the commands in progress hold %d bytes", size)
				}
			})
			call.Complete(kv.Response{})
		}()
	})
	connect := startLimitedServer(t, cluster)
	var clients sync.WaitGroup
	for range 32 {
		// The buffer of such a command grows twice, and those that hold a part of the budget must not wait for each other.
		connection := connect()
		clients.Go(func() {
			if reply := readReplyLine(connection, command); reply != "+OK" {
				t.Errorf("SET replied %q", reply)
			}
		})
	}
	clients.Wait()
}

func TestClientMaySendAWholePipelineBeforeItReads(t *testing.T) {
	connection := connectToServer(t.Context(), t, rpctest.StartCluster(t), time.Minute)
	var input, expected strings.Builder
	for index := range 4000 {
		value := fmt.Sprintf("%010000d", index)
		input.WriteString(encodeCommand("ECHO", value))
		fmt.Fprintf(&expected, "$%d\r\n%s\r\n", len(value), value)
	}
	_, err := io.WriteString(connection, input.String())
	actual := make([]byte, expected.Len())
	_, readErr := io.ReadFull(connection, actual)
	if testcheck.RequireNoError(t, err, readErr); string(actual) != expected.String() {
		t.Error("the replies differ from the arguments")
	}
	if reply := readReplyLine(connection, "PING\n"); reply != "+PONG" {
		t.Errorf("the next command got %q", reply)
	}
}

func TestClientsThatDoNotReadCannotKeepResponseMemory(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	cluster, value := rpctest.StartCluster(t), make([]byte, kv.MaxValueSize)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		call.Complete(kv.Response{Value: value})
	})
	connect := startLimitedServer(t, cluster)
	// Each holds half of the budget, until transferTimeout unless the stall is detected.
	for range 2 {
		readReplyLine(connect(), strings.Repeat("GET a\n", 10))
	}
	time.Sleep(time.Second)
	connection := connect()
	testcheck.RequireNoError(t, connection.SetDeadline(time.Now().Add(transferTimeout*3/4)))
	if reply := readReplyLine(connection, "GET a\n"); reply != "$4194304" {
		t.Errorf("GET replied %q", reply)
	}
}

func TestPipelinedWritesAreBoundedAndDoNotBlockOthers(t *testing.T) {
	const connectionCount, pipelineLength, maxPendingCount = 40, 1000, 12_000
	cluster, isReleased := rpctest.StartCluster(t), make(chan struct{})
	var pendingCount atomic.Int64
	var seenKeys sync.Map
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if !strings.HasPrefix(string(call.Key), "held") {
			call.Complete(serve())
			return
		}
		// The router resends a slow write.
		if _, isSeen := seenKeys.LoadOrStore(string(call.Key), true); !isSeen {
			pendingCount.Add(1)
		}
		go func() { <-isReleased; call.Complete(kv.Response{}) }()
	})
	connect := startLimitedServer(t, cluster)
	runWrites := func(connection net.Conn, prefix string) {
		expected := strings.Repeat("+OK\r\n", pipelineLength)
		actual := make([]byte, len(expected))
		_, err := io.WriteString(connection, "SET "+strings.Join(listKeys(prefix, pipelineLength), " 1\nSET ")+" 1\n")
		if _, readErr := io.ReadFull(connection, actual); err != nil || string(actual) != expected {
			t.Errorf("the writes of %s got the replies %.100q; errors: %v, %v", prefix, actual, err, readErr)
		}
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	defer close(isReleased)
	for index := range connectionCount {
		connection, previousCount := connect(), pendingCount.Load()
		clients.Go(func() { runWrites(connection, fmt.Sprintf("held%d/", index)) })
		for pendingCount.Load() == previousCount {
			time.Sleep(time.Millisecond)
		}
	}
	runWrites(connect(), "other")
	if count := pendingCount.Load(); count > maxPendingCount {
		t.Errorf("%d writes are in progress, expected at most %d", count, maxPendingCount)
	}
}

func TestInputBuffersOfManyConnectionsStayWithinMemoryLimit(t *testing.T) {
	const memoryLimit = 128 << 20
	command := encodeCommand("SET", "a", strings.Repeat("x", 2*readBufferSize))
	connect, initialSize := startLimitedServer(t, rpctest.StartCluster(t)), measureLiveHeap()
	for range getConnectionLimit(memoryLimit) {
		if reply := readReplyLine(connect(), command); reply != "+OK" {
			t.Fatalf("SET replied %q", reply)
		}
	}
	if size := measureLiveHeap() - initialSize; size > memoryLimit/2 {
		t.Errorf("%d connections hold %d bytes, expected at most %d", getConnectionLimit(memoryLimit), size, memoryLimit/2)
	}
	if reply := readReplyLine(connect(), "PING\n"); reply != "-ERR max number of clients reached" {
		t.Errorf("a connection above the limit got the reply %q", reply)
	}
}
