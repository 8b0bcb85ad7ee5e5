package resp

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	roundDuration = 10 * time.Millisecond
	// maxRoundDuration adds the longest delay for batching a request and its response, which depends on the order of goroutines.
	maxRoundDuration = roundDuration + 2*16*time.Millisecond
)

// answerByPrefix answers after roundDuration. Keys with the prefix "down" are unavailable, and those with "large" exceed the send buffer.
func answerByPrefix(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
	var response kv.Response
	if key := string(call.Key); strings.HasPrefix(key, "down") {
		response.Status = kv.StatusRetry
	} else if call.Kind == kv.KindGet && strings.HasPrefix(key, "large") {
		response.Value = make([]byte, 2*defaultSendCapacity)
	}
	time.AfterFunc(roundDuration, func() { call.Complete(response) })
}

func TestWritesWaitOnlyForRepliesThatMayBeLarge(t *testing.T) {
	const repeatCount = 100
	for name, test := range map[string]struct {
		format              string
		maxDuration         time.Duration
		okCount, errorCount int
	}{
		"writes":                 {"SET a%d 1\n", maxRoundDuration, repeatCount, 0},
		"reads without values":   {"EXISTS large%d\nSET a%[1]d 1\n", 3 * maxRoundDuration, repeatCount, 0},
		"small reads":            {"GET a%d\nSET b%[1]d 1\n", 4 * maxRoundDuration, repeatCount, 0},
		"reads of written keys":  {"SET a%d 1\nGET a%[1]d\n", 4 * maxRoundDuration, repeatCount, 0},
		"unreadable keys":        {"GET down%d\nSET a%[1]d 1\n", DefaultTimeout + time.Second, repeatCount, repeatCount},
		"unavailable writes":     {"GET large%d\nSET down%[1]d 1\nSET a%[1]d 1\n", 2 * DefaultTimeout, repeatCount, repeatCount},
		"unavailable conditions": {"SETNX down%d 1\nGET down%[1]d\n", 3*DefaultTimeout + time.Second, 0, 2 * repeatCount},
		"reads after conditions": {"SET a%d 1 NX\nGET a%[1]d\n", 5 * maxRoundDuration, repeatCount, 0},
		"large retained values":  {"SET large%d 1 IFEQ 2\nMGET a large%[1]d\n", 5 * repeatCount * roundDuration, repeatCount, 0},
		// Only the last value delays the reply of no write.
		"concurrently enlarged values": {"SET large%d 1\nGET large%[1]d\n", time.Second, repeatCount, repeatCount - 1},
	} {
		runWithFakeClock(t, func(t *testing.T, cluster *kvtest.Cluster, clusterRouter *router.Router) {
			cluster.SetInterceptor(answerByPrefix)
			clientEnd, serverEnd := net.Pipe()
			defer clientEnd.Close()
			go serveConnection(&limitedConnection{Conn: serverEnd, ctx: t.Context()}, newTestBatch(clusterRouter, DefaultTimeout), nil)
			var input strings.Builder
			for index := range repeatCount {
				fmt.Fprintf(&input, test.format, index)
			}
			startTime := time.Now()
			_, err := io.WriteString(clientEnd, input.String()+"QUIT\n")
			output, readErr := io.ReadAll(clientEnd)
			testcheck.RequireNoError(t, err, readErr)
			okCount, errorCount := strings.Count(string(output), "+OK")-1, strings.Count(string(output), "-UN")
			if duration := time.Since(startTime) - lingerTimeout; duration > test.maxDuration || okCount != test.okCount || errorCount != test.errorCount {
				t.Errorf("%s: %d writes succeeded and %d commands failed in %s, expected %+v", name, okCount, errorCount, duration, test)
			}
		})
	}
}
