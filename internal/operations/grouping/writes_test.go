package grouping_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestLateReportKeepsStateAndAddsHistory(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		c.requireWrite(newReport("5"), kv.StatusOK, 0)
		c.EvictAll()
		c.requireWrite(newReport("3"), kv.StatusOK, stateSkipped)
		c.requireWrite(newReport("5"), kv.StatusOK, stateSkipped)
		c.requireWrite(newSingle(newNewerPut("m/1/state", "4")), kv.StatusConditionFailed, 0)
		c.requireWrite(newReport("6"), kv.StatusOK, 0)
		c.requireEntries("m/1/h3=3 m/1/h5=5 m/1/h6=6 m/1/state=6")
		if count := c.SumMetric("tierkv_condition_lookups_total"); count != 1 {
			t.Errorf("%v lookups, expected only that of the first write", count)
		}
		if count := c.SumMetric("tierkv_requests_total", "atomic"); count < 4 || c.SumMetric("tierkv_version_cache_bytes") == 0 {
			t.Errorf("the metrics have %v atomic writes, expected at least 4 and a version cache", count)
		}
	})
}

func TestConditionsOfAtomicWrite(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		c.PutValue("5", "m/1/a", "m/1/b")
		c.EvictAll()
		failing := newAtomic(newPut("m/1/c", "x"), newNewerPut("m/1/a", "6"), newConditionalPut("m/1/b", "x", kv.ConditionAbsent))
		c.requireWrite(failing, kv.StatusConditionFailed, 0)
		c.requireEntries("m/1/a=5 m/1/b=5")
		c.requireWrite(newAtomic(
			newNewerPut("m/1/a", "7"), newNewerPut("m/1/a", "6"), kv.Mutation{Key: []byte("m/1/b"), IsDelete: true},
			newNewerPut("m/1/b", "1"), newConditionalPut("m/1/c", "x", kv.ConditionAbsent),
		), kv.StatusOK, 1<<1)
		c.requireWrite(newAtomic(newNewerPut("m/1/a", "7"), newNewerPut("m/1/b", "2")), kv.StatusOK, 1<<0)
		c.requireEntries("m/1/a=7 m/1/b=2 m/1/c=x")
	})
}

func TestAtomicWriteNeedsOneDeclaredGroup(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		for _, keys := range [][2]string{{"m/1/a", "m/2/a"}, {"m/1/a", "m/1"}, {"m/1", "m/1/a"}, {"n/1/a", "n/1/b"}, {"m/1/a", "m/11/a"}} {
			c.requireWrite(newAtomic(newPut(keys[0], "x"), newPut(keys[1], "x")), kv.StatusInvalid, 0)
		}
		c.setRule(keygroup.Rule{Prefix: meterRule.Prefix})
		c.requireWrite(newReport("1"), kv.StatusInvalid, 0)
		c.requireEntries("")
	})
}

func TestRetryAfterSplitAndFailoverGetsFirstOutcome(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		c.requireWrite(newReport("5"), kv.StatusOK, 0)
		late := c.assignID(newReport("3"))
		c.requireAttempt(late, kv.StatusOK, stateSkipped)
		c.DeleteKeys("m/1/h3", "m/1/state")
		c.SplitAt("m/1/")
		c.requireAttempt(late, kv.StatusOK, stateSkipped)
		c.setRule(keygroup.Rule{Prefix: meterRule.Prefix})
		c.SplitAt("m/1/s")
		leader, _ := c.findLeader("m/1/h3")
		c.KillNode(leader)
		c.requireAttempt(late, kv.StatusOK, stateSkipped)
		c.requireEntries("m/1/h5=5")
	})
}

func TestIgnoredRetryDoesNotRejectLaterWrite(t *testing.T) {
	for name, request := range map[string]kv.Request{"atomic": newReport("5"), "single": newSingle(newNewerPut("m/1/state", "5"))} {
		t.Run(name, func(t *testing.T) {
			runWithRule(t, nodetest.Options{}, func(c cluster) {
				first := c.assignID(request)
				c.requireAttempt(first, kv.StatusOK, 0)
				c.DeleteKeys("m/1/h5", "m/1/state")
				c.requireAttempt(first, kv.StatusOK, 0)
				c.requireWrite(newReport("3"), kv.StatusOK, 0)
				c.requireEntries("m/1/h3=3 m/1/state=3")
			})
		})
	}
}

