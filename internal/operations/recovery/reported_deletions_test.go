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

// Only the first of two cycles without the range reaches a replica that has the unapplied deletion of the uploaded key "m".
func TestChoiceDecidesOnUploadedKeysOfReportedDeletion(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, command := range recoveryCommands {
		for _, choice := range []recovery.UncertainKeysChoice{recovery.KeepUncertainKeys, recovery.DropUncertainKeys} {
			t.Run(fmt.Sprint(command, " with choice ", choice), func(t *testing.T) {
				runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
					recoverReportedDeletion(t, c, command, choice)
				})
			})
		}
	}
}

func recoverReportedDeletion(t *testing.T, c *nodetest.Cluster, command string, choice recovery.UncertainKeysChoice) {
	c.EvictAll()
	publishPoint(c)
	answered, _ := c.ReadSystemState().Recovery.GetNewestPoint()
	beforeDeletion := c.CopyExpected()
	c.Sleep(time.Minute)
	loseMajorityAfterDeletion(c, func() {
		c.KillNode(c.Nodes[0])
		publishWithoutRange(t, c, 1)
		c.StartNode(c.Nodes[0])
	})
	publishWithoutRange(t, c, 0)
	c, runCommand := prepareRecovery(c, command)
	if err := runCommand(newClient(c)); !errors.Is(err, recovery.ErrUncertainKeys) {
		t.Fatalf("the error is %v, expected ErrUncertainKeys", err)
	}
	client, report := newClient(c), ""
	client.UncertainKeys, client.ReportLoss = choice, func(sentence string) { report += sentence }
	c.RequireNoError(runCommand(client))
	expectedText := fmt.Sprintf("of point %d, complete until about %s", answered.ID, recovery.FormatTime(answered.CompleteUntil))
	if !strings.Contains(report, expectedText) || !strings.Contains(report, "has reported a range deletion") {
		t.Errorf("the report is %q, expected %q and the deleted span", report, expectedText)
	}
	if choice == recovery.KeepUncertainKeys {
		c.RevertExpected(keyspace.UserSpan, beforeDeletion)
	}
	c.RequireIntact()
}

func TestDropKeepsUploadsAfterDeletionThatSurvivorHas(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		c.TierAll()
		c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
		c.PutValue("later", "n")
		c.TierAll()
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[:2]...)
		publishWithoutRange(t, c, 1)
		recoverUncertainKeys(t, c, recovery.DropUncertainKeys)
		c.RequireIntact()
	})
}
