package gc_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func isExpirationReported(c *nodetest.Cluster) bool {
	return slices.ContainsFunc(c.GetStatus().ListProblems(), func(problem admin.Problem) bool {
		return problem.Code == "objects_expiring" && problem.Severity == admin.SeverityCritical
	})
}

func TestRuleForExistingObjectsIsReportedByIdleCluster(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		c.SplitAt("m")
		c.PutValue("value", "a", "z")
		c.EvictAll()
		c.CreateSnapshot("daily")
		c.Sleep(time.Minute)
		c.Bucket.SetFaults(objstore.Faults{ExpiringNamePart: "/data/"})
		c.Sleep(40 * time.Second)
		if !isExpirationReported(c) || c.SumMetric("tierkv_object_expiration_announced") == 0 {
			t.Fatalf("the problems are %+v, expected objects_expiring and its metric", c.GetStatus().ListProblems())
		}
		if problems := c.FindProblems(); len(problems) != 1 || problems[0].Kind != verify.ProblemExpiration {
			t.Errorf("verify found %v, expected one expiration", problems)
		}
		if report, err := c.NewSnapshotClient().VerifySnapshot("daily"); err != nil || len(report.Problems) == 0 {
			t.Errorf("the snapshot's check returned %+v and %v, expected a problem", report, err)
		}
		if report := c.CollectGarbage(); report.Expiration == "" {
			t.Errorf("the collection's report is %+v, expected an expiration", report)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("the problem ends", func() bool { return !isExpirationReported(c) })
		c.RequireIntact()
	})
}

func TestAnnouncedExpirationStopsEviction(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "z")
		c.TierAll()
		c.Sleep(10 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{ExpiringNamePart: "/data/"})
		c.SetSetting("hot_retention", "1s")
		c.Sleep(time.Minute)
		if _, err := tiering.TierSpan(c.Router, keyspace.UserSpan, true, c.GetDeadline()); err == nil {
			t.Error("a requested eviction succeeded")
		}
		for _, object := range c.ListDataObjects() {
			c.Bucket.SetObject(object.Name, nil)
		}
		c.RequireContents()
		c.Bucket.SetFaults(objstore.Faults{})
		c.CollectGarbage()
		c.WaitUntil("the problem ends", func() bool { return !isExpirationReported(c) })
		c.EvictAll()
		c.RequireContents()
	})
}

func TestRuleForExpendableObjectsIsNotReported(t *testing.T) {
	for _, namePart := range []string{"/owner", "/probe-", "exports/"} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.Bucket.SetFaults(objstore.Faults{ExpiringNamePart: namePart})
			c.PutValue("value", "a")
			c.EvictAll()
			c.Sleep(time.Minute)
			if c.RequireIntact(); isExpirationReported(c) || c.CollectGarbage().Expiration != "" {
				t.Errorf("a rule for %q is reported", namePart)
			}
		})
	}
}

func TestRuleForAnotherClusterIsNotReported(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		name := keyspace.ClusterID{1}.String() + "/published/record"
		c.Bucket.SetObject(name, []byte{0})
		c.Bucket.SetFaults(objstore.Faults{ExpiringNamePart: name})
		attributes, err := c.Nodes[0].GetObjectClient().GetAttributes(objstore.PriorityRead, name, c.GetDeadline())
		if c.RequireNoError(err); attributes.Expiration == "" || isExpirationReported(c) {
			t.Errorf("the object has the expiration %q, expected one that is not reported", attributes.Expiration)
		}
	})
}
