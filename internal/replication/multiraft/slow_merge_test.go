package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// measureMaxLatency repeats request in the background.
func (c testCluster) measureMaxLatency(request kv.Request) (maxLatency *time.Duration) {
	maxLatency = new(time.Duration)
	c.Go(func() {
		for ; ; c.Sleep(100 * time.Millisecond) {
			startTime := c.Now()
			if response := c.Router.Execute(request, c.GetDeadline()); response.Status != kv.StatusOK && response.Status != kv.StatusNotFound {
				c.t.Errorf("request of kind %v: %v", request.Kind, response.GetError())
			}
			*maxLatency = max(*maxLatency, c.Now().Sub(startTime))
		}
	})
	return maxLatency
}

func TestMergeCommitsWithSlowReplica(t *testing.T) {
	runForSyncLatencies(t, 3, func(c testCluster, latency time.Duration) {
		defer c.slowDownSyncs(latency, c.findFollower())()
		c.Sleep(10 * latency)
		readLatency := c.measureMaxLatency(kv.Request{Kind: kv.KindGet, Key: []byte(rightKey)})
		writeLatency := c.measureMaxLatency(kv.Request{Kind: kv.KindDelete, Key: []byte(rightKey + "/absent")})
		c.RequireNoError(admin.MergeAt(c.Router, boundary, c.Now().Add(2*time.Minute)))
		c.Sleep(time.Second)
		c.t.Logf("the slowest read took %v, and the slowest write %v", *readLatency, *writeLatency)
		if abortCount := c.SumMetric("tierkv_merge_aborts_total"); abortCount > 0 || *readLatency > 250*time.Millisecond || *writeLatency > 8*latency {
			c.t.Errorf("%.0f attempts aborted; expected none, reads within 250ms and writes within %v", abortCount, 8*latency)
		}
	})
}

func TestAutomaticMergeWaitsOnlyForVerySlowReplica(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 3, Settings: []string{"auto_merge=false"}}, func(c testCluster) {
		_, err := router.CallRange(c.Router, nodeapi.SplitRange, boundary, nodeapi.SplitRequest{}, c.GetDeadline())
		c.RequireNoError(err)
		c.waitUntilSettled()
		slow := c.findFollower()
		for _, latency := range []time.Duration{2 * time.Second, time.Second} {
			restore := c.slowDownSyncs(latency, slow)
			c.Sleep(20 * latency)
			_, err := router.CallRange(c.Router, nodeapi.MergeRange, leftKey, nodeapi.MergeRequest{Boundary: boundary}, c.Now().Add(15*time.Second))
			if (err == nil) != (latency == time.Second) || c.SumMetric("tierkv_merge_aborts_total") > 0 {
				t.Errorf("with syncs of %v, the merge aborted or had the unexpected result %v", latency, err)
			}
			restore()
		}
	})
}

func TestFrozenRangeServesNoReadAfterReports(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 3, Settings: []string{"auto_merge=false"}}, func(c testCluster) {
		c.SplitAt(boundary)
		c.waitUntilSettled()
		slow := c.findFollower()
		restore := c.slowDownSyncs(300*time.Millisecond, slow)
		rightRoute, waitForMerge := c.describeRange(rightKey), c.startMerge()
		c.WaitUntil("the range is frozen", func() bool {
			return getLocalState(c.findMember(rightRoute.Leader), rightRoute.Descriptor.ID).IsFrozen()
		})
		// The right leader cannot tell whether the left range has committed.
		c.StopRanges(leftID)
		c.Sleep(5 * time.Second)
		if response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(rightKey)}, c.Now().Add(time.Second)); response.Status != kv.StatusRetry {
			t.Errorf("a read after all reports has status %v, expected %v", response.Status, kv.StatusRetry)
		}
		c.StopRanges()
		restore()
		waitForMerge()
	})
}
