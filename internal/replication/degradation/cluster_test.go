package degradation_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const rangeCount = 18

// fixture is a balanced cluster of three nodes in simulated time.
type fixture struct {
	*nodetest.Cluster
	t      *testing.T
	stores []*isolatedStore
	// maxLatency covers the writes that started after measuredSince.
	maxLatency    time.Duration
	measuredSince time.Time
	writerCount   int
}

// isolatedStore lets reads time out while isCut is set.
type isolatedStore struct {
	objstore.Store
	isCut bool
}

func (s *isolatedStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if s.isCut {
		return nil, sched.ErrTimeout
	}
	return s.Store.Get(name, offset, length, deadline)
}

func (s *isolatedStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	if s.isCut {
		return objstore.Attributes{}, sched.ErrTimeout
	}
	return s.Store.GetAttributes(name, deadline)
}

func runFixture(t *testing.T, test func(f *fixture)) {
	t.Parallel()
	f := &fixture{t: t}
	wrapStore := func(store objstore.Store) objstore.Store {
		f.stores = append(f.stores, &isolatedStore{Store: store})
		return f.stores[len(f.stores)-1]
	}
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		f.Cluster = c
		splitAndBalance(c)
		test(f)
	})
}

func splitAndBalance(c *nodetest.Cluster) {
	var boundaries []keyspace.Key
	for index := 1; index < rangeCount; index++ {
		boundaries = append(boundaries, keyspace.Key(getPrefix(index)))
	}
	c.SplitAt(boundaries...)
	c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
}

func getPrefix(rangeIndex int) string { return fmt.Sprintf("k%02d", rangeIndex) }

// startWriters increments a counter in each range by compare-and-swap, which fails after a lost or repeated write.
func (f *fixture) startWriters(r *router.Router) {
	for index := range rangeCount {
		f.writerCount++
		request := kv.Request{Kind: kv.KindPut, Key: fmt.Appendf(nil, "%s/%d", getPrefix(index), f.writerCount)}
		request.Condition = kv.ConditionAbsent
		r.GetScheduler().Go(func() {
			for count := 0; ; count++ {
				request.Value = []byte(strconv.Itoa(count) + strings.Repeat(" ", 500))
				startTime := f.Now()
				if response := r.Execute(request, startTime.Add(10*time.Second)); response.Status != kv.StatusOK {
					f.t.Errorf("write %d of key %q: %v: %s", count, request.Key, response.Status, response.Message)
					return
				}
				if startTime.After(f.measuredSince) {
					f.maxLatency = max(f.maxLatency, f.Now().Sub(startTime))
				} else {
					f.maxLatency = max(f.maxLatency, f.Now().Sub(f.measuredSince))
				}
				request.Condition, request.Expected = kv.ConditionEquals, request.Value
				r.GetScheduler().Sleep(200 * time.Millisecond)
			}
		})
	}
}

func (f *fixture) requireFastWrites(duration time.Duration) {
	f.t.Helper()
	f.maxLatency, f.measuredSince = 0, f.Now()
	if f.Sleep(duration); f.maxLatency == 0 || f.maxLatency > 2*time.Millisecond {
		f.t.Errorf("the slowest write took %v of simulated time, expected at most 2ms", f.maxLatency)
	}
}

// requireProblem waits, since an intermittent fault is not reported at every instant.
func (f *fixture) requireProblem(code, text string) {
	f.t.Helper()
	isExpected := func(p admin.Problem) bool { return p.Code == code && strings.Contains(p.Summary, text) }
	f.WaitUntil("the status reports "+text, func() bool {
		status := f.GetStatus()
		return status.GetHealth() == admin.HealthDegraded && slices.ContainsFunc(status.ListProblems(), isExpected)
	})
}

func getLoad(member *nodetest.Member) nodeapi.NodeLoad { return member.GetHost().GetNodeLoad() }

// sumTerms grows with each election and transfer.
func (f *fixture) sumTerms() (total int) {
	terms := map[keyspace.RangeID]int{}
	for _, member := range f.Nodes {
		for _, replica := range member.GetHost().ListReplicas() {
			terms[replica.State.Descriptor.ID] = max(terms[replica.State.Descriptor.ID], int(replica.Term))
		}
	}
	for _, term := range terms {
		total += term
	}
	return total
}

// fault impairs a node until the result is called.
type fault func(f *fixture, member *nodetest.Member) (restore func())

func slowDisk(_ *fixture, member *nodetest.Member) func() {
	member.Disk.SetFaults(vfs.Faults{SyncLatency: 200 * time.Millisecond})
	return func() { member.Disk.SetFaults(vfs.Faults{}) }
}

