package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// A command resends its call to a node that is slow to answer, while that node still runs the first attempt.
func TestResentCreationOfRangeSucceeds(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "z")
		c.SplitAt(keyspace.Key("m"))
		publishPoint(c)
		killNodes(c, c.Nodes[1:]...)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 100 * time.Millisecond})
		client, sentCount := newClient(c), 0
		var responses []kv.Response
		client.Router = c.NewFilteredRouter(func(request *kv.Request) error {
			for delay := time.Duration(0); request.Method == "recovery.create_range" && delay < time.Second; delay += 20 * time.Millisecond {
				resent := kv.Request{Kind: request.Kind, Method: request.Method, NodeID: request.NodeID, Value: slices.Clone(request.Value)}
				sentCount++
				c.Go(func() {
					c.Sleep(delay)
					response := c.Router.Execute(resent, c.GetDeadline())
					responses = append(responses, response)
				})
			}
			return nil
		})
		c.RequireNoError(client.RecoverRanges(nil))
		c.WaitUntil("the resent calls have returned", func() bool { return sentCount > 0 && len(responses) == sentCount })
		for _, response := range responses {
			if response.Status != kv.StatusOK {
				t.Errorf("a resent call failed: %s", response.Message)
			}
		}
		c.RequireContents()
	})
}
