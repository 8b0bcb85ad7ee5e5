package recovery_test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

var rangeCount = flag.Int("ranges", 12, "ranges of TestRecoveryOfLargeManifests; 12000 makes 400 TB")

// syntheticObjects has data objects, sorted by name, that have only names and sizes.
type syntheticObjects struct {
	objects []objstore.ObjectInfo
	// deletedName is one of them that only listings show.
	deletedName string
}

type listingStore struct {
	objstore.Store
	*syntheticObjects
}

func (s listingStore) findObject(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.objects, objstore.ObjectInfo{Name: name}, compareNames)
}

func compareNames(a, b objstore.ObjectInfo) int { return strings.Compare(a.Name, b.Name) }

func (s listingStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	if !strings.Contains(prefix, "/data/") {
		return s.Store.List(prefix, token, deadline)
	}
	const pageSize = 1000
	// This request adds the bucket's latency.
	_, _, err := s.Store.List(prefix, "", deadline)
	start, _ := s.findObject(max(prefix, token))
	end, _ := s.findObject(prefix + "\xff")
	if end-start > pageSize {
		return s.objects[start : start+pageSize], s.objects[start+pageSize].Name, err
	}
	return s.objects[start:end], "", err
}

func (s listingStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	attributes, err := s.Store.GetAttributes(name, deadline)
	if index, isFound := s.findObject(name); isFound && name != s.deletedName {
		return objstore.Attributes{Size: s.objects[index].Size}, nil
	}
	return attributes, err
}

func listFingerprints(c *nodetest.Cluster) (fingerprints []manifest.Fingerprint) {
	c.RequireNoError(gc.VisitManifests(c.Router, c.GetDeadline(), func(m gc.RangeManifest) {
		for reference := range m.Manifest.ListReferences() {
			fingerprints = append(fingerprints, reference.Table.Object.GetFingerprint())
		}
	}))
	slices.Sort(fingerprints)
	return fingerprints
}

// runWithLargeManifests gives each of count ranges the reference deployment's 33 GB.
func runWithLargeManifests(t *testing.T, count int, test func(*nodetest.Cluster, *syntheticObjects)) {
	synthetic := new(syntheticObjects)
	options := nodetest.Options{
		NodeCount: 1, LogLevel: slog.LevelError, Settings: []string{"replicas=1", "warm_replicas=false"},
		WrapStore: func(store objstore.Store) objstore.Store { return listingStore{store, synthetic} },
	}
	options.Tuning.Tiering.DisableCompaction = true
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		var boundaries []keyspace.Key
		for index := 1; index < count; index++ {
			boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("m/%04d/%08d/", index*1000/count, index)))
		}
		c.SplitAt(boundaries...)
		synthetic.objects = c.AddSyntheticColdData(int64(400e12) / 12000)
		slices.SortFunc(synthetic.objects, compareNames)
		test(c, synthetic)
	})
}

// The point of 200 ranges satisfies recoverypoint.HasManyReferences.
func TestLargePointDoesNotTrustListingOfDeletedObject(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithLargeManifests(t, 200, func(c *nodetest.Cluster, synthetic *syntheticObjects) {
		pointID, client := publishPoint(c), newClient(c)
		synthetic.deletedName, client.IsDryRun = synthetic.objects[0].Name, true
		if err := client.RecoverSpan(keyspace.UserSpan, pointID); !errors.Is(err, recovery.ErrMissingObjects) {
			t.Fatalf("the error is %v, expected ErrMissingObjects", err)
		}
		sourceID := c.ReadSystemState().ClusterID
		client.Router = c.StartEmptyCluster("next-").Router
		if err := client.RecoverCluster(sourceID, 0); !errors.Is(err, recovery.ErrMissingObjects) {
			t.Fatalf("the error of RecoverCluster is %v, expected ErrMissingObjects", err)
		}
	})
}

// The last object follows more objects of its listing shard than the sample holds.
func TestLargePointReportsListedDeletedObjectOutsideSample(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithLargeManifests(t, 200, func(c *nodetest.Cluster, synthetic *syntheticObjects) {
		pointID, sourceID := publishPoint(c), c.ReadSystemState().ClusterID
		synthetic.deletedName = synthetic.objects[len(synthetic.objects)-1].Name
		requireMissingObject := func(err error, expectedText string) {
			if text := fmt.Sprint(err); !errors.Is(err, recovery.ErrMissingObjects) ||
				!strings.Contains(text, synthetic.deletedName) || !strings.Contains(text, expectedText) {
				t.Fatalf("the error is %v, expected ErrMissingObjects with %q for object %s", err, expectedText, synthetic.deletedName)
			}
		}
		requireMissingObject(newClient(c).RecoverSpan(keyspace.UserSpan, pointID), "nothing was changed")
		c.KillNode(c.Nodes[0])
		c.Nodes[0].Disk = nil
		requireMissingObject(newClient(c.StartEmptyCluster("next-")).RecoverCluster(sourceID, 0), "the cluster serves requests")
	})
}

// With -v, TestRecoveryOfLargeManifests prints the costs.
func TestRecoveryOfLargeManifests(t *testing.T) {
	runWithLargeManifests(t, *rangeCount, func(c *nodetest.Cluster, _ *syntheticObjects) {
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond})
		c.CollectGarbage()
		sourceID, expected, pointBytes := c.ReadSystemState().ClusterID, listFingerprints(c), int64(0)
		parts := c.Bucket.ListObjects(sourceID.String() + "/recovery/")
		for _, part := range parts {
			pointBytes += part.Size
		}
		t.Logf("a point of %d references has %d objects of %.1f MB", len(expected), len(parts)+1, float64(pointBytes)/1e6)
		c.KillNode(c.Nodes[0])
		c.Nodes[0].Disk = nil
		next := c.StartEmptyCluster("next-")
		meter, startTime := next.StartMeter(), c.Now()
		c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
		t.Logf("the recovery waited for %s; node: %s", c.Now().Sub(startTime), meter.DescribeUsage(next.Nodes[0]))
		if !slices.Equal(listFingerprints(next), expected) || len(c.ListDataObjects()) > 0 {
			t.Fatal("the recovered manifests name other objects, or a data object was written")
		}
	})
}
