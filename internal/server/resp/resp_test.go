package resp

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

type noLimiter struct{}

func (noLimiter) setReadTimeout(time.Duration)   {}
func (noLimiter) tryReservePipelineBuffer() bool { return true }
func (noLimiter) releasePipelineBuffer()         {}
func (noLimiter) tryReserveBuffer(int) bool      { return true }
func (noLimiter) reserveBuffer(int) error        { return nil }

func newTestBatch(clusterRouter *router.Router, timeout time.Duration) *batch {
	return newBatch(clusterRouter, clusterRouter.GetForwardingBudget().OpenAccount(func() {}), timeout)
}

// runSession returns the replies to input, with a space for each line end.
func runSession(clusterRouter *router.Router, input io.Reader, timeout time.Duration) string {
	var output bytes.Buffer
	newSession(struct {
		io.Reader
		io.Writer
	}{input, &output}, noLimiter{}, newTestBatch(clusterRouter, timeout)).serveCommands()
	return strings.TrimSuffix(strings.ReplaceAll(output.String(), "\r\n", " "), " ")
}

func encodeCommand(arguments ...string) string {
	command := fmt.Sprintf("*%d\r\n", len(arguments))
	for _, argument := range arguments {
		command += fmt.Sprintf("$%d\r\n%s\r\n", len(argument), argument)
	}
	return command
}

// scripts maps inline commands, separated by semicolons, to a pattern of their replies.
var scripts = map[string]string{
	"GET a;SET a 1;get a;STRLEN a;DEL a a z;GET a":                                     `\$-1 \+OK \$1 1 :1 :1 \$-1`,
	"SET a 1 XX;SET a 1 nx;SET a 2 NX;SET a 3 XX;SETNX a 4;GET a":                      `\$-1 \+OK \$-1 \+OK :0 \$1 3`,
	"SET a 1;SET a 2 IFEQ 0;SET a 3 IFEQ 1 KEEPTTL;GET a":                              `\+OK \$-1 \+OK \$1 3`,
	`SET a "";SET z 2;MGET a i z;EXISTS a a i z;UNLINK a z`:                            `\+OK \+OK \*3 \$0  \$-1 \$1 2 :3 :2`,
	"SET a 1 EX 5;SET a 1 GET;SET a 1 NX XX;SET a 1 IFEQ;MSETNX a 1;SETEX a 5 1;GET a": `(-ERR [^-]+ ){6}\$-1`,
	`SET a 1;DEL a "";GET;GET a b;NOPE;GET a`:                                          `\+OK -ERR key has 0 bytes[^-]+(-ERR wrong number[^-]+){2}-ERR unknown command "NOPE" \$1 1`,
	"MULTI;SET a 1;EXEC;GET a;MULTI;SET a 1;DISCARD;GET a":                             `\+OK -ERR [^-]+ -EXECABORT [^-]+ \$-1 \+OK -ERR [^-]+ \+OK \$-1`,
	"PING;;PING x;ECHO y;SELECT 0;SELECT 1;QUIT;PING":                                  `\+PONG \$1 x \$1 y \+OK -ERR [^-]+ \+OK`,
	"GET a;HELLO 3 AUTH default x SETNAME n;GET a;CLIENT GETNAME;HELLO 2;GET a":        `\$-1 %6 .*proto :3 .* _ \$1 n \*12 .*proto :2 .* \$-1`,
	"HELLO 4;HELLO 3 AUTH alice x;AUTH x;AUTH alice x;AUTH default x;GET a":            `(-ERR [^-]+ ){4}\+OK \$-1`,
	"CLIENT SETINFO LIB-NAME x;CONFIG GET sav*;CONFIG SET save 1;COMMAND;INFO server":  `\+OK \*2 \$4 save \$0  -ERR [^-]+ \*0 \$\d+ .*loading:0.*`,
	"SET a 1;DELIFEQ a 2;DELEX a IFEQ 2;DELEX a ifeq 1;SET a 1;DELEX a IFNE 2;DELEX a": `\+OK :0 :0 :1 \+OK -ERR [^-]+ :1`,
	"SET a 1;SET j 1;SET z 1;DELRANGE a z;SET j 2;MGET a j z;DELPREFIX j;GET j":        `(\+OK ){5}\*3 \$-1 \$1 2 \$1 1 \+OK \$-1`,
	`SET a 1;DELRANGE z a;DELRANGE a "";DELPREFIX "";GET a`:                            `\+OK (-ERR [^-]+ ){3}\$1 1`,
	"POST / HTTP/1.1;SET a 1":                                                          `-ERR unknown command "POST"`,
	"PING;*1;$-2;PING":                                                                 `\+PONG -ERR protocol error: invalid bulk length`,
	"*1;$9223372036854775807;PING":                                                     `-ERR protocol error: invalid bulk length`,
	`ECHO "a\tb\\x";ECHO a\x;SET a "\x41";GET a`:                                       `\$5 a\tb\\x \$3 a\\x -ERR protocol error: [^-]+escape[^-]+`,
	`SET a 'C:\new';GET a`:                                                             `-ERR protocol error: [^-]+escape[^-]+`,
	"*x;PING":                                                                          `-ERR Protocol error: invalid multibulk length`,
}

