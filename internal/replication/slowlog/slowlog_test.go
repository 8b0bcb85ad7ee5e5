package slowlog_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const faultDelay = 150 * time.Millisecond

var linePattern = regexp.MustCompile(`"slow request" .* operation=(\w+) range=2 status=ok total=\S+ queue=(\S+) consensus=(\S+) disk=(\S+) bucket=(\S+) omitted=(\d+)`)

func runCluster(t *testing.T, test func(c *nodetest.Cluster, output *strings.Builder)) {
	var output strings.Builder
	nodetest.Run(t, nodetest.Options{Settings: []string{"slow_request_threshold=100ms"}, LogOutput: &output}, func(c *nodetest.Cluster) {
		c.PutValue("value", "secret")
		c.EvictAll()
		c.Sleep(2 * time.Second)
		output.Reset()
		test(c, &output)
	})
}

func delayBucket(c *nodetest.Cluster) { c.Bucket.SetFaults(objstore.Faults{LatencyP50: faultDelay}) }

func TestSlowRequestNamesItsPhase(t *testing.T) {
	put := kv.Request{Kind: kv.KindPut, Key: []byte("secret"), Value: []byte("other")}
	conditionalPut, scan := put, kv.Request{Kind: kv.KindScan, Key: []byte("s"), End: []byte("t")}
	conditionalPut.Condition = kv.ConditionPresent
	for _, test := range []struct {
		operation, phase string
		request          kv.Request
		injectFault      func(*nodetest.Cluster)
	}{
		{"get", "bucket", kv.Request{Kind: kv.KindGet, Key: put.Key}, delayBucket},
		{"scan", "bucket", scan, delayBucket},
		{"put", "bucket", conditionalPut, delayBucket},
		{"put", "disk", put, func(c *nodetest.Cluster) {
			for _, member := range c.Nodes {
				c.SetSyncLatency(member, faultDelay)
			}
		}},
		{"put", "consensus", put, func(c *nodetest.Cluster) {
			for _, member := range c.Nodes {
				c.SetLinkFaults(nodetest.LinkFaults{Delay: faultDelay / 2}, member, c.Nodes...)
			}
		}},
	} {
		t.Run(test.operation+" "+test.phase, func(t *testing.T) {
			runCluster(t, func(c *nodetest.Cluster, output *strings.Builder) {
				test.injectFault(c)
				if response := c.Router.Execute(test.request, c.GetDeadline()); response.Status != kv.StatusOK {
					t.Fatalf("the response is %+v", response)
				}
				match := linePattern.FindStringSubmatch(output.String())
				if match == nil || match[1] != test.operation || strings.Contains(output.String(), "secret") {
					t.Fatalf("expected a slow %s without its key in:\n%s", test.operation, output)
				}
				for index, phase := range []string{"queue", "consensus", "disk", "bucket"} {
					if duration, err := time.ParseDuration(match[2+index]); err != nil || (duration > faultDelay/2) != (phase == test.phase) {
						t.Errorf("expected only the phase %s to be slow in: %s", test.phase, match[0])
					}
				}
			})
		})
	}
}

func TestFastRequestsAreNotLoggedAndSlowOnesAtBoundedRate(t *testing.T) {
	runCluster(t, func(c *nodetest.Cluster, output *strings.Builder) {
		keys := strings.Split("abcdefghij", "")
		if c.PutValue("fast", keys...); linePattern.MatchString(output.String()) {
			t.Errorf("a fast request is logged:\n%s", output)
		}
		for _, member := range c.Nodes {
			c.SetSyncLatency(member, faultDelay)
		}
		c.PutValue("slow", keys...)
		c.Sleep(time.Second)
		c.PutValue("slow", "k")
		if matches := linePattern.FindAllStringSubmatch(output.String(), -1); len(matches) != 2 || matches[1][6] != "9" {
			t.Errorf("expected two lines, of which the second counts 9 omitted requests:\n%s", output)
		}
	})
}
