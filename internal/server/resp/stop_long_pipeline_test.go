package resp

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	stopWriteDuration = 50 * time.Millisecond
	okReply           = "+OK"
	stoppingReply     = "-UNAVAILABLE the node is stopping"
)

// runClientAtStop stops the node at its first write, and returns the number of executed writes. Each takes stopWriteDuration.
func runClientAtStop(t *testing.T, runClient func(net.Conn)) (executedCount int) {
	return runWrappedClientAtStop(t, func(_ *testing.T, clientEnd, serverEnd net.Conn) (net.Conn, net.Conn) { return clientEnd, serverEnd }, runClient)
}

func runWrappedClientAtStop(t *testing.T, wrapEnds func(t *testing.T, clientEnd, serverEnd net.Conn) (net.Conn, net.Conn), runClient func(net.Conn)) (executedCount int) {
	runWithFakeClock(t, func(t *testing.T, cluster *kvtest.Cluster, clusterRouter *router.Router) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var writeCount atomic.Int64
		cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
			stop()
			writeCount.Add(1)
			time.AfterFunc(stopWriteDuration, func() { call.Complete(kv.Response{}) })
		})
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		clientEnd, serverEnd = wrapEnds(t, clientEnd, serverEnd)
		startTime := time.Now()
		go serveConnection(newTestConnection(ctx, serverEnd, DefaultTimeout), newTestBatch(clusterRouter, DefaultTimeout), nil)
		if runClient(clientEnd); time.Since(startTime) > StopTimeout {
			t.Errorf("the stop took %s, expected at most %s", time.Since(startTime), StopTimeout)
		}
		executedCount = int(writeCount.Load())
	})
	return executedCount
}

func readReplies(connection net.Conn) (replies []string) {
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		replies = append(replies, lines.Text())
	}
	return replies
}

// runPipelineAtStop sends parts with a pause after each but the last, and only then reads, as libraries do.
func runPipelineAtStop(t *testing.T, pause time.Duration, parts ...string) (replies []string, executedCount int) {
	executedCount = runClientAtStop(t, func(connection net.Conn) {
		// This stands for the receive buffer of the client's socket.
		received := make(chan []string)
		go func() { received <- readReplies(connection) }()
		for index, part := range parts {
			if index > 0 {
				time.Sleep(pause)
			}
			_, _ = io.WriteString(connection, part)
		}
		replies = <-received
	})
	return replies, executedCount
}

func TestStopExecutesALongOrPausedPipeline(t *testing.T) {
	const write = "SET a 1\n"
	for name, test := range map[string]struct {
		pause time.Duration
		parts []string
	}{
		"14 s of writes":         {0, []string{strings.Repeat(write, 280)}},
		"sent for 10 s":          {time.Second / 2, slices.Repeat([]string{write + write}, 20)},
		"pause between commands": {1400 * time.Millisecond, []string{write + write, write, write}},
		"pause within a command": {10 * time.Second, []string{write + "SET a", " 1\n" + write}},
	} {
		expectedCount := strings.Count(strings.Join(test.parts, ""), write)
		replies, executedCount := runPipelineAtStop(t, test.pause, test.parts...)
		if executedCount != expectedCount || !slices.Equal(replies, slices.Repeat([]string{okReply}, expectedCount)) {
			t.Errorf("%s: %d writes were executed, with %d replies %q; expected %d", name, executedCount, len(replies), slices.Compact(replies), expectedCount)
		}
	}
}

func TestStopRefusesTheCommandsOfAPipelineThatOutlastsItsGrace(t *testing.T) {
	for name, test := range map[string]struct {
		pause time.Duration
		parts []string
	}{
		"one key":         {0, []string{strings.Repeat("SET a 1\n", 3*maxBatchLength)}},
		"range deletions": {0, []string{strings.Repeat("DELPREFIX a\n", 1000)}},
		"slow link":       {100 * time.Millisecond, slices.Concat([]string{"SET a 1\nSET a"}, slices.Repeat([]string{" 1\nSET a"}, 250), []string{" 1\n"})},
	} {
		commandCount := strings.Count(strings.Join(test.parts, ""), "\n")
		replies, executedCount := runPipelineAtStop(t, test.pause, test.parts...)
		expected := slices.Concat(slices.Repeat([]string{okReply}, executedCount), slices.Repeat([]string{stoppingReply}, commandCount-executedCount))
		if !slices.Equal(replies, expected) || executedCount == commandCount {
			t.Errorf("%s: %d of %d writes were executed, with %d replies %q", name, executedCount, commandCount, len(replies), slices.Compact(replies))
		}
	}
}

// Such a client handles each reply by itself, so it resends only the commands that had no effect.
func TestStopGivesAStreamingClientNoError(t *testing.T) {
	for _, test := range []struct{ maxPendingCount, burstLength int }{{5, 1}, {1 << 20, 1}, {1 << 20, 2 * maxBatchLength}} {
		var replies []string
		executedCount := runClientAtStop(t, func(connection net.Conn) {
			pending := make(chan struct{}, test.maxPendingCount)
			var sender sync.WaitGroup
			defer sender.Wait()
			sender.Go(func() {
				for index, err := 0, error(nil); err == nil; index++ {
					for range test.burstLength {
						pending <- struct{}{}
					}
					_, err = io.WriteString(connection, repeatCommands(fmt.Sprint("SET k", index, "-%d 1\n"), test.burstLength))
					time.Sleep(stopWriteDuration*3/2 + time.Duration(test.burstLength)*100*time.Microsecond)
				}
			})
			for lines := bufio.NewScanner(connection); lines.Scan(); <-pending {
				replies = append(replies, lines.Text())
			}
			for len(pending) > 0 {
				<-pending
			}
		})
		if !slices.Equal(replies, slices.Repeat([]string{okReply}, executedCount)) {
			t.Errorf("%+v: %d writes were executed, with %d replies %q", test, executedCount, len(replies), slices.Compact(replies))
		}
	}
}
