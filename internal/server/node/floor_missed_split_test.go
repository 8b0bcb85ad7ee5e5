package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestRecentPowerLossBlocksNoChildOfFiveVoters(t *testing.T) {
	for _, test := range []missedSplit{{}, {crashesBeforeSplit: true}} {
		if value := readChildOfMissedSplit(t, test); value != "current" {
			t.Errorf("with %+v, three of five voters return %q, expected the last put", test, value)
		}
	}
}

// The restart discards the answers of the two voters that have failed.
func TestKnownIssueRestartBeforeSurveyBlocksChild(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "the child elects no leader", func(isTriggered bool) bool {
		value := readChildOfMissedSplit(t, missedSplit{crashesAfterSplit: isTriggered})
		if value == "stale" {
			t.Error("a get returns the overwritten value")
		}
		return value == ""
	})
}

type missedSplit struct{ crashesBeforeSplit, crashesAfterSplit bool }

// readChildOfMissedSplit reboots a node. Before its survey rules out erased replicas, it misses a split and two other voters fail.
func readChildOfMissedSplit(t *testing.T, test missedSplit) (value string) {
	nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
		c.PutValue("stale", "key")
		c.SplitAt("a")
		c.Sleep(5 * time.Second)
		_, followers := splitByLeadership(c)
		rebooted := followers[0]
		c.CutPower(rebooted)
		c.StartNode(rebooted)
		c.Sleep(time.Second)
		if test.crashesBeforeSplit {
			c.KillNode(rebooted)
			c.StartNode(rebooted)
			c.Sleep(time.Second)
		}
		parentID := c.ListRanges()[1].Descriptor.ID
		removeFilter := c.AddFilter(func(m nodetest.RaftMessage) bool { return m.To == rebooted && m.RangeID == parentID })
		c.SplitAt("b")
		c.PutValue("current", "key")
		leaderID := c.ListRanges()[2].Leader
		for _, member := range c.Nodes {
			if member == followers[1] || member.GetNodeID() == leaderID {
				c.KillNode(member)
			}
		}
		if test.crashesAfterSplit {
			c.KillNode(rebooted)
			c.StartNode(rebooted)
		}
		// The child's vote requests arrive before the split.
		c.Sleep(2 * time.Second)
		removeFilter()
		value = readValue(c)
	})
	return value
}
