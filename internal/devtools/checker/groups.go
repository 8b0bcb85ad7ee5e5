package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/groupcheck"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const groupWorkerCount = 6

// groupLoad is the recorded traffic of atomic and newest-wins writes.
type groupLoad struct {
	*groupcheck.Workload
	recorder   *recorder
	router     *router.Router
	hasSuccess atomic.Bool
}

func startGroupLoad(recorder *recorder, r *router.Router) (*groupLoad, error) {
	load := &groupLoad{Workload: groupcheck.NewWorkload(keyspace.Key(fmt.Sprintf("check-%08x/", rand.Uint32()))), recorder: recorder, router: r}
	return load, grouping.ChangeRule(r, load.Rule, time.Now().Add(recoveryTimeout))
}

func (g *groupLoad) listTasks() []task {
	return append(slices.Repeat([]task{g.runOperation}, groupWorkerCount), func(_ context.Context, random *rand.Rand) time.Duration {
		name, err := g.ChangeRanges(random, g.router, time.Now().Add(adminTimeout))
		g.recorder.countOutcome("group "+name, kv.GetStatus(err))
		return time.Second
	})
}

func (g *groupLoad) newExecutor(ctx context.Context, timeout time.Duration) groupcheck.Execute {
	return func(request kv.Request) kv.Response {
		return rpc.Execute(ctx, g.router, request, time.Now().Add(timeout))
	}
}

func (g *groupLoad) runOperation(ctx context.Context, random *rand.Rand) time.Duration {
	name, status := g.RunOperation(random, g.newExecutor(ctx, drawItem(random, callTimeouts...)))
	g.recorder.countOutcome("group "+name, status)
	if status != kv.StatusOK && status != kv.StatusConditionFailed {
		return retryDelay
	} else if name == "atomic write" {
		g.hasSuccess.Store(true)
	}
	return 2 * maxCallPause
}

// finishLoad reads every group and deletes the rule.
func (g *groupLoad) finishLoad(ctx context.Context) error {
	if err := retryUntilSuccess(ctx, func(ctx context.Context) error { return g.ReadAllGroups(g.newExecutor(ctx, recoveryTimeout)) }); err != nil {
		return err
	}
	deletion := g.Rule
	deletion.ComponentCount = 0
	return grouping.ChangeRule(g.router, deletion, time.Now().Add(recoveryTimeout))
}
