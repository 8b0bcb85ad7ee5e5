package resp

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

// interceptedConnection passes each reply to onReply, and breaks instead of sending it if that returns true.
type interceptedConnection struct {
	net.Conn
	onReply func([]byte) (isLost bool)
}

func (c interceptedConnection) Write(reply []byte) (int, error) {
	if c.onReply(reply) {
		_ = c.Close()
		return 0, io.ErrClosedPipe
	}
	return c.Conn.Write(reply)
}

// A resent SET has the bytes of a new one, so it takes effect again. Without the library's retries, the caller gets an error and the newer value stays.
func TestFaultModelLimitClientRetryOverwritesNewerValue(t *testing.T) {
	for hasRetries, expected := range map[bool]struct {
		value      string
		writeCount int
	}{false: {"newer", 2}, true: {"older", 3}} {
		cluster := rpctest.StartCluster(t)
		clusterRouter := cluster.NewRouter(t)
		var isArmed atomic.Bool
		onReply := func(reply []byte) bool {
			if !bytes.Equal(reply, []byte("+OK\r\n")) || !isArmed.Swap(false) {
				return false
			}
			if replies := runSession(clusterRouter, strings.NewReader(encodeScript("SET a newer IFEQ older")), time.Minute); replies != "+OK" {
				t.Errorf("the second client got the reply %q", replies)
			}
			return true
		}
		options := &redis.Options{PoolSize: 1, MaxRetries: -1, ReadTimeout: time.Minute, Dialer: func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			input, output := io.Pipe()
			go func() { _, err := io.Copy(output, serverEnd); output.CloseWithError(err) }()
			go newSession(struct {
				io.Reader
				io.Writer
			}{input, interceptedConnection{serverEnd, onReply}}, noLimiter{}, newTestBatch(clusterRouter, time.Minute)).serveCommands()
			return clientEnd, nil
		}}
		if hasRetries {
			// Zero selects the library's default.
			options.MaxRetries = 0
		}
		client := redis.NewClient(options)
		defer client.Close()
		testcheck.RequireNoError(t, client.Ping(t.Context()).Err())
		isArmed.Store(true)
		err := client.Set(t.Context(), "a", "older", 0).Err()
		value, _ := cluster.GetValue("a")
		if writeCount := cluster.GetWriteCount(); value != expected.value || writeCount != expected.writeCount || (err == nil) != hasRetries {
			t.Errorf("with hasRetries %t, the value is %q after %d writes and the error %v; expected %+v, and an error only without retries",
				hasRetries, value, writeCount, err, expected)
		}
	}
}
