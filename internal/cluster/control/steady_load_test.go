package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// startSteadyLoad writes to rangeCount ranges, on disks and links with ordinary latencies.
func startSteadyLoad(c *nodetest.Cluster, rangeCount int) {
	for index := range rangeCount {
		key := fmt.Appendf(nil, "k%02d", index)
		c.SplitAt(keyspace.Key(key))
		c.Go(func() {
			for ; ; c.Sleep(30 * time.Millisecond) {
				c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: key, Value: key}, c.GetDeadline())
			}
		})
	}
	for _, member := range c.Nodes {
		member.Disk.SetFaults(vfs.Faults{SyncLatency: 12 * time.Millisecond})
		c.SetLinkFaults(nodetest.LinkFaults{Delay: time.Millisecond}, member, c.Nodes...)
	}
}

func TestProbesPassUnderSteadyLoad(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const rangeCount = 12
	for name, changeRange := range map[string]func(*nodetest.Cluster, keyspace.Key){
		"writes": func(*nodetest.Cluster, keyspace.Key) {},
		"splits and merges": func(c *nodetest.Cluster, key keyspace.Key) {
			c.SplitAt(key + "/half")
			c.MergeAt(key + "/half")
		},
		"transfers": func(c *nodetest.Cluster, key keyspace.Key) {
			request := nodeapi.TransferRequest{NodeID: c.Nodes[c.Random().IntN(len(c.Nodes))].GetNodeID()}
			_, _ = router.CallRange(c.Router, nodeapi.TransferLeadership, key, request, c.GetDeadline())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
				startSteadyLoad(c, rangeCount)
				c.RequireNoError(admin.WaitUntilRestartable(c.Router, func(error) {}, c.GetDeadline()))
				c.Go(func() {
					for ; ; c.Sleep(time.Duration(c.Random().IntN(100)) * time.Millisecond) {
						changeRange(c, keyspace.Key(fmt.Sprintf("k%02d", c.Random().IntN(rangeCount))))
					}
				})
				for range 60 {
					c.Sleep(500 * time.Millisecond)
					for _, member := range c.Nodes {
						c.RequireNoError(member.CheckReady())
					}
					c.RequireNoError(admin.WaitUntilRestartable(c.Router, func(reason error) {
						if name == "writes" {
							t.Errorf("a restart must wait: %v", reason)
						}
					}, c.Now().Add(3*time.Second)))
					if health := c.GetStatus().GetHealth(); health != admin.HealthOK {
						t.Fatalf("health is %s", health)
					}
				}
			})
		})
	}
}
