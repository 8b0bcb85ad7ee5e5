package resp

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

// connectToServer serves one connection until ctx ends.
func connectToServer(ctx context.Context, t *testing.T, cluster *rpctest.Cluster, timeout time.Duration) net.Conn {
	clusterRouter, listener := cluster.NewRouter(t), rpctest.Listen(t)
	served := make(chan error)
	go func() { served <- serveIgnoringPauses(ctx, listener, clusterRouter, timeout) }()
	connection, err := net.Dial("tcp", listener.Addr().String())
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, connection.Close(), <-served) })
	return connection
}

func TestStopAnswersEveryCommand(t *testing.T) {
	const timeout, writeDelay = 3 * time.Second, 20 * time.Millisecond
	// The writes of one key would take longer than the drain. A write of another key runs before most of them.
	chain := strings.Repeat("SET a 1\n", 1000)
	for name, input := range map[string]string{"one key": chain, "later key": chain + "SET z 1\n", "range deletion": chain + "DELPREFIX a\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := rpctest.StartCluster(t)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			var executedCount atomic.Int64
			cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				response := serve()
				if call.Kind.IsWrite() && response.Status == kv.StatusOK && executedCount.Add(1) == 5 {
					stop()
				}
				time.AfterFunc(writeDelay, func() { call.Complete(response) })
			})
			connection := connectToServer(ctx, t, cluster, timeout)
			_, err := io.WriteString(connection, input)
			output, readErr := io.ReadAll(connection)
			testcheck.RequireNoError(t, err, readErr)
			replies := string(output)
			okCount, unknownCount := strings.Count(replies, "+OK"), strings.Count(replies, "-UNKNOWN")
			if count := int(executedCount.Load()); count < okCount || count > okCount+unknownCount {
				t.Errorf("%d writes were executed, but %d replies are OK and %d unknown", count, okCount, unknownCount)
			}
			if _, isStored := cluster.GetValue("z"); isStored && !strings.HasSuffix(replies, "+OK\r\n") {
				t.Error("the last command was executed without a reply")
			} else if replyCount := strings.Count(replies, "\n"); replyCount != strings.Count(input, "\n") {
				t.Errorf("%d commands have %d replies", strings.Count(input, "\n"), replyCount)
			} else if refusalCount := strings.Count(replies, stoppingReply); okCount+refusalCount != replyCount {
				t.Errorf("%d replies are neither OK nor the refusal of a command that had not started", replyCount-okCount-refusalCount)
			}
		})
	}
}

func TestStopDeliversRepliesToSlowClientThatKeepsSending(t *testing.T) {
	requireRepliesAfterStop(t, time.Minute, 2*lingerTimeout)
}

func TestStopDeliversRepliesAfterTimeoutOfCommands(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	const timeout = 5 * time.Second
	requireRepliesAfterStop(t, timeout, timeout*22/10+2*lingerTimeout)
}

func requireRepliesAfterStop(t *testing.T, timeout, readDelay time.Duration) {
	const pairCount = 40
	cluster := rpctest.StartCluster(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	connection := connectToServer(ctx, t, cluster, timeout)
	value := strings.Repeat("v", 10_000)
	input := encodeCommand("SET", "large", value)
	for index := range pairCount {
		input += fmt.Sprintf("GET large\nSET key%d 1\n", index)
	}
	_, err := io.WriteString(connection, input)
	testcheck.RequireNoError(t, err)
	for cluster.GetWriteCount() <= pairCount {
		time.Sleep(time.Millisecond)
	}
	stop()
	time.Sleep(readDelay)
	// A closed socket would answer this with a reset, and drop the replies that it has not sent.
	_, err = io.WriteString(connection, "PING\n")
	testcheck.RequireNoError(t, err)
	okCount := 0
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		okCount += strings.Count(lines.Text(), "+OK")
	}
	if okCount != pairCount+1 {
		t.Errorf("%d of the %d executed writes were answered", okCount, pairCount+1)
	}
}
