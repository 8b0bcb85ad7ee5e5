package gc_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// runWithSegments creates seven ranges with one object each, of which a cycle holds two references in memory.
func runWithSegments(t *testing.T, options nodetest.Options, test func(*nodetest.Cluster)) {
	gc.SetSegmentLength(t, 2)
	options.Tuning.Tiering.DisableCompaction = true
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		for index := range 7 {
			key := fmt.Sprint("k", index)
			c.SplitAt(keyspace.Key(key))
			c.PutValue("value", key)
			c.TierAll()
		}
		test(c)
	})
}

func listNamesContaining(c *nodetest.Cluster, text string) (names []string) {
	for _, object := range c.Bucket.ListObjects("") {
		if strings.Contains(object.Name, text) {
			names = append(names, object.Name)
		}
	}
	return names
}

func collectAndKeepPoints(c *nodetest.Cluster) gc.Report {
	report, err := gc.PublishPoint(c.Router, 0, c.GetDeadline())
	c.RequireNoError(err)
	return report
}

func replaceAllObjects(c *nodetest.Cluster) {
	c.PutValue("newer", "k0", "k1", "k2", "k3", "k4", "k5", "k6")
	c.EvictAll()
	c.CompactSpan(keyspace.UserSpan)
}

func TestSegmentedPointKeepsItsObjects(t *testing.T) {
	const expectedSegmentCount = 3
	runWithSegments(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.CollectGarbage()
		if names := listNamesContaining(c, "/objects-"); len(names) != expectedSegmentCount {
			t.Fatalf("the segments are %v, expected %d", names, expectedSegmentCount)
		}
		replaceAllObjects(c)
		if report := collectAndKeepPoints(c); report.RetainedObjects != 7 || report.DeletedObjects == 0 {
			t.Fatalf("the report is %+v, expected 7 retained objects and the later upload deleted", report)
		}
		if report := c.CollectGarbage(); report.DeletedObjects != 7 || report.KeptBytes != report.ReferencedBytes {
			t.Fatalf("the report is %+v, expected 7 deleted objects", report)
		}
		if names := listNamesContaining(c, "/scratch-"); len(names) > 0 {
			t.Fatalf("the temporary objects %v remain", names)
		}
		c.RequireIntact()
	})
}

func TestPointWithoutASegmentKeepsAllOlderObjects(t *testing.T) {
	runWithSegments(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.CollectGarbage()
		named := c.ListDataObjects()
		c.RequireNoError(c.Bucket.Delete(listNamesContaining(c, "/objects-1"), time.Time{}))
		replaceAllObjects(c)
		collectAndKeepPoints(c)
		for _, object := range named {
			if !hasObject(c, object.Name) {
				t.Errorf("object %s of the damaged point was deleted", object.Name)
			}
		}
	})
}

func TestShardedListingFindsAMissingObject(t *testing.T) {
	runWithSegments(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.RequireNoError(c.Bucket.Delete([]string{c.ListDataObjects()[3].Name}, time.Time{}))
		if report := c.CollectGarbage(); report.RepairedObjects != 1 || report.LostObjects != 0 {
			t.Fatalf("the report is %+v, expected one repaired object", report)
		}
		c.EvictAll()
		c.RequireIntact()
	})
}

// scratchDamagingStore applies *damage, if set, to each extent that it reads from a temporary object.
type scratchDamagingStore struct {
	objstore.Store
	damage *func([]byte) ([]byte, error)
}

func (s scratchDamagingStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	data, err := s.Store.Get(name, offset, length, deadline)
	if err == nil && *s.damage != nil && strings.Contains(name, "/scratch-") {
		return (*s.damage)(slices.Clone(data))
	}
	return data, err
}

func TestCycleWithUnreadableReferencesDeletesNoObject(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	var damage func([]byte) ([]byte, error)
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return scratchDamagingStore{store, &damage} }}
	runWithSegments(t, options, func(c *nodetest.Cluster) {
		objects := c.ListDataObjects()
		for _, damage = range []func([]byte) ([]byte, error){
			func(data []byte) ([]byte, error) { data[0]++; return data, nil },
			func([]byte) ([]byte, error) { return nil, objstore.ErrNotFound },
		} {
			if _, err := gc.PublishPoint(c.Router, 0, c.GetDeadline()); err == nil || !slices.Equal(c.ListDataObjects(), objects) {
				t.Fatalf("the cycle returned error %v and left %v, expected a failure and %v", err, c.ListDataObjects(), objects)
			}
		}
		damage = nil
		c.CollectGarbage()
		c.EvictAll()
		c.RequireIntact()
	})
}
