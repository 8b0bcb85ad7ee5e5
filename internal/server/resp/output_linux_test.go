package resp

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

const (
	testSocketSize = 64 << 10
	testValueSize  = 20_000
	testPairCount  = 200
)

// startLargeValueCluster returns a cluster in which every key has a value of testValueSize bytes.
func startLargeValueCluster(t *testing.T) *rpctest.Cluster {
	cluster, value := rpctest.StartCluster(t), make([]byte, testValueSize)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind == kv.KindGet {
			call.Complete(kv.Response{Value: value})
		} else {
			call.Complete(serve())
		}
	})
	return cluster
}

// encodePairs returns testPairCount pairs of command and a write of testValueSize bytes.
func encodePairs(command string) string {
	return strings.Repeat(command+encodeWrites(1, testValueSize), testPairCount)
}

func openSmallSocketPair(t *testing.T) (client *net.TCPConn, accepted net.Conn) {
	client, accepted = openSocketPair(t)
	testcheck.RequireNoError(t, client.SetWriteBuffer(testSocketSize), accepted.(*net.TCPConn).SetWriteBuffer(testSocketSize))
	return client, accepted
}

func TestClientThatReadsAfterAStopGetsTheReplyOfEveryExecutedWrite(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, input := range map[string]string{
		"values":   encodePairs("GET a\n"),
		"literals": encodePairs(encodeCommand("ECHO", strings.Repeat("e", testValueSize))),
		"writes":   encodeWrites(100_000, 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const timeout = 2 * time.Second
			cluster := startLargeValueCluster(t)
			client, accepted := openSmallSocketPair(t)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go func() {
				_, _ = io.WriteString(client, input)
				time.AfterFunc(timeout, stop)
			}()
			serveConnection(newTestConnection(ctx, accepted, timeout), newTestBatch(cluster.NewRouter(t), timeout), nil)
			output, err := io.ReadAll(client)
			answeredCount := bytes.Count(output, []byte("+OK\r\n")) + bytes.Count(output, []byte("-UNKNOWN "))
			if testcheck.RequireNoError(t, err); answeredCount < cluster.GetWriteCount() || answeredCount == 0 {
				t.Errorf("%d of %d executed writes were answered", answeredCount, cluster.GetWriteCount())
			}
		})
	}
}

func TestHeldWritesDoNotBlockAClientThatSendsBeforeItReads(t *testing.T) {
	cluster := startLargeValueCluster(t)
	client, accepted := openSmallSocketPair(t)
	go serveConnection(newTestConnection(t.Context(), accepted, time.Minute), newTestBatch(cluster.NewRouter(t), time.Minute), nil)
	_, err := io.WriteString(client, strings.Repeat(encodePairs("GET a\n"), 8))
	expected := strings.Repeat(fmt.Sprintf("$%d\r\n%s\r\n+OK\r\n", testValueSize, make([]byte, testValueSize)), 8*testPairCount)
	output := make([]byte, len(expected))
	_, readErr := io.ReadFull(client, output)
	if testcheck.RequireNoError(t, err, readErr); string(output) != expected {
		t.Error("the replies are not one value and +OK for each pair")
	}
}

func TestClientThatReadsNothingKeepsNoLargeBatchQueued(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	cluster := rpctest.StartCluster(t)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		call.Complete(kv.Response{Value: fmt.Appendf(nil, "%500s", call.Key)})
	})
	clusterRouter, expected := cluster.NewRouter(t), encodeMultiGetReply("k")
	var clients []net.Conn
	for range 3 {
		client, accepted := openSmallSocketPair(t)
		go serveConnection(newTestConnection(t.Context(), accepted, time.Minute), newTestBatch(clusterRouter, time.Minute), nil)
		_, err := io.WriteString(client, encodeCommand(append([]string{"MGET"}, listKeys("k", largeReadKeyCount)...)...)+"QUIT\n")
		_, readErr := io.ReadFull(client, make([]byte, 1))
		testcheck.RequireNoError(t, err, readErr)
		clients = append(clients, client)
	}
	for index, client := range clients {
		if output, err := io.ReadAll(client); string(output) != expected[1:] {
			t.Errorf("client %d got %d bytes and the error %v, expected %d bytes", index, len(output)+1, err, len(expected))
		}
	}
}
