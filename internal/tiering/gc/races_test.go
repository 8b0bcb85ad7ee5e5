package gc_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// storeHooks run before the requests for table objects, on any node.
type storeHooks struct {
	// beforeGet runs once.
	beforeGet func(name string)
	beforePut func(name string, data []byte)
}

type hookedStore struct {
	objstore.Store
	*storeHooks
}

func (h *storeHooks) wrapStore(store objstore.Store) objstore.Store { return hookedStore{store, h} }

func (s hookedStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if hook := s.beforeGet; hook != nil && strings.Contains(name, "/data/") {
		s.beforeGet = nil
		hook(name)
	}
	return s.Store.Get(name, offset, length, deadline)
}

func (s hookedStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if s.beforePut != nil && strings.Contains(name, "/data/") {
		s.beforePut(name, data)
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func TestReadWhoseObjectIsCollectedRetriesOnTheNewManifest(t *testing.T) {
	for name, read := range map[string]func(*nodetest.Cluster){
		"scan": (*nodetest.Cluster).RequireContents,
		"get": func(c *nodetest.Cluster) {
			if response := c.GetKey("a"); response.Status != kv.StatusOK || string(response.Value) != "value" {
				t.Errorf("the get has status %q and value %q", response.Status, response.Value)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			hooks, isCollected := &storeHooks{}, false
			nodetest.Run(t, nodetest.Options{WrapStore: hooks.wrapStore}, func(c *nodetest.Cluster) {
				c.PutValue("value", "a", "z")
				c.EvictAll()
				// Every replica now fetches the metadata, so that the next request is the read's.
				c.Sleep(time.Minute)
				hooks.beforeGet = func(name string) {
					c.CompactSpan(keyspace.UserSpan)
					c.CollectGarbage()
					isCollected = !hasObject(c, name)
				}
				if read(c); !isCollected {
					t.Error("the read ended before its object was collected")
				}
			})
		})
	}
}

func TestUploadThatItsLeaderGaveUpCommitsUnderTheSuccessor(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "z")
		// The followers store the CommitUpload, but no leader hears of that.
		var leader *nodetest.Member
		restore := c.AddFilter(func(message nodetest.RaftMessage) bool {
			for _, command := range multiraft.ListCommands(message.Message) {
				if leader == nil && command.CommitUpload != nil {
					leader = message.From
				}
			}
			return leader != nil && message.RangeID != keyspace.SystemRangeID && message.Message.Kind == consensus.MessageAppendResponse
		})
		if _, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(time.Minute)); err == nil || leader == nil {
			t.Fatalf("the upload ended with error %v; its commit must be proposed and time out", err)
		}
		name := c.ListDataObjects()[0].Name
		c.KillNode(leader)
		restore()
		c.StartNode(leader)
		c.CollectGarbage()
		c.EvictAll()
		if objects := c.ListDataObjects(); len(objects) != 1 || objects[0].Name != name {
			t.Errorf("the bucket holds %v, expected only %s", objects, name)
		}
		c.RequireIntact()
	})
}

func TestNoObjectNameIsReusedAcrossLeadersRestartsAndCollections(t *testing.T) {
	const roundCount = 9
	contents := map[string][]byte{}
	hooks := &storeHooks{beforePut: func(name string, data []byte) {
		if earlier, isKnown := contents[name]; isKnown && !bytes.Equal(earlier, data) {
			t.Errorf("object %s was written with two contents", name)
		}
		contents[name] = bytes.Clone(data)
	}}
	nodetest.Run(t, nodetest.Options{WrapStore: hooks.wrapStore}, func(c *nodetest.Cluster) {
		for round := range roundCount {
			c.PutValue(strings.Repeat("v", 1+round), "a")
			// The nodes lose power between the put and the commit, so the successor uploads the same generation and one more.
			hasLanded, observePut := sched.NewFuture[struct{}](c), hooks.beforePut
			hooks.beforePut = func(name string, data []byte) {
				observePut(name, data)
				hooks.beforePut = observePut
				c.RequireNoError(c.Bucket.Put(name, data, c.GetDeadline()))
				hasLanded.Resolve(struct{}{}, nil)
				c.Sleep(time.Hour)
			}
			c.Go(func() { _, _ = tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(100*time.Millisecond)) })
			_, err := hasLanded.Wait(c.GetDeadline())
			c.RequireNoError(err)
			for _, member := range c.Nodes {
				c.KillNode(member)
				c.StartNode(member)
			}
			c.PutValue(strings.Repeat("w", 1+round), "b")
			c.EvictAll()
			if round%3 == 0 {
				c.CollectGarbage()
			}
		}
		if c.RequireIntact(); len(contents) < 2*roundCount {
			t.Errorf("%d rounds wrote %d objects, expected two each", roundCount, len(contents))
		}
	})
}

func TestObjectThatLandsAfterACollectionGoesInTheNext(t *testing.T) {
	var orphanName string
	var orphanData []byte
	hooks := &storeHooks{beforePut: func(name string, data []byte) {
		if orphanName == "" {
			orphanName, orphanData = name, bytes.Clone(data)
		}
	}}
	nodetest.Run(t, nodetest.Options{WrapStore: hooks.wrapStore}, func(c *nodetest.Cluster) {
		c.PutValue("deleted", "a", "z")
		c.EvictAll()
		c.DeleteKeys("a")
		c.EvictAll()
		c.CompactSpan(keyspace.UserSpan)
		c.CollectGarbage()
		// A timed-out attempt of the first put lands now. It holds a value whose tombstone has been dropped.
		c.RequireNoError(c.Bucket.Put(orphanName, orphanData, c.GetDeadline()))
		for _, member := range c.Nodes {
			c.KillNode(member)
			c.StartNode(member)
		}
		c.RequireIntact()
		if report := c.CollectGarbage(); hasObject(c, orphanName) {
			t.Errorf("the late object %s outlived a collection with report %+v", orphanName, report)
		}
	})
}
