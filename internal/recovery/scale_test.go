package recovery_test

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/gc"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
)

var rangeCount = flag.Int("ranges", 12, "ranges of TestRecoveryOfLargeManifests; 12000 makes 400 TB")

// listingStore lists data objects that have only names and sizes.
type listingStore struct {
	objstore.Store
	objects *[]objstore.ObjectInfo
}

func (s listingStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	if len(*s.objects) > 0 && strings.HasPrefix((*s.objects)[0].Name, prefix) {
		return *s.objects, "", nil
	}
	return s.Store.List(prefix, token, deadline)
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

// TestRecoveryOfLargeManifests gives each range the reference deployment's 33 GB. With -v it prints the costs.
func TestRecoveryOfLargeManifests(t *testing.T) {
	var objects []objstore.ObjectInfo
	options := nodetest.Options{
		NodeCount: 1, LogLevel: slog.LevelError, Settings: []string{"replicas=1", "warm_replicas=false"},
		WrapStore: func(store objstore.Store) objstore.Store { return listingStore{store, &objects} },
	}
	options.Tuning.Tiering.DisableCompaction = true
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		var boundaries []keyspace.Key
		for index := 1; index < *rangeCount; index++ {
			boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("m/%04d/%08d/", index*1000 / *rangeCount, index)))
		}
		c.SplitAt(boundaries...)
		objects = c.AddSyntheticColdData(int64(400e12) / 12000)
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
