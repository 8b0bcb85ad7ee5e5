package resp

import (
	"runtime"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// runWithFakeClock runs test in a synctest bubble, with an in-memory cluster of one node.
func runWithFakeClock(t *testing.T, test func(*testing.T, *kvtest.Cluster, *router.Router)) {
	// A pooled pipeline has a channel and a timer, which belong to one bubble. Two collections empty the pool.
	resetPool := func() { runtime.GC(); runtime.GC() }
	resetPool()
	defer resetPool()
	testcheck.RunInBubble(t, func(t *testing.T) {
		cluster, scheduler := kvtest.NewCluster(keyspace.ClusterID{1}, "n1"), sched.NewReal()
		defer scheduler.Stop()
		test(t, cluster, router.New(router.Options{Scheduler: scheduler, Local: cluster.GetHandler(1), LocalAddress: "n1"}))
	})
}
