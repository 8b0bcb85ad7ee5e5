package retention_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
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

func TestKnownIssueNodesAndBucketShareWrongClock(t *testing.T) {
	var bucketClockError time.Duration
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return skewedStore{store, &bucketClockError} }}
	nodetest.RunKnownIssue(t, options, "a key expires early", func(c *nodetest.Cluster, isBucketClockWrong bool) bool {
		c.SetRetention("", duration)
		c.PutValue("value", "key")
		c.TierAll()
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		if isBucketClockWrong {
			bucketClockError = year
		}
		for _, member := range c.Nodes {
			member.InitialClockError = year
			c.StartNode(member)
		}
		c.Sleep(duration / 2)
		return string(c.GetKey("key").Value) != "value"
	})
}
