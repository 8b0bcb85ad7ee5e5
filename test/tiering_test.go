package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

var boundaryChangeCount = flag.Int("boundary-changes", 200, "splits and merges in TestBoundaryChangesWithTieringAndCollection; the full size is 5000")

// openBucket returns a direct connection to the cluster's s3sim.
func (c *testCluster) openBucket() objstore.Store {
	c.t.Helper()
	bucket, err := objstore.NewS3(objstore.S3Config{
		Endpoint: c.GetObjectStoreEndpoint(), Bucket: s3sim.DefaultBucket, UsePathStyle: true, AccessKey: "test", SecretKey: "test",
	})
	requireNoError(c.t, err)
	return bucket
}

// listDataObjects returns the sorted names of the objects that hold tables.
func (c *testCluster) listDataObjects() (names []string) {
	c.t.Helper()
	bucket := c.openBucket()
	for token := ""; ; {
		page, nextToken, err := bucket.List("", token, getDeadline())
		requireNoError(c.t, err)
		for _, object := range page {
			if strings.Contains(object.Name, "/data/") {
				names = append(names, object.Name)
			}
		}
		if token = nextToken; token == "" {
			return slices.Sorted(slices.Values(names))
		}
	}
}

// countReferences returns the number of references to each object, by the last element of its name, and their total.
func (c *testCluster) countReferences() (countByObject map[string]int, total int) {
	c.t.Helper()
	countByObject = map[string]int{}
	requireNoError(c.t, gc.VisitManifests(c.GetRouter(), getDeadline(), func(m gc.RangeManifest) {
		for reference := range m.Manifest.ListReferences() {
			countByObject[reference.Table.Object.String()]++
			total++
		}
	}))
	return countByObject, total
}

// waitUntilBucketIsExact collects until the bucket holds exactly the referenced objects. A compaction or a delayed put can add garbage meanwhile.
func (c *testCluster) waitUntilBucketIsExact() {
	c.t.Helper()
	waitUntil(c.t, func() error {
		c.runCommand("gc", "run", "--grace", "0s")
		var stored []string
		for _, name := range c.listDataObjects() {
			stored = append(stored, path.Base(name))
		}
		countByObject, _ := c.countReferences()
		if referenced := slices.Sorted(maps.Keys(countByObject)); !slices.Equal(stored, referenced) {
			return fmt.Errorf("the bucket holds %v, but the manifests name %v", stored, referenced)
		}
		return nil
	})
}

// toggleBoundaries splits and merges at random keys whose index is workerIndex modulo workerCount, until remainingCount is used up.
func (c *testCluster) toggleBoundaries(ctx context.Context, workerIndex, workerCount int, remainingCount *atomic.Int64) error {
	random := rand.New(rand.NewPCG(2, uint64(workerIndex)))
	isBoundary := map[keyspace.Key]bool{}
	for ctx.Err() == nil && remainingCount.Add(-1) >= 0 {
		key := keyspace.Key(getLoadKey(random.IntN(loadKeyCount/workerCount/2)*workerCount*2 + workerIndex))
		var err error
		if isBoundary[key] = !isBoundary[key]; isBoundary[key] {
			err = admin.SplitKeys(c.GetRouter(), []keyspace.Key{key}, getDeadline())
		} else {
			err = admin.MergeAt(c.GetRouter(), key, getDeadline())
		}
		if err != nil {
			return fmt.Errorf("boundary %q (split: %t): %w", key, isBoundary[key], err)
		}
	}
	return nil
}

// listMaintenanceActions returns the operations that run beside the splits and merges, on top of the automatic ones.
func (c *testCluster) listMaintenanceActions() []func() error {
	getRandomSpan := func() keyspace.Span {
		keyIndex := rand.IntN(loadKeyCount)
		return keyspace.Span{Start: keyspace.Key(getLoadKey(keyIndex)), End: keyspace.Key(getLoadKey(keyIndex + 4))}
	}
	return []func() error{
		func() error {
			_, err := tiering.TierSpan(c.GetRouter(), getRandomSpan(), true, getDeadline())
			return err
		},
		func() error { _, err := tiering.CompactSpan(c.GetRouter(), getRandomSpan(), getDeadline()); return err },
		func() error { _, err := gc.RunCollection(c.GetRouter(), 0, getDeadline()); return err },
		func() error {
			if result := c.tryCommand("verify"); result.exitCode != 0 {
				return fmt.Errorf("verify under load: %+v", result)
			}
			return nil
		},
	}
}

