package grouping_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
)

func TestNodeThatMissedRuleChangeServesNoOldRules(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		expected := keygroup.Rules{{Prefix: "m/", ComponentCount: 1}}
		for _, other := range c.Nodes[1:] {
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[0], other)
		}
		reconnect := c.DisconnectNode(c.Nodes[0])
		c.Sleep(10 * time.Second)
		c.setRule(expected[0])
		reconnect()
		for range 20 {
			if rules, err := grouping.GetRulesAsUser(c.NewRouter(), c.GetDeadline()); err != nil || !slices.Equal(rules, expected) {
				t.Fatalf("the rules are %v and the error is %v, expected %v", rules, err, expected)
			}
		}
	})
}

func TestLeaderServesRulesWithoutSystemRange(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		c.StopRanges(keyspace.SystemRangeID)
		if rules, err := grouping.GetLeaderRules(c.NewRouter(), []byte("m/1/a"), c.GetDeadline()); err != nil || !slices.Equal(rules, keygroup.Rules{meterRule}) {
			t.Errorf("the rules are %v and the error is %v, expected %v", rules, err, meterRule)
		}
	})
}