func TestOtherChangesInvalidateCachedVersion(t *testing.T) {
	const key = "m/1/state"
	for name, test := range map[string]struct {
		change func(cluster)
		// isRaised is set if change stores version 9. Otherwise it leaves less than version 3.
		isRaised bool
	}{
		"higher put":     {func(c cluster) { c.PutValue("9", key) }, true},
		"lower put":      {func(c cluster) { c.PutValue("1", key) }, false},
		"empty value":    {func(c cluster) { c.PutValue("", key) }, false},
		"atomic put":     {func(c cluster) { c.requireWrite(newAtomic(newPut("m/1/a", ""), newPut(key, "9")), kv.StatusOK, 0) }, true},
		"delete":         {func(c cluster) { c.DeleteKeys(key) }, false},
		"range deletion": {func(c cluster) { c.DeleteRange(keyspace.NewPrefixSpan("m/1/")) }, false},
		"other version size": {func(c cluster) {
			condition, _ := kv.NewNewerCondition(2)
			c.requireWrite(newSingle(newConditionalPut(key, "99", condition)), kv.StatusOK, 0)
		}, true},
		"split and merge": {func(c cluster) {
			c.SplitAt("m/1/")
			c.PutValue("9", key)
			c.MergeAt("m/1/")
		}, true},
		"failover and return": {func(c cluster) {
			leader, _ := c.findLeader(key)
			for _, member := range c.Nodes {
				if member != leader {
					c.transferLeadership(key, member)
				}
			}
			c.requireWrite(newReport("9"), kv.StatusOK, 0)
			c.transferLeadership(key, leader)
		}, true},
		"expiry": {func(c cluster) {
			c.SetRetention("m/", 5*time.Second)
			c.TierAll()
			c.WaitUntil("the key expires", func() bool { return c.GetKey(key).Status == kv.StatusNotFound })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRule(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c cluster) {
				c.requireWrite(newReport("5"), kv.StatusOK, 0)
				if test.change(c); test.isRaised {
					c.requireWrite(newReport("7"), kv.StatusOK, stateSkipped)
				} else {
					c.requireWrite(newReport("3"), kv.StatusOK, 0)
				}
			})
		})
	}
}

func TestAtomicWriteRespectsLatchOfAnyKey(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		c.PutValue("1", "m/1/b")
		c.EvictAll()
		c.Bucket.SetFaults(slowBucket)
		waitForConditional := c.startAttempts(newSingle(newNewerPut("m/1/b", "5")))
		c.Sleep(100 * time.Millisecond)
		c.requireWrite(newAtomic(newPut("m/1/a", "9"), newPut("m/1/b", "9")), kv.StatusOK, 0)
		c.requireResponse(waitForConditional(0), kv.StatusConditionFailed, 0)
		c.requireEntries("m/1/a=9 m/1/b=9")
	})
}

func TestPutBetweenLookupsOfAtomicWriteIsSeen(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		c.PutValue("1", "m/1/cold")
		c.EvictAll()
		c.PutValue("1", "m/1/hot")
		c.Bucket.SetFaults(slowBucket)
		waitForAtomic := c.startAttempts(newAtomic(newNewerPut("m/1/cold", "5"), newNewerPut("m/1/hot", "5")))
		c.Sleep(100 * time.Millisecond)
		c.PutValue("9", "m/1/hot")
		c.requireResponse(waitForAtomic(0), kv.StatusOK, 1<<1)
		c.requireEntries("m/1/cold=5 m/1/hot=9")
	})
}

func TestCrossedConditionsAdmitOneWrite(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		waitForResponse := c.startAttempts(
			newAtomic(newConditionalPut("m/1/a", "1", kv.ConditionAbsent), newPut("m/1/b", "1")),
			newAtomic(newConditionalPut("m/1/b", "2", kv.ConditionAbsent), newPut("m/1/a", "2")),
		)
		winner := 0
		if waitForResponse(0).Status != kv.StatusOK {
			winner = 1
		}
		c.requireResponse(waitForResponse(winner), kv.StatusOK, 0)
		c.requireResponse(waitForResponse(1-winner), kv.StatusConditionFailed, 0)
		c.requireEntries(fmt.Sprintf("m/1/a=%d m/1/b=%[1]d", winner+1))
	})
}

func TestBucketOutageRefusesOnlyUncachedColdStates(t *testing.T) {
	runWithRule(t, nodetest.Options{Settings: []string{"warm_replicas=false"}}, func(c cluster) {
		c.requireWrite(newReport("5"), kv.StatusOK, 0)
		c.PutValue("5", "m/2/state")
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.requireWrite(newReport("4"), kv.StatusOK, stateSkipped)
		c.requireWrite(newReport("6"), kv.StatusOK, 0)
		leader, _ := c.findLeader("m/1/state")
		c.KillNode(leader)
		c.requireWrite(newReport("5"), kv.StatusOK, stateSkipped)
		coldReport := newAtomic(newPut("m/2/h3", "3"), newNewerPut("m/2/state", "3"))
		c.requireAttempt(coldReport, kv.StatusRetry, 0)
		c.Bucket.SetFaults(objstore.Faults{})
		c.requireEntries("m/1/h4=4 m/1/h5=5 m/1/h6=6 m/1/state=6 m/2/state=5")
		c.requireWrite(coldReport, kv.StatusOK, stateSkipped)
	})
}

var slowBucket = objstore.Faults{LatencyP50: time.Second, LatencyP99: time.Second}

func TestVersionCacheStaysWithinMemoryLimit(t *testing.T) {
	const memoryLimit = 1 << 20
	runCluster(t, nodetest.Options{MemoryLimit: memoryLimit}, func(c cluster) {
		for _, status := range []kv.Status{kv.StatusOK, kv.StatusConditionFailed} {
			for index := range 300 {
				c.requireWrite(newSingle(newNewerPut(fmt.Sprintf("%01000d", index), "5")), status, 0)
			}
		}
		if size := c.SumMetric("tierkv_version_cache_bytes"); size == 0 || size > memoryLimit/6 {
			t.Errorf("the cache has %v bytes, expected at most a sixth of the limit", size)
		}
		if c.Sleep(11 * time.Minute); c.SumMetric("tierkv_version_cache_bytes") != 0 {
			t.Error("an idle range keeps the full cache")
		}
	})
}
