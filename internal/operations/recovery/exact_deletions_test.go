package recovery_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
)

var recoveryCommands = []string{"range with survivor", "range without survivor", "cluster", "span"}

// listWidenedPrefixes returns the prefixes of deletions whose purges also cover the key after each prefix's span.
func listWidenedPrefixes() map[string][]string {
	var joined []string
	for index := range 40 {
		joined = append(joined, fmt.Sprintf("meter/%03d/", index))
	}
	return map[string][]string{"long bounds": {strings.Repeat("m", 100) + "/"}, "joined spans": joined}
}

// prepareRecovery follows the loss of the first two nodes. It returns the cluster in which runCommand recovers.
func prepareRecovery(c *nodetest.Cluster, command string) (_ *nodetest.Cluster, runCommand func(recovery.Client) error) {
	newest, _ := c.ReadSystemState().Recovery.GetNewestPoint()
	switch command {
	case "range without survivor":
		c.KillNode(c.Nodes[2])
	case "cluster":
		killRunningNodes(c, c.Nodes...)
		expected := c.CopyExpected()
		c = c.StartEmptyCluster("next-")
		c.RevertExpected(keyspace.UserSpan, expected)
		return c, func(client recovery.Client) error { return client.RecoverCluster(newest.ClusterID, 0) }
	case "span":
		c.StartNode(c.Nodes[0])
		c.StartNode(c.Nodes[1])
		return c, func(client recovery.Client) error { return client.RecoverSpan(keyspace.UserSpan, newest.ID) }
	}
	return c, func(client recovery.Client) error { return client.RecoverRanges(nil) }
}

// The reporting replica has applied the deletions. After a compaction, its manifest no longer has their spans.
func TestRecoveryRemovesOnlyDeletedKeysOfReportedDeletions(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, prefixes := range listWidenedPrefixes() {
		for _, command := range recoveryCommands {
			for _, shouldCompact := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %s, shouldCompact %t", name, command, shouldCompact), func(t *testing.T) {
					runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
						for _, prefix := range prefixes {
							c.PutValue("cold", prefix+"deleted", strings.TrimSuffix(prefix, "/")+"kept")
						}
						c.EvictAll()
						publishPoint(c)
						c.Sleep(time.Second)
						c.KillNode(c.Nodes[2])
						for _, prefix := range prefixes {
							c.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(prefix)))
						}
						if shouldCompact {
							c.CompactSpan(keyspace.UserSpan)
						}
						c.Sleep(time.Second)
						c.KillNode(c.Nodes[1])
						publishWithoutRange(t, c, 1)
						c.KillNode(c.Nodes[0])
						c.StartNode(c.Nodes[2])
						// This cycle carries the entry forward, and collects the objects that no point names.
						c.CollectGarbage()
						c, runCommand := prepareRecovery(c, command)
						client := newClient(c)
						// Only the survivor's hot keys need a choice.
						if command == "range with survivor" {
							client.UncertainKeys = recovery.DropUncertainKeys
						}
						c.RequireNoError(runCommand(client))
						c.RequireIntact()
					})
				})
			}
		}
	}
}

// The leader is killed before it sends the commit index of the deletion.
func TestDropRemovesOnlyDeletedKeysOfUnappliedDeletion(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		prefix := strings.Repeat("m", 100)
		c.PutValue("cold", prefix+"/deleted", prefix+"kept")
		c.EvictAll()
		publishPoint(c)
		c.Sleep(time.Second)
		c.KillNode(c.Nodes[2])
		c.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(prefix + "/")))
		c.KillNode(c.Nodes[0])
		publishWithoutRange(t, c, 1)
		c, runCommand := prepareRecovery(c, "cluster")
		client := newClient(c)
		if err := runCommand(client); !errors.Is(err, recovery.ErrUncertainKeys) {
			t.Fatalf("the error is %v, expected ErrUncertainKeys", err)
		}
		client.UncertainKeys = recovery.DropUncertainKeys
		c.RequireNoError(runCommand(client))
		c.RequireIntact()
	})
}

// The survivor has uploaded a key after the first deletion of its span, and misses the second deletion.
func TestDropKeepsUploadAfterEarlierReportedDeletion(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		c.EvictAll()
		publishPoint(c)
		c.DeleteRange(keyspace.NewPrefixSpan("b"))
		c.PutValue("later", "b")
		c.EvictAll()
		loseMajorityAfterDeletion(c, func() {
			c.KillNode(c.Nodes[0])
			publishWithoutRange(t, c, 1)
			c.StartNode(c.Nodes[0])
		})
		client := newClient(c)
		client.UncertainKeys = recovery.DropUncertainKeys
		c.RequireNoError(client.RecoverRanges(nil))
		c.RequireIntact()
	})
}

// The survivors and the bucket are in the same state as if the lost majority had never received the deletion.
func TestFaultModelLimitUnreportedDeletionIsUndone(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, command := range []string{"range with survivor", "range without survivor", "cluster"} {
		t.Run(command, func(t *testing.T) {
			runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
				c.EvictAll()
				publishPoint(c)
				answered, _ := c.ReadSystemState().Recovery.GetNewestPoint()
				beforeDeletion := c.CopyExpected()
				c.Sleep(time.Minute)
				deletionTime := c.Now()
				loseMajorityAfterDeletion(c, func() {})
				publishWithoutRange(t, c, 0)
				c, runCommand := prepareRecovery(c, command)
				client, report := newClient(c), ""
				client.UncertainKeys, client.ReportLoss = recovery.DropUncertainKeys, func(sentence string) { report += sentence }
				c.RequireNoError(runCommand(client))
				expectedText := "complete until about " + recovery.FormatTime(answered.CompleteUntil) + ". Keys that were deleted since can return"
				if !strings.Contains(report, expectedText) || answered.CompleteUntil >= deletionTime.UnixNano() {
					t.Errorf("the report is %q, expected %q with a time before the deletion at %v", report, expectedText, deletionTime)
				}
				c.RevertExpected(keyspace.UserSpan, beforeDeletion)
				c.RequireIntact()
			})
		})
	}
}
