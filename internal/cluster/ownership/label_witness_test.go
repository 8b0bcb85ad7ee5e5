package ownership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// slowLabelStore calls sleep before each HEAD of a label.
type slowLabelStore struct {
	objstore.Store
	sleep func(time.Time)
}

func (s slowLabelStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	if strings.Contains(name, "/label-") {
		s.sleep(deadline)
	}
	return s.Store.GetAttributes(name, deadline)
}

// With its retries, the first node needs 13 s for a vote.
func TestNewClusterWithSlowWitnessGetsLabel(t *testing.T) {
	var nextSleep func(time.Time)
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store {
		if nextSleep != nil {
			store, nextSleep = slowLabelStore{store, nextSleep}, nil
		}
		return store
	}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		nextSleep = func(deadline time.Time) { c.Sleep(min(7*time.Second, deadline.Sub(c.Now())+time.Millisecond)) }
		created := c.StartEmptyCluster("new")
		if c.Sleep(time.Minute); created.ReadSystemState().GetBucketLabelName() == "" {
			t.Error("the cluster has no label a minute after its creation")
		}
	})
}
