package resp

import (
	"bufio"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func TestFailingKeyDoesNotFailOtherCommands(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for script, pattern := range map[string]string{
		"GET cold;SET hot 1;SET hot 2;GET hot":            `^-UNAVAILABLE [^-]+ \+OK \+OK \$1 2$`,
		"GET cold;SETNX cold 1;SET cold 2;SET cold 3":     `^(-UNAVAILABLE [^-]+ ){2}\+OK \+OK$`,
		"SET lost 1;SET lost 2;DEL lost;GET lost;GET hot": `^-UNKNOWN [^-]+ (-UNAVAILABLE not sent[^-]+ ){2}\$-1 \$-1$`,
		// One timeout for each of these would exceed the test's.
		strings.Repeat("SETNX cold 1;", 4000) + "SET hot 1": `^(-UNAVAILABLE [^-]+ )+\+OK$`,
	} {
		t.Run(script[:20], func(t *testing.T) {
			t.Parallel()
			cluster := rpctest.StartCluster(t)
			cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				switch {
				case string(call.Key) == "cold" && (call.Kind == kv.KindGet || call.Condition != kv.ConditionNone):
					call.Complete(kv.Response{Status: kv.StatusRetry})
				case string(call.Key) == "lost" && call.Kind.IsWrite():
					call.Complete(kv.Response{Status: kv.StatusUnknown})
				default:
					call.Complete(serve())
				}
			})
			actual := runSession(cluster.NewRouter(t), strings.NewReader(encodeScript(script)), 2*time.Second)
			if !regexp.MustCompile(pattern).MatchString(actual) {
				t.Errorf("replied %.300s, expected %s", actual, pattern)
			}
		})
	}
}

func TestFailureIsSharedAcrossAtomicWritesAndRangeDeletions(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const unavailable = `-UNAVAILABLE [^-]+ `
	for name, commands := range map[string]string{
		"MSET":           "MSET m/1/a 1 m/1/state 1\nGET m/1/state\n",
		"DELPREFIX":      "DELPREFIX m/1/\nSET m/1/state 1\n",
		"SET, DELPREFIX": "SET m/1/state 1\nDELPREFIX m/1/\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := rpctest.StartCluster(t)
			// Each command that is sent returns a message of its own.
			var isRepaired atomic.Bool
			var attemptCount atomic.Int64
			cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				if strings.HasPrefix(string(call.Key), "m/1/") && !isRepaired.Load() {
					call.Complete(kv.Response{Status: kv.StatusRetry, Message: fmt.Sprint("attempt ", attemptCount.Add(1))})
				} else {
					call.Complete(serve())
				}
			})
			input := io.MultiReader(strings.NewReader(strings.Repeat(commands, 4)+"SET other 1\n"), readerFunc(func() { isRepaired.Store(true) }), strings.NewReader("SET m/1/state 2\n"))
			actual := runSession(cluster.NewRouter(t), input, 2*time.Second)
			messages := slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`attempt \d+`).FindAllString(actual, -1))))
			if !regexp.MustCompile(`^(`+unavailable+`){8}\+OK \+OK$`).MatchString(actual) || len(messages) == 0 || len(messages) > 2 {
				t.Errorf("replied %s", actual)
			}
		})
	}
}

func TestRangeDeletionEndsTheReadFailureOfItsKeys(t *testing.T) {
	cluster := rpctest.StartCluster(t)
	var isDeleted atomic.Bool
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind == kv.KindGet && !isDeleted.Load() {
			call.Complete(kv.Response{Status: kv.StatusRetry})
			return
		}
		isDeleted.CompareAndSwap(false, call.Kind == kv.KindDeleteRange)
		call.Complete(serve())
	})
	actual := runSession(cluster.NewRouter(t), strings.NewReader("GET cold\nDELPREFIX c\nGET cold\n"), 2*time.Second)
	if !regexp.MustCompile(`^-UNAVAILABLE [^-]+ \+OK \$-1$`).MatchString(actual) {
		t.Errorf("replied %s", actual)
	}
}

func TestRefusedRangeDeletionFailsNoWriteOfItsSpan(t *testing.T) {
	cluster := rpctest.StartCluster(t)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind == kv.KindDeleteRange {
			call.Complete(kv.Response{Status: kv.StatusRetry})
		} else {
			call.Complete(serve())
		}
	})
	actual := runSession(cluster.NewRouter(t), strings.NewReader("DELPREFIX p\nSET p1 1\n"), 2*time.Second)
	if !regexp.MustCompile(`^-UNAVAILABLE [^-]+ \+OK$`).MatchString(actual) {
		t.Errorf("replied %s", actual)
	}
}

// readerFunc is an empty input that calls itself when it is read.
type readerFunc func()

func (f readerFunc) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestReplyLimitAppliesToEachCommand(t *testing.T) {
	clusterRouter := rpctest.StartCluster(t).NewRouter(t)
	input := encodeCommand("SET", "large", strings.Repeat("v", kv.MaxValueSize)) + "MGET"
	for index := range 200 {
		input += fmt.Sprint(" absent", index)
	}
	input += "\n" + strings.Repeat("STRLEN large\n", 40) + "SET small 1\nGET small\n"
	if actual := runSession(clusterRouter, strings.NewReader(input), time.Minute); !strings.HasSuffix(actual, ":4194304 +OK $1 1") {
		t.Errorf("the replies end in %q", actual[len(actual)-80:])
	}
}

