package recovery_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// recoverWithEventBeforeExclusion calls runEvent between the watch of the claims and the exclusion.
func recoverWithEventBeforeExclusion(c *nodetest.Cluster, runEvent func()) error {
	runOnce := sync.OnceFunc(runEvent)
	client := recovery.Client{Router: c.NewRouter(), Deadline: c.GetDeadline(), ReportLoss: func(string) { runOnce() }}
	return client.RecoverRanges(nil)
}

// replaceSystemLeader returns once another node leads the system range. If isRestarted is set, the previous leader
// has lost its memory.
func replaceSystemLeader(c *nodetest.Cluster, isRestarted bool) {
	previous := c.FindSystemLeader()
	next := c.Nodes[3]
	if next == previous {
		next = c.Nodes[4]
	}
	if isRestarted {
		c.KillNode(previous)
		c.StartNode(previous)
	}
	request := nodeapi.TransferRequest{NodeID: next.GetNodeID()}
	_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, keyspace.SystemKey, request, c.GetDeadline())
	c.RequireNoError(err)
}

// The lost nodes die before their first claim, and their leader fails before a token has their lease requests.
func TestRecoveryKeepsWritesOfMajorityThatDiesAfterLeaseFromFailingLeader(t *testing.T) {
	for isRestarted, expectedText := range map[bool]string{true: "may have granted a lease", false: "has renewed its lease"} {
		t.Run(fmt.Sprint("isRestarted ", isRestarted), func(t *testing.T) {
			runWithClaimHooks(t, func(c *nodetest.Cluster, hooks *claimHooks) {
				endOutage := loseUserMajority(c, "pause")
				err := recoverWithEventBeforeExclusion(c, func() {
					hooks.beforePut, hooks.beforeTokenPut = func() { c.Sleep(time.Minute) }, func() { c.Sleep(time.Minute) }
					endOutage()
					setUserMajorityCut(c, false)
					c.PutValue("replicated", "a")
					setUserMajorityCut(c, true)
					if !tryPutNewValue(c) {
						t.Error("the lost nodes acknowledged no write")
					}
					killNodes(c, c.Nodes[:2]...)
					hooks.beforePut, hooks.beforeTokenPut = nil, nil
					replaceSystemLeader(c, isRestarted)
				})
				if !strings.Contains(fmt.Sprint(err), expectedText) {
					t.Fatalf("RecoverRanges returned %v, expected a refusal with %q", err, expectedText)
				}
				setUserMajorityCut(c, false)
				c.StartNode(c.Nodes[0])
				c.StartNode(c.Nodes[1])
				if response := c.GetKey("a"); string(response.Value) != "new" {
					t.Errorf("the get returned %+v, expected the acknowledged value", response)
				}
			})
		})
	}
}

func TestRecoveryContinuesIfPreviousSystemLeaderAnswers(t *testing.T) {
	runWithClaimHooks(t, func(c *nodetest.Cluster, _ *claimHooks) {
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(recoverWithEventBeforeExclusion(c, func() { replaceSystemLeader(c, false) }))
		c.RequireContents()
	})
}

func TestRepeatedRecoverySucceedsAfterRestartOfSystemLeader(t *testing.T) {
	runWithClaimHooks(t, func(c *nodetest.Cluster, _ *claimHooks) {
		killNodes(c, c.Nodes[:2]...)
		err := recoverWithEventBeforeExclusion(c, func() { replaceSystemLeader(c, true) })
		if lostNodes := c.ReadSystemState().Recovery.LostNodes; err == nil || len(lostNodes) > 0 {
			t.Fatalf("RecoverRanges returned %v and removed nodes %v, expected a refusal without an effect", err, lostNodes)
		}
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
	})
}
