package grouping_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/zoneplan"
)

func (c cluster) listBoundaries() (boundaries []keyspace.Key) {
	for _, listed := range c.ListRanges()[1:] {
		boundaries = append(boundaries, listed.Descriptor.Span.Start)
	}
	return boundaries
}

func (c cluster) requireBoundaries(expected ...keyspace.Key) {
	c.t.Helper()
	if actual := c.listBoundaries(); !slices.Equal(actual, expected) {
		c.t.Fatalf("the boundaries are %q, expected %q", actual, expected)
	}
}

func TestSettingRuleRealignsBoundaries(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 5}, func(c cluster) {
		initial, expected := []keyspace.Key{"a/1/x", "m/00/", "m/00/a", "m/00/b"}, []keyspace.Key{"a/1/x"}
		for meter := range 30 {
			group := keyspace.Key(fmt.Sprintf("m/%02d/", meter))
			initial, expected = append(initial, group+"s"), append(expected, group)
			c.PutValue("x", string(group+"h"), string(group+"state"))
		}
		c.SplitAt(initial...)
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		startTime := c.Now()
		c.setRule(meterRule)
		t.Logf("realigned in %s of simulated time", c.Now().Sub(startTime))
		c.requireBoundaries(expected...)
		for _, listed := range c.ListRanges()[1:] {
			if !listed.Descriptor.IsManualBoundary {
				t.Errorf("the boundary at %q is no longer manual", listed.Descriptor.Span.Start)
			}
		}
		if err := admin.SplitKeys(c.Router, []keyspace.Key{"m/01/s"}, c.GetDeadline()); kv.GetStatus(err) != kv.StatusInvalid {
			t.Errorf("a split inside a group gave %v", err)
		}
		c.RequireIntact()
	})
}

func TestNodesFinishInterruptedRealignment(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c cluster) {
		c.SplitAt("m/1/s")
		c.KillNode(c.Nodes[2])
		if err := grouping.ChangeRule(c.Router, meterRule, c.Now().Add(20*time.Second)); kv.GetStatus(err) != kv.StatusUnknown {
			t.Fatalf("without a node that the merge needs, the change gave %v", err)
		}
		c.requireAttempt(newReport("1"), kv.StatusRetry, 0)
		c.requireEntries("")
		c.StartNode(c.Nodes[2])
		c.requireWrite(newReport("1"), kv.StatusOK, 0)
		c.requireBoundaries("m/1/")
	})
}

func TestDelayedChangeDoesNotReviveRule(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c cluster) {
		deliverAttempts := c.RecordAttempts(func(r *router.Router) error { return grouping.ChangeRule(r, meterRule, c.GetDeadline()) })
		c.setRule(keygroup.Rule{Prefix: meterRule.Prefix})
		if deliverAttempts(); len(c.ReadSystemState().KeyGroups) > 0 {
			t.Error("the delayed attempt has set the rule again")
		}
	})
}

func TestAutomaticSplitsKeepGroupsWhole(t *testing.T) {
	runWithRule(t, nodetest.Options{Settings: []string{"split_size=1MiB"}}, func(c cluster) {
		var keys []string
		for index := range 1500 {
			// The first group holds the middle key, and each exceeds split_size.
			keys = append(keys, fmt.Sprintf("m/%d/%04d", max(index/300, 2), index))
		}
		c.PutKeys(keys, func(string) string {
			var value strings.Builder
			for value.Len() < 8000 {
				fmt.Fprintf(&value, "%x", c.Random().Uint64())
			}
			return value.String()
		})
		c.TierAll()
		c.SetSetting("auto_split", "true")
		c.WaitUntil("each group has its own range", func() bool {
			_, first := c.findLeader("m/2/")
			_, second := c.findLeader("m/3/")
			_, third := c.findLeader("m/4/")
			return first != second && second != third
		})
		c.Sleep(2 * time.Minute)
		for _, boundary := range c.listBoundaries() {
			c.RequireNoError(keygroup.Rules{meterRule}.CheckBoundary(boundary))
		}
	})
}

func TestRealignmentKeepsLeaderZones(t *testing.T) {
	runCluster(t, nodetest.Options{ZoneCount: 3}, func(c cluster) {
		c.SplitAt("m/1/a", "m/1/s", "m/3/s", "m/5/s")
		zones := map[keyspace.Key]string{"m/0/": "zone1", "m/1/b": "zone3", "m/2/": "zone2", "m/4/": "", "m/6/": "zone3"}
		for _, key := range slices.Sorted(maps.Keys(zones)) {
			_, err := router.CallRange(c.Router, zoneplan.SetMethod, key, zoneplan.Request{Span: keyspace.UserSpan, Zone: zones[key]}, c.GetDeadline())
			c.RequireNoError(err)
		}
		c.setRule(meterRule)
		zones["m/1/b"] = "zone2"
		for _, key := range slices.Sorted(maps.Keys(zones)) {
			described, err := router.CallRange(c.Router, zoneplan.DescribeMethod, key, zoneplan.Request{Span: keyspace.UserSpan}, c.GetDeadline())
			if err != nil || described.LeaderZone != zones[key] {
				t.Errorf("key %q has the leader zone %q (error %v), expected %q", key, described.LeaderZone, err, zones[key])
			}
		}
	})
}