func encodeScript(script string) string { return strings.ReplaceAll(script, ";", "\r\n") + "\r\n" }

func TestScriptsGiveTheSameRepliesPipelinedAndByteByByte(t *testing.T) {
	for script, pattern := range scripts {
		for _, input := range []io.Reader{strings.NewReader(encodeScript(script)), iotest.OneByteReader(strings.NewReader(encodeScript(script)))} {
			if actual := runSession(rpctest.StartCluster(t).NewRouter(t), input, time.Minute); !regexp.MustCompile("^" + pattern + "$").MatchString(actual) {
				t.Errorf("%s\nreplied  %s\nexpected %s", script, actual, pattern)
			}
		}
	}
}

func TestSizeLimits(t *testing.T) {
	clusterRouter := rpctest.StartCluster(t).NewRouter(t)
	value := strings.Repeat("v", kv.MaxValueSize)
	largeMGet := encodeCommand(append([]string{"MGET"}, strings.Split(strings.Repeat("a", 2*maxReplySize/kv.MaxValueSize), "")...)...)
	for _, test := range []struct{ input, expected string }{
		{encodeCommand("SET", "a", value) + encodeCommand("GET", "a"), fmt.Sprintf("+OK $%d %s", len(value), value)},
		{encodeCommand("SET", "a", value+"v") + "PING\n", "-ERR value has 4194305 bytes, expected at most 4194304 +PONG"},
		{largeMGet + "PING\n", "-ERR the replies have more than 134217728 bytes +PONG"},
		{"*1\r\n$999999999\r\n" + strings.Repeat(value, 5), "-ERR protocol error: command has more than 16777216 bytes"},
		{value + "\n", "-ERR protocol error: inline command has more than 16384 bytes"},
	} {
		if actual := runSession(clusterRouter, strings.NewReader(test.input), time.Minute); actual != test.expected {
			t.Errorf("replied %.100s, expected %.100s", actual, test.expected)
		}
	}
}

func TestErrorCodeTellsWhetherAWriteHadEffect(t *testing.T) {
	for status, pattern := range map[kv.Status]string{
		kv.StatusFailed:    `^-UNAVAILABLE [^-]+ \+OK -UNKNOWN [^-]+ -UNAVAILABLE [^-]+$`,
		kv.StatusDiskLimit: `^-DISKLIMIT [^-]+ \+OK -UNKNOWN [^-]+ -DISKLIMIT [^-]+$`,
	} {
		cluster := rpctest.StartCluster(t)
		cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			if string(call.Key) == "a" {
				call.Complete(serve())
			} else {
				call.Complete(kv.Response{Status: status})
			}
		})
		actual := runSession(cluster.NewRouter(t), strings.NewReader(encodeScript("SET x 1;SET a 1;DEL a y;MGET a z")), time.Minute)
		if !regexp.MustCompile(pattern).MatchString(actual) {
			t.Errorf("replied %s, expected %s", actual, pattern)
		}
	}
}

func TestPipelineMatchesSequentialModel(t *testing.T) {
	cluster := rpctest.StartCluster(t)
	// Delays reorder whatever the session does not order itself.
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		time.AfterFunc(rand.N(200*time.Microsecond), func() { call.Complete(serve()) })
	})
	random, model := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	var input strings.Builder
	var expected []string
	for i := range 3000 {
		key := string(rune('a' + random.IntN(26)))
		value, isPresent := model[key]
		switch random.IntN(3) {
		case 0:
			model[key] = fmt.Sprintf("%04d", i)
			input.WriteString(encodeCommand("SET", key, model[key]))
			expected = append(expected, "+OK")
		case 1:
			delete(model, key)
			input.WriteString(encodeCommand("DEL", key))
			expected = append(expected, map[bool]string{false: ":0", true: ":1"}[isPresent])
		default:
			input.WriteString(encodeCommand("GET", key))
			expected = append(expected, map[bool]string{false: "$-1", true: "$4 " + value}[isPresent])
		}
	}
	if actual := runSession(cluster.NewRouter(t), strings.NewReader(input.String()), time.Minute); actual != strings.Join(expected, " ") {
		t.Errorf("replied %.300s\nexpected %.300s", actual, strings.Join(expected, " "))
	}
}

