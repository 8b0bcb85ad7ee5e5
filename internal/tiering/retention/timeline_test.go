package retention_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

// skewedStore adds clockError to the dates of its responses.
type skewedStore struct {
	objstore.Store
	clockError *time.Duration
}

func (s skewedStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	attributes, err := s.Store.GetAttributes(name, deadline)
	attributes.ServerTime = attributes.ServerTime.Add(*s.clockError)
	return attributes, err
}

// runWithSharedClock gives test a function that stops all nodes for downtime, and starts them with the bucket's new clockError.
func runWithSharedClock(t *testing.T, test func(c *nodetest.Cluster, restartAll func(downtime, clockError time.Duration))) {
	var bucketClockError time.Duration
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return skewedStore{store, &bucketClockError} }}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		test(c, func(downtime, clockError time.Duration) {
			for _, member := range c.Nodes {
				c.KillNode(member)
			}
			c.Sleep(downtime)
			bucketClockError = clockError
			for _, member := range c.Nodes {
				member.InitialClockError = clockError
				c.StartNode(member)
			}
		})
	})
}

func getRetention(c *nodetest.Cluster) system.Retention {
	current, err := retention.GetRules(c.Router, c.GetDeadline())
	c.RequireNoError(err)
	return current
}

func isDelayReported(c *nodetest.Cluster) bool {
	return slices.ContainsFunc(c.GetStatus().ListProblems(), func(problem admin.Problem) bool { return problem.Code == "retention_delayed" })
}

func TestWrongClockOfNodesAndBucketExpiresNothingEarly(t *testing.T) {
	for name, test := range map[string]struct {
		errorAtWrite, laterError time.Duration
		isRuleLater              bool
	}{
		"ahead":                {laterError: year},
		"ahead before a rule":  {laterError: year, isRuleLater: true},
		"behind and corrected": {errorAtWrite: -year},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSharedClock(t, func(c *nodetest.Cluster, restartAll func(downtime, clockError time.Duration)) {
				if !test.isRuleLater {
					c.SetRetention("", duration)
				}
				if test.errorAtWrite != 0 {
					restartAll(0, test.errorAtWrite)
				}
				c.PutValue("value", "key")
				c.TierAll()
				restartAll(0, test.laterError)
				c.SetRetention("", duration)
				c.Sleep(duration / 2)
				c.RequireContents()
				c.Sleep(duration)
				c.ExpectAbsent("key")
				c.RequireContents()
			})
		})
	}
}

func TestDowntimeCountsAfterResume(t *testing.T) {
	runWithSharedClock(t, func(c *nodetest.Cluster, restartAll func(downtime, clockError time.Duration)) {
		c.SetRetention("", 5*duration)
		c.PutValue("value", "key")
		c.TierAll()
		restartAll(10*duration, 0)
		c.Sleep(duration)
		if c.RequireContents(); !isDelayReported(c) {
			t.Error("the status does not report the delay")
		}
		resume := system.ChangeRetention{Sequence: getRetention(c).Sequence, EndsPause: true}
		c.RequireNoError(retention.ChangeRules(c.Router, resume, c.GetDeadline()))
		c.Sleep(duration / 2)
		c.ExpectAbsent("key")
		if c.RequireContents(); isDelayReported(c) {
			t.Error("the status reports a delay after the resume")
		}
	})
}

func TestFailoverOfSystemRangeKeepsMeasuredTime(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetRetention("", year)
		for range 3 {
			c.Sleep(50 * time.Second)
			leader := c.FindSystemLeader()
			c.KillNode(leader)
			c.Sleep(5 * time.Second)
			c.StartNode(leader)
		}
		if delay := getRetention(c).Timeline.GetDelay(expiry.Duration(year), c.Now()); delay > 4*time.Second {
			t.Errorf("three failovers delay expiry by %s, expected about 1 s each at most", delay)
		}
	})
}
