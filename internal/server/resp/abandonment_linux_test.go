package resp

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

const clientTimeout = 2 * minClientTimeout

// startOutage refuses all writes until the result is called.
func startOutage(cluster *rpctest.Cluster) (endOutage func()) {
	var hasEnded atomic.Bool
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind.IsWrite() && !hasEnded.Load() {
			call.Complete(kv.Response{Status: kv.StatusRetry})
		} else {
			call.Complete(serve())
		}
	})
	return func() { hasEnded.Store(true) }
}

// The client closes only its output, which looks the same to the node, so that the test can read the outcome.
func TestWriteEndsWhenItsClientTimesOut(t *testing.T) {
	for _, command := range []string{"SET a old\n", "DELPREFIX a\n"} {
		cluster := rpctest.StartCluster(t)
		endOutage := startOutage(cluster)
		connection := connectToServer(t.Context(), t, cluster, time.Minute)
		_, err := io.WriteString(connection, command)
		time.Sleep(clientTimeout)
		testcheck.RequireNoError(t, err, connection.(*net.TCPConn).CloseWrite())
		defer time.AfterFunc(10*time.Second, endOutage).Stop()
		if reply, _ := io.ReadAll(connection); len(reply) == 0 || reply[0] != '-' {
			t.Errorf("%q has the reply %q, expected an error", command, reply)
		}
	}
}

func TestWriteIsRetriedIfInputEndsWithIt(t *testing.T) {
	cluster := rpctest.StartCluster(t)
	time.AfterFunc(clientTimeout, startOutage(cluster))
	connection := connectToServer(t.Context(), t, cluster, time.Minute)
	_, err := io.WriteString(connection, "SET a 1\n")
	testcheck.RequireNoError(t, err, connection.(*net.TCPConn).CloseWrite())
	if reply, _ := io.ReadAll(connection); string(reply) != "+OK\r\n" {
		t.Errorf("the reply is %q, expected OK", reply)
	}
}

// A paused node reads the command only after its client has closed. With TLS, the closure is preceded by an alert.
func TestTimeoutIsDetectedBeforeInputIsRead(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, isTLS := range []bool{false, true} {
		listener := rpctest.Listen(t)
		client, dialErr := net.Dial("tcp", listener.Addr().String())
		accepted, acceptErr := listener.Accept()
		testcheck.RequireNoError(t, dialErr, acceptErr)
		defer accepted.Close()
		_, err := io.WriteString(client, "SET a old\n")
		if time.Sleep(clientTimeout); isTLS {
			accepted = tls.Server(accepted, nil)
			_, _ = io.WriteString(client, "alert")
		}
		if (&abandonmentMonitor{connection: accepted}).hasClientTimedOut(clientTimeout) {
			t.Errorf("an open connection has timed out with isTLS %t", isTLS)
		}
		testcheck.RequireNoError(t, err, client.Close())
		if time.Sleep(clientTimeout); !(&abandonmentMonitor{connection: accepted}).hasClientTimedOut(0) {
			t.Errorf("a closed connection has not timed out with isTLS %t", isTLS)
		}
	}
}

func TestLongReadEndsWhenItsClientTimesOut(t *testing.T) {
	const keyCount, bucketInterval = 500, 20 * time.Millisecond
	cluster := rpctest.StartCluster(t)
	var requestCount atomic.Int64
	startTime := time.Now()
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.AvoidsBucket {
			call.Complete(kv.NeedsBucketResponse)
			return
		}
		response := serve()
		time.AfterFunc(time.Until(startTime.Add(time.Duration(requestCount.Add(1))*bucketInterval)), func() { call.Complete(response) })
	})
	connection := connectToServer(t.Context(), t, cluster, 2*clientTimeout)
	arguments := []string{"MGET"}
	for index := range keyCount {
		arguments = append(arguments, strconv.Itoa(index))
	}
	_, err := io.WriteString(connection, encodeCommand(arguments...))
	time.Sleep(clientTimeout)
	testcheck.RequireNoError(t, err, connection.(*net.TCPConn).CloseWrite())
	if reply, _ := io.ReadAll(connection); !strings.HasPrefix(string(reply), "-UNAVAILABLE") {
		t.Errorf("the reply is %.40q, expected UNAVAILABLE", reply)
	}
}

func openSocketPair(t *testing.T) (client *net.TCPConn, accepted net.Conn) {
	listener := rpctest.Listen(t)
	dialed, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	testcheck.RequireNoError(t, dialErr, acceptErr)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed.(*net.TCPConn), accepted
}

