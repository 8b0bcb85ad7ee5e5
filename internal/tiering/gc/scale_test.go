package gc_test

import (
	"flag"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

var (
	rangeCount = flag.Int("ranges", 24, "ranges of TestCollectionOfLargeManifests; 12000 makes 400 TB, and 75000 2.5 PB")
	nodeCount  = flag.Int("nodes", 3, "nodes of TestCollectionOfLargeManifests; each takes 0.3 MB for a range")
	pointCount = flag.Int("points", 2, "recovery points that the measured cycle of TestCollectionOfLargeManifests keeps")
)

const (
	coldBytesPerRange = int64(400e12) / 12000
	listPageSize      = 1000
	listLatency       = 100 * time.Millisecond
	// transferRate is the bytes per second of one request.
	transferRate = 80e6
	// garbageInterval makes one object in so many unreferenced, as a day of compaction does.
	garbageInterval = 40
)

// syntheticListing is a bucket whose data objects have only names and sizes.
type syntheticListing struct {
	// objects is sorted by name.
	objects                  []objstore.ObjectInfo
	deletedNames             []string
	listCount, deletionCount int
	// onRequest, if set, is called with the name or prefix of each list, put, get and deletion.
	onRequest func(name string)
}

type syntheticStore struct {
	objstore.Store
	*syntheticListing
	getScheduler func() sched.Scheduler
}

func (s syntheticStore) delayRequest(name string, delay time.Duration) {
	if s.onRequest != nil {
		s.onRequest(name)
		s.getScheduler().Sleep(delay)
	}
}

func getTransferTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / transferRate * float64(time.Second))
}

func (s syntheticStore) PutIfVersion(name string, data []byte, version objstore.Version, deadline time.Time) error {
	s.delayRequest(name, getTransferTime(len(data)))
	return s.Store.PutIfVersion(name, data, version, deadline)
}

func (s syntheticStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	data, err := s.Store.Get(name, offset, length, deadline)
	s.delayRequest(name, getTransferTime(len(data)))
	return data, err
}

func (s syntheticStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	if !strings.Contains(prefix, "/data/") {
		return s.Store.List(prefix, token, deadline)
	}
	s.listCount++
	s.delayRequest(prefix, listLatency)
	findIndex := func(name string) int {
		return sort.Search(len(s.objects), func(index int) bool { return s.objects[index].Name >= name })
	}
	rest := s.objects[findIndex(max(prefix, token)):findIndex(prefix+"\xff")]
	if len(rest) <= listPageSize {
		return rest, "", nil
	}
	return rest[:listPageSize], rest[listPageSize].Name, nil
}

func (s syntheticStore) Delete(names []string, deadline time.Time) error {
	if !strings.Contains(names[0], "/data/") {
		return s.Store.Delete(names, deadline)
	}
	s.delayRequest(names[0], listLatency)
	s.deletedNames, s.deletionCount = append(s.deletedNames, names...), s.deletionCount+1
	return nil
}

// measureCollectorBytes estimates from the heap profile the live bytes that a cycle has allocated, without the bucket's.
func measureCollectorBytes() (byteCount int64) {
	runtime.GC()
	recordCount, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, recordCount+100)
	recordCount, _ = runtime.MemProfile(records, false)
	isCollector := regexp.MustCompile(`tiering/gc\.|recoverypoint\.|rangewalk\.`)
	isOther := regexp.MustCompile(`objstore\.\(\*(Memory|memoryBucket)\)\.(?i:put|store|write)|gc_test\.|gc\.\(\*collector\)\.serveAdvanceEpoch`)
	for _, record := range records[:recordCount] {
		var stack string
		frames := runtime.CallersFrames(record.Stack())
		for frame, hasMore := frames.Next(); hasMore; frame, hasMore = frames.Next() {
			if !strings.Contains(frame.Function, "syntheticStore") {
				stack += frame.Function + " "
			}
		}
		if isCollector.MatchString(stack) && !isOther.MatchString(stack) && record.InUseObjects() > 0 {
			samplingRate := 1 - math.Exp(-float64(record.InUseBytes())/float64(record.InUseObjects())/float64(runtime.MemProfileRate))
			byteCount += int64(float64(record.InUseBytes()) / samplingRate)
		}
	}
	return byteCount
}

// TestCollectionOfLargeManifests gives each range the reference deployment's 33 GB of cold data. With -v it prints the sizes and the cost of a cycle.
func TestCollectionOfLargeManifests(t *testing.T) {
	listing := new(syntheticListing)
	var scheduler sched.Scheduler
	options := nodetest.Options{
		NodeCount: *nodeCount, Settings: []string{"warm_replicas=false", "auto_balance=false", "gc_interval=24h"},
		WrapStore: func(store objstore.Store) objstore.Store {
			return syntheticStore{store, listing, func() sched.Scheduler { return scheduler }}
		},
	}
	if *nodeCount == 1 {
		options.Settings = append(options.Settings, "replicas=1")
	}
	options.Tuning.Tiering.DisableCompaction = true
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		scheduler = c.Process
		var boundaries []keyspace.Key
		for index := 1; index < *rangeCount; index++ {
			boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("m/%04d/%08d/", index*1000 / *rangeCount, index)))
		}
		c.SplitAt(boundaries...)
		listing.objects = c.AddSyntheticColdData(coldBytesPerRange)
		for _, member := range c.Nodes {
			c.SetSyncLatency(member, 2*time.Millisecond)
		}
		for range *pointCount - 1 {
			c.RequireNoError(gc.StorePoint(c.Router, time.Time{}))
		}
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
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond})
		meter, startTime := c.StartMeter(), c.Now()
		phases := regexp.MustCompile(`/scratch-|recovery-points/|/data/(f0)?|/objects`)
		var phase string
		sampleTimes := map[string]time.Time{}
		listing.onRequest = func(name string) {
			if phase = phases.FindString(name); len(listing.deletedNames) > 0 && phase != "" {
				phase = "deletion"
			}
			if phase != "" && c.Now().Sub(sampleTimes[phase]) > 30*time.Second {
				sampleTimes[phase] = c.Now()
				meter.RunUnmetered(func() {
					t.Logf("after %s, at %s: %.1f MB in the collector", c.Now().Sub(startTime), phase, float64(measureCollectorBytes())/1e6)
				})
			}
		}
		report, err := gc.PublishPoint(c.Router, 0, time.Time{})
		c.RequireNoError(err)
		listing.onRequest = nil
		t.Logf("%d objects, %.1f TB: %s without CPU time, %d listings, %d deletions; system leader: %s", report.KeptObjects, float64(report.KeptBytes)/1e12,
			c.Now().Sub(startTime), listing.listCount, listing.deletionCount, meter.DescribeUsage(c.FindSystemLeader()))
		slices.Sort(listing.deletedNames)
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
