package test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// The removed nodes are a majority of every range, and reach each other and the bucket, but no survivor.
func TestPausedMajorityServesNothingAfterRecovery(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{settings: recoverySettings})
	// Until its first restart, the first node has only its own address in --join, and so could not rejoin.
	c.killNodes(c.Nodes[0])
	c.restartNodes(c.Nodes[0])
	model := c.newVersionedKeys()
	stop := model.startLoad(0)
	c.runCommand("put", "key", "old")
	_, lowest, _ := model.publishPoint()
	survivor, removed := c.Nodes[2], c.Nodes[:2]
	if c.findLeader("key") == survivor {
		survivor, removed = c.Nodes[0], c.Nodes[1:]
	}
	var connections []*redis.Client
	for _, node := range removed {
		connection := redis.NewClient(&redis.Options{Addr: node.RESPAddress, ReadTimeout: -1, ContextTimeoutEnabled: true})
		defer connection.Close()
		requireNoError(t, connection.Get(newOperationContext(t), "key").Err())
		connections = append(connections, connection)
	}
	for _, node := range removed {
		requireNoError(t, node.Pause())
	}
	// The shell's job control can resume a paused process.
	if output := c.runCommand("recover", "range", "--all", "--accept-data-loss"); strings.Contains(output, "nothing is lost") {
		t.Fatalf("the recovery printed %q, expected the removal of the paused nodes", output)
	}
	requireNoError(t, survivor.Pause())

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var requests sync.WaitGroup
	for index, connection := range connections {
		for _, command := range [][]any{{"GET", "key"}, {"SET", "key", "lost"}} {
			requests.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(maxLoadPause) {
					if reply, err := connection.Do(ctx, command...).Result(); err == nil {
						t.Errorf("removed %s answered %v with %q, expected an error", removed[index].Name, command, reply)
						return
					}
				}
			})
		}
	}
	for _, node := range removed {
		requireNoError(t, node.Resume())
	}
	requests.Wait()
	requireNoError(t, survivor.Resume())
	model.waitForWrites()
	stop()
	c.waitUntilReady()
	model.requireVersions(lowest, copyVersions(model.sent))
}
