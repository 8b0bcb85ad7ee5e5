package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/recovery"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

func TestPausedRangeRecoverySeesRestartBeforeFirstRenewal(t *testing.T) {
	for _, method := range []string{"recovery.apply_fence", "recovery.create_system_range"} {
		t.Run(method, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
				c.PutValue("old", "a")
				publishAll(c)
				c.Sleep(time.Second)
				killNodes(c, c.Nodes[:2]...)
				paused := recovery.Client{Router: newPausingRouter(t, c, method, func() {
					c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[2], c.Nodes[:2]...)
					c.StartNode(c.Nodes[0])
					c.StartNode(c.Nodes[1])
					c.PutValue("new", "a")
				})}
				if err := paused.RecoverRanges(nil); err == nil || !strings.Contains(err.Error(), "has restarted") {
					t.Errorf("RecoverRanges returned %v, expected a refusal because of a claim", err)
				}
				c.KillNode(c.Nodes[2])
				c.RequireContents()
			})
		})
	}
}

func TestKnownIssueMajorityReturnsBeforeFence(t *testing.T) {
	isLost := false
	// The loss needs a write before the next renewal, so delay covers the interval of renewals.
	for delay := time.Second; delay < 3*time.Second && !isLost; delay += 250 * time.Millisecond {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			c.PutValue("old", "a")
			publishAll(c)
			c.Sleep(delay)
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[2], c.Nodes[:2]...)
			c.PauseNode(c.Nodes[0])
			c.PauseNode(c.Nodes[1])
			reconnectFirst, reconnectSecond := c.DisconnectNode(c.Nodes[0]), c.DisconnectNode(c.Nodes[1])
			paused := recovery.Client{Deadline: c.GetDeadline(), Router: newPausingRouter(t, c, "recovery.apply_fence", func() {
				reconnectFirst()
				reconnectSecond()
				c.ResumeNode(c.Nodes[0])
				c.ResumeNode(c.Nodes[1])
				c.PutValue("new", "a")
				killNodes(c, c.Nodes[:2]...)
			})}
			if err := paused.RecoverRanges(nil); err != nil {
				t.Logf("RecoverRanges returned %v", err)
			} else {
				isLost = string(c.NewRouter().Execute(kv.Request{Kind: kv.KindGet, Key: []byte("a")}, c.GetDeadline()).Value) == "old"
			}
		})
	}
	testcheck.ExpectFailure(t, isLost, "a write of the resumed majority is lost")
}
