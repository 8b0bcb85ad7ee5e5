package retention_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

const (
	duration = 20 * time.Second
	year     = 365 * 24 * time.Hour
)

// requireContentsOnAllNodes makes each node lose its leaderships in turn.
func requireContentsOnAllNodes(c *nodetest.Cluster) {
	for _, member := range c.Nodes {
		c.RequireContents()
		c.KillNode(member)
		c.RequireContents()
		c.StartNode(member)
		c.Sleep(time.Second)
	}
}

func TestKeysExpireFromAllTiersWithoutRewrite(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("old", "a", "m/cold", "m/deleted", "m/exempt/1", "m/exempt/short/1", "m0")
		c.EvictAll()
		c.PutValue("old", "b", "m/hot", "m/renewed", "z")
		c.TierAll()
		c.SetRetention("m/exempt/", time.Duration(expiry.Forever))
		c.SetRetention("m/exempt/short/", duration/2)
		c.SetRetention("m/", duration)
		c.Sleep(duration - time.Second)
		c.ExpectAbsent("m/exempt/short/1")
		c.PutValue("new", "m/renewed")
		c.DeleteKeys("m/deleted")
		c.TierAll()
		c.RequireContents()
		c.Sleep(time.Second + duration/4)
		c.ExpectAbsent("m/cold", "m/hot")
		requireContentsOnAllNodes(c)
		c.SplitAt("m/f")
		c.RequireContents()
		c.MergeAt("m/f")
		c.RequireIntact()
		c.EvictAll()
		c.RequireContents()
		if byteCount := c.SumMetric("tierkv_cold_compaction_bytes_total"); byteCount != 0 {
			t.Errorf("%v bytes were rewritten", byteCount)
		}
	})
}

func TestFullCompactionKeepsAgesApart(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetRetention("m/", duration)
		c.PutValue("old", "a", "m/1", "m/2", "m/3", "m/5")
		c.EvictAll()
		c.Sleep(duration / 2)
		c.PutValue("new", "m/2", "m/4")
		c.DeleteKeys("m/3")
		c.EvictAll()
		c.CompactSpan(keyspace.UserSpan)
		var entryCount int64
		for reference := range c.GetManifest().ListReferences() {
			entryCount += reference.Table.Info.EntryCount
		}
		if c.RequireIntact(); entryCount != 5 {
			t.Errorf("the tables have %d entries, expected only the 5 live ones", entryCount)
		}
		c.Sleep(duration * 3 / 4)
		c.ExpectAbsent("m/1", "m/5")
		c.RequireIntact()
	})
}

func TestManyRulesInOneRangeCauseNoEndlessRewrites(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for index := range 50 {
			c.SetRetention(keyspace.Key(fmt.Sprintf("%02d/", index)), year+time.Duration(index))
			c.PutValue("v", fmt.Sprintf("%02d/key", index))
		}
		c.Sleep(5 * time.Second)
		c.EvictAll()
		c.Sleep(duration)
		count, byteCount := c.GetManifest().CountReferences(), c.SumMetric("tierkv_cold_compaction_bytes_total")
		if c.RequireIntact(); count != 50 || byteCount != 0 {
			t.Errorf("%d references and %v rewritten bytes, expected 50 and 0", count, byteCount)
		}
	})
}

func TestMergedRangesKeepTheirAges(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetRetention("", duration)
		c.SplitAt("m")
		c.PutValue("old", "a")
		c.TierAll()
		c.Sleep(duration * 3 / 4)
		c.PutValue("new", "z")
		c.TierAll()
		c.MergeAt("m")
		c.CompactSpan(keyspace.UserSpan)
		c.Sleep(duration / 2)
		c.ExpectAbsent("a")
		c.RequireIntact()
	})
}

func TestRebuiltTableRevivesNothing(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetRetention("", duration)
		c.PutValue("old", "b")
		c.TierAll()
		c.Sleep(duration * 3 / 4)
		c.PutValue("new", "a", "c")
		c.TierAll()
		name := c.GetManifest().Runs[0][0].Table.Object.GetName(c.Nodes[0].GetHost().GetSystemState().ClusterID)
		c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline()))
		c.FindProblems()
		c.Sleep(duration / 2)
		c.ExpectAbsent("b")
		c.EvictAll()
		c.RequireIntact()
	})
}

