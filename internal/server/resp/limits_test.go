package resp

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

// startSession serves an in-memory connection that can run only commands without keys.
func startSession(t *testing.T, budget *semaphore.Weighted) net.Conn {
	clientEnd, serverEnd := net.Pipe()
	go serveConnection(&limitedConnection{Conn: serverEnd, ctx: t.Context(), budget: budget}, newBatch(nil, responsebudget.New(sched.NewReal(), 0).OpenAccount(nil), time.Minute), nil)
	t.Cleanup(func() { _ = clientEnd.Close() })
	return clientEnd
}

func TestSlowAndIdleConnectionsAreClosed(t *testing.T) {
	for _, test := range []struct {
		name string
		// One input is sent every 7 s.
		inputs   []string
		expected string
		duration time.Duration
	}{
		{"silent", nil, "", idleTimeout},
		{"idle", []string{"PING\n", "PING\n"}, "+PONG\r\n+PONG\r\n", 7*time.Second + idleTimeout},
		{"slow", strings.Split("*1\r\n$4\r\nPING\r\n", ""), "-ERR the command did not arrive within 30s\r\n", transferTimeout + lingerTimeout},
		{"steady", strings.Split("PI,NG\nPI,NG\nPI,NG\nPI,NG\nPI,NG\nPI,NG\n", ","), strings.Repeat("+PONG\r\n", 6), 42*time.Second + idleTimeout},
		{"oversized", []string{"*2\r\n$3\r\nGET\r\n$99999999\r\n"}, "-ERR protocol error: command has more than 16777216 bytes\r\n", lingerTimeout},
		{"too many arguments", []string{"*999999\r\n"}, "-ERR protocol error: command has more than 131072 arguments\r\n", lingerTimeout},
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			connection, startTime := startSession(t, semaphore.NewWeighted(0)), time.Now()
			for index, input := range test.inputs {
				time.AfterFunc(time.Duration(index)*7*time.Second, func() { _, _ = io.WriteString(connection, input) })
			}
			// The clock is simulated, so the duration is exact.
			if output, _ := io.ReadAll(connection); string(output) != test.expected || time.Since(startTime) != test.duration {
				t.Errorf("%s: got %q until %s, expected %q until %s", test.name, output, time.Since(startTime), test.expected, test.duration)
			}
		})
	}
}

func TestClientThatDoesNotReadIsClosed(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		connection := startSession(t, semaphore.NewWeighted(0))
		_, _ = io.WriteString(connection, "PING\n")
		time.Sleep(transferTimeout + time.Second)
		if output, _ := io.ReadAll(connection); len(output) > 0 {
			t.Errorf("the connection was still open, and replied %q", output)
		}
	})
}

func TestLargeCommandsShareOneBudget(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		budget, command := semaphore.NewWeighted(3<<19), encodeCommand("SELECT", strings.Repeat("1", 1<<20))
		sendCommand := func(connection net.Conn, input string) string {
			go func() { _, _ = io.WriteString(connection, input) }()
			reply := make([]byte, 100)
			count, _ := connection.Read(reply)
			return string(reply[:count])
		}
		holder := startSession(t, budget)
		_, _ = io.WriteString(holder, command[:len(command)-1])
		if reply := sendCommand(startSession(t, budget), command); !strings.Contains(reply, "large commands") {
			t.Errorf("with the budget taken, the reply is %q", reply)
		}
		sendCommand(holder, command[len(command)-1:])
		// The holder releases its buffer after it has sent the reply.
		synctest.Wait()
		if reply := sendCommand(startSession(t, budget), command); !strings.Contains(reply, "DB index") {
			t.Errorf("with the holder idle, the reply is %q", reply)
		}
	})
}

func TestIncompleteCommandDoesNotHoldBackEarlierReplies(t *testing.T) {
	clusterRouter, budget := rpctest.StartCluster(t).NewRouter(t), semaphore.NewWeighted(largeBufferBudget)
	connection, serverEnd := net.Pipe()
	var session sync.WaitGroup
	session.Go(func() {
		serveConnection(&limitedConnection{Conn: serverEnd, ctx: t.Context(), budget: budget}, newTestBatch(clusterRouter, time.Minute), nil)
	})
	var input, expected strings.Builder
	for index, size := range []int{100, readBufferSize, 100, pipelineBufferSize, 1 << 20, 100, kv.MaxValueSize, 100} {
		key, value := fmt.Sprint(index), strings.Repeat(fmt.Sprint(index), size)
		input.WriteString(encodeCommand("SET", key, value) + encodeCommand("GET", key))
		fmt.Fprintf(&expected, "+OK\r\n$%d\r\n%s\r\n", size, value)
	}
	go func() { _, _ = io.WriteString(connection, input.String()+"*2\r\n$3\r\nGE") }()
	actual := make([]byte, expected.Len())
	if _, err := io.ReadFull(connection, actual); err != nil || string(actual) != expected.String() {
		t.Errorf("the replies differ from the values that were set; error: %v", err)
	}
	_ = connection.Close()
	if session.Wait(); !budget.TryAcquire(largeBufferBudget) {
		t.Error("the closed connection still has a part of the budget")
	}
}
