package ownership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
)

func TestOnlyWinnerOfTakeoverAcknowledgesWrites(t *testing.T) {
	for _, delaySeconds := range []int{0, 10, 24, 27, 29, 31, 33, 45} {
		t.Run(fmt.Sprint(delaySeconds), func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				killNodes(c, c.Nodes...)
				moved := c.CopyCluster(nodetest.CopyOptions{})
				startNodes(moved, moved.Nodes...)
				hasWritten := map[*nodetest.Cluster]bool{}
				writeRepeatedly := func(writer *nodetest.Cluster) {
					client, request := writer.NewRouter(), kv.Request{Kind: kv.KindPut, Key: []byte("key")}
					for range 200 {
						if client.Execute(request, c.Now().Add(time.Second)).Status == kv.StatusOK {
							hasWritten[writer] = true
							return
						}
					}
				}
				c.Go(func() { writeRepeatedly(moved) })
				c.Sleep(time.Duration(delaySeconds) * time.Second)
				for _, member := range c.Nodes {
					member.IsStopAllowed = true
				}
				startNodes(c, c.Nodes...)
				c.Go(func() { writeRepeatedly(c) })
				c.Sleep(time.Minute)
				winner, loser := c, moved
				if c.Nodes[0].Node == nil {
					winner, loser = moved, c
				}
				if !hasWritten[winner] || hasWritten[loser] {
					t.Errorf("the winner has acknowledged a write: %t; the loser: %t", hasWritten[winner], hasWritten[loser])
				}
				requireStopped(t, "", loser.Nodes...)
			})
		})
	}
}

func TestClusterWithOneMovedNodeServesInBucketOutage(t *testing.T) {
	for index := range 3 {
		runWithData(t, func(c *nodetest.Cluster) {
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			killNodes(c, c.Nodes...)
			c.Nodes[index].Address = "moved:7401"
			startNodes(c, c.Nodes...)
			c.Sleep(10 * time.Second)
			requireLeases(c, 30*time.Second)
			c.PutValue("new value", "hot")
		})
	}
}
