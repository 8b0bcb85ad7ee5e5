package namedsnapshot_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyselect"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/tiering/bulkread"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, index))
	}
	return keys
}

// fillBothTiers leaves overwrites and both kinds of deletion in each tier of three ranges.
func fillBothTiers(c *nodetest.Cluster) {
	c.SplitAt("b/0005", "c/")
	for _, prefix := range []string{"a/", "b/", "c/"} {
		c.PutValue("cold", listKeys(prefix, 10)...)
	}
	c.EvictAll()
	c.DeleteRange(keyspace.Span{Start: "a/0002", End: "a/0004"})
	c.PutValue("hot", "a/0003", "b/0001", "b/0007", "c/0100", "c/0101")
	c.PutValue("", "b/empty")
	c.DeleteKeys("b/0002", "c/0009")
	c.DeleteRange(keyspace.Span{Start: "c/0101", End: "c/0102"})
}

// replaceAllObjects overwrites every key, and collects every object that no snapshot keeps.
func replaceAllObjects(c *nodetest.Cluster) {
	c.PutValue("replaced", slices.Sorted(maps.Keys(c.CopyExpected()))...)
	c.EvictAll()
	c.CompactSpan(keyspace.UserSpan)
	c.CollectGarbage()
}

func newStore(c *nodetest.Cluster) snapshotstore.Store {
	return snapshotstore.Store{Objects: objstore.NewClient(c.Bucket, c.Process, nil, objstore.ClientOptions{}), Scheduler: c.Process}
}

func requireStatus(t *testing.T, err error, expected kv.Status, text string) {
	t.Helper()
	if kv.GetStatus(err) != expected || !strings.Contains(fmt.Sprint(err), text) {
		t.Fatalf("the error is %v, expected status %q and the text %q", err, expected, text)
	}
}

func listNames(c *nodetest.Cluster) (names []string) {
	descriptors, err := c.NewSnapshotClient().ListSnapshots()
	c.RequireNoError(err)
	for _, descriptor := range descriptors {
		names = append(names, descriptor.Name)
	}
	return names
}

func TestSnapshotOutlastsCompactionCollectionAndRestart(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.RequireSnapshot("empty", c.CreateSnapshot("empty"))
		fillBothTiers(c)
		expected := c.CreateSnapshot("bill")
		c.DeleteRange(keyspace.NewPrefixSpan("b/"))
		c.MergeAt("c/")
		replaceAllObjects(c)
		for _, member := range c.Nodes {
			c.KillNode(member)
			c.StartNode(member)
		}
		report := c.CollectGarbage()
		c.RequireSnapshot("bill", expected)
		c.RequireIntact()
		snapshots := c.ReadSystemState().Snapshots
		if report.SnapshotBytes == 0 || !slices.Equal(report.SnapshotNames, []string{"bill"}) ||
			snapshots.RetainedBytes != report.SnapshotBytes || snapshots.Published[1].RetainedBytes != report.SnapshotBytes {
			t.Fatalf("the report %+v and the state %+v do not show the same retained bytes", report, snapshots)
		}

		c.RequireNoError(c.NewSnapshotClient().DeleteSnapshot("bill"))
		c.RequireNoError(c.NewSnapshotClient().DeleteSnapshot("empty"))
		if deletedBytes := c.CollectGarbage().DeletedBytes; deletedBytes != report.SnapshotBytes {
			t.Errorf("the deletion freed %d bytes, expected %d", deletedBytes, report.SnapshotBytes)
		}
		for _, object := range c.Bucket.ListObjects("") {
			if strings.Contains(object.Name, "snapshots/") && !strings.HasSuffix(object.Name, ".deleted") {
				t.Errorf("object %s remains", object.Name)
			}
		}
	})
}

func TestSnapshotCopiesNoData(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		fillBothTiers(c)
		c.CreateSnapshot("first")
		uploadedBytes := c.SumMetric("tierkv_upload_bytes_total")
		c.TierAll()
		c.RequireSnapshot("second", c.CreateSnapshot("second"))
		if current := c.SumMetric("tierkv_upload_bytes_total"); current != uploadedBytes {
			t.Errorf("the uploads grew from %v to %v bytes without a write", uploadedBytes, current)
		}
	})
}

