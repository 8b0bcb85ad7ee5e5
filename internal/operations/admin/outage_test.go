package admin_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func hasProblem(status *admin.Status, code string) bool {
	return slices.ContainsFunc(status.ListProblems(), func(problem admin.Problem) bool { return problem.Code == code })
}

func TestBucketOutageOfIdleClusterIsReportedWhileItLasts(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		for round := range 12 {
			c.Sleep(10 * time.Second)
			if status := c.GetStatus(); status.GetHealth() == admin.HealthOK || !hasProblem(status, "object_store_failing") {
				t.Fatalf("after %d0 s, the problems are %+v", round+1, status.ListProblems())
			}
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("the cluster is healthy", func() bool { return c.GetStatus().GetHealth() == admin.HealthOK })
	})
}

func TestMissingLeasesMakeClusterUnavailable(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.StopRanges(keyspace.SystemRangeID)
		c.Sleep(20 * time.Second)
		if status := c.GetStatus(); status.GetHealth() == admin.HealthUnavailable || hasProblem(status, "lease_missing") {
			t.Errorf("with the bucket, the health is %s and the problems are %+v", status.GetHealth(), status.ListProblems())
		}
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.Sleep(20 * time.Second)
		status := c.GetStatus()
		if first := status.ListProblems()[0]; status.GetHealth() != admin.HealthUnavailable ||
			first.Code != "lease_missing" || !strings.Contains(first.Cause, "owner record") {
			t.Errorf("without it, the health is %s and the problems are %+v", status.GetHealth(), status.ListProblems())
		}
		c.StopRanges()
		c.WaitUntil("all nodes have leases", func() bool { return !hasProblem(c.GetStatus(), "lease_missing") })
	})
}

func TestRequestsWithoutQuorumCountAsFailures(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.KillNode(c.Nodes[0])
		c.KillNode(c.Nodes[1])
		c.Sleep(time.Second)
		c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("key")}, c.Now().Add(time.Second))
		if c.SumMetric("tierkv_request_failures_total") == 0 {
			t.Error("no failure was counted")
		}
	})
}

func TestClusterThatRefusesWritesIsUnavailable(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for _, member := range c.Nodes[1:] {
			c.KillNode(member)
			member.DiskLimit = 8 << 20
			c.StartNode(member)
		}
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.WaitUntil("a write is refused", func() bool { return putRandomValue(c, 100_000) == kv.StatusDiskLimit })
		if status := c.GetStatus(); status.GetHealth() != admin.HealthUnavailable || !hasProblem(status, "writes_refused") {
			t.Errorf("health is %s with problems %+v", status.GetHealth(), status.ListProblems())
		}
	})
}

func putRandomValue(c *nodetest.Cluster, size int) kv.Status {
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(c.Random().Uint32())
	}
	return c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: value[:8], Value: value}, c.GetDeadline()).Status
}

func TestRefusalIsPredictedOnlyOnceUploadsFail(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"disk_limit=256MiB", "upload_age=3s"}}, func(c *nodetest.Cluster) {
		const bytesPerSecond, outageStart = 100_000, 40
		for second := range outageStart + 8 {
			if second == outageStart {
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			}
			putRandomValue(c, bytesPerSecond)
			c.Sleep(time.Second)
			if refusal := c.GetStatus().EstimateRefusal(); refusal != (admin.RefusalEstimate{}) && second < outageStart {
				t.Fatalf("a healthy cluster predicts the refusal %+v", refusal)
			}
		}
		status := c.GetStatus()
		remaining := status.EstimateRefusal().Remaining
		expected := time.Duration(status.Nodes[0].Load.BacklogLimit/bytesPerSecond) * time.Second
		if (remaining - expected).Abs() > expected/4 {
			t.Errorf("the time until refusal is %s, expected about %s", remaining, expected)
		}
	})
}
