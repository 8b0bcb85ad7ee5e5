package ownership_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func TestFenceStopsMajorityWithSlowBucket(t *testing.T) {
	for _, latency := range []time.Duration{3 * time.Second, 8 * time.Second, 20 * time.Second} {
		runWithData(t, func(c *nodetest.Cluster) {
			// The copy differs from the bucket only by the fence.
			clusterID, fenced := c.ReadSystemState().ClusterID, c.Bucket.Clone()
			objects := objstore.NewClient(fenced, c.Process, nil, objstore.ClientOptions{})
			_, err := ownership.FenceCluster(objects, clusterID, [16]byte{1}, c.GetDeadline())
			c.RequireNoError(err)
			name := ownership.GetObjectName(clusterID)
			fence, err := fenced.Get(name, 0, -1, c.GetDeadline())
			c.RequireNoError(err)

			slowBucket := objstore.Faults{LatencyP50: latency}
			c.Bucket.SetFaults(slowBucket)
			requireLeases(c, time.Minute)
			for _, member := range c.Nodes {
				member.IsStopAllowed = true
			}
			c.Bucket.SetFaults(objstore.Faults{})
			c.RequireNoError(c.Bucket.Put(name, fence, c.GetDeadline()))
			c.Bucket.SetFaults(slowBucket)
			c.Sleep(max(ownership.FenceDelay, latency+10*time.Second))
			requireNoLeases(t, c, 30*time.Second, c.Nodes...)
			requireStopped(t, "recover cluster", c.Nodes...)
		})
	}
}

func TestEvictionChecksDoNotReportSlowBucketAsFailing(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.GetDeadline())
		c.RequireNoError(err)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 1200 * time.Millisecond})
		c.SetSetting("hot_retention", "10s")
		for range 12 {
			c.Sleep(10 * time.Second)
			if problems := c.GetStatus().ListProblems(); len(problems) > 0 {
				t.Fatalf("status reports %+v, expected no problem", problems)
			}
		}
	})
}

func TestSlowBucketKeepsHealthDegraded(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithData(t, func(c *nodetest.Cluster) {
		requireHealth := func(faults objstore.Faults, delay time.Duration, expected admin.Health) {
			t.Helper()
			c.Bucket.SetFaults(faults)
			c.Sleep(delay)
			for index := range 120 {
				if actual := c.GetStatus().GetHealth(); actual != expected {
					t.Fatalf("with %+v, health is %s in sample %d, expected %s", faults, actual, index, expected)
				}
				c.Sleep(time.Second)
			}
		}
		slow, silent := objstore.Faults{LatencyP50: 3500 * time.Millisecond}, objstore.Faults{LatencyP50: time.Hour}
		requireHealth(slow, 20*time.Second, admin.HealthDegraded)
		c.RequireContents()
		requireHealth(objstore.Faults{}, 45*time.Second, admin.HealthOK)
		requireHealth(silent, 6*time.Second, admin.HealthUnavailable)
		requireHealth(slow, time.Minute, admin.HealthDegraded)
		requireHealth(silent, 25*time.Second, admin.HealthUnavailable)
	})
}