func pauseNode(f *fixture, member *nodetest.Member) func() {
	f.PauseNode(member)
	return func() { f.ResumeNode(member) }
}

func impairLinks(faults nodetest.LinkFaults) fault {
	return func(f *fixture, member *nodetest.Member) func() {
		f.SetLinkFaults(faults, member, f.Nodes...)
		return func() { f.SetLinkFaults(nodetest.LinkFaults{}, member, f.Nodes...) }
	}
}

func repeatFault(inject fault, activeTime, inactiveTime time.Duration) fault {
	return func(f *fixture, member *nodetest.Member) func() {
		isStopped := false
		f.Go(func() {
			for ; !isStopped; f.Sleep(inactiveTime) {
				restore := inject(f, member)
				f.Sleep(activeTime)
				restore()
			}
		})
		return func() { isStopped = true }
	}
}

var (
	slowCPU     = repeatFault(pauseNode, 130*time.Millisecond, 10*time.Millisecond)
	slowNetwork = impairLinks(nodetest.LinkFaults{Delay: 200 * time.Millisecond})
)

func TestDegradedNodeLosesAndRegainsLeaders(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const second, millisecond = time.Second, time.Millisecond
	for name, test := range map[string]struct {
		inject        fault
		cause         degradation.Cause
		detectionTime time.Duration
	}{
		"disk":               {slowDisk, degradation.CauseDisk, 2 * second},
		"CPU":                {slowCPU, degradation.CauseCPU, 2 * second},
		"delay 100ms":        {impairLinks(nodetest.LinkFaults{Delay: 100 * millisecond}), degradation.CauseNetwork, 2 * second},
		"delay 200ms":        {slowNetwork, degradation.CauseNetwork, 2 * second},
		"narrow link":        {impairLinks(nodetest.LinkFaults{BytesPerSecond: 4000}), degradation.CauseNetwork, 3 * second},
		"loss":               {impairLinks(nodetest.LinkFaults{LossRate: 0.1}), degradation.CauseNetwork, 12 * second},
		"intermittent disk":  {repeatFault(slowDisk, 600*millisecond, second), degradation.CauseDisk, 8 * second},
		"intermittent CPU":   {repeatFault(pauseNode, 400*millisecond, 1100*millisecond), degradation.CauseCPU, 8 * second},
		"intermittent delay": {repeatFault(slowNetwork, 400*millisecond, 1100*millisecond), degradation.CauseNetwork, 8 * second},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startWriters(f.Router)
				f.requireFastWrites(2 * second)
				member, initialTerms := f.FindSystemLeader(), f.sumTerms()
				restore := test.inject(f, member)
				f.Sleep(test.detectionTime)
				if load := getLoad(member); load.LeaderCount != 0 || load.Degradation.Finding.Cause != test.cause {
					t.Fatalf("the node leads %d ranges with verdict %+v", load.LeaderCount, load.Degradation)
				}
				f.requireFastWrites(15 * second)
				f.requireProblem("node_degraded", fmt.Sprintf("Node %d is degraded, %s", member.GetNodeID(), test.cause))
				restore()
				f.WaitUntil("the node leads again", func() bool { return getLoad(member).LeaderCount > 0 })
				if count := getLoad(member).LeaderCount; count > 3 {
					t.Errorf("the node regained %d leaderships at once", count)
				}
				f.WaitUntil("the node leads its share", func() bool { return getLoad(member).LeaderCount >= rangeCount/3-1 })
				if moveCount := f.sumTerms() - initialTerms; moveCount > rangeCount+2 {
					t.Errorf("leaderships moved %d times", moveCount)
				}
			})
		})
	}
}

func TestNothingMovesWhenAllNodesAreSlow(t *testing.T) {
	for name, test := range map[string]struct {
		inject  fault
		stagger time.Duration
	}{
		"disk": {slowDisk, 0}, "CPU": {slowCPU, 0}, "delay": {impairLinks(nodetest.LinkFaults{Delay: 100 * time.Millisecond}), 0},
		"garbage collection": {repeatFault(pauseNode, 250*time.Millisecond, 1250*time.Millisecond), 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startWriters(f.Router)
				var restores []func()
				for _, member := range f.Nodes {
					restores = append(restores, test.inject(f, member))
					f.Sleep(test.stagger)
				}
				f.Sleep(20 * time.Second)
				for _, restore := range restores {
					restore()
				}
				if f.Sleep(12 * time.Second); f.SumMetric("tierkv_leaders_shed_total") != 0 {
					t.Error("a node shed leaderships")
				}
			})
		})
	}
}

