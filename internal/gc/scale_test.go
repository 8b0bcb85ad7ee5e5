package gc_test

import (
	"flag"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/gc"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
)

var rangeCount = flag.Int("ranges", 24, "ranges of TestCollectionOfLargeManifests; 12000 makes 400 TB")

const (
	coldBytesPerRange = int64(400e12) / 12000
	listPageSize      = 1000
	// garbageInterval makes one object in so many unreferenced.
	garbageInterval = 100
)

// syntheticListing is a bucket whose data objects have only names and sizes, and whose listings take no time.
type syntheticListing struct {
	// objects is sorted by name.
	objects                  []objstore.ObjectInfo
	deletedNames             []string
	listCount, deletionCount int
	onFirstPage              func()
}

type syntheticStore struct {
	objstore.Store
	*syntheticListing
}

func (s syntheticStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	if !strings.HasSuffix(prefix, "/data/") {
		return s.Store.List(prefix, token, deadline)
	}
	if s.listCount++; token == "" && s.onFirstPage != nil {
		s.onFirstPage()
	}
	first, _ := slices.BinarySearchFunc(s.objects, token, func(object objstore.ObjectInfo, name string) int { return strings.Compare(object.Name, name) })
	rest := s.objects[first:]
	if len(rest) <= listPageSize {
		return rest, "", nil
	}
	return rest[:listPageSize], rest[listPageSize].Name, nil
}

func (s syntheticStore) Delete(names []string, deadline time.Time) error {
	if !strings.Contains(names[0], "/data/") {
		return s.Store.Delete(names, deadline)
	}
	s.deletedNames, s.deletionCount = append(s.deletedNames, names...), s.deletionCount+1
	return nil
}

func measureHeapBytes() int64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc)
}

// TestCollectionOfLargeManifests gives each range the reference deployment's 33 GB of cold data. With -v it prints the sizes and the cost of a cycle.
func TestCollectionOfLargeManifests(t *testing.T) {
	listing := new(syntheticListing)
	options := nodetest.Options{
		NodeCount: 3, Settings: []string{"warm_replicas=false", "auto_balance=false"},
		WrapStore: func(store objstore.Store) objstore.Store { return syntheticStore{store, listing} },
	}
	options.Tuning.Tiering.DisableCompaction = true
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		var boundaries []keyspace.Key
		for index := 1; index < *rangeCount; index++ {
			boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("m/%04d/%08d/", index*1000 / *rangeCount, index)))
		}
		c.SplitAt(boundaries...)
		listing.objects = c.AddSyntheticColdData(coldBytesPerRange)
		referencedCount := len(listing.objects)
		var garbageNames []string
		for range referencedCount / garbageInterval {
			name := manifest.NewObjectID(0, c.Random()).GetName(c.Nodes[0].GetHost().GetSystemState().ClusterID)
			garbageNames, listing.objects = append(garbageNames, name), append(listing.objects, objstore.ObjectInfo{Name: name, Size: 1})
		}
		slices.Sort(garbageNames)
		slices.SortFunc(listing.objects, func(a, b objstore.ObjectInfo) int { return strings.Compare(a.Name, b.Name) })
		logManifestSize(t, c)

		c.Sleep(5 * time.Second)
		meter, initialHeapBytes, startTime := c.StartMeter(), measureHeapBytes(), c.Now()
		listing.listCount, listing.onFirstPage = 0, func() {
			meter.RunUnmetered(func() {
				t.Logf("the walk took %s and left %.1f MB in the collector", c.Now().Sub(startTime), float64(measureHeapBytes()-initialHeapBytes)/1e6)
			})
		}
		report, err := gc.RunCollection(c.Router, 0, time.Time{})
		c.RequireNoError(err)
		t.Logf("%d objects, %.1f TB: %d listings, %d deletions; system leader: %s", report.KeptObjects, float64(report.KeptBytes)/1e12,
			listing.listCount, listing.deletionCount, meter.DescribeUsage(c.FindSystemLeader()))
		if report.KeptObjects != referencedCount || report.ReferencedBytes != report.KeptBytes || !slices.Equal(listing.deletedNames, garbageNames) {
			t.Fatalf("the report is %+v after %d deletions, expected %d kept objects and the %d unreferenced ones deleted", report, len(listing.deletedNames), referencedCount, len(garbageNames))
		}
	})
}

func logManifestSize(t *testing.T, c *nodetest.Cluster) {
	replica, _ := c.Nodes[0].GetHost().GetReplica(keyspace.FirstUserRangeID + 1)
	m, startTime := replica.State.Manifest, time.Now()
	encoded := codec.Marshal(replica.State)
	encodingTime, memoryBytes := time.Since(startTime), 0
	for reference := range m.ListReferences() {
		memoryBytes += int(reflect.TypeOf(*reference).Size()) + len(reference.Span.Start) + len(reference.Span.End)
	}
	t.Logf("one range: %d references in %d runs, %d kB of state in a checkpoint (%s to encode), %d kB in memory",
		m.CountReferences(), len(m.Runs), len(encoded)/1e3, encodingTime, memoryBytes/1e3)
}
