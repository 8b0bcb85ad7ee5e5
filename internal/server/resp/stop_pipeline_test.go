package resp

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

// Libraries discard all replies of a pipeline that is cut, so their callers would repeat the writes that took effect.
func TestStopFinishesAPipelineInProgress(t *testing.T) {
	const echoCount = 5000
	for name, test := range map[string]struct{ input, expected string }{
		"same key":       {"SET a 1\nGET a\n", "+OK\r\n$1\r\n1\r\n"},
		"range deletion": {"SET a 1\nDELPREFIX a\nGET a\n", "+OK\r\n+OK\r\n$-1\r\n"},
		// The deletion ends the batch, and each read buffer ends between two commands.
		"unread input":  {"SET a 1\nDELPREFIX bbbbb\n" + strings.Repeat("ECHO xx\n", echoCount), "+OK\r\n+OK\r\n" + strings.Repeat("$2\r\nxx\r\n", echoCount)},
		"split command": {"SET a 1\nDELPREFIX b\n" + strings.Repeat("ECHO xx\n", echoCount), "+OK\r\n+OK\r\n" + strings.Repeat("$2\r\nxx\r\n", echoCount)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := rpctest.StartCluster(t)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				stop()
				call.Complete(serve())
			})
			connection := connectToServer(ctx, t, cluster, time.Minute)
			_, err := io.WriteString(connection, test.input)
			output, readErr := io.ReadAll(connection)
			if testcheck.RequireNoError(t, err, readErr); string(output) != test.expected {
				t.Errorf("the replies are %d bytes, %.40q; expected %d bytes, %.40q", len(output), output, len(test.expected), test.expected)
			}
		})
	}
}

// redis-py sends a pipeline in parts that end with a command, and the replies to one part can precede the next.
func TestStopFinishesAPipelineThatArrivesInParts(t *testing.T) {
	const partCount = 3
	cluster := rpctest.StartCluster(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	connection := connectToServer(ctx, t, cluster, time.Minute)
	_, err := io.WriteString(connection, "PING\n")
	_, readErr := io.ReadFull(connection, make([]byte, len("+PONG\r\n")))
	testcheck.RequireNoError(t, err, readErr)
	// Each further part is sent while the previous one runs.
	var sentCount atomic.Int64
	sendPart := func() {
		if sentCount.Add(1) <= partCount {
			_, _ = io.WriteString(connection, "SET a 1\n")
		}
	}
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind.IsWrite() {
			sendPart()
		}
		call.Complete(serve())
	})
	stop()
	sendPart()
	expected := strings.Repeat("+OK\r\n", partCount)
	output := make([]byte, len(expected))
	if _, err = io.ReadFull(connection, output); err != nil || string(output) != expected {
		t.Fatalf("the replies are %q with the error %v, expected %q", output, err, expected)
	}
	// The client had waited for its replies, so this is a new pipeline, which must not start.
	_, _ = io.WriteString(connection, "SET b 1\n")
	if output, _ = io.ReadAll(connection); len(output) > 0 {
		t.Errorf("a later pipeline got the replies %q, expected none", output)
	}
}
