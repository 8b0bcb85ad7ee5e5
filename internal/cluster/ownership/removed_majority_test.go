package ownership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// The removed nodes cannot distinguish this run from an outage of one node and the bucket, in which they must serve.
func TestFaultModelLimitRemovedMajorityServesWithoutBucket(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		lost := isolateMajority(c)
		resumeNodes := pauseNodes(c, lost...)
		c.RequireNoError(recoverRanges(c))
		c.KillNode(c.Nodes[2])
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		resumeNodes()
		response := c.NewRouter().Execute(kv.Request{Kind: kv.KindPut, Key: []byte("key")}, c.GetDeadline())
		c.RequireNoError(response.GetError())
		for _, kind := range []kv.Kind{kv.KindGet, kv.KindPut} {
			response := c.Router.Execute(kv.Request{Kind: kind, Key: []byte("hot")}, c.Now().Add(10*time.Second))
			if response.Status != kv.StatusRetry {
				t.Errorf("a client that has seen the recovery got %+v, expected a refusal", response)
			}
		}
		request := kv.Request{Kind: kv.KindNodeMethod, Method: kv.GetRoutes.Name, NodeID: lost[0].GetNodeID()}
		if response := c.Router.Execute(request, c.Now().Add(time.Second)); !strings.Contains(response.Message, "has replaced node") {
			t.Errorf("the response is %+v, expected it to name the recovery", response)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("the removed nodes stop", func() bool { return lost[0].Node == nil && lost[1].Node == nil })
	})
}
