//go:build linux

package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/checker"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// longRunDuration is the least duration of a run that includes the slow faults.
const longRunDuration = time.Minute

// fault breaks something, waits and repairs it. It runs on the checker's goroutine, so it returns its errors.
type fault struct {
	name   string
	inject func(*faultInjector, context.Context) error
	isSlow bool
}

var faults = []fault{
	{name: "kill a minority", inject: (*faultInjector).killMinority},
	{name: "pause a minority", inject: (*faultInjector).pauseMinority},
	{name: "isolate a minority", inject: (*faultInjector).isolateMinority},
	{name: "cut one direction", inject: (*faultInjector).cutOneDirection},
	{name: "cut random links", inject: (*faultInjector).cutRandomLinks},
	{name: "degrade a node", inject: (*faultInjector).degradeNode},
	{name: "kill all nodes", inject: (*faultInjector).killAllNodes},
	{name: "kill nodes in quick succession", inject: (*faultInjector).killInSuccession},
	{name: "pause any nodes", inject: (*faultInjector).pauseAnyNodes},
	{name: "stop a node", inject: (*faultInjector).stopNode},
	{name: "wipe a disk", inject: (*faultInjector).wipeDisk},
	{name: "restore an old disk", inject: (*faultInjector).restoreOldDisk},
	{name: "kill the object store", inject: (*faultInjector).killObjectStore},
	{name: "fill the disks during a bucket outage", inject: (*faultInjector).fillDisks, isSlow: true},
}

// bucketFaults accompany every other fault. None is an outage, because a cluster may then wait for a node that is down.
var bucketFaults = []objstore.Faults{
	{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond},
	{LatencyP50: 200 * time.Millisecond, LatencyP99: 3 * time.Second},
	{ErrorRate: 0.3},
	{PartialWriteRate: 0.3},
	{Throttle: 20},
}

// faultInjector applies one fault after another to a cluster under the checker's load.
type faultInjector struct {
	faults       []fault
	cluster      *testCluster
	network      *devcluster.ProxyNetwork
	random       *rand.Rand
	minoritySize int
	counts       map[string]int

	// injectFaults sets these.
	workload  *checker.Workload
	log       io.Writer
	isLongRun bool
}

func newFaultInjector(c *testCluster, replicaCount int, seed uint64, namePattern string) *faultInjector {
	pattern, err := regexp.Compile(namePattern)
	requireNoError(c.t, err)
	selected := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !pattern.MatchString(f.name) })
	if len(selected) == 0 {
		c.t.Fatalf("pattern %q matches the name of no fault", namePattern)
	}
	return &faultInjector{
		faults: selected, cluster: c, network: c.startProxyNetwork(), random: rand.New(rand.NewPCG(seed, 0)), minoritySize: replicaCount / 2, counts: map[string]int{},
	}
}

