package test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestKnownIssueLargestBatchesExceedMinimumMemoryLimit(t *testing.T) {
	const memoryLimit = 128 << 20
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--memory-limit", "128MiB"}})
	service, keys := tierkvv1.NewKVClient(dialGRPC(t, c.findLeader("k"))), formatKeys("k", 0, 8)
	testcheck.ExpectTriggeredFailure(t, "a node's peak RSS exceeds its memory limit", func(isBatchLarge bool) (hasFailed bool) {
		value, deadline := make([]byte, 10_000), time.Now()
		if isBatchLarge {
			value, deadline = make([]byte, client.MaxValueSize-100), getDeadline()
		}
		_, _ = rand.Read(value)
		for isDone := false; !isDone; isDone = hasFailed || time.Now().After(deadline) {
			// A refusal leaves the next round to show the symptom.
			_, _ = service.BatchWrite(newOperationContext(t), newBatchWriteRequest(keys, value))
			_, _ = service.BatchGet(newOperationContext(t), &tierkvv1.BatchGetRequest{Keys: keys})
			hasFailed = slices.ContainsFunc(c.Nodes, func(node *devcluster.Node) bool { return c.readProcessStatus(node).VmHWM > memoryLimit })
		}
		return hasFailed
	})
}
