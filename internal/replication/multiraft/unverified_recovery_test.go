package multiraft_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// runUnverifiedRecovery has no final check, since the cluster keeps only one node.
func runUnverifiedRecovery(t *testing.T, test func(c testCluster, survivor *nodetest.Member)) {
	t.Parallel()
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}, LogLevel: slog.LevelError + 1}, func(cluster *nodetest.Cluster) {
		c := testCluster{cluster, t}
		c.PutValue("old", "b", "c", "d")
		test(c, c.findFollower())
	})
}

func (c testCluster) killAllBut(survivor *nodetest.Member) {
	for _, member := range c.Nodes {
		if member != survivor {
			c.KillNode(member)
		}
	}
	c.Sleep(time.Minute)
}

func (c testCluster) recoverRanges(choices recovery.Choices) error {
	return recovery.Client{Router: c.Router, Deadline: c.Now().Add(5 * time.Minute), Choices: choices}.RecoverRanges(nil)
}

func TestRecoveryKeepsIntactObjectsBesideDifferingCopies(t *testing.T) {
	runUnverifiedRecovery(t, func(c testCluster, survivor *nodetest.Member) {
		c.upgradeNode(survivor, c.uploadGeneration(func() {
			c.PutValue("new", "c", "e")
			c.DeleteKeys("d")
		}))
		c.requireUnverifiedCount(1)
		c.uploadGeneration(func() { c.PutValue("later", "f") })
		c.CollectGarbage()
		c.deleteNewestObject()
		c.killAllBut(survivor)
		c.RequireNoError(c.recoverRanges(recovery.Choices{}))
		c.RequireContents()
	})
}

func TestRecoveryNeedsConsentToUseUnverifiedCopies(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		t.Run(fmt.Sprint("accepted ", isAccepted), func(t *testing.T) {
			runUnverifiedRecovery(t, func(c testCluster, survivor *nodetest.Member) {
				c.TierAll()
				c.CollectGarbage()
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				c.upgradeNode(survivor, 0)
				c.killAllBut(survivor)
				c.Bucket.SetFaults(objstore.Faults{})
				status, _ := survivor.GetHost().GetReplica(keyspace.FirstUserRangeID)
				c.Bucket.SetObject(status.State.Manifest.Runs[0][0].Table.Object.GetName(survivor.GetHost().GetSystemState().ClusterID), nil)
				if err := c.recoverRanges(recovery.Choices{}); err == nil || !strings.Contains(err.Error(), "--accept-unverified-copies") {
					t.Fatalf("the recovery's error is %v, expected one that names the flag", err)
				}
				c.RequireNoError(c.recoverRanges(recovery.Choices{AcceptsUnverifiedCopies: isAccepted, AcceptsMissingObjects: !isAccepted}))
				if isAccepted {
					c.RequireContents()
				} else if response := c.GetKey("c"); response.Status != kv.StatusFailed {
					t.Errorf("the response is %+v, expected a failure", response)
				}
			})
		})
	}
}