// The client's last input, a command or a TLS alert, arrives just before its closure and the node's first read.
func TestTimeoutDuringPauseIsDetectedDespiteLaterInput(t *testing.T) {
	for _, isTLS := range []bool{false, true} {
		client, accepted := openSocketPair(t)
		monitor := abandonmentMonitor{connection: accepted, pauses: new(pauseMonitor)}
		if isTLS {
			monitor.connection = tls.Server(accepted, nil)
		}
		monitor.pauses.state.Store(&pauseState{checkedAt: time.Now()})
		_, firstErr := io.WriteString(client, "SET a old\n")
		time.Sleep(clientTimeout)
		_, lastErr := io.WriteString(client, "SET b 1\n")
		closeErr := client.Close()
		_, readErr := io.ReadAll(accepted)
		testcheck.RequireNoError(t, firstErr, lastErr, closeErr, readErr)
		if monitor.recordRead(time.Now(), 0); monitor.checkRequest(&kv.Request{Kind: kv.KindPut}) == nil {
			t.Errorf("the write may start with isTLS %t", isTLS)
		}
	}
}

func TestResetEndsOnlyWritesThatHaveWaited(t *testing.T) {
	client, accepted := openSocketPair(t)
	startTime := time.Now()
	_, err := io.WriteString(client, "SET a 1\n")
	testcheck.RequireNoError(t, err, client.SetLinger(0), client.Close())
	if _, err = io.ReadAll(accepted); err == nil {
		t.Fatal("the connection was not reset")
	}
	if (&abandonmentMonitor{connection: accepted}).hasClientTimedOut(0) && time.Since(startTime) < minClientTimeout/2 {
		t.Error("a reset ends a write that has just arrived")
	}
	// The session was busy since its previous read, so the input may be that old.
	monitor := abandonmentMonitor{connection: accepted, readAt: time.Now().Add(-clientTimeout)}
	if monitor.recordRead(time.Now().Add(time.Hour), 0); monitor.checkRequest(&kv.Request{Kind: kv.KindPut}) == nil {
		t.Error("a reset does not end a write that has waited")
	}
}

func TestAcknowledgementAfterEndOfInputIsNoTimeout(t *testing.T) {
	client, accepted := openSocketPair(t)
	monitor := abandonmentMonitor{connection: accepted}
	// The answer to a keepalive probe stands for the window update of a slow reader.
	testcheck.RequireNoError(t, client.CloseWrite(), accepted.(*net.TCPConn).SetKeepAlivePeriod(time.Second))
	_, err := io.ReadAll(accepted)
	testcheck.RequireNoError(t, err)
	hasTimedOut := monitor.hasClientTimedOut(0)
	if time.Sleep(2 * time.Second); hasTimedOut || monitor.hasClientTimedOut(clientTimeout) {
		t.Error("a client that closed its output at once has timed out")
	}
}

func TestKnownIssueLateHalfCloseCountsAsTimeout(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "the writes of a client that still reads are refused", func(isHalfClosed bool) bool {
		client, accepted := openSocketPair(t)
		_, err := io.WriteString(client, "SET a 1\n")
		testcheck.RequireNoError(t, err)
		if time.Sleep(clientTimeout); isHalfClosed {
			testcheck.RequireNoError(t, client.CloseWrite())
			_, err = io.ReadAll(accepted)
			testcheck.RequireNoError(t, err)
		}
		return (&abandonmentMonitor{connection: accepted}).hasClientTimedOut(clientTimeout)
	})
}

func TestClosureBehindUnsentInputEndsRetries(t *testing.T) {
	cluster := rpctest.StartCluster(t)
	endOutage := startOutage(cluster)
	defer time.AfterFunc(20*time.Second, endOutage).Stop()
	connection := connectToServer(t.Context(), t, cluster, time.Minute)
	// The input exceeds the buffers of both sockets.
	_, err := io.WriteString(connection, "SET a old\n"+strings.Repeat(encodeCommand("SET", "filler", strings.Repeat("v", 100_000)), 300))
	time.Sleep(clientTimeout)
	testcheck.RequireNoError(t, err, connection.(*net.TCPConn).CloseWrite())
	if reply, _ := io.ReadAll(connection); len(reply) == 0 || reply[0] != '-' {
		t.Errorf("the replies begin with %.20q, expected an error", reply)
	}
}

func TestReadThatArrivesLateInATimeoutGetsItsOwn(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	const timeout = 6 * time.Second
	cluster := rpctest.StartCluster(t)
	var hasOutageEnded atomic.Bool
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind == kv.KindGet && call.RangeID != 0 && !hasOutageEnded.Load() {
			call.Complete(kv.Response{Status: kv.StatusRetry})
		} else {
			call.Complete(serve())
		}
	})
	connection := connectToServer(t.Context(), t, cluster, timeout)
	_, firstErr := io.WriteString(connection, encodeCommand(append([]string{"EXISTS"}, listKeys("a", 10)...)...))
	time.Sleep(timeout * 3 / 4)
	_, secondErr := io.WriteString(connection, "EXISTS b\n")
	replies := bufio.NewReader(connection)
	_, readErr := replies.ReadString('\n')
	testcheck.RequireNoError(t, firstErr, secondErr, readErr)
	time.AfterFunc(timeout/20, func() { hasOutageEnded.Store(true) })
	if reply, err := replies.ReadString('\n'); reply != ":0\r\n" {
		t.Errorf("the second reply is %q with the error %v, expected :0", reply, err)
	}
}
