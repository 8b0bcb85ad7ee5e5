package fencing_test

import (
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/router"
)

// earlierNode denies the fencing methods with the words of a node of cluster version 2 that uses TLS.
type earlierNode struct {
	*nodetest.Cluster
	index       int
	changeCount *int
}

func (n earlierNode) Dial(address string) (router.Stream, error) {
	for n.Nodes[n.index].Address != address {
		n.index++
	}
	return router.DialLocal(n.Process, n), nil
}

func (n earlierNode) Submit(calls []*kv.Call) {
	for _, call := range calls {
		if strings.HasPrefix(call.Method, "fencing.") {
			call.Complete(kv.NewErrorResponse(kv.NewError(kv.StatusDenied, "only nodes may call method %q", call.Method)))
			continue
		}
		if strings.HasPrefix(call.Method, "control.set_") {
			*n.changeCount++
		}
		n.Nodes[n.index].Submit([]*kv.Call{call})
	}
}

func TestNoChangeIsSentToNodesOfAnEarlierRelease(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		changeCount := 0
		r := router.New(router.Options{Scheduler: c.Process, Dialer: earlierNode{c, 0, &changeCount}, Endpoints: []string{c.Nodes[0].Address}})
		defer r.Close()
		if err := admin.SetSetting(r, "gc_paused", "true", c.GetDeadline()); kv.GetStatus(err) != kv.StatusInvalid || changeCount > 0 {
			t.Errorf("the error is %v after %d changes, expected an invalid argument and no change", err, changeCount)
		}
	})
}
