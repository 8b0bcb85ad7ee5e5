package resp

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/responsebudget"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

// startBlockedSession returns an unbuffered connection whose session is writing the reply to a PING.
func startBlockedSession(ctx context.Context, t *testing.T, backlogBudget *semaphore.Weighted) net.Conn {
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { _ = clientEnd.Close() })
	connection := &limitedConnection{Conn: serverEnd, ctx: ctx, shutdownTimeout: DefaultTimeout, backlogBudget: backlogBudget}
	go serveConnection(connection, newBatch(nil, responsebudget.New(sched.NewReal(), 0).OpenAccount(nil), DefaultTimeout), nil)
	_, err := io.WriteString(clientEnd, "PING\n")
	testcheck.RequireNoError(t, err)
	return clientEnd
}

func TestStopAnswersClientThatSendsBeforeItReads(t *testing.T) {
	for name, test := range map[string]struct {
		stopDelay  time.Duration
		budgetSize int64
	}{
		"before the backlog is read": {backlogDelay / 2, maxBacklogSize},
		"during a read":              {time.Second, maxBacklogSize},
		"without backlog budget":     {time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			connection := startBlockedSession(ctx, t, semaphore.NewWeighted(test.budgetSize))
			time.Sleep(test.stopDelay)
			stop()
			synctest.Wait()
			_, err := io.WriteString(connection, strings.Repeat("ECHO discarded\n", 20_000))
			if output, _ := io.ReadAll(connection); err != nil || string(output) != "+PONG\r\n" {
				t.Errorf("stop %s: the replies are %.40q, expected only +PONG; write error: %v", name, output, err)
			}
		})
	}
}

func TestBacklogResumesWhenItsBudgetIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := semaphore.NewWeighted(maxBacklogSize)
		testcheck.RequireNoError(t, budget.Acquire(t.Context(), maxBacklogSize))
		time.AfterFunc(4*time.Second, func() { budget.Release(maxBacklogSize) })
		connection := startBlockedSession(t.Context(), t, budget)
		_, err := io.WriteString(connection, "ECHO a\nQUIT\n")
		if output, _ := io.ReadAll(connection); err != nil || string(output) != "+PONG\r\n$1\r\na\r\n+OK\r\n" {
			t.Errorf("the replies are %q, expected three; write error: %v", output, err)
		}
		if !budget.TryAcquire(maxBacklogSize) {
			t.Error("the closed connection still has a part of the budget")
		}
	})
}