func TestRecurrencesDelayTheReturnOfLeaders(t *testing.T) {
	runFixture(t, func(f *fixture) {
		member := f.Nodes[1]
		repeatFault(slowNetwork, 3*time.Second, 27*time.Second)(f, member)
		f.Sleep(95 * time.Second)
		initialTerms := f.sumTerms()
		if f.Sleep(90 * time.Second); f.sumTerms() != initialTerms || getLoad(member).LeaderCount != 0 {
			t.Errorf("after three relapses, leaderships moved %d more times", f.sumTerms()-initialTerms)
		}
	})
}

func TestDegradedNodeServesWhenTheMajorityNeedsIt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWriters(f.Router)
		slowDisk(f, f.Nodes[0])
		f.Sleep(3 * time.Second)
		// Only the degraded node has the latest entries of node 2's ranges, so no other can be elected.
		f.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, f.Nodes[1], f.Nodes[2])
		f.Sleep(2 * time.Second)
		f.KillNode(f.Nodes[1])
		if f.Sleep(15 * time.Second); f.maxLatency > 4*time.Second {
			t.Errorf("a write took %v of simulated time", f.maxLatency)
		}
		if ranges := f.GetStatus().UnavailableRanges; len(ranges) > 0 {
			t.Errorf("ranges %v have no leader", ranges)
		}
	})
}

func TestDegradedNodeWinsNoElection(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(c *nodetest.Cluster) {
		splitAndBalance(c)
		c.SetLinkFaults(nodetest.LinkFaults{Delay: 25 * time.Millisecond}, c.Nodes[1], c.Nodes...)
		c.Sleep(10 * time.Second)
		shedCount := c.SumMetric("tierkv_leaders_shed_total")
		c.KillNode(c.Nodes[2])
		if c.Sleep(10 * time.Second); shedCount == 0 || c.SumMetric("tierkv_leaders_shed_total") != shedCount {
			t.Errorf("the count of shed leaderships went from %v to %v", shedCount, c.SumMetric("tierkv_leaders_shed_total"))
		}
	})
}

func TestNodeWithoutBucketLosesLeaders(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var keys []string
		for index := range rangeCount {
			keys = append(keys, getPrefix(index))
		}
		f.PutValue("cold", keys...)
		f.TierAll()
		f.EvictAll()
		for _, store := range f.stores {
			store.isCut = true
		}
		f.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(keys[0])}, f.Now().Add(10*time.Second))
		for _, store := range f.stores {
			store.isCut = false
		}
		if f.Sleep(5 * time.Second); f.SumMetric("tierkv_leaders_shed_total") != 0 {
			t.Error("a node shed leaderships in an outage of the bucket")
		}
		f.stores[1].isCut = true
		deadline := f.Now().Add(5 * time.Second)
		for _, key := range keys {
			if response := f.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(key)}, deadline); string(response.Value) != "cold" {
				t.Errorf("get of key %q: %v: %s", key, response.Status, response.Message)
			}
		}
		if load := getLoad(f.Nodes[1]); load.LeaderCount != 0 || load.Degradation.GetActiveCause() != degradation.CauseBucket {
			t.Errorf("the node leads %d ranges with verdict %+v", load.LeaderCount, load.Degradation)
		}
		f.stores[1].isCut = false
		f.WaitUntil("the node leads again", func() bool { return getLoad(f.Nodes[1]).LeaderCount > 0 })
	})
}

func TestRequestsAreRelayedAroundCutLink(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for _, member := range f.Nodes {
			f.startWriters(member.GetRouter())
		}
		f.Sleep(time.Second) // The routers fill their caches.
		f.requireFastWrites(time.Second)
		initialTerms := f.sumTerms()
		f.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, f.Nodes[0], f.Nodes[1])
		f.Sleep(2 * time.Second)
		f.requireFastWrites(15 * time.Second)
		if moveCount := f.sumTerms() - initialTerms; moveCount != 0 {
			t.Errorf("leaderships moved %d times", moveCount)
		}
		if peers := getLoad(f.Nodes[0]).UnreachablePeers; len(peers) != 1 || peers[0] != f.Nodes[1].GetNodeID() {
			t.Errorf("the unreachable peers are %v, expected only node %d", peers, f.Nodes[1].GetNodeID())
		}
		f.requireProblem("links_cut", fmt.Sprintf("link 1-%d", f.Nodes[1].GetNodeID()))
	})
}