// slowStore calls wait before each read.
type slowStore struct {
	objstore.Store
	wait *func()
}

func (s slowStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	(*s.wait)()
	return s.Store.Get(name, offset, length, deadline)
}

func TestConditionalWriteSeesExpiryDuringItsLookup(t *testing.T) {
	wait := func() {}
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return slowStore{store, &wait} }}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.SetRetention("other", time.Second)
		c.PutValue("old", "k")
		c.EvictAll()
		c.Sleep(5 * time.Second)
		isExpired := false
		wait = func() {
			for !isExpired {
				c.Sleep(10 * time.Millisecond)
			}
		}
		c.GoAfter(50*time.Millisecond, func() {
			c.SetRetention("k", time.Second)
			c.WaitUntil("the key expires", func() bool { return c.GetManifest().CountReferences() == 0 })
			isExpired = true
		})
		request := kv.Request{Kind: kv.KindPut, Key: []byte("k"), Value: []byte("new"), Condition: kv.ConditionPresent}
		if response := c.Router.Execute(request, c.GetDeadline()); response.Status != kv.StatusConditionFailed {
			t.Errorf("the write has status %q, expected a failed condition", response.Status)
		}
	})
}

func TestWrongClocksExpireNothingEarly(t *testing.T) {
	for _, wallError := range []time.Duration{-year, -time.Minute, time.Minute, year} {
		for _, indexes := range [][]int{{0}, {1}, {2}, {0, 1, 2}} {
			t.Run(fmt.Sprint(wallError, indexes), func(t *testing.T) {
				nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
					setError := func(wallError time.Duration) {
						for _, index := range indexes {
							c.SetWallClockError(c.Nodes[index], wallError)
						}
					}
					c.SetRetention("", duration)
					c.PutValue("v", "before")
					c.TierAll()
					setError(wallError)
					c.PutValue("v", "during")
					c.TierAll()
					c.Sleep(duration / 4)
					setError(0)
					c.Sleep(duration / 2)
					c.RequireContents()
					c.ExpectAbsent("before", "during")
					c.WaitUntil("both keys expire", func() bool { return c.GetManifest().CountReferences() == 0 })
					c.RequireContents()
				})
			})
		}
	}
}

func TestPreviewAndDeletedRuleRemoveNothing(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("m/", "m/2")
		c.PutValue("v", "a", "m/1", "m/2", "m/3")
		c.TierAll()
		c.SetRetention("m/", duration)
		c.SetRetention("m/", 0)
		rule := expiry.Rule{Prefix: "m/", Duration: expiry.Duration(duration)}
		if retention.ChangeRules(c.Router, system.ChangeRetention{Change: rule}, c.GetDeadline()) == nil {
			t.Error("a delayed repeat of the first change was accepted")
		}
		c.Sleep(2 * duration)
		c.PutValue("v", "m/4")
		c.TierAll()
		preview, err := retention.PreviewRules(c.Router, expiry.Rules{rule}, "m/", c.GetDeadline())
		if err != nil || preview.ExpiredWrites != 3 || preview.ExpiredBytes >= preview.ColdBytes {
			t.Errorf("the preview is %+v with error %v, expected 3 of 4 writes", preview, err)
		}
		c.RequireContents()
	})
}

func TestClockStepDuringStartupDoesNotDelayExpiry(t *testing.T) {
	nodetest.Run(t, nodetest.Options{SkipsInit: true}, func(c *nodetest.Cluster) {
		for _, member := range c.Nodes {
			c.SetWallClockError(member, year)
		}
		_, err := admin.Initialize(c.Router, c.Nodes[0].Address, settings.GetDefaults(), c.GetDeadline())
		c.RequireNoError(err)
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		c.SetRetention("", duration)
		c.PutValue("v", "k")
		c.TierAll()
		for _, member := range c.Nodes {
			c.KillNode(member)
			c.StartNode(member)
		}
		c.WaitUntil("the key expires", func() bool { return c.GetKey("k").Status == kv.StatusNotFound })
	})
}
