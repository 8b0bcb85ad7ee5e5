package namedsnapshot_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

const day = 24 * time.Hour

// skewedStore gives the bucket a wrong date.
type skewedStore struct {
	objstore.Store
	clockError *time.Duration
}

func (s skewedStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	attributes, err := s.Store.GetAttributes(name, deadline)
	attributes.ServerTime = attributes.ServerTime.Add(*s.clockError)
	return attributes, err
}

func createSnapshot(c *nodetest.Cluster, name string, ttl time.Duration) {
	_, err := c.NewSnapshotClient().CreateSnapshot(snapshotapi.CreateOptions{Name: name, TTL: ttl}, nil)
	c.RequireNoError(err)
}

func requireNames(t *testing.T, c *nodetest.Cluster, expected ...string) {
	t.Helper()
	if names := listNames(c); !slices.Equal(names, expected) {
		t.Fatalf("the snapshots are %q, expected %q", names, expected)
	}
}

func TestWrongDateAtStartExpiresNoSnapshotAndNoChange(t *testing.T) {
	var clockError time.Duration
	wrapStore := func(store objstore.Store) objstore.Store { return skewedStore{store, &clockError} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		consumer := c.CreateFeed("all", "")
		c.PutValue("v", "k")
		createSnapshot(c, "bill", 90*day)
		createSnapshot(c, "short", 90*time.Second)
		c.EvictAll()
		for _, clockError = range []time.Duration{365 * day, 0} {
			for _, member := range c.Nodes {
				c.KillNode(member)
			}
			for _, member := range c.Nodes {
				member.InitialClockError = clockError
				c.StartNode(member)
			}
			// The second system leader sweeps with a timeline that has the wrong date.
			c.Sleep(time.Minute)
			leader := c.FindSystemLeader()
			c.KillNode(leader)
			c.Sleep(10 * time.Second)
			c.StartNode(leader)
			c.Sleep(time.Minute)
			if names := listNames(c); !slices.Equal(names, []string{"bill"}) {
				t.Errorf("with a clock error of %s the snapshots are %q, expected bill", clockError, names)
			}
		}
		if log := consumer.TakeLog(); len(log) != 1 {
			t.Errorf("the feed has the changes %q, expected one", log)
		}
	})
}

func TestPinnedClusterKeepsEarlierSnapshotsAndChanges(t *testing.T) {
	// A pin that release 0.4 stored has no time.
	for _, hasPinTime := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.CreateFeed("all", "")
			c.PutValue("v", "k")
			expected := c.CreateSnapshot("bill")
			createSnapshot(c, "short", time.Minute)
			if hasPinTime {
				for _, member := range c.Nodes {
					c.CutPower(member)
				}
				for _, member := range c.Nodes {
					c.StartNode(member)
				}
			} else {
				c.CommitCommand(keyspace.SystemKey, &rangestate.Command{System: &system.Command{SetObjectsPinned: new(true)}})
			}
			requireStatus(t, c.NewSnapshotClient().DeleteSnapshot("bill"), kv.StatusFailed, "gc unpin")
			if hasPinTime {
				c.CreateSnapshot("later")
				c.RequireNoError(c.NewSnapshotClient().DeleteSnapshot("later"))
			}
			c.SetSetting("feed_retention", "10s")
			c.Sleep(2 * time.Minute)
			c.CollectGarbage()
			requireNames(t, c, "bill", "short")
			c.RequireSnapshot("short", expected)
			readFeed := func() error { return c.NewFeedCopy("all", feedapi.ReadOptions{}).CatchUp(nil) }
			c.RequireNoError(readFeed())

			c.RequireNoError(gc.UnpinObjects(c.Router, c.GetDeadline()))
			c.RequireNoError(c.NewSnapshotClient().DeleteSnapshot("bill"))
			c.WaitUntil("the snapshot and the change have expired", func() bool { return listNames(c) == nil && errors.Is(readFeed(), feedapi.ErrGap) })
		})
	}
}
