package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	openLoopRangeCount = 12
	openLoopTimeout    = 10 * time.Second
	cpuTimePerByte     = 2 * time.Microsecond
)

// openLoopResult describes the puts of one offerPuts.
type openLoopResult struct {
	statusCounts     map[kv.Status]int
	refusalLatencies []time.Duration
	// acknowledgedRate is per second, while puts were offered.
	acknowledgedRate int
}

// offerPuts submits rate puts per second for duration, and waits for their results.
func offerPuts(c *nodetest.Cluster, routers []*router.Router, rate int, duration time.Duration) openLoopResult {
	const burstsPerSecond = 50
	result, pendingCount := openLoopResult{statusCounts: map[kv.Status]int{}}, 0
	// LimitCPU charges for the bytes that are sent, so the values must not shrink in a stream's frames.
	values := rand.NewChaCha8([32]byte{})
	for endTime := c.Now().Add(duration); c.Now().Before(endTime); c.Sleep(time.Second / burstsPerSecond) {
		startTime := c.Now()
		completer := router.CompleterFunc(func(operation *router.Operation) {
			pendingCount--
			if result.statusCounts[operation.Response.Status]++; operation.Response.Status == kv.StatusRetry {
				result.refusalLatencies = append(result.refusalLatencies, c.Now().Sub(startTime))
			}
		})
		for index := range rate / burstsPerSecond {
			pendingCount++
			key := fmt.Appendf(nil, "k%02d/%d", c.Random().IntN(openLoopRangeCount), c.Random().IntN(100))
			request := kv.Request{Kind: kv.KindPut, Key: key, Value: make([]byte, 128)}
			_, _ = values.Read(request.Value)
			routers[index%len(routers)].Submit(&router.Operation{Request: request, Deadline: startTime.Add(openLoopTimeout), Completer: completer})
		}
	}
	result.acknowledgedRate = result.statusCounts[kv.StatusOK] / int(duration/time.Second)
	c.WaitUntil("all puts have a result", func() bool { return pendingCount == 0 })
	slices.Sort(result.refusalLatencies)
	return result
}

func sumReplicaTerms(c *nodetest.Cluster) (total keyspace.Term) {
	for _, member := range c.Nodes {
		for _, replica := range member.GetHost().ListReplicas() {
			total += replica.Term
		}
	}
	return total
}

// prepareLimitedCluster limits the peak to about 2,500 puts/s, and returns the clients.
func prepareLimitedCluster(c *nodetest.Cluster) []*router.Router {
	for index := 1; index < openLoopRangeCount; index++ {
		c.SplitAt(keyspace.Key(fmt.Sprintf("k%02d", index)))
	}
	c.RequireNoError(admin.WaitUntilBalanced(c.Router, c.GetDeadline()))
	c.LimitCPU(cpuTimePerByte)
	return []*router.Router{c.NewRouter(), c.NewRouter(), c.NewRouter(), c.NewRouter()}
}

func TestOverloadIsRefusedWithoutElections(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	const sustainableRate = 2000
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_split=false"}}, func(c *nodetest.Cluster) {
		routers := prepareLimitedCluster(c)
		requireSustained := func() {
			if result := offerPuts(c, routers, sustainableRate, 10*time.Second); len(result.statusCounts) != 1 || result.statusCounts[kv.StatusOK] == 0 {
				t.Errorf("%d puts/s have the results %v", sustainableRate, result.statusCounts)
			}
		}
		if requireSustained(); c.SumMetric("tierkv_overload_refusals_total") > 0 {
			t.Errorf("the nodes refuse attempts at %d puts/s", sustainableRate)
		}
		initialTerms := sumReplicaTerms(c)
		c.Go(func() {
			for ; ; c.Sleep(time.Second) {
				if health := c.GetStatus().GetHealth(); health != admin.HealthOK {
					t.Errorf("health is %s", health)
				}
			}
		})
		result := offerPuts(c, routers, 4*sustainableRate, 2*time.Minute)
		t.Logf("%d puts/s acknowledged, results %v", result.acknowledgedRate, result.statusCounts)
		if result.acknowledgedRate < sustainableRate || result.statusCounts[kv.StatusUnknown] > 0 || len(result.refusalLatencies) == 0 {
			t.Fatalf("expected %d puts/s, refusals and no unknown outcome", sustainableRate)
		}
		if latency := result.refusalLatencies[len(result.refusalLatencies)*9/10]; latency > time.Second {
			t.Errorf("p90 of the refusals is %v", latency)
		}
		if terms := sumReplicaTerms(c); terms != initialTerms {
			t.Errorf("the sum of the terms rose from %d to %d", initialTerms, terms)
		}
		requireSustained()
	})
}

const cpuLossRate, cpuLossDuration = 8000, 20 * time.Second

