package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

func TestRebootedVoterOfFiveCausesNoElection(t *testing.T) {
	nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
		c.SetSetting("auto_balance", "false")
		c.PutValue("value", "key")
		leader, followers := splitByLeadership(c)
		rebooted := followers[0]
		c.CutPower(rebooted)
		c.Sleep(5 * time.Second)
		// The fourth answer comes well after the third.
		followers[1].Disk.SetFaults(vfs.Faults{SyncLatency: 200 * time.Millisecond})
		voteCount := 0
		c.AddFilter(func(message nodetest.RaftMessage) bool {
			if message.Message.Kind == consensus.MessageVote {
				voteCount++
			}
			return false
		})
		c.StartNode(rebooted)
		c.Sleep(time.Second)
		c.PutValue("later", "key")
		c.Sleep(3 * time.Second)
		if voteCount > 0 {
			t.Fatalf("the reboot caused %d vote requests, expected none", voteCount)
		}
		c.KillNode(leader)
		c.KillNode(followers[2])
		c.PutValue("last", "key")
	})
}

func TestFailoverOfFiveWithSlowSyncs(t *testing.T) {
	nodetest.Run(t, fiveReplicaOptions, func(c *nodetest.Cluster) {
		c.SetSetting("auto_balance", "false")
		c.SetSetting("auto_merge", "false")
		var keys []string
		for i := range 20 {
			keys = append(keys, fmt.Sprintf("key%02d", i))
			c.SplitAt(keyspace.Key(keys[i]))
		}
		for _, member := range c.Nodes {
			member.Disk.SetFaults(vfs.Faults{SyncLatency: 700 * time.Millisecond})
		}
		c.PutValue("value", keys...)
		// Every node is always in a sync, for which the next one waits.
		isDone, writer := false, c.NewRouter()
		defer func() { isDone = true }()
		c.Go(func() {
			for i := 0; !isDone; i++ {
				request := kv.Request{Kind: kv.KindDelete, Key: []byte(keys[i%len(keys)] + "/absent")}
				c.Go(func() { writer.Execute(request, c.Now().Add(time.Second)) })
				c.Sleep(50 * time.Millisecond)
			}
		})
		leader, _ := splitByLeadership(c)
		c.KillNode(leader)
		killedAt := c.Now()
		for _, key := range keys {
			if response := c.GetKey(key); string(response.Value) != "value" {
				t.Fatalf("a get of %s returns %+v", key, response)
			}
		}
		if duration := c.Now().Sub(killedAt); duration > 7*time.Second {
			t.Fatalf("the ranges served again after %v, expected at most 7s", duration)
		}
	})
}
