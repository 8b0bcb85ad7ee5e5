package resp

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func TestKnownIssueUnreadableKeysDelayTheNextPart(t *testing.T) {
	testcheck.ExpectFailure(t, isWriteDelayed(t, maxBatchLength), "a write of a healthy key starts only after the timeout of earlier reads")
}

func TestKnownIssueStopCutsLongPipeline(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "a stop leaves commands unanswered that it has read", func(isLong bool) bool {
		// The grace of a long pipeline is 600 ms, and its writes take at least 1 s.
		const writeCount, writeDelay = 20, 50 * time.Millisecond
		timeout := time.Minute
		if isLong {
			timeout = 2 * time.Second
		}
		cluster := rpctest.StartCluster(t)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			stop()
			response := serve()
			time.AfterFunc(writeDelay, func() { call.Complete(response) })
		})
		connection := connectToServer(ctx, t, cluster, timeout)
		_, err := io.WriteString(connection, strings.Repeat("SET a 1\n", writeCount))
		output, readErr := io.ReadAll(connection)
		testcheck.RequireNoError(t, err, readErr)
		return string(output) != strings.Repeat("+OK\r\n", writeCount)
	})
}