func TestBoundaryChangesWithTieringAndCollection(t *testing.T) {
	skipUnlessLong(t)
	const splitterCount = 4
	c := startCluster(t, clusterOptions{settings: []string{
		"auto_split=false", "auto_merge=false", "upload_age=300ms", "hot_retention=1s", "gc_interval=1s", "gc_grace=0s",
	}})
	c.setObjectStoreFaults(objstore.Faults{LatencyP50: 5 * time.Millisecond, LatencyP99: 40 * time.Millisecond, ErrorRate: 0.05, PartialWriteRate: 0.05})
	load := c.startLoad(loadOptions{valuePadding: 100})
	load.waitForProgress(200)

	var remainingCount, runningCount atomic.Int64
	remainingCount.Store(int64(*boundaryChangeCount))
	runningCount.Store(splitterCount)
	group, ctx := errgroup.WithContext(t.Context())
	for workerIndex := range splitterCount {
		group.Go(func() error {
			defer runningCount.Add(-1)
			return c.toggleBoundaries(ctx, workerIndex, splitterCount, &remainingCount)
		})
	}
	for _, action := range c.listMaintenanceActions() {
		group.Go(func() error {
			for {
				if err := action(); err != nil || runningCount.Load() == 0 {
					return err
				}
				time.Sleep(time.Duration(rand.IntN(1000)) * time.Millisecond)
			}
		})
	}
	requireNoError(t, group.Wait())
	if failures := load.stopAndCheck(); len(failures) > 0 {
		t.Errorf("%d calls failed; the first: %v", len(failures), failures[0])
	}

	c.setObjectStoreFaults(objstore.Faults{})
	c.runCommand("range", "tier", "--evict")
	c.waitUntilBucketIsExact()
	c.runCommand("verify")
	load.stopAndCheck()
	for _, key := range []string{
		"tierkv_splits_total", "tierkv_merges_total", "tierkv_gc_deleted_objects_total", `tierkv_gc_cycles_total{outcome="completed"}`,
		`tierkv_tiering_edits_total{kind="upload",outcome="committed"}`, `tierkv_tiering_edits_total{kind="compaction",outcome="committed"}`,
	} {
		total := c.sumMetric(key)
		if t.Logf("%s = %v", key, total); total == 0 {
			t.Errorf("%s is zero, so the test did not exercise it", key)
		}
	}
}

// requireContents checks that a full scan returns exactly expected.
func (c *testCluster) requireContents(expected map[string]string) {
	c.t.Helper()
	actual := map[string]string{}
	for entry, err := range c.client.Scan(newOperationContext(c.t), client.ScanOptions{}) {
		requireNoError(c.t, err)
		actual[string(entry.Key)] = string(entry.Value)
	}
	if !maps.Equal(actual, expected) {
		c.t.Fatalf("the cluster holds %v, expected %v", actual, expected)
	}
}

// putAll writes entries in parallel.
func (c *testCluster) putAll(entries map[string]string) {
	c.t.Helper()
	group, ctx := errgroup.WithContext(newOperationContext(c.t))
	for key, value := range entries {
		group.Go(func() error { return c.client.Put(ctx, []byte(key), []byte(value)) })
	}
	requireNoError(c.t, group.Wait())
}

