package degradation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
)

func stallDisk(_ *fixture, member *nodetest.Member) func() {
	member.Disk.SetFaults(vfs.Faults{IsStalled: true})
	return func() { member.Disk.SetFaults(vfs.Faults{}) }
}

func TestRecurringStallsDegradeNode(t *testing.T) {
	const second, millisecond = time.Second, time.Millisecond
	for cause, inject := range map[degradation.Cause]fault{
		degradation.CauseCPU: pauseNode, degradation.CauseDisk: stallDisk, degradation.CauseNetwork: impairLinks(nodetest.LinkFaults{IsCut: true}),
	} {
		for index, timing := range []struct{ stall, period time.Duration }{
			{2 * second, 6 * second}, {700 * millisecond, 8 * second}, {second, 3 * second}, {2500 * millisecond, 28 * second},
		} {
			t.Run(fmt.Sprintf("%v for %v in %v", cause, timing.stall, timing.period), func(t *testing.T) {
				if index > 0 {
					testcheck.SkipUnlessLong(t)
				}
				runFixture(t, func(f *fixture) {
					member := f.Nodes[2]
					f.startWriters(f.Router)
					restore := repeatFault(inject, timing.stall, timing.period-timing.stall)(f, member)
					f.Sleep(3 * timing.period)
					for range 4 {
						f.Sleep(timing.period - 200*millisecond)
						if load := getLoad(member); load.LeaderCount != 0 || load.Degradation.GetActiveCause() != cause {
							t.Fatalf("the node leads %d ranges with verdict %+v", load.LeaderCount, load.Degradation)
						}
						f.Sleep(200 * millisecond)
					}
					f.requireFastWrites(timing.period)
					restore()
					f.WaitUntil("the node leads again", func() bool { return getLoad(member).LeaderCount > 0 })
				})
			})
		}
	}
}

func TestRecurringPausesDegradeNodeWithAllRequests(t *testing.T) {
	runFixture(t, func(f *fixture) {
		member := f.Nodes[0]
		for _, other := range f.Nodes {
			if other.GetNodeID() == f.ListRanges()[0].Leader {
				member = other
			}
		}
		f.Go(func() {
			for ; ; f.Sleep(2 * time.Millisecond) {
				f.Go(func() { f.GetKey("a") })
			}
		})
		repeatFault(pauseNode, 550*time.Millisecond, 4*time.Second)(f, member)
		if f.Sleep(12 * time.Second); getLoad(member).Degradation.GetActiveCause() != degradation.CauseCPU {
			t.Errorf("the verdict is %+v, expected %v", getLoad(member).Degradation, degradation.CauseCPU)
		}
	})
}

func TestRecurringStallsOfAllNodesDegradeNone(t *testing.T) {
	for name, inject := range map[string]fault{"pause": pauseNode, "disk": stallDisk} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startWriters(f.Router)
				for index, member := range f.Nodes {
					stall := time.Duration(350+150*index) * time.Millisecond
					repeatFault(inject, stall, 6*time.Second-stall)(f, member)
				}
				if f.Sleep(30 * time.Second); f.SumMetric("tierkv_leaders_shed_total") > 0 {
					t.Error("a node has shed its leaderships")
				}
			})
		})
	}
}