// countUnknownAfterCPULoss divides the CPU time of overloaded nodes by slowdown, and returns the number of unknown outcomes.
func countUnknownAfterCPULoss(t *testing.T, slowdown int, seed uint64) (unknownCount int) {
	nodetest.Run(t, nodetest.Options{Seed: seed, Settings: []string{"auto_split=false"}}, func(c *nodetest.Cluster) {
		routers := prepareLimitedCluster(c)
		c.GoAfter(5*time.Second, func() { c.LimitCPU(time.Duration(slowdown) * cpuTimePerByte) })
		unknownCount = offerPuts(c, routers, cpuLossRate, cpuLossDuration).statusCounts[kv.StatusUnknown]
	})
	t.Logf("1/%d of the CPU time gives %d unknown outcomes with seed %d", slowdown, unknownCount, seed)
	return unknownCount
}

func TestCPULossInOverloadKeepsOutcomes(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	const maxUnknownCount = 600
	// 1% and 6% of the schedules have unknown outcomes (journal/bugs/cpu-loss-in-overload.md).
	for _, test := range []struct{ slowdown, seedCount, maxFailureCount int }{{2, 5, 1}, {3, 20, 4}} {
		var failureCount atomic.Int64
		t.Run(fmt.Sprint(test.slowdown), func(t *testing.T) {
			for seed := range uint64(test.seedCount) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					if count := countUnknownAfterCPULoss(t, test.slowdown, seed); count > maxUnknownCount {
						t.Errorf("%d unknown outcomes, expected at most %d", count, maxUnknownCount)
					} else if count > 0 {
						failureCount.Add(1)
					}
				})
			}
		})
		if int(failureCount.Load()) > test.maxFailureCount {
			t.Errorf("1/%d of the CPU time gives unknown outcomes in %d of %d schedules, expected at most %d",
				test.slowdown, failureCount.Load(), test.seedCount, test.maxFailureCount)
		}
	}
}

// A write that is in flight at the loss has at least 5 s left, which a large loss exceeds in about a third of the schedules.
func TestKnownIssueCPULossInOverloadLosesOutcomes(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	const seedCount, sampleCount, maxUnknownCount = 80, 3, 1200
	testcheck.ExpectTriggeredFailure(t, "writes end as unknown", func(losesCPU bool) bool {
		if !losesCPU {
			return countUnknownAfterCPULoss(t, 1, 0) > 0
		}
		var unknownCounts []int
		for seed := uint64(0); seed < seedCount && len(unknownCounts) < sampleCount; seed++ {
			if count := countUnknownAfterCPULoss(t, 4, seed); count > 0 {
				unknownCounts = append(unknownCounts, count)
			}
		}
		// A single count has a long tail, since one long batch can outlast all writes in flight.
		if slices.Sort(unknownCounts); len(unknownCounts) > 0 && unknownCounts[len(unknownCounts)/2] > maxUnknownCount {
			t.Errorf("%v unknown outcomes, expected a median of at most %d", unknownCounts, maxUnknownCount)
		}
		return len(unknownCounts) > 0
	})
}

// countLeadersOfSlowNode offers 2,000 puts/s, which is 2.5 times the peak if peerByteTime is 2*cpuTimePerByte.
func countLeadersOfSlowNode(t *testing.T, peerByteTime time.Duration, seed uint64) (leaderCount int) {
	nodetest.Run(t, nodetest.Options{Seed: seed, Settings: []string{"auto_split=false"}}, func(c *nodetest.Cluster) {
		routers, slow := prepareLimitedCluster(c), c.Nodes[2]
		c.LimitEachCPU(func(member *nodetest.Member) time.Duration {
			if member == slow {
				return 6 * cpuTimePerByte
			}
			return peerByteTime
		})
		c.GoAfter(19*time.Second, func() { leaderCount = slow.GetHost().GetNodeLoad().LeaderCount })
		offerPuts(c, routers, 2000, 20*time.Second)
	})
	t.Logf("the slow node leads %d ranges with seed %d", leaderCount, seed)
	return leaderCount
}

// The peers' work waits longer than a transfer may take. Elections relieve the node in about half of the schedules.
func TestKnownIssueOverloadedPeersRelieveNoSlowNode(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	const seedCount, usualLeaderCount = 20, openLoopRangeCount / 3
	testcheck.ExpectTriggeredFailure(t, "the slow node keeps its leaderships", func(arePeersOverloaded bool) bool {
		if !arePeersOverloaded {
			return countLeadersOfSlowNode(t, cpuTimePerByte/4, 0) >= usualLeaderCount
		}
		for seed := range uint64(seedCount) {
			if countLeadersOfSlowNode(t, 2*cpuTimePerByte, seed) >= usualLeaderCount {
				return true
			}
		}
		return false
	})
}
