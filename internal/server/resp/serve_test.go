package resp

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// serveIgnoringPauses is Serve for a test with large writes, which are rightly refused after a busy machine has stalled
// the process for minClientTimeout. pause_linux_test.go covers that refusal.
func serveIgnoringPauses(ctx context.Context, listener net.Listener, clusterRouter *router.Router, timeout time.Duration) error {
	return serveSessions(ctx, listener, clusterRouter, timeout, nil, nil, new(atomic.Int64))
}
