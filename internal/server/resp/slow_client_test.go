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
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// slowReader takes one second for each bytesPerSecond bytes, until ctx ends.
type slowReader struct {
	ctx            context.Context //nolint:containedctx // Read has no parameter for it.
	source         io.Reader
	bytesPerSecond int
}

func (r slowReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.ctx.Err() == nil {
		time.Sleep(time.Duration(count) * time.Second / time.Duration(r.bytesPerSecond))
	}
	return count, err
}

// sendToNewSession sends input and QUIT to a new session, and returns the client's end of its connection.
func sendToNewSession(ctx context.Context, commands *batch, input string) net.Conn {
	clientEnd, serverEnd := net.Pipe()
	go serveConnection(newTestConnection(ctx, serverEnd, DefaultTimeout), commands, nil)
	go func() { _, _ = io.WriteString(clientEnd, input+"QUIT\n") }()
	return clientEnd
}

// largeReadKeyCount keys exceed every pool of the smallest memory limit.
const largeReadKeyCount = 13_000

// resumptionFault starts after the first second. For duration, reads of the key "slow12999" get failure.
type resumptionFault struct {
	failure  kv.Status
	duration time.Duration
	// With isStop, the slow clients' node stops after 3 s, and they need 26 s for their replies.
	isStop bool
}

// runSlowMultiGets has three clients read large MGETs slowly while a fourth runs one, and returns the replies of all.
// Each value is its key with padding.
func runSlowMultiGets(t *testing.T, fault resumptionFault) (slowReplies []string, promptReply string) {
	runWithFakeClock(t, func(t *testing.T, cluster *kvtest.Cluster, clusterRouter *router.Router) {
		startTime := time.Now()
		cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
			if faultAge := time.Since(startTime) - time.Second; string(call.Key) == "slow12999" && faultAge > 0 && faultAge < fault.duration {
				call.Complete(kv.Response{Status: fault.failure})
			} else {
				call.Complete(kv.Response{Value: fmt.Appendf(nil, "%500s", call.Key)})
			}
		})
		serverContext, stop := context.WithCancel(t.Context())
		defer stop()
		bytesPerSecond := 100_000
		if fault.isStop {
			bytesPerSecond = len(encodeMultiGetReply("slow")) / 26
			time.AfterFunc(3*time.Second, stop)
		}
		startRead := func(prefix string) net.Conn {
			return sendToNewSession(serverContext, newTestBatch(clusterRouter, DefaultTimeout), encodeCommand(append([]string{"MGET"}, listKeys(prefix, largeReadKeyCount)...)...))
		}
		ctx, stopWaiting := context.WithCancel(t.Context())
		defer stopWaiting()
		var clients sync.WaitGroup
		slowReplies = make([]string, 3)
		for index := range slowReplies {
			clients.Go(func() {
				connection := startRead("slow")
				defer connection.Close()
				output, _ := io.ReadAll(bufio.NewReader(slowReader{ctx, connection, bytesPerSecond}))
				slowReplies[index] = string(output)
			})
		}
		time.Sleep(2 * time.Second)
		connection := startRead("prompt")
		defer connection.Close()
		output, _ := io.ReadAll(connection)
		promptReply = string(output)
		if !fault.isStop {
			stopWaiting()
		}
		clients.Wait()
	})
	return slowReplies, promptReply
}

func encodeMultiGetReply(prefix string) string {
	var reply strings.Builder
	fmt.Fprintf(&reply, "*%d\r\n", largeReadKeyCount)
	for _, key := range listKeys(prefix, largeReadKeyCount) {
		fmt.Fprintf(&reply, "$500\r\n%500s\r\n", key)
	}
	return reply.String() + "+OK\r\n"
}

func TestSlowClientsDoNotKeepLargeBatchesQueued(t *testing.T) {
	slowReplies, promptReply := runSlowMultiGets(t, resumptionFault{})
	if promptReply != encodeMultiGetReply("prompt") {
		t.Errorf("the prompt client got %d bytes, %.80q", len(promptReply), promptReply)
	}
	for index, reply := range slowReplies {
		if reply != encodeMultiGetReply("slow") {
			t.Errorf("slow client %d got %d bytes, %.80q", index, len(reply), reply)
		}
	}
}

func TestFailureInAResumedReplyEndsTheConnection(t *testing.T) {
	slowReplies, _ := runSlowMultiGets(t, resumptionFault{failure: kv.StatusFailed, duration: time.Hour})
	expected, truncatedCount := encodeMultiGetReply("slow"), 0
	for index, reply := range slowReplies {
		if !strings.HasPrefix(expected, reply) {
			t.Errorf("the replies of slow client %d end in %q, expected a prefix of its values", index, reply[max(len(reply)-80, 0):])
		} else if reply != expected {
			truncatedCount++
		}
	}
	if truncatedCount == 0 {
		t.Error("no reply was resumed after the failure began")
	}
}

func isResumedReplyCut(t *testing.T, fault resumptionFault) bool {
	slowReplies, _ := runSlowMultiGets(t, fault)
	expected := encodeMultiGetReply("slow")
	return slices.ContainsFunc(slowReplies, func(reply string) bool { return reply != expected })
}

func TestResumedReplyOutlastsAnOutageOrAStop(t *testing.T) {
	for _, fault := range []resumptionFault{{failure: kv.StatusRetry, duration: 25 * time.Second}, {isStop: true}} {
		if isResumedReplyCut(t, fault) {
			t.Errorf("%+v: a client did not get all values and the next reply", fault)
		}
	}
}

func TestSlowReadersDoNotShortenMixedPipelines(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, cluster *kvtest.Cluster, clusterRouter *router.Router) {
		// The slow clients are twice as many as fill the budget. Parts of 32 writes would take 125 rounds.
		const writeCount, slowClientCount, maxRoundCount = 4000, 10, 16
		cluster.SetInterceptor(answerByPrefix)
		budget := newWriteBudget(16 << 20)
		startPipeline := func(input string) net.Conn {
			commands := newTestBatch(clusterRouter, DefaultTimeout)
			commands.writes.budget = budget
			return sendToNewSession(t.Context(), commands, input)
		}
		var clients sync.WaitGroup
		defer clients.Wait()
		for range slowClientCount {
			connection := startPipeline(strings.Repeat("GET large\n"+repeatCommands("SET s%d 1\n", 100), writeCount/100))
			defer connection.Close()
			clients.Go(func() { _, _ = io.ReadAll(slowReader{t.Context(), connection, 100_000}) })
		}
		time.Sleep(5 * time.Second)
		startTime, connection := time.Now(), startPipeline(repeatCommands("SET p%d 1 NX\n", writeCount))
		defer connection.Close()
		output, _ := io.ReadAll(io.LimitReader(connection, writeCount*int64(len("+OK\r\n"))))
		if okCount, elapsed := strings.Count(string(output), "+OK"), time.Since(startTime); okCount != writeCount || elapsed > maxRoundCount*maxRoundDuration {
			t.Errorf("%d writes succeeded in %s, expected %d in %s", okCount, elapsed, writeCount, maxRoundCount*maxRoundDuration)
		}
	})
}
