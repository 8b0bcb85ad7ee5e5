package resp

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// runDuringOutage passes run a function that sends a pipeline and counts its errors. The bucket is silent for the keys with the
// prefix "silent", of which "silent-many" has an object for each key. It answers for "cold" after 100 ms,
// and for "slow" after 2 s. The range from "z" on is unavailable for outageDuration.
func runDuringOutage(t *testing.T, outageDuration time.Duration, run func(sendPipeline func(input string) (errorCount int))) {
	runWithFakeClock(t, func(t *testing.T, cluster *kvtest.Cluster, clusterRouter *router.Router) {
		cluster.SplitRange("z", 1)
		outageEnd := time.Now().Add(outageDuration)
		cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			switch key := string(call.Key); {
			case key >= "z" && call.RangeID != 0 && time.Now().Before(outageEnd):
				call.Complete(kv.Response{Status: kv.StatusRetry})
			case !strings.HasPrefix(key, "silent") && !strings.HasPrefix(key, "cold") && !strings.HasPrefix(key, "slow"):
				call.Complete(serve())
			case call.AvoidsBucket:
				response := kv.NeedsBucketResponse
				if response.ResumeKey = []byte(key[:2]); strings.HasPrefix(key, "silent-many") {
					response.ResumeKey = []byte(key)
				}
				call.Complete(response)
			case strings.HasPrefix(key, "slow"):
				time.AfterFunc(2*time.Second, func() { call.Complete(serve()) })
			case strings.HasPrefix(key, "cold"):
				time.AfterFunc(100*time.Millisecond, func() { call.Complete(serve()) })
			}
		})
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		go serveConnection(newTestConnection(t.Context(), serverEnd, DefaultTimeout), newTestBatch(clusterRouter, DefaultTimeout), nil)
		replies := bufio.NewScanner(clientEnd)
		run(func(input string) (errorCount int) {
			go func() { _, _ = io.WriteString(clientEnd, input) }()
			for range strings.Count(input, "\n") {
				if !replies.Scan() || strings.HasPrefix(replies.Text(), "-") {
					errorCount++
				}
			}
			return errorCount
		})
	})
}

func repeatCommands(format string, count int) string {
	var input strings.Builder
	for index := range count {
		fmt.Fprintf(&input, format, index)
	}
	return input.String()
}

func TestPartsOfAPipelineShareOneTimeout(t *testing.T) {
	const count = maxBatchLength
	for _, failingCommand := range []string{"EXISTS silent%d\n", "EXISTS z%d\n"} {
		runDuringOutage(t, time.Hour, func(sendPipeline func(string) int) {
			startTime := time.Now()
			errorCount := sendPipeline(repeatCommands(failingCommand+"EXISTS cold%[1]d\nSET hot%[1]d 1\nEXISTS hot%[1]d\n", count))
			if elapsed := time.Since(startTime); errorCount != count || elapsed >= 2*DefaultTimeout {
				t.Errorf("%q: %d commands failed in %s, expected %d in under %s", failingCommand, errorCount, elapsed, count, 2*DefaultTimeout)
			}
		})
	}
}

func TestCommandsThatFollowTheRepliesOfATimeoutGetTheirWholeTimeout(t *testing.T) {
	for _, command := range []string{"EXISTS z%d\n", "SET z%d 1\n"} {
		runDuringOutage(t, DefaultTimeout*3/2, func(sendPipeline func(string) int) {
			input := repeatCommands(command, 100)
			if firstCount, secondCount := sendPipeline(input), sendPipeline(input); firstCount != 100 || secondCount != 0 {
				t.Errorf("%q: %d and then %d commands failed, expected 100 and 0", command, firstCount, secondCount)
			}
		})
	}
}

func TestPartsOfAPipelineShareOneTimeoutInABucketOutage(t *testing.T) {
	runDuringOutage(t, 0, func(sendPipeline func(string) int) {
		const count = 4 * maxBatchLength
		startTime := time.Now()
		if errorCount := sendPipeline(repeatCommands("EXISTS silent-many%d\n", count)); errorCount != count || time.Since(startTime) >= 2*DefaultTimeout {
			t.Errorf("%d commands failed in %s, expected %d in under %s", errorCount, time.Since(startTime), count, 2*DefaultTimeout)
		}
	})
}

func TestUnreadableObjectFailsNoSlowReadOfALaterPart(t *testing.T) {
	runDuringOutage(t, 0, func(sendPipeline func(string) int) {
		if errorCount := sendPipeline("EXISTS silent\n" + repeatCommands("EXISTS hot%d\n", 5000) + repeatCommands("EXISTS slow%d\n", 200)); errorCount != 1 {
			t.Errorf("%d commands failed, expected 1", errorCount)
		}
	})
}

func TestWritesOfLaterPartsOutlastAnOutageOfTheirRange(t *testing.T) {
	runDuringOutage(t, DefaultTimeout*12/10, func(sendPipeline func(string) int) {
		if errorCount := sendPipeline(repeatCommands("SET z%d 1\n", 4*maxBatchLength)); errorCount > maxBatchLength {
			t.Errorf("%d writes failed, expected at most those of the first part", errorCount)
		}
	})
}
