package resp

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func newTestConnection(ctx context.Context, accepted net.Conn, timeout time.Duration) *limitedConnection {
	return &limitedConnection{
		Conn: accepted, ctx: ctx, shutdownTimeout: timeout, budget: semaphore.NewWeighted(largeBufferBudget),
		overdraft: semaphore.NewWeighted(1), backlogBudget: semaphore.NewWeighted(maxBacklogSize),
	}
}

// serveAfterPause serves accepted as a node that has been paused since pausedAt. The result is closed when the session has ended.
func serveAfterPause(t *testing.T, cluster *rpctest.Cluster, accepted net.Conn, pausedAt time.Time) <-chan struct{} {
	connection, commands := newTestConnection(t.Context(), accepted, time.Minute), newTestBatch(cluster.NewRouter(t), time.Minute)
	state := pauseState{checkedAt: pausedAt}.advanceTo(time.Now())
	// A check in the future excludes further pauses.
	state.checkedAt, connection.abandonment.pauses = time.Now().Add(time.Hour), new(pauseMonitor)
	connection.abandonment.pauses.state.Store(&state)
	isServed := make(chan struct{})
	go func() {
		defer close(isServed)
		serveConnection(connection, commands, nil)
	}()
	return isServed
}

func encodeWrites(writeCount, valueSize int) string {
	var input strings.Builder
	for index := range writeCount {
		input.WriteString(encodeCommand("SET", fmt.Sprint("k", index), strings.Repeat("v", valueSize)))
	}
	return input.String()
}

func TestTimeoutBehindUnsentInputStartsNoWrite(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, input := range map[string]string{
		"small values":   encodeWrites(1000, 100),
		"large values":   encodeWrites(1, 1<<20),
		"range deletion": "DELPREFIX k\n" + encodeWrites(1000, 100),
		"after a read":   "PING\nGET k\n" + encodeWrites(1000, 100),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, pausedAt := rpctest.StartCluster(t), time.Now()
			client, accepted := openSocketPair(t)
			for err := client.SetWriteDeadline(time.Now().Add(clientTimeout)); err == nil; {
				_, err = io.WriteString(client, input)
			}
			testcheck.RequireNoError(t, client.Close())
			if <-serveAfterPause(t, cluster, accepted, pausedAt); cluster.GetWriteCount() != 0 {
				t.Errorf("%d writes were executed after their client had timed out", cluster.GetWriteCount())
			}
		})
	}
}

func TestPauseRefusesAtMostOnePartOfAWaitingClient(t *testing.T) {
	for writeCount, maxRefusedCount := range map[int]int{10: 0, 3 * maxBatchLength: maxBatchLength} {
		cluster := rpctest.StartCluster(t)
		client, accepted := openSocketPair(t)
		input := encodeWrites(writeCount, 100)
		go func() { _, _ = io.WriteString(client, input) }()
		pausedAt := time.Now()
		time.Sleep(clientTimeout)
		isServed, okCount := serveAfterPause(t, cluster, accepted, pausedAt), 0
		for index, replies := 0, bufio.NewReader(client); index < writeCount; index++ {
			if reply, err := replies.ReadString('\n'); reply == "+OK\r\n" {
				okCount++
			} else if index >= maxRefusedCount || !strings.HasPrefix(reply, "-UNAVAILABLE ") {
				t.Fatalf("write %d of %d has the reply %q and the error %v", index, writeCount, reply, err)
			}
		}
		testcheck.RequireNoError(t, client.Close())
		if <-isServed; cluster.GetWriteCount() != okCount {
			t.Errorf("%d writes were executed and %d confirmed", cluster.GetWriteCount(), okCount)
		}
	}
}

func TestInputAfterAPauseIsNotRefused(t *testing.T) {
	now := time.Now()
	state := pauseState{checkedAt: now.Add(-time.Hour)}.advanceTo(now.Add(-time.Minute))
	state.checkedAt = now.Add(time.Hour)
	for name, startTime := range map[string]time.Time{"new connection": now, "idle connection": now.Add(-2 * time.Hour)} {
		_, accepted := openSocketPair(t)
		monitor := abandonmentMonitor{connection: accepted, pauses: new(pauseMonitor), establishedAt: startTime}
		monitor.pauses.state.Store(&state)
		if monitor.recordRead(startTime, pipelineBufferSize); !monitor.getUnconfirmedPause().IsZero() {
			t.Errorf("%s: writes are refused a minute after the pause", name)
		}
	}
}
