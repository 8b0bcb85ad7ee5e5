//go:build linux

package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// maxMovesPerRange bounds the mean number of terms that a degraded node, and the checker's own moves, cost a range.
const maxMovesPerRange = 6

func (c *testCluster) startProxyNetwork() *devcluster.ProxyNetwork {
	c.t.Helper()
	for _, node := range c.Nodes {
		node.InterceptsSyncs = devcluster.CheckSyncInterception() == nil
	}
	network, err := c.StartProxyNetwork(0)
	c.t.Cleanup(func() { requireNoError(c.t, network.Close()) })
	requireNoError(c.t, err)
	return network
}

// degradeNode injects a gray failure, steadily or in bursts. Writes must succeed meanwhile, and leaders must not oscillate.
func (f *faultInjector) degradeNode(ctx context.Context) error {
	nodes, others, err := f.chooseMinority()
	if err != nil {
		return err
	}
	failures := slices.DeleteFunc(slices.Clone(devcluster.GrayFailures), func(g devcluster.GrayFailure) bool {
		return g.DelaysSyncs && !nodes[0].InterceptsSyncs
	})
	failure, burstDuration := failures[f.random.IntN(len(failures))], time.Hour
	if f.random.IntN(2) == 0 {
		burstDuration = 700 * time.Millisecond
	}
	f.logEvent("gray failure %q in bursts of %v", failure.Name, burstDuration)
	initialTerms := f.listTerms()
	faultContext, endFault := context.WithCancel(ctx)
	var injection errgroup.Group
	injection.Go(func() (err error) {
		for ; faultContext.Err() == nil && err == nil; time.Sleep(500 * time.Millisecond) {
			burstContext, cancel := context.WithTimeout(faultContext, burstDuration)
			err = failure.Inject(burstContext, f.network, nodes[0], others[0])
			cancel()
		}
		return err
	})
	time.Sleep(2 * time.Second)
	err = f.waitWithMajority(ctx)
	endFault()
	err = errors.Join(err, injection.Wait())
	moveCount := 0
	for rangeID, term := range f.listTerms() {
		if initial, isOld := initialTerms[rangeID]; isOld {
			moveCount += term - initial
		}
	}
	if f.logEvent("%d leadership moves in %d ranges", moveCount, len(initialTerms)); moveCount >= maxMovesPerRange*len(initialTerms) {
		err = errors.Join(err, fmt.Errorf("the leaderships of %d ranges moved %d times", len(initialTerms), moveCount))
	}
	return err
}

// listTerms leaves out the nodes that do not answer.
func (f *faultInjector) listTerms() map[keyspace.RangeID]int {
	terms, request := map[keyspace.RangeID]int{}, control.DescribeNodeRequest{Span: &keyspace.Span{}}
	for _, node := range f.cluster.Nodes {
		description, _ := router.CallAddress(f.cluster.GetRouter(), control.DescribeNode, node.Address, request, getDeadline())
		for _, report := range description.Ranges {
			terms[report.Route.Descriptor.ID] = max(terms[report.Route.Descriptor.ID], int(report.Route.Term))
		}
	}
	return terms
}
