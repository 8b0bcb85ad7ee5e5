package main

import (
	"errors"
	"net/http"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/console"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// newStatusPage returns the status page of the node that advertises address.
func newStatusPage(running *node.Node, dialer rpc.Dialer, address string) http.Handler {
	return console.NewHandler(&console.ClusterSource{NewRouter: func() (*router.Router, error) {
		if running.GetHost() == nil {
			return nil, errors.New(running.DescribeWait())
		}
		return router.New(router.Options{Scheduler: sched.NewReal(), Dialer: dialer, Endpoints: []string{address}, Local: running, LocalAddress: address}), nil
	}})
}
