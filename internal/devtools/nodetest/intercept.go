package nodetest

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// NewFilteredRouter returns a client's router whose calls fail with the error that check returns for them, if any.
func (c *Cluster) NewFilteredRouter(check func(*kv.Request) error) *router.Router {
	return router.New(router.Options{Scheduler: c.Process, Dialer: callFilter{cluster: c, check: check}, Endpoints: c.listAddresses()})
}

type callFilter struct {
	cluster *Cluster
	check   func(*kv.Request) error
	next    kv.Handler
}

func (f callFilter) Dial(address string) (router.Stream, error) {
	member := network{cluster: f.cluster}.findRunning(address)
	if member == nil {
		return nil, fmt.Errorf("connection to %s refused", address)
	}
	f.next = member.Node
	return router.DialLocal(f.cluster.Process, f), nil
}

func (f callFilter) Submit(calls []*kv.Call) {
	for _, call := range calls {
		if err := f.check(&call.Request); err != nil {
			call.Complete(kv.NewErrorResponse(err))
		} else {
			f.next.Submit([]*kv.Call{call})
		}
	}
}
