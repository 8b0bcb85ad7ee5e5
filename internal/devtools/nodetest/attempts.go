package nodetest

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// RecordAttempts runs command, which must succeed. The result delivers each of its changes again, as delayed attempts would.
func (c *Cluster) RecordAttempts(command func(*router.Router) error) (deliverAttempts func()) {
	c.t.Helper()
	var requests []kv.Request
	r := c.NewRouter()
	defer r.Close()
	r.ObserveEffects(func(request *kv.Request) {
		requests = append(requests, kv.Request{
			Kind: request.Kind, NodeID: request.NodeID, Method: request.Method,
			Key: slices.Clone(request.Key), Value: slices.Clone(request.Value),
		})
	})
	c.RequireNoError(command(r))
	if len(requests) == 0 {
		c.t.Fatal("the command has sent no change")
	}
	return func() {
		for _, request := range requests {
			c.Router.Execute(request, c.GetDeadline())
		}
	}
}
