package ownership_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// Nodes 1 to 3 restart, and the copies of 4 and 5 join them. The old directories of those reach only the bucket.
func TestOriginalsThatStartWithTheirCopiesLoseNoWrite(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, copyDelay := range []time.Duration{0, time.Second, 1500 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		t.Run(copyDelay.String(), func(t *testing.T) {
			runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
				killNodes(c, c.Nodes...)
				moved := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
				for index, member := range moved.Nodes[:3] {
					member.Address, c.Nodes[index+2].IsStopAllowed = c.Nodes[index].Address, true
				}
				c.Bucket.SetFaults(objstore.Faults{LatencyP50: 50 * time.Millisecond})
				c.GoAfter(copyDelay, func() { startNodes(moved, moved.Nodes...) })
				startNodes(c, c.Nodes[3:]...)
				isDeleted := deleteHotKey(c) == nil
				if isServed := readHotKey(moved, time.Minute) == "value"; isDeleted && isServed {
					t.Error("the copies return a key that the old directories have deleted")
				}
			})
		})
	}
}

func TestVoidCopyMarkersAllowLeasesFromBucket(t *testing.T) {
	for _, isAbandoned := range []bool{true, false} {
		t.Run(fmt.Sprint("abandoned ", isAbandoned), func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				markerPrefix := fmt.Sprintf("nodes/%s/copy-", c.ReadSystemState().ClusterID)
				if !isAbandoned {
					killNodes(c, c.Nodes...)
				}
				copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true})
				if startNodes(copied, copied.Nodes...); len(c.Bucket.ListObjects(markerPrefix)) != len(c.Nodes) {
					t.Fatal("a copy has stored no marker")
				}
				if isAbandoned {
					c.Sleep(15 * time.Second)
				} else {
					c = copied
					requireHotKeyStatus(t, c, time.Minute, kv.StatusOK)
					c.Sleep(time.Second)
				}
				killNodes(c, c.Nodes...)
				c.StopRanges(keyspace.SystemRangeID)
				startNodes(c, c.Nodes...)
				requireHotKeyStatus(t, c, 5*time.Second, kv.StatusOK)
			})
		})
	}
}

func TestMarkerListingsDoNotDelayFirstLease(t *testing.T) {
	runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
		killNodes(c, c.Nodes...)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 3 * time.Second})
		startNodes(c, c.Nodes[3:]...)
		requireHotKeyStatus(t, c, 21*time.Second, kv.StatusOK)
	})
}

// listDenyingStore fails all listings while isDenied is set.
type listDenyingStore struct {
	objstore.Store
	isDenied *bool
}

func (s listDenyingStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	if *s.isDenied {
		return nil, "", errors.New("access denied")
	}
	return s.Store.List(prefix, token, deadline)
}

func TestKnownIssueRestartWithoutSystemRangeNeedsListing(t *testing.T) {
	isDenied := false
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return listDenyingStore{store, &isDenied} }}
	nodetest.RunKnownIssue(t, options, "a range with a majority refuses a get", func(c *nodetest.Cluster, hasTrigger bool) bool {
		c.PutValue("value", "hot")
		c.Sleep(10 * time.Second)
		killNodes(c, c.Nodes...)
		c.StopRanges(keyspace.SystemRangeID)
		isDenied = hasTrigger
		defer func() { isDenied = false }()
		startNodes(c, c.Nodes...)
		return readHotKey(c, time.Minute) == ""
	})
}
