package resp

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestKnownIssueInputAfterStopDiscardsReplies(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	testcheck.ExpectTriggeredFailure(t, "a reset discards the replies of executed writes", func(sendsAfterClose bool) bool {
		const pairCount = 10
		cluster := startLargeValueCluster(t)
		client, accepted := openSocketPair(t)
		// The replies fit the node's socket, but not the client's.
		testcheck.RequireNoError(t, client.SetReadBuffer(testSocketSize/4), accepted.(interface{ SetWriteBuffer(int) error }).SetWriteBuffer(4*testSocketSize))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		isClosed := make(chan struct{})
		go func() {
			defer close(isClosed)
			serveConnection(newTestConnection(ctx, accepted, 100*time.Millisecond), newTestBatch(cluster.NewRouter(t), time.Minute), nil)
		}()
		_, err := io.WriteString(client, strings.Repeat("GET a\nSET b 1\n", pairCount)+"QUIT\n")
		testcheck.RequireNoError(t, err)
		for cluster.GetWriteCount() < pairCount {
			time.Sleep(time.Millisecond)
		}
		stop()
		if <-isClosed; sendsAfterClose {
			_, _ = io.WriteString(client, "PING\n")
		}
		output, _ := io.ReadAll(client)
		return strings.Count(string(output), "+OK")+strings.Count(string(output), "-UNKNOWN") < pairCount
	})
}
