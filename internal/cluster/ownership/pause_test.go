package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

func TestPausedMajorityAcknowledgesNothingAfterItsRemoval(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.PutValue("old", "key")
		c.Sleep(10 * time.Second)
		leaderID := c.ListRanges()[len(c.ListRanges())-1].Leader
		index := slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == leaderID })
		c.Nodes[0], c.Nodes[index] = c.Nodes[index], c.Nodes[0]
		lost := isolateMajority(c)
		resumeFollower := pauseNodes(c, lost[1])
		var response *kv.Response
		c.Go(func() {
			request := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("new")}
			response = new(c.Router.Execute(request, c.Now().Add(2*time.Minute)))
		})
		c.Sleep(50 * time.Millisecond)
		resumeLeader := pauseNodes(c, lost[0])
		c.RequireNoError(recoverRanges(c))
		// The resumed nodes commit before they read the fence.
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
		resumeFollower()
		resumeLeader()
		c.WaitUntil("the put has returned", func() bool { return response != nil })
		if value := string(c.GetKey("key").Value); response.Status == kv.StatusOK && value != "new" {
			t.Errorf("the put was acknowledged, and the key has the value %q", value)
		}
	})
}

// reconnectingStore takes three round trips for a get, like one that needs a new TLS connection.
type reconnectingStore struct{ objstore.Store }

func (s reconnectingStore) Get(name string, offset, length int64, deadline time.Time) (data []byte, err error) {
	for range 3 {
		data, err = s.Store.Get(name, offset, length, deadline)
	}
	return data, err
}

// The bucket is healthy, so a second pause must not count as its silence.
func TestRemovedMajorityGetsNoLeaseAfterSecondPause(t *testing.T) {
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return reconnectingStore{store} }}
	for runTime := 100 * time.Millisecond; runTime <= 1500*time.Millisecond; runTime += 200 * time.Millisecond {
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			c.PutValue("old", "key")
			lost := isolateMajority(c)
			c.Sleep(10 * time.Second)
			resumeNodes := pauseNodes(c, lost...)
			c.RequireNoError(recoverRanges(c))
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 200 * time.Millisecond})
			for range 4 {
				resumeNodes()
				requireNoLeases(t, c, runTime, lost...)
				lost = slices.DeleteFunc(lost, func(member *nodetest.Member) bool { return member.Node == nil })
				resumeNodes = pauseNodes(c, lost...)
				c.Sleep(3 * time.Second)
			}
			resumeNodes()
		})
	}
}

func TestLeasesOutlastRepeatedPausesInBucketOutage(t *testing.T) {
	for _, faults := range []objstore.Faults{{LatencyP50: time.Hour}, {IsDown: true}} {
		for _, times := range [][2]time.Duration{{1200 * time.Millisecond, 1500 * time.Millisecond}, {800 * time.Millisecond, 100 * time.Millisecond}} {
			runWithData(t, func(c *nodetest.Cluster) {
				pauseTime, runTime := times[0], times[1]
				c.Bucket.SetFaults(faults)
				for endTime := c.Now().Add(time.Minute); c.Now().Before(endTime); {
					resumeNodes := pauseNodes(c, c.Nodes...)
					c.Sleep(pauseTime)
					resumeNodes()
					requireLeases(c, runTime)
				}
			})
		}
	}
}

// throttledDeleter refuses deletions while isThrottled is set.
type throttledDeleter struct {
	objstore.Store
	isThrottled  *bool
	refusalCount *int
}

func (s throttledDeleter) Delete(names []string, deadline time.Time) error {
	if *s.isThrottled {
		*s.refusalCount++
		return objstore.ErrThrottled
	}
	return s.Store.Delete(names, deadline)
}

func TestDeletionIsNotRetriedAfterGCPause(t *testing.T) {
	isThrottled, refusalCount := true, 0
	wrapStore := func(store objstore.Store) objstore.Store { return throttledDeleter{store, &isThrottled, &refusalCount} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		for range 2 {
			c.PutValue("value", "key")
			c.EvictAll()
		}
		c.CompactSpan(keyspace.UserSpan)
		c.Go(func() { _, _ = gc.RunCollection(c.NewRouter(), 0, c.GetDeadline()) })
		c.WaitUntil("a deletion is throttled", func() bool { return refusalCount > 0 })
		c.SetSetting("gc_paused", "true")
		isThrottled = false
		if c.Sleep(time.Minute); c.Bucket.GetStats().Delete > 0 {
			t.Error("objects were deleted during gc_paused")
		}
	})
}
