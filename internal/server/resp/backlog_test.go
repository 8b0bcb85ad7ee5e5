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

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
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
	const echoCount = 20_000
	allReplies := strings.Repeat("$2\r\nxx\r\n", echoCount)
	for name, test := range map[string]struct {
		stopDelay       time.Duration
		budgetSize      int64
		expectedReplies string
	}{
		"before the backlog is read": {backlogDelay / 2, maxBacklogSize, allReplies},
		"during a read":              {time.Second, maxBacklogSize, allReplies},
		"without backlog budget":     {time.Second, 0, "-ERR " + string(errBacklogFull) + "\r\n"},
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			connection := startBlockedSession(ctx, t, semaphore.NewWeighted(test.budgetSize))
			time.Sleep(test.stopDelay)
			stop()
			synctest.Wait()
			_, err := io.WriteString(connection, strings.Repeat("ECHO xx\n", echoCount))
			expected := "+PONG\r\n" + test.expectedReplies
			if output, _ := io.ReadAll(connection); err != nil || string(output) != expected {
				t.Errorf("stop %s: the replies are %d bytes, %.40q, expected %d; write error: %v", name, len(output), output, len(expected), err)
			}
		})
	}
}

func TestBacklogResumesWhenItsBudgetIsReleased(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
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

func TestPipelineAboveBacklogBudgetIsRefusedAfterItsReplies(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const budgetSize = 4 * backlogChunkSize
		budget, startTime := semaphore.NewWeighted(budgetSize), time.Now()
		connection := startBlockedSession(t.Context(), t, budget)
		_, err := io.WriteString(connection, strings.Repeat("ECHO refused\n", 100_000))
		if elapsed := time.Since(startTime); err != nil || elapsed > backlogTimeout+time.Second || !budget.TryAcquire(budgetSize) {
			t.Errorf("sending took %s, expected %s and then a free budget; error: %v", elapsed, backlogTimeout, err)
		}
		if output, _ := io.ReadAll(connection); string(output) != "+PONG\r\n-ERR "+string(errBacklogFull)+"\r\n" {
			t.Errorf("the replies are %.200q, expected +PONG and errBacklogFull", output)
		}
	})
}

func TestClientWithoutFurtherInputIsNotRefusedForAFullBacklogBudget(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		connection := startBlockedSession(t.Context(), t, semaphore.NewWeighted(0))
		time.Sleep(3*backlogTimeout + time.Second)
		go func() { _, _ = io.WriteString(connection, "QUIT\n") }()
		if output, _ := io.ReadAll(connection); string(output) != "+PONG\r\n+OK\r\n" {
			t.Errorf("the replies are %q, expected +PONG and +OK", output)
		}
	})
}

func TestPipelineAboveBudgetDoesNotStall(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	// The pipeline of 128 MiB exceeds the budget of 8 MiB and all socket buffers.
	const commandCount, argumentSize = 2048, 64 << 10
	connection, argument := startLimitedServer(t, rpctest.StartCluster(t))(), strings.Repeat("x", argumentSize)
	defer connection.Close()
	command := encodeCommand("ECHO", argument)
	for range commandCount {
		_, err := io.WriteString(connection, command)
		testcheck.RequireNoError(t, err)
	}
	output, err := io.ReadAll(connection)
	testcheck.RequireNoError(t, err)
	if rest := strings.ReplaceAll(string(output), "$65536\r\n"+argument+"\r\n", ""); len(output) < argumentSize || rest != "-ERR "+string(errBacklogFull)+"\r\n" {
		t.Errorf("the %d bytes of replies end in %.200q, expected errBacklogFull", len(output), rest)
	}
}

func TestStopKeepsTheOrderOfProbedInputAndBacklog(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		budget := semaphore.NewWeighted(maxBacklogSize)
		connection := startBlockedSession(ctx, t, budget)
		synctest.Wait()
		stop()
		_, err := io.ReadFull(connection, make([]byte, len("+PONG\r\n")))
		testcheck.RequireNoError(t, err)
		// The session reads the first input, detectPipelineEnd the second, and fillBacklog the third.
		for _, input := range []string{"ECHO a\n", "ECHO b\n", "ECHO c\n"} {
			synctest.Wait()
			_, err = io.WriteString(connection, input)
			testcheck.RequireNoError(t, err)
		}
		const expected = "$1\r\na\r\n$1\r\nb\r\n$1\r\nc\r\n"
		if output, _ := io.ReadAll(connection); string(output) != expected {
			t.Errorf("the replies are %q, expected %q", output, expected)
		}
		if !budget.TryAcquire(maxBacklogSize) {
			t.Error("the closed connection still has a part of the budget")
		}
	})
}