func TestDirectReaderNeedsOnlyTheBucket(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		fillBothTiers(c)
		// These fill several pages.
		c.PutKeys(listKeys("b/large", 40), func(key string) string { return strings.Repeat(key, 8<<10) })
		expected := c.CreateSnapshot("bill")
		c.RequireSnapshot("bill", expected)
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		reader, err := bulkread.Open(newStore(c), "bill", "")
		c.RequireNoError(err)
		actual := nodetest.Contents{}
		c.RequireNoError(reader.ScanSelection(keyselect.New(keyspace.UserSpan), func() error { return nil }, func(key, value []byte) error {
			actual[string(key)] = string(value)
			return nil
		}))
		if !maps.Equal(actual, expected) {
			t.Errorf("the reader found %.20q, expected %.20q", actual, expected)
		}
	})
}

func TestSnapshotOfPrefixRefusesOtherKeys(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		fillBothTiers(c)
		// A range outside the prefix needs no quorum.
		c.StopRanges(c.ListRanges()[2].Descriptor.ID)
		client, expected := c.NewSnapshotClient(), c.CopyExpected()
		_, err := client.CreateSnapshot(snapshotapi.CreateOptions{Name: "b", Prefix: "b/", TTL: time.Hour}, nil)
		c.RequireNoError(err)
		maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(key, "b/") })
		c.RequireSnapshot("b", expected)
		handle, err := client.OpenSnapshot("b")
		c.RequireNoError(err)
		for _, request := range []kv.Request{
			{Kind: kv.KindGet, Key: []byte("a/0001")}, {Kind: kv.KindScan, Key: []byte("c/")},
			{Kind: kv.KindScan, Key: []byte("a/"), End: []byte("b/5")}, {Kind: kv.KindScan, Key: []byte("b/5"), End: []byte("c/")},
			{Kind: kv.KindScan, Key: []byte("b")}, {Kind: kv.KindScan, Key: []byte(keyspace.MinKey), End: []byte("c"), IsReverse: true},
		} {
			response := client.ExecuteRead(handle, request)
			requireStatus(t, response.GetError(), kv.StatusInvalid, `only the keys with prefix "b/"`)
		}
		response := client.ExecuteRead(handle, kv.Request{Kind: kv.KindGet, Key: []byte("b/0002")})
		requireStatus(t, response.GetError(), kv.StatusNotFound, "")
	})
}

func TestHandleNeverReadsALaterSnapshotWithItsName(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		client := c.NewSnapshotClient()
		c.CreateSnapshot("bill")
		_, err := client.CreateSnapshot(snapshotapi.CreateOptions{Name: "bill", TTL: time.Hour}, nil)
		requireStatus(t, err, kv.StatusInvalid, "already exists")
		handle, err := client.OpenSnapshot("bill")
		c.RequireNoError(err)
		c.RequireNoError(client.DeleteSnapshot("bill"))
		requireStatus(t, client.DeleteSnapshot("bill"), kv.StatusNotFound, "no snapshot is named")
		c.PutValue("new", "key")
		c.RequireSnapshot("bill", c.CreateSnapshot("bill"))
		c.Sleep(5 * time.Second)
		response := client.ExecuteRead(handle, kv.Request{Kind: kv.KindGet, Key: []byte("key")})
		requireStatus(t, response.GetError(), kv.StatusInvalid, "has been deleted")
	})
}

func TestOnlyAMajorityOfClocksExpiresASnapshot(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		_, err := c.NewSnapshotClient().CreateSnapshot(snapshotapi.CreateOptions{Name: "bill", TTL: time.Minute}, nil)
		c.RequireNoError(err)
		for _, member := range c.Nodes {
			c.SetWallClockError(member, 1000*time.Hour)
			c.Sleep(15 * time.Second)
			c.SetWallClockError(member, 0)
		}
		if len(listNames(c)) != 1 {
			t.Fatal("the snapshot expired early")
		}
		if c.Sleep(20 * time.Second); len(listNames(c)) != 0 {
			t.Fatal("the snapshot has not expired")
		}
	})
}
