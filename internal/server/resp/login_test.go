package resp

import (
	"bytes"
	"io"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/auth/authtest"
)

func runUserSession(clusterRouter *router.Router, caller *auth.Caller, input string) (replies string) {
	var output bytes.Buffer
	s := newSession(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(input), &output}, noLimiter{}, newTestBatch(clusterRouter, time.Hour))
	s.login = &login{}
	s.setCaller(caller)
	s.serveCommands()
	return output.String()
}

func TestAcceptedCommandsEndWithTheirUsersRights(t *testing.T) {
	for _, test := range []struct {
		input string
		// The user is deleted during the first request, and every request gets status.
		status          kv.Status
		expectedOKCount int
	}{
		{strings.Repeat("SET a 1\n", 100), kv.StatusOK, 1},
		{"SET a 1\nDELPREFIX a\n", kv.StatusOK, 1},
		{"GET a\n", kv.StatusOK, 0},
		{"GET a\n", kv.StatusRetry, 0},
		{"SET a 1\n", kv.StatusRetry, 0},
		{"DELRANGE a b\n", kv.StatusRetry, 0},
	} {
		// On a real clock, the periodic check of rights can cancel an attempt in flight, whose outcome is then unknown.
		runWithFakeClock(t, func(t *testing.T, cluster *kvtest.Cluster, clusterRouter *router.Router) {
			var users authtest.Users
			var okCount atomic.Int64
			cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				if users.DeleteUser(); test.status != kv.StatusOK {
					call.Complete(kv.Response{Status: test.status})
					return
				}
				response := serve()
				if call.Kind.IsWrite() && response.Status == kv.StatusOK {
					okCount.Add(1)
				}
				call.Complete(response)
			})
			replies := runUserSession(clusterRouter, users.NewCaller(), test.input)
			if int(okCount.Load()) != test.expectedOKCount || strings.Count(replies, "-NOAUTH") != strings.Count(test.input, "\n")-test.expectedOKCount {
				t.Errorf("%.30q executed %d writes and replied %.200q", test.input, okCount.Load(), replies)
			}
			// The goroutine of auth.WatchRights must end within the bubble.
			time.Sleep(2 * auth.RightsCheckInterval)
		})
	}
}

func TestForwardedWritesCarryTheirAuthorization(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, cluster *kvtest.Cluster, clusterRouter *router.Router) {
		caller := new(authtest.Users).NewCaller()
		var authorizedCount atomic.Int64
		cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
			if reflect.DeepEqual(call.Authorization, caller.GetAuthorization()) {
				authorizedCount.Add(1)
			}
			call.Complete(kv.Response{})
		})
		if replies := runUserSession(clusterRouter, caller, "SET a 1\nDEL a b\nDELPREFIX a\n"); authorizedCount.Load() != 4 {
			t.Errorf("%d writes had the caller's Authorization, expected 4; the replies are %q", authorizedCount.Load(), replies)
		}
	})
}

func TestRevokedWriteInFlightIsReportedAsCancelled(t *testing.T) {
	for _, input := range []string{"SET a 1\n", "DEL a\n", "DELRANGE a b\n"} {
		runWithFakeClock(t, func(t *testing.T, cluster *kvtest.Cluster, clusterRouter *router.Router) {
			var users authtest.Users
			cluster.SetInterceptor(func(keyspace.NodeID, *kv.Call, func() kv.Response) { users.DeleteUser() })
			if reply := runUserSession(clusterRouter, users.NewCaller(), input); !strings.HasPrefix(reply, "-UNKNOWN") || !strings.Contains(reply, "cancelled") {
				t.Errorf("%q has the reply %q, expected an unknown outcome by cancellation", input, reply)
			}
			time.Sleep(2 * auth.RightsCheckInterval)
		})
	}
}
