package retention_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// uploadInHighGeneration splits at "m", and uploads key "p" in a generation that the left range has not reached.
func uploadInHighGeneration(c *nodetest.Cluster) {
	c.SetRetention("", duration)
	c.SplitAt("m")
	for range 5 {
		c.PutValue("old", "p")
		_, err := tiering.TierSpan(c.Router, keyspace.Span{Start: "m"}, false, c.GetDeadline())
		c.RequireNoError(err)
	}
}

// dataPutInterceptor calls *beforePut, if set, before it stores a data object.
type dataPutInterceptor struct {
	objstore.Store
	beforePut *func()
}

func (s dataPutInterceptor) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if *s.beforePut != nil && strings.Contains(name, "/data/") {
		(*s.beforePut)()
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func TestRebuildAfterMergeRevivesNoExpiredKey(t *testing.T) {
	for _, isDelayed := range []bool{false, true} {
		var beforePut func()
		wrapStore := func(store objstore.Store) objstore.Store { return dataPutInterceptor{store, &beforePut} }
		nodetest.Run(t, nodetest.Options{WrapStore: wrapStore, LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
			uploadInHighGeneration(c)
			expiryTime := c.Now().Add(duration*5/4 + 2*time.Second)
			c.Sleep(duration * 3 / 4)
			c.PutValue("new", "a", "z")
			c.MergeAt("m")
			c.TierAll()
			object := c.GetManifest().Runs[0].Find([]byte("a")).Table.Object
			c.RequireNoError(c.Bucket.Delete([]string{object.GetName(c.ReadSystemState().ClusterID)}, c.GetDeadline()))
			waitForExpiry := func() { c.Sleep(max(0, expiryTime.Sub(c.Now()))) }
			if isDelayed {
				beforePut = waitForExpiry
			}
			c.FindProblems()
			waitForExpiry()
			c.ExpectAbsent("p")
			c.RequireIntact()
		})
	}
}

func TestMergeDoesNotPostponeExpiry(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		uploadInHighGeneration(c)
		c.Sleep(duration * 3 / 4)
		c.PutValue("pending", "a", "z")
		c.MergeAt("m")
		c.Sleep(duration / 2)
		c.ExpectAbsent("p")
		requireContentsOnAllNodes(c)
	})
}

func TestExpiryKeepsHotCopiesOfOtherKeys(t *testing.T) {
	for name, uploadKeys := range map[string]func(c *nodetest.Cluster){
		"merge": func(c *nodetest.Cluster) {
			uploadInHighGeneration(c)
			c.Sleep(duration * 3 / 4)
			c.PutValue("new", "a")
			c.TierAll()
			c.MergeAt("m")
			c.TierAll()
		},
		"two rules": func(c *nodetest.Cluster) {
			c.SetRetention("", duration)
			c.SetRetention("s", time.Second)
			c.PutValue("old", "p")
			c.TierAll()
			c.Sleep(duration * 3 / 4)
			c.PutValue("new", "a", "s")
			c.TierAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
				uploadKeys(c)
				c.Sleep(duration / 2)
				c.ExpectAbsent("p", "s")
				for _, object := range c.ListDataObjects() {
					c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
				}
				c.FindProblems()
				c.RequireIntact()
			})
		})
	}
}

func TestCompactionAfterMergesDoesNotPostponeExpiry(t *testing.T) {
	const longDuration = 100 * time.Second
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetRetention("", longDuration)
		c.SplitAt("h", "s")
		for _, suffix := range []string{"0", "1"} {
			c.PutValue("old", "a"+suffix, "z"+suffix)
			c.TierAll()
		}
		c.Sleep(longDuration * 3 / 4)
		c.PutValue("new", "m")
		// The eviction leaves no bounds of hot tables at which the compaction would cut.
		c.EvictAll()
		c.MergeAt("h", "s")
		c.CompactSpan(keyspace.UserSpan)
		c.Sleep(longDuration / 2)
		c.ExpectAbsent("a0", "a1", "z0", "z1")
		c.RequireIntact()
	})
}

func TestTableAboveExpiredTableOfBothMergedSidesIsRebuilt(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		c.PutValue("old", "a", "c")
		uploadInHighGeneration(c)
		c.CompactSpan(keyspace.Span{Start: "m"})
		_, err := tiering.TierSpan(c.Router, keyspace.Span{End: "m"}, false, c.GetDeadline())
		c.RequireNoError(err)
		c.Sleep(duration * 3 / 4)
		c.PutValue("new", "b")
		c.MergeAt("m")
		c.CompactSpan(keyspace.UserSpan)
		if runs := c.GetManifest().Runs; len(runs) != 1 || len(runs[0]) != 1 {
			t.Fatalf("the runs are %+v, expected one table of both sides", runs)
		}
		c.TierAll()
		c.WaitUntil("the old keys have expired", func() bool { return len(c.GetManifest().Runs) == 1 })
		c.ExpectAbsent("a", "c", "p")
		c.SetRetention("", 0)
		for _, object := range c.ListDataObjects() {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
		if report := c.CollectGarbage(); report.LostObjects > 0 {
			t.Fatalf("object %s is lost", report.FirstLostObject)
		}
		c.EvictAll()
		c.RequireIntact()
	})
}