func (f *faultInjector) logEvent(format string, arguments ...any) {
	fmt.Fprintf(f.log, "%s fault: %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// injectFaults goes through the faults in shuffled rounds until duration has passed. Writes must succeed again after each.
func (f *faultInjector) injectFaults(ctx context.Context, workload *checker.Workload, duration time.Duration, log io.Writer) error {
	f.workload, f.log, f.isLongRun = workload, log, duration >= longRunDuration
	for endTime := time.Now().Add(duration); ; {
		for _, faultIndex := range f.random.Perm(len(f.faults)) {
			next := f.faults[faultIndex]
			if time.Now().After(endTime) {
				return f.cluster.WaitUntilReady()
			} else if next.isSlow && !f.isLongRun {
				continue
			}
			if err := f.injectFault(ctx, next); err != nil {
				return fmt.Errorf("fault %q: %w", next.name, err)
			}
		}
	}
}

func (f *faultInjector) injectFault(ctx context.Context, next fault) error {
	var bucket objstore.Faults
	if f.random.IntN(2) == 0 {
		bucket = bucketFaults[f.random.IntN(len(bucketFaults))]
		f.counts["degrade the bucket"]++
	}
	f.logEvent("%s; bucket %+v", next.name, bucket)
	f.counts[next.name]++
	if err := f.setBucketFaults(ctx, bucket); err != nil {
		return err
	}
	if err := next.inject(f, ctx); err != nil {
		return err
	}
	f.logEvent("repaired")
	if err := f.setBucketFaults(ctx, objstore.Faults{}); err != nil {
		return err
	}
	defer f.sleepUpTo(2 * time.Second)
	return f.workload.CheckProgress(ctx)
}

// setBucketFaults retries while s3sim starts.
func (f *faultInjector) setBucketFaults(ctx context.Context, faults objstore.Faults) error {
	for deadline := getDeadline(); ; time.Sleep(50 * time.Millisecond) {
		if err := s3sim.SetFaults(ctx, f.cluster.GetObjectStoreEndpoint(), faults); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// sleepUpTo sleeps for a random time. A short run has shorter faults, so that it gets through more of them.
func (f *faultInjector) sleepUpTo(limit time.Duration) {
	if !f.isLongRun {
		limit /= 3
	}
	time.Sleep(time.Duration(f.random.Int64N(int64(limit))))
}

// waitDuringFault sometimes outlasts the deduplication records and repair_delay.
func (f *faultInjector) waitDuringFault() {
	if f.isLongRun && f.random.IntN(10) == 0 {
		time.Sleep(12 * time.Second)
	}
	f.sleepUpTo(3 * time.Second)
}

// chooseNodes returns up to maxCount nodes and the others. The first is most often the leader of the contended keys.
func (f *faultInjector) chooseNodes(maxCount int) (chosen, others []*devcluster.Node) {
	nodes := slices.Clone(f.cluster.Nodes)
	f.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	if f.random.IntN(4) > 0 {
		// Without an answer the choice stays random.
		route, _ := router.CallRange(f.cluster.GetRouter(), nodeapi.DescribeRange, f.workload.GetContendedKey(), kv.Empty{}, time.Now().Add(time.Second))
		leaderIndex := max(0, slices.IndexFunc(nodes, func(node *devcluster.Node) bool { return node.ID == route.Leader }))
		nodes[0], nodes[leaderIndex] = nodes[leaderIndex], nodes[0]
	}
	count := 1 + f.random.IntN(maxCount)
	for _, node := range nodes[:count] {
		f.logEvent("chose %s, node ID %d", node.Name, node.ID)
	}
	return nodes[:count], nodes[count:]
}

func visitNodes(nodes []*devcluster.Node, visit func(*devcluster.Node) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, visit(node))
	}
	return err
}

// waitWithMajority is waitDuringFault for a fault that leaves every range a majority, so writes must succeed meanwhile.
func (f *faultInjector) waitWithMajority(ctx context.Context) error {
	defer f.waitDuringFault()
	return f.workload.CheckProgress(ctx)
}

// chooseMinority first waits until every range has all its replicas, so that the others are a majority of each.
func (f *faultInjector) chooseMinority() (chosen, others []*devcluster.Node, err error) {
	err = f.cluster.WaitUntilReady()
	chosen, others = f.chooseNodes(f.minoritySize)
	return chosen, others, err
}

func (f *faultInjector) killMinority(ctx context.Context) error {
	nodes, _, err := f.chooseMinority()
	f.cluster.killNodes(nodes...)
	return errors.Join(err, f.waitWithMajority(ctx), visitNodes(nodes, (*devcluster.Node).Start))
}

func (f *faultInjector) pauseMinority(ctx context.Context) error {
	nodes, _, err := f.chooseMinority()
	return errors.Join(err, visitNodes(nodes, (*devcluster.Node).Pause), f.waitWithMajority(ctx), visitNodes(nodes, (*devcluster.Node).Resume))
}

// isolateMinority leaves the clients' links intact, so they still reach a deposed leader.
func (f *faultInjector) isolateMinority(ctx context.Context) error {
	nodes, others, err := f.chooseMinority()
	f.network.CutLinks(append(devcluster.ListLinks(nodes, others), devcluster.ListLinks(others, nodes)...), f.random.IntN(2) == 0)
	defer f.network.HealLinks()
	return errors.Join(err, f.waitWithMajority(ctx))
}

func (f *faultInjector) cutOneDirection(ctx context.Context) error {
	from, to, err := f.chooseMinority()
	if f.random.IntN(2) == 0 {
		from, to = to, from
	}
	f.network.CutLinks(devcluster.ListLinks(from, to), f.random.IntN(2) == 0)
	defer f.network.HealLinks()
	return errors.Join(err, f.waitWithMajority(ctx))
}

// cutRandomLinks cuts a quarter of all links, those of the clients and the object store included.
func (f *faultInjector) cutRandomLinks(context.Context) error {
	processes := []*devcluster.Process{nil, f.cluster.ObjectStore}
	for _, node := range f.cluster.Nodes {
		processes = append(processes, node.Process)
	}
	var links []devcluster.Link
	for _, from := range processes {
		for _, to := range processes {
			if f.random.IntN(4) == 0 {
				links = append(links, devcluster.Link{From: from, To: to})
			}
		}
	}
	f.network.CutLinks(links, f.random.IntN(2) == 0)
	defer f.network.HealLinks()
	f.waitDuringFault()
	return nil
}

// killAllNodes starts the nodes again one by one, and half of the time during a bucket outage.
func (f *faultInjector) killAllNodes(ctx context.Context) error {
	f.cluster.killNodes(f.cluster.Nodes...)
	return errors.Join(f.setBucketFaults(ctx, objstore.Faults{IsDown: f.random.IntN(2) == 0}), visitNodes(f.cluster.Nodes, func(node *devcluster.Node) error {
		defer f.sleepUpTo(500 * time.Millisecond)
		return node.Start()
	}))
}

// killInSuccession kills nodes that are still recovering, and leaders that were just elected.
func (f *faultInjector) killInSuccession(context.Context) (err error) {
	for range 5 {
		nodes, _ := f.chooseNodes(len(f.cluster.Nodes) - 1)
		f.cluster.killNodes(nodes...)
		err = errors.Join(err, visitNodes(nodes, (*devcluster.Node).Start))
		f.sleepUpTo(600 * time.Millisecond)
	}
	return err
}

func (f *faultInjector) pauseAnyNodes(context.Context) error {
	nodes, _ := f.chooseNodes(len(f.cluster.Nodes))
	err := visitNodes(nodes, (*devcluster.Node).Pause)
	f.waitDuringFault()
	return errors.Join(err, visitNodes(nodes, (*devcluster.Node).Resume))
}

func (f *faultInjector) stopNode(context.Context) error {
	nodes, _ := f.chooseNodes(1)
	nodes[0].Stop()
	f.waitDuringFault()
	return nodes[0].Start()
}

func (f *faultInjector) wipeDisk(context.Context) error {
	nodes, _, err := f.chooseMinority()
	if err != nil {
		return err
	}
	f.cluster.killNodes(nodes...)
	return errors.Join(visitNodes(nodes, func(node *devcluster.Node) error {
		return errors.Join(os.RemoveAll(node.DataDirectory), node.Start())
	}), f.cluster.WaitUntilReady())
}

// restoreOldDisk copies a node's directory, lets the node acknowledge more writes, and then starts it on the copy.
func (f *faultInjector) restoreOldDisk(ctx context.Context) error {
	nodes, _, err := f.chooseMinority()
	if err != nil {
		return err
	}
	node, oldID, copyDirectory := nodes[0], nodes[0].ID, nodes[0].DataDirectory+".copy"
	node.Kill()
	if err := errors.Join(os.CopyFS(copyDirectory, os.DirFS(node.DataDirectory)), node.Start(), f.cluster.WaitUntilReady(), f.waitWithMajority(ctx)); err != nil {
		return err
	}
	// A restored disk is only certain to be detected if a peer has recorded the boot after the copy.
	time.Sleep(time.Second)
	node.Kill()
	if err := errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(copyDirectory, node.DataDirectory), node.Start()); err != nil {
		return err
	}
	for deadline := getDeadline(); node.ID == oldID; time.Sleep(50 * time.Millisecond) {
		if err := f.cluster.WaitUntilReady(); err != nil {
			return err
		} else if time.Now().After(deadline) {
			return fmt.Errorf("%s still has node ID %d, %v after it started on an old disk", node.Name, oldID, operationTimeout)
		}
	}
	return nil
}

// killObjectStore expects writes to continue without the bucket.
func (f *faultInjector) killObjectStore(ctx context.Context) error {
	err := f.cluster.WaitUntilReady()
	f.cluster.ObjectStore.Kill()
	return errors.Join(err, f.waitWithMajority(ctx), f.cluster.ObjectStore.Start())
}

// fillDisks expects writes to end in ErrDiskLimit, and kills a node that is at its limit.
func (f *faultInjector) fillDisks(ctx context.Context) error {
	if err := errors.Join(f.cluster.WaitUntilReady(), f.setBucketFaults(ctx, objstore.Faults{IsDown: true})); err != nil {
		return err
	}
	keys, latency, err := f.workload.FillDisks(ctx)
	f.logEvent("ErrDiskLimit after %d puts; the slowest refusal took %v", len(keys), latency)
	f.counts["slowest ErrDiskLimit in ms"] = max(f.counts["slowest ErrDiskLimit in ms"], int(latency.Milliseconds()))
	if err != nil {
		return err
	}
	nodes, _ := f.chooseNodes(1)
	nodes[0].Kill()
	err = nodes[0].Start()
	f.waitDuringFault()
	return errors.Join(err, f.setBucketFaults(ctx, objstore.Faults{}), f.workload.ReadAndDeleteKeys(ctx, keys))
}
