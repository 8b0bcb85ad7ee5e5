package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// A node receives no heartbeat while it loads its replicas.
func TestSlowStartBesideLateWitnessCausesNoElection(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		var keys []string
		for index := range 12 {
			keys = append(keys, fmt.Sprintf("k%02d", index))
			c.SplitAt(keyspace.Key(keys[index]))
		}
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		c.SetSetting("auto_balance", "false")
		restarted, witness := c.Nodes[2], c.Nodes[1]
		c.KillNode(restarted)
		c.Sleep(3 * time.Second)
		c.PutValue("missed", keys...)
		sumTerms := func() (total keyspace.Term) {
			for _, replica := range witness.GetHost().ListReplicas() {
				total += replica.Term
			}
			return total
		}
		initialTerms := sumTerms()
		c.SetLinkFaults(nodetest.LinkFaults{Delay: 60 * time.Millisecond}, restarted, witness)
		// The caches are opened after the heartbeats have begun.
		restarted.Disk.SetFaults(vfs.Faults{BeforeOperation: func(_ vfs.Operation, name string) error {
			if strings.Contains(name, "cache") {
				restarted.Disk.SetFaults(vfs.Faults{})
				c.Sleep(2 * time.Second)
			}
			return nil
		}})
		c.StartNode(restarted)
		c.WaitUntil("the node has caught up", restarted.IsReady)
		if c.Sleep(3 * time.Second); sumTerms() != initialTerms {
			t.Errorf("the sum of the terms rose from %d to %d", initialTerms, sumTerms())
		}
	})
}
