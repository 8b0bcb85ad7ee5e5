package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/recovery"
)

// The survivor misses a split at "m", and then has the last copy of the right half.
func TestKnownIssueNeededSnapshotReplacesLastCopy(t *testing.T) {
	nodetest.RunKnownIssue(t, newRangeOptions(6), "the recovered right half lacks its key", func(c *nodetest.Cluster, isSurvivorNeeded bool) bool {
		lost, survivor, others := c.Nodes[:2], c.Nodes[2], c.Nodes[3:]
		moveRange(c, keyspace.SystemKey, others...)
		moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("value", "a", "n")
		c.Sleep(time.Second)
		reconnect := c.DisconnectNode(survivor)
		c.PauseNode(survivor)
		c.SplitAt("m")
		if isSurvivorNeeded {
			moveRange(c, "a", others[0], lost[0], survivor)
		} else {
			moveRange(c, "a", others[0], others[1], survivor)
		}
		killNodes(c, lost[0], lost[1], survivor)
		reconnect()
		c.StartNode(survivor)
		c.PutValue("later", "a")
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		return string(c.GetKey("n").Value) != "value"
	})
}

// returnToSnapshots stops c, and starts restored on its bucket as the runbook says.
func returnToSnapshots(c, restored *nodetest.Cluster) {
	clusterID := c.ReadSystemState().ClusterID.String()
	killNodes(c, c.Nodes...)
	for _, prefix := range []string{clusterID + "/owner", "nodes/" + clusterID} {
		for _, object := range c.Bucket.ListObjects(prefix) {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
	}
	for _, member := range restored.Nodes {
		restored.StartNode(member)
	}
}

func TestKnownIssueReturnToSnapshotsRevivesRetentionRule(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{}, "a deleted rule expires a key", func(c *nodetest.Cluster, isRuleInSnapshots bool) bool {
		c.SetRetention("m/", 20*time.Second)
		c.PutValue("value", "m/1")
		if c.TierAll(); !isRuleInSnapshots {
			c.SetRetention("m/", 0)
		}
		restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
		if isRuleInSnapshots {
			c.SetRetention("m/", 0)
		}
		c.Sleep(30 * time.Second)
		c.RequireContents()
		returnToSnapshots(c, restored)
		c.Sleep(time.Minute)
		return string(restored.GetKey("m/1").Value) != "value"
	})
}

func TestKnownIssueRecoverClusterUsesAbandonedHistory(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{}, "a value of the abandoned history returns", func(c *nodetest.Cluster, skipsCollection bool) bool {
		c.PutValue("snapshot", "a")
		publishAll(c)
		restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
		c.PutValue("abandoned", "a")
		publishAll(c)
		returnToSnapshots(c, restored)
		if c.Sleep(time.Minute); !skipsCollection {
			restored.CollectGarbage()
		}
		next, sourceID := startSuccessor(restored)
		c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
		return string(next.GetKey("a").Value) == "abandoned"
	})
}

// The survivor led the range when it was cut off, and a later leader has replaced its entry of a span recovery.
func TestKnownIssueReplacedSpanRecoveryHidesWrite(t *testing.T) {
	nodetest.RunKnownIssue(t, newRangeOptions(3), "a write that the survivor has is lost", func(c *nodetest.Cluster, hasRangeDeletion bool) bool {
		survivor := c.Nodes[2]
		moveRange(c, keyspace.SystemKey, c.Nodes...)
		rangeID := moveRange(c, "a", survivor, c.Nodes[0], c.Nodes[1])
		c.PutValue("old", "a", "z")
		pointID, _ := publishAll(c)
		c.PutValue("new", "a")
		client, hasEntry := recovery.Client{Router: c.NewRouter()}, false
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) bool {
			hasEntry = hasEntry || hasCommand(message, func(c *rangestate.Command) bool { return c.RecoverSpan != nil })
			return hasEntry && message.RangeID == rangeID && (message.From == survivor || message.To == survivor)
		})
		c.Go(func() { _ = client.RecoverSpan(keyspace.UserSpan, pointID) })
		c.WaitUntil("the survivor has proposed the entry", func() bool { return hasEntry })
		client.Router.Close()
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, survivor, c.Nodes[:2]...)
		removeFilter()
		if c.Sleep(5 * time.Second); hasRangeDeletion {
			c.DeleteRange(keyspace.Span{Start: "y"})
		}
		publishPoint(c)
		c.RequireContents()
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		return string(c.GetKey("a").Value) != "new"
	})
}