// Only automatic compaction runs. A day adds 8 runs and cuts every run at 3 new keys, so a manifest that kept any of that would pass the limit in days.
func TestTenDaysOfOverwritesSplitsAndMergesDoNotGrowManifests(t *testing.T) {
	skipUnlessLong(t)
	const dayCount, uploadsPerDay, keyCount, maxReferenceCount = 10, 8, 200, 32
	c := startCluster(t, clusterOptions{settings: []string{"auto_split=false", "auto_merge=false", "gc_interval=1s", "gc_grace=0s"}})
	random, expected := rand.New(rand.NewPCG(3, 0)), map[string]string{}
	var referenceCounts []int
	for day := range dayCount {
		var boundaries []string
		for _, keyIndex := range random.Perm(keyCount - 1)[:3] {
			boundaries = append(boundaries, getLoadKey(keyIndex+1))
		}
		for upload := range uploadsPerDay {
			entries := map[string]string{}
			for _, keyIndex := range random.Perm(keyCount)[:keyCount/2] {
				entries[getLoadKey(keyIndex)] = fmt.Sprintf("day %d upload %d", day, upload)
			}
			c.putAll(entries)
			maps.Copy(expected, entries)
			if upload == uploadsPerDay-3 {
				c.runCommand(append([]string{"range", "split"}, boundaries...)...)
			}
			c.runCommand("range", "tier")
		}
		for _, boundary := range boundaries {
			c.runCommand("range", "merge", boundary)
		}
		_, total := c.countReferences()
		referenceCounts = append(referenceCounts, total)
	}
	t.Logf("references at the end of each day: %v", referenceCounts)
	waitUntil(t, func() error {
		if _, total := c.countReferences(); total > maxReferenceCount {
			return fmt.Errorf("the manifest has %d references, expected at most %d", total, maxReferenceCount)
		}
		return nil
	})
	c.runCommand("range", "tier", "--evict")
	c.waitUntilBucketIsExact()
	c.requireContents(expected)
}

func TestThreeChildrenShareAnObjectAndMergeBack(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	expected := map[string]string{"a": "left", "i": "deleted", "j": "overwritten", "k": "middle", "z": "right"}
	c.putAll(expected)
	c.runCommand("range", "tier", "--evict")
	shared := c.listDataObjects()[0]
	c.runCommand("range", "split", "h", "p")
	c.runCommand("delete", "i")
	c.runCommand("put", "j", "new")
	delete(expected, "i")
	expected["j"] = "new"
	c.runCommand("range", "tier", "--start", "h", "--end", "p", "--evict")
	c.runCommand("range", "compact", "--start", "h", "--end", "p")
	c.runCommand("gc", "run", "--grace", "0s")

	type holder struct{ Start, End string }
	requireOuterHolders := func() {
		t.Helper()
		holders := decodeJSON[[]holder](t, c.runCommand("gc", "references", shared, "--json"))
		if expected := []holder{{"a", "h"}, {"p", "z\x00"}}; !slices.Equal(holders, expected) {
			t.Fatalf("the shared object is referenced for %q, expected %q", holders, expected)
		}
	}
	requireOuterHolders()
	c.requireContents(expected)
	c.runCommand("range", "merge", "h")
	c.runCommand("range", "merge", "p")
	c.runCommand("gc", "run", "--grace", "0s")
	c.runCommand("range", "tier", "--evict")
	requireOuterHolders()
	c.requireContents(expected)
	if _, err := c.client.Get(newOperationContext(t), []byte("i")); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("the deleted key gave %v, expected client.ErrNotFound", err)
	}
	c.runCommand("verify")

	c.runCommand("range", "compact")
	c.waitUntilBucketIsExact()
	if names := c.listDataObjects(); len(names) != 1 || names[0] == shared {
		t.Fatalf("after a full compaction the bucket holds %v, expected one new object", names)
	}
	c.requireContents(expected)
}

func TestVerifyNamesAMissingObjectAndRepairsItFromHotCopies(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	expected := map[string]string{"a": "1", "z": "2"}
	c.putAll(expected)
	c.runCommand("range", "tier")
	deleteAndVerify := func(expectedText string) string {
		t.Helper()
		c.runCommand("gc", "run")
		name := c.listDataObjects()[0]
		requireNoError(t, c.openBucket().Delete([]string{name}, getDeadline()))
		if result := c.tryCommand("verify"); result.exitCode != 1 || !strings.Contains(result.output, name) || !strings.Contains(result.output, expectedText) {
			t.Fatalf("verify gave %+v, expected exit code 1, the name %s and %q", result, name, expectedText)
		}
		return name
	}
	deleteAndVerify("repaired from a hot copy")
	c.runCommand("verify")
	c.runCommand("range", "tier", "--evict")
	c.requireContents(expected)

	c.runCommand("range", "tier", "--evict")
	name := deleteAndVerify("not repaired")
	if result := c.tryCommand("get", "a"); result.exitCode != 3 || !strings.Contains(result.errorOutput, name) {
		t.Fatalf("get gave %+v, expected exit code 3 and the name %s", result, name)
	}
}
