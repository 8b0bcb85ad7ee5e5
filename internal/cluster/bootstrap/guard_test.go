package bootstrap_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func initializeNode(c *nodetest.Cluster, index int) error {
	deadline := c.Now().Add(30 * time.Second)
	_, err := admin.Initialize(c.NewRouter(), c.Nodes[index].Address, settings.GetDefaults(), deadline)
	return err
}

func requireRefusal(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || kv.GetStatus(err) == kv.StatusUnknown || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("init returned %v, expected a refusal with %q", err, expectedText)
	}
}

func TestSimultaneousInitsCreateExactlyOneCluster(t *testing.T) {
	for seed := range uint64(12) {
		nodetest.Run(t, nodetest.Options{Seed: seed, NodeCount: 4, SkipsInit: true}, func(c *nodetest.Cluster) {
			successCount := 0
			_ = sched.RunParallel(c, 6, 6, func(index int) error {
				c.Sleep(time.Duration(c.Random().Uint64N(1+100*seed)) * time.Microsecond)
				if initializeNode(c, index%len(c.Nodes)) == nil {
					successCount++
				}
				return nil
			})
			if successCount != 1 {
				t.Fatalf("seed %d: %d inits succeeded, expected 1", seed, successCount)
			}
			c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		})
	}
}

func TestWipedMajorityCannotCreateSecondCluster(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PauseNode(c.Nodes[2])
		for _, member := range c.Nodes[:2] {
			c.KillNode(member)
			member.Disk = vfs.NewMemory(c.Process)
			c.StartNode(member)
		}
		requireRefusal(t, initializeNode(c, 0), c.Nodes[2].Address+" has not")
		c.ResumeNode(c.Nodes[2])
		requireRefusal(t, initializeNode(c, 0), "already initialized")
	})
}

func TestInitWaitsForNodeThatStartsLate(t *testing.T) {
	nodetest.Run(t, nodetest.Options{SkipsInit: true}, func(c *nodetest.Cluster) {
		c.KillNode(c.Nodes[2])
		c.GoAfter(10*time.Second, func() { c.StartNode(c.Nodes[2]) })
		c.RequireNoError(initializeNode(c, 0))
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
	})
}

func TestInitNeedsNodeThatOthersJoin(t *testing.T) {
	nodetest.Run(t, nodetest.Options{SkipsInit: true}, func(c *nodetest.Cluster) {
		// The first two nodes name only each other, and nobody names the third.
		for index, member := range c.Nodes {
			c.KillNode(member)
			member.Join = []string{c.Nodes[(index+1)%2].Address}
			c.StartNode(member)
		}
		requireRefusal(t, initializeNode(c, 2), "is not in --join")
		c.RequireNoError(initializeNode(c, 0))
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
	})
}
