package degradation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// starvedRangeCount ranges get 450 requests/s together, which is too few for the leader balancer.
const starvedRangeCount, usualLeaderCount = 90, 30

// starvedCluster reports getDelay of its leader count as the queue delay of member, since simulated tasks take no time.
type starvedCluster struct {
	*nodetest.Cluster
	member   *nodetest.Member
	getDelay func(leaderCount int) time.Duration
}

func runStarvedCluster(t *testing.T, test func(*starvedCluster)) {
	t.Parallel()
	nodetest.Run(t, nodetest.Options{}, func(cluster *nodetest.Cluster) {
		c := &starvedCluster{Cluster: cluster, member: cluster.Nodes[1], getDelay: func(int) time.Duration { return 0 }}
		var boundaries []keyspace.Key
		for index := range starvedRangeCount {
			boundaries = append(boundaries, keyspace.Key(getPrefix(index)))
		}
		c.SplitAt(boundaries...)
		c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
		for index := range starvedRangeCount {
			key := getPrefix(index)
			c.PutValue(key, key)
			c.Go(func() {
				for ; ; c.Sleep(200 * time.Millisecond) {
					if response := c.GetKey(key); response.Status != kv.StatusOK || string(response.Value) != key {
						t.Errorf("get of key %q returned %+v", key, response)
						return
					}
				}
			})
		}
		c.Go(func() {
			for ; ; c.Sleep(50 * time.Millisecond) {
				c.member.GetAdmission().ObserveQueueDelay(c.Now(), c.getDelay(c.countLeaders()))
			}
		})
		c.Sleep(8 * time.Second)
		test(c)
	})
}

func (c *starvedCluster) countLeaders() int { return getLoad(c.member).LeaderCount }

// sampleLeaders returns the leader count of each second.
func (c *starvedCluster) sampleLeaders(secondCount int) (counts []int) {
	for range secondCount {
		c.Sleep(time.Second)
		counts = append(counts, c.countLeaders())
	}
	return counts
}

func TestStarvedNodeLeadsWhatItCanCarry(t *testing.T) {
	for _, capacity := range []int{10, 20} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			runStarvedCluster(t, func(c *starvedCluster) {
				// The delay of a queue, which has no bound at its capacity.
				c.getDelay = func(leaderCount int) time.Duration {
					return time.Duration(float64(4*time.Millisecond) / max(1-float64(leaderCount)/float64(capacity), 0.02))
				}
				counts := c.sampleLeaders(60)
				if counts[2] >= capacity {
					t.Errorf("the leader counts are %v, expected under %d after 3 s", counts, capacity)
				}
				for second := 16; second < len(counts); second++ {
					if counts[second] < capacity/2 || counts[second] >= capacity || counts[second] < counts[second-1] {
						t.Fatalf("the leader counts are %v, expected %d to %d without a fall from 16 s on", counts, capacity/2, capacity-1)
					}
				}
				c.getDelay = func(int) time.Duration { return 0 }
				if counts = c.sampleLeaders(20); counts[19] < usualLeaderCount-2 {
					t.Errorf("the leader counts after the fault are %v, expected about %d", counts, usualLeaderCount)
				}
			})
		})
	}
}

func TestBurstsOfStarvationLeaveNoLongHold(t *testing.T) {
	runStarvedCluster(t, func(c *starvedCluster) {
		for range 4 {
			c.WaitUntil("the node has most of its leaders", func() bool { return c.countLeaders() >= usualLeaderCount-2 })
			c.getDelay = func(int) time.Duration { return 200 * time.Millisecond }
			c.Sleep(2 * time.Second)
			c.getDelay = func(int) time.Duration { return 0 }
			counts := c.sampleLeaders(15)
			if counts[0] != 0 || counts[14] < usualLeaderCount/3 {
				t.Fatalf("the leader counts after a burst are %v, expected 0 and finally %d or more", counts, usualLeaderCount/3)
			}
		}
	})
}

func TestDegradedNodeSparesAnOverloadedPeer(t *testing.T) {
	runStarvedCluster(t, func(c *starvedCluster) {
		c.SetSetting("auto_balance", "false")
		overloaded := c.Nodes[2]
		initialCount := getLoad(overloaded).LeaderCount
		c.Go(func() {
			for ; ; c.Sleep(50 * time.Millisecond) {
				overloaded.GetAdmission().Delays.ObserveRefusal()
			}
		})
		c.getDelay = func(int) time.Duration { return 200 * time.Millisecond }
		if c.Sleep(3 * time.Second); c.countLeaders() != 0 || getLoad(overloaded).LeaderCount != initialCount {
			t.Errorf("the degraded and the overloaded node lead %d and %d ranges, expected 0 and %d",
				c.countLeaders(), getLoad(overloaded).LeaderCount, initialCount)
		}
	})
}