// The values exceed the connection's share of memory, so some are dropped and read again.
func TestRepeatedReadsKeepTheOrderOfEachKey(t *testing.T) {
	const keyCount, valueSize = 24, 500_000
	cluster := rpctest.StartCluster(t)
	var getCount atomic.Int64
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind == kv.KindGet && getCount.Add(1) > 0 && string(call.Key) == "slow" {
			time.AfterFunc(300*time.Millisecond, func() { call.Complete(serve()) })
		} else {
			call.Complete(serve())
		}
	})
	connection := connectToServer(t.Context(), t, cluster, time.Minute)
	replies := bufio.NewReader(connection)
	requireReplies := func(input, expected string) {
		_, err := io.WriteString(connection, input)
		actual := make([]byte, len(expected))
		_, readErr := io.ReadFull(replies, actual)
		if testcheck.RequireNoError(t, err, readErr); string(actual) != expected {
			index := 0
			for actual[index] == expected[index] {
				index++
			}
			t.Fatalf("the replies to %.40q differ from those of sequential commands, from byte %d on: %.100q", input, index, actual[index:])
		}
	}
	input, expected := "GET slow\n", "$-1\r\n"
	for index := range keyCount {
		key := string(rune('a' + index))
		requireReplies(encodeCommand("SET", key, strings.Repeat(key, valueSize)), "+OK\r\n")
		bulk := fmt.Sprintf("$%d\r\n%s\r\n", valueSize, strings.Repeat(key, valueSize))
		input += strings.ReplaceAll("GET @\nSTRLEN @\nMGET @ @\nSET @ 1\nGET @\n", "@", key)
		expected += fmt.Sprintf("%s:%d\r\n*2\r\n%s%s+OK\r\n$1\r\n1\r\n", bulk, valueSize, bulk, bulk)
	}
	requireReplies(input, expected)
	if count := getCount.Load(); count <= 3*keyCount+1 {
		t.Errorf("there were only %d gets, so all values were in memory together", count)
	}
}

func TestUnknownOutcomeRefusesWritesOfItsKeyInTheNextPart(t *testing.T) {
	cluster := rpctest.StartCluster(t)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if string(call.Key) == "lost" && call.Kind == kv.KindDelete {
			call.Complete(kv.Response{Status: kv.StatusUnknown})
		} else {
			call.Complete(serve())
		}
	})
	// The DEL fills a part. The session reads the second input only after it has answered the first.
	firstInput := "DEL lost" + strings.Repeat(" k", maxBatchLength) + "\nSET lost 1\nSET other 1\nGET lost\n"
	input := io.MultiReader(strings.NewReader(firstInput), strings.NewReader("SET lost 2\n"))
	const pattern = `^-UNKNOWN [^-]+ -UNAVAILABLE not sent[^-]+ \+OK \$-1 \+OK$`
	if actual := runSession(cluster.NewRouter(t), input, 3*time.Second); !regexp.MustCompile(pattern).MatchString(actual) {
		t.Errorf("replied %.300s, expected %s", actual, pattern)
	}
}

func TestUnknownOutcomeRefusesWritesThatOverlapARangeDeletion(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const unknown, refused = `-UNKNOWN [^-]+ `, `-UNAVAILABLE not sent[^-]+ `
	for name, test := range map[string]struct{ input, pattern string }{
		"key after prefix":  {"DELPREFIX lost\nSET lost1 1\nDEL lost2\nGET lost1\nSET other 1\n", unknown + refused + refused + `\$-1 \+OK`},
		"key after range":   {"DELRANGE lost m\nSET lz 1\nSET m 1\n", unknown + refused + `\+OK`},
		"range after key":   {"SET lost 1\nDELPREFIX l\nDELRANGE a lost\n", unknown + refused + `\+OK`},
		"range after range": {"DELPREFIX lost\nDELPREFIX l\nDELPREFIX m\n", unknown + refused + `\+OK`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := rpctest.StartCluster(t)
			cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				if string(call.Key) == "lost" {
					call.Complete(kv.Response{Status: kv.StatusUnknown})
				} else {
					call.Complete(serve())
				}
			})
			// The session reads the second input only after it has answered the first.
			input := io.MultiReader(strings.NewReader(test.input), strings.NewReader("SET lost1 2\nDELPREFIX l\n"))
			pattern := "^" + test.pattern + ` \+OK \+OK$`
			if actual := runSession(cluster.NewRouter(t), input, 3*time.Second); !regexp.MustCompile(pattern).MatchString(actual) {
				t.Errorf("replied %.300s, expected %s", actual, pattern)
			}
		})
	}
}

func TestUnknownWriteRefusesItsKeyUntilItsDeadline(t *testing.T) {
	for _, command := range []string{"SET lost 1\n", "DELPREFIX lost\n"} {
		cluster := rpctest.StartCluster(t)
		var attemptCount atomic.Int64
		// The second answer ends the write long before its deadline.
		cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			if !call.Kind.IsWrite() {
				call.Complete(serve())
			} else if count := attemptCount.Add(1); count <= 2 {
				call.Complete(kv.Response{Status: []kv.Status{kv.StatusUnknown, kv.StatusFailed}[count-1]})
			} else {
				call.Complete(serve())
			}
		})
		connection := connectToServer(t.Context(), t, cluster, time.Minute)
		replies := bufio.NewReader(connection)
		for _, step := range [][2]string{{command, "-UNKNOWN"}, {"SET lost 2\n", "-UNAVAILABLE"}, {"SET other 2\n", "+OK"}} {
			_, err := io.WriteString(connection, step[0])
			reply, readErr := replies.ReadString('\n')
			if testcheck.RequireNoError(t, err, readErr); !strings.HasPrefix(reply, step[1]) {
				t.Errorf("%q has the reply %q, expected %s", step[0], reply, step[1])
			}
		}
	}
}
