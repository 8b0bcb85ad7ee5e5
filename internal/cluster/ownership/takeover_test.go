package ownership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestOnlyWinnerOfTakeoverAcknowledgesWrites(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for index, delaySeconds := range slices.Repeat([]int{0, 10, 24, 27, 29, 31, 33, 45}, 2) {
		// On separate networks, only the bucket decides.
		isIsolated := index >= 8
		t.Run(fmt.Sprint(delaySeconds, isIsolated), func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				killNodes(c, c.Nodes...)
				moved := c.CopyCluster(nodetest.CopyOptions{IsIsolated: isIsolated})
				startNodes(moved, moved.Nodes...)
				hasWritten := map[*nodetest.Cluster]bool{}
				writeRepeatedly := func(writer *nodetest.Cluster) {
					client, request := writer.NewRouter(), kv.Request{Kind: kv.KindPut, Key: []byte("hot"), Value: []byte("new value")}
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
				if actual := readHotKey(winner, time.Minute); actual != "new value" {
					t.Errorf("the winner returns %q, expected the acknowledged overwrite", actual)
				}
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

func TestOldDirectoriesOnSlowBucketSeeAnnouncement(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes...)
		c.Sleep(20 * time.Second)
		// The takeover is announced, and the pause keeps it from ending.
		pauseNodes(moved, moved.Nodes...)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 1200 * time.Millisecond})
		startNodes(c, c.Nodes...)
		request := kv.Request{Kind: kv.KindPut, Key: []byte("key")}
		if status := c.NewRouter().Execute(request, c.Now().Add(10*time.Second)).Status; status != kv.StatusRetry {
			t.Errorf("a put before the takeover has the status %v, expected a refusal", status)
		}
	})
}

func TestTakeoverCountsTimeOfSlowRequests(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes...)
		startTime, request := c.Now(), kv.Request{Kind: kv.KindPut, Key: []byte("key")}
		response := moved.NewRouter().Execute(request, startTime.Add(time.Minute))
		if elapsed := c.Now().Sub(startTime); response.Status != kv.StatusOK || elapsed < 30*time.Second {
			t.Errorf("a put has the status %v after %v, expected success after 30 s to 60 s", response.Status, elapsed)
		}
	})
}
