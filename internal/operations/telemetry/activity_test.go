package telemetry_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// sumActivity returns the sum of the live nodes' samples, and their changes as "KIND REASON".
func sumActivity(c *nodetest.Cluster) (total telemetry.Sample, changes []string) {
	c.Sleep(2 * telemetry.Interval)
	for _, member := range c.Nodes {
		if member.Node == nil {
			continue
		}
		activity, err := router.CallNode(c.Router, telemetry.GetActivity, member.GetNodeID(), telemetry.ActivityRequest{}, c.GetDeadline())
		c.RequireNoError(err)
		for i := range activity.Samples {
			total.AddSample(&activity.Samples[i])
		}
		for _, change := range activity.Changes {
			changes = append(changes, fmt.Sprintf("%s %s", change.Kind, change.Reason))
		}
	}
	return total, changes
}

func TestHistorySeparatesHotAndColdGets(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("1", "a", "b", "c")
		c.GetKey("a")
		c.EvictAll()
		c.GetKey("a")
		c.GetKey("b")
		total, _ := sumActivity(c)
		for class, expected := range map[telemetry.Class]uint64{telemetry.ClassWrite: 3, telemetry.ClassHotGet: 1, telemetry.ClassColdGet: 2} {
			if actual := total.Latencies[class].CountRequests(); actual != expected {
				t.Errorf("%d requests of class %s, expected %d", actual, class, expected)
			}
		}
		if total.ObjectRequests[objstore.OperationPut] == 0 || total.ObjectRequests[objstore.OperationGet] == 0 {
			t.Errorf("object requests are %v, expected PUTs and GETs", total.ObjectRequests)
		}
	})
}

func TestChangesAndGaugesFollowPlacement(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4, Settings: []string{"auto_balance=false", "repair_delay=30s"}}, func(c *nodetest.Cluster) {
		requireChange := func(expected string) {
			c.WaitUntil("change "+expected, func() bool {
				_, changes := sumActivity(c)
				return slices.Contains(changes, expected)
			})
		}
		c.SplitAt("m")
		c.SplitAt("m")
		c.MergeAt("m")
		if _, changes := sumActivity(c); !slices.Equal(slices.DeleteFunc(changes, func(text string) bool { return strings.HasPrefix(text, "move") }), []string{"split ", "merge "}) {
			t.Errorf("the changes are %q, expected one split and one merge without a reason", changes)
		}
		value, random := make([]byte, 64<<10), rand.NewChaCha8([32]byte{})
		for i := range 40 {
			_, _ = random.Read(value)
			c.PutValue(string(value), fmt.Sprint("key", i))
		}
		c.TierAll()
		c.SetSetting("split_size", "1MiB")
		c.SetSetting("auto_split", "true")
		requireChange("split size")
		c.SetSetting("split_size", "512MiB")
		c.SetSetting("merge_delay", "5s")
		c.SetSetting("auto_merge", "true")
		requireChange("merge merge")

		ranges := c.ListRanges()
		killNode := func(id keyspace.NodeID) {
			c.KillNode(c.Nodes[slices.IndexFunc(c.Nodes, func(m *nodetest.Member) bool { return m.Node != nil && m.GetNodeID() == id })])
		}
		voters := ranges[0].ListVoters()
		killNode(voters[0])
		c.Sleep(2*telemetry.Interval + time.Second)
		if c.SumMetric("tierkv_led_ranges_under_replicated") == 0 || c.SumMetric("tierkv_replicas_leaderless") != 0 {
			t.Error("with one node down, expected under-replicated ranges and no leaderless replica")
		}
		requireChange("move repair")
		c.WaitUntil("no under-replicated range", func() bool { return c.SumMetric("tierkv_led_ranges_under_replicated") == 0 })
		killNode(voters[1])
		killNode(voters[2])
		c.WaitUntil("a leaderless replica", func() bool { return c.SumMetric("tierkv_replicas_leaderless") > 0 })
	})
}

func TestGaugeCountsSystemRangeWithFourOfFiveVoters(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		voters := c.ListRanges()[0].ListVoters()
		c.KillNode(c.Nodes[slices.IndexFunc(c.Nodes, func(m *nodetest.Member) bool { return !slices.Contains(voters, m.GetNodeID()) })])
		c.Sleep(2*telemetry.Interval + 2*time.Second)
		if count := c.SumMetric("tierkv_led_ranges_under_replicated"); count != 1 {
			t.Errorf("the gauges sum to %v, expected 1", count)
		}
	})
}