func TestDistantPeersDoNotLiftTheLimitAfterRelapses(t *testing.T) {
	runStarvedCluster(t, func(c *starvedCluster) {
		for _, member := range c.Nodes {
			c.SetLinkFaults(nodetest.LinkFaults{Delay: 12 * time.Millisecond}, member, c.Nodes...)
		}
		for range 4 {
			c.getDelay = func(int) time.Duration { return 200 * time.Millisecond }
			c.Sleep(2 * time.Second)
			c.getDelay = func(int) time.Duration { return 0 }
			c.Sleep(20 * time.Second)
		}
		if count := c.countLeaders(); count > usualLeaderCount/2 {
			t.Errorf("after three relapses the node leads %d ranges, expected at most %d", count, usualLeaderCount/2)
		}
	})
}

func TestLeadersReturnDespiteSteadyDelay(t *testing.T) {
	getSteadyDelay := func(int) time.Duration { return 15 * time.Millisecond }
	getGrowingDelay := func(leaderCount int) time.Duration {
		return 4*time.Millisecond + 12*time.Millisecond*time.Duration(leaderCount)/usualLeaderCount
	}
	for name, test := range map[string]struct{ getInitialDelay, getFinalDelay func(int) time.Duration }{
		"before and after the burst": {getSteadyDelay, getSteadyDelay},
		"from the burst on":          {func(int) time.Duration { return 0 }, getSteadyDelay},
		"with all leaders":           {getGrowingDelay, getGrowingDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runStarvedCluster(t, func(c *starvedCluster) {
				c.getDelay = test.getInitialDelay
				if counts := c.sampleLeaders(20); counts[19] < usualLeaderCount-2 {
					t.Fatalf("the leader counts before the burst are %v, expected about %d", counts, usualLeaderCount)
				}
				c.getDelay = func(int) time.Duration { return 200 * time.Millisecond }
				c.Sleep(2 * time.Second)
				c.getDelay = test.getFinalDelay
				counts := c.sampleLeaders(45)
				if verdict := getLoad(c.member).Degradation; counts[0] != 0 || counts[44] < usualLeaderCount-2 || verdict.WithheldShare != 0 {
					t.Errorf("the leader counts are %v with verdict %+v, expected 0 and finally about %d", counts, verdict, usualLeaderCount)
				}
			})
		})
	}
}

// startOverload pauses member repeatedly, and marks it as overloaded. The readers wait for each answer, so a longer pause lowers its request rate.
func (f *fixture) startOverload(member *nodetest.Member, pause, runTime time.Duration) {
	repeatFault(pauseNode, pause, runTime)(f, member)
	f.Go(func() {
		for ; ; f.Sleep(50 * time.Millisecond) {
			member.GetAdmission().Delays.ObserveRefusal()
		}
	})
}

func TestOverloadedPeersRelieveOnlyASlowNode(t *testing.T) {
	const peerPause, peerRunTime = 70 * time.Millisecond, 100 * time.Millisecond
	for name, test := range map[string]struct {
		pause, runTime time.Duration
		isRelieved     bool
	}{
		"slow node":   {220 * time.Millisecond, 10 * time.Millisecond, true},
		"equal nodes": {peerPause, peerRunTime, false},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				member := f.Nodes[2]
				for index := range 2 * rangeCount {
					key := getPrefix(index % rangeCount)
					f.PutValue(key, key)
					f.Go(func() {
						for ; ; f.Sleep(20 * time.Millisecond) {
							if response := f.GetKey(key); string(response.Value) != key {
								t.Errorf("get of key %q returned %+v", key, response)
								return
							}
						}
					})
				}
				f.Sleep(2 * time.Second)
				f.startOverload(f.Nodes[0], peerPause, peerRunTime)
				f.startOverload(f.Nodes[1], peerPause, peerRunTime)
				f.startOverload(member, test.pause, test.runTime)
				f.Sleep(10 * time.Second)
				count, terms := getLoad(member).LeaderCount, f.sumTerms()
				if test.isRelieved != (count == 0) {
					t.Errorf("the node leads %d ranges after 10 s, expected none: %t", count, test.isRelieved)
				}
				if f.Sleep(20 * time.Second); f.sumTerms() != terms {
					t.Errorf("the sum of the terms rose from %d to %d in the next 20 s", terms, f.sumTerms())
				}
			})
		})
	}
}