func TestGoRedisConnectsWithBothProtocols(t *testing.T) {
	clusterRouter, listener := rpctest.StartCluster(t).NewRouter(t), rpctest.Listen(t)
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- Serve(ctx, listener, clusterRouter, time.Minute, nil) }()
	for _, protocol := range []int{2, 3} {
		client := redis.NewClient(&redis.Options{Addr: listener.Addr().String(), Protocol: protocol, ClientName: "test", ReadTimeout: time.Minute})
		defer client.Close()
		key := fmt.Sprint("key", protocol)
		if err := client.Get(ctx, key).Err(); !errors.Is(err, redis.Nil) {
			t.Errorf("GET of a missing key returned %v", err)
		}
		if isSet, err := client.SetNX(ctx, key, "v", 0).Result(); err != nil || !isSet {
			t.Errorf("SETNX returned %t and %v", isSet, err)
		}
		if values, err := client.MGet(ctx, key, "missing").Result(); err != nil || fmt.Sprint(values) != "[v <nil>]" {
			t.Errorf("MGET returned %v and %v", values, err)
		}
	}
	cancel()
	if err := <-served; err != nil {
		t.Error(err)
	}
}

// go-redis stops reading at an error for MULTI, and would take the remaining replies for those of later commands.
func TestRefusedTransactionLeavesNoReplyUnread(t *testing.T) {
	clusterRouter := rpctest.StartCluster(t).NewRouter(t)
	// A pipe has no buffer, so the client cannot notice that more replies follow.
	dialPipe := func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		input, output := io.Pipe()
		go func() { _, _ = io.Copy(output, bufio.NewReaderSize(serverEnd, 1<<20)) }()
		go newSession(struct {
			io.Reader
			io.Writer
		}{iotest.OneByteReader(input), serverEnd}, noLimiter{}, newTestBatch(clusterRouter, time.Minute)).serveCommands()
		return clientEnd, nil
	}
	client := redis.NewClient(&redis.Options{Dialer: dialPipe, PoolSize: 1, MaxRetries: -1, ReadTimeout: time.Minute})
	defer client.Close()
	_, err := client.TxPipelined(t.Context(), func(pipeline redis.Pipeliner) error { return pipeline.Set(t.Context(), "a", "1", 0).Err() })
	if err == nil {
		t.Fatal("the transaction succeeded")
	}
	if reply, err := client.Echo(t.Context(), "own").Result(); reply != "own" || err != nil {
		t.Errorf("the next command got the reply %q and error %v", reply, err)
	}
}

func FuzzSession(f *testing.F) {
	for script := range scripts {
		f.Add([]byte(encodeScript(script)))
	}
	f.Add([]byte(encodeCommand("SET", "a", "1")))
	clusterRouter := rpctest.StartCluster(f).NewRouter(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		if replies := runSession(clusterRouter, bytes.NewReader(input), time.Minute); replies != "" && !strings.Contains("+-:$*_%", replies[:1]) {
			t.Errorf("%q is not a RESP reply", replies)
		}
	})
}

func TestReadsOfOneKeyDoNotGoBackInTime(t *testing.T) {
	for script, pattern := range map[string]string{
		"GET a;GET a;MGET a a;STRLEN a": `^(\$3 new ){2}\*2 (\$3 new ){2}:3$`,
		"EXISTS a;GET a;EXISTS a a":     `^:1 \$3 new :2$`,
	} {
		cluster := rpctest.StartCluster(t)
		cluster.ReorderConcurrentGets("new")
		actual := runSession(cluster.NewRouter(t), strings.NewReader(encodeScript(script)), time.Minute)
		if !regexp.MustCompile(pattern).MatchString(actual) {
			t.Errorf("%s\nreplied  %s\nexpected %s", script, actual, pattern)
		}
	}
}
