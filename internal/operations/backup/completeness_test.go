package backup_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestLaterOfOverlappingBackupsIsTheNewest(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		c.PutValue("v", "key")
		for range 8 {
			location := backup.DirectoryLocation(t.TempDir())
			var later backup.Report
			createBackup(c, hookObject(location, 0, func() error {
				c.PutValue("v", "key")
				later = createBackup(c, backup.Options{Location: location})
				return nil
			}))
			if kept := expireBackups(c, location, backup.ExpireOptions{KeptCount: 1}).KeptIDs; kept[len(kept)-1] != later.ID {
				t.Fatalf("the expiry kept %v, expected %s", kept, later.ID)
			}
		}
	})
}

func TestBackupHoldsKeyThatIsRewrittenWhileItsOldValueExpires(t *testing.T) {
	location := backup.DirectoryLocation(t.TempDir())
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		c.SetRetention("m/", 10*time.Second)
		c.PutValue("old", "m/1", "m/2")
		c.EvictAll()
		c.PutValue("hot", "other")
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.GoAfter(time.Second, func() { c.PutValue("new", "m/1") })
		c.GoAfter(16*time.Second, func() { c.Bucket.SetFaults(objstore.Faults{}) })
		createBackup(c, backup.Options{Location: location})
		c.WaitUntil("the expiry after the backup", func() bool { return c.GetKey("m/2").Status == kv.StatusNotFound })
	})
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, backup.Options{Location: location})
		if c.RequireNoError(err); c.GetKey("m/1").Status != kv.StatusOK {
			t.Errorf("the restored cluster holds %v, expected a value of m/1", scanContents(c))
		}
	})
}

func TestCommandOfEarlierReleaseIsRefused(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		for _, method := range []string{"gc.get_manifest", "backup.measure_range"} {
			request := kv.Request{Kind: kv.KindRangeMethod, Method: method, Key: []byte("k"), Value: codec.Marshal(kv.Empty{})}
			response := c.Router.Execute(request, c.GetDeadline())
			requireError(t, response.GetError(), nil, "cluster version")
		}
	})
}

func TestNodesCopyNothingIfOnlyOneSideIsSharded(t *testing.T) {
	var servers []*objstore.Memory
	openStore := func(scheduler sched.Scheduler, isSharded bool) objstore.Store {
		if isSharded {
			return objstore.NewSharded(scheduler, []objstore.Store{servers[0].WithScheduler(scheduler), servers[1].WithScheduler(scheduler)})
		}
		return servers[0].WithScheduler(scheduler)
	}
	for _, areNodesSharded := range []bool{true, false} {
		clusterOptions := sourceOptions
		clusterOptions.OpenBucket = func(scheduler sched.Scheduler, _ string) objstore.Store { return openStore(scheduler, areNodesSharded) }
		nodetest.Run(t, clusterOptions, func(c *nodetest.Cluster) {
			servers = []*objstore.Memory{objstore.NewMemory(c), objstore.NewMemory(c)}
			fillSource(c)
			for index := range 8 {
				address := backup.BucketAddress{Bucket: "backups", Directory: fmt.Sprint(index)}
				location := backup.NewBucketLocation(c, openStore(c, !areNodesSharded), address.Directory)
				createBackup(c, backup.Options{Location: location, Address: address})
				requireIntactBackups(t, c, location, 1)
			}
		})
	}
}

func TestBackupFailsIfACopiedObjectIsMissing(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		replaceObjects(c)
		_, err := tryBackup(c, hookObject(location, 1, func() error { return os.Remove(listFiles(t, location, "objects/*/*")[0]) }))
		requireError(t, err, backup.ErrDamaged, "missing")
		requireIntactBackups(t, c, location, 0)
	})
}

// delayingStore fails the first deletion of objects, and leaves its effect to the test.
type delayingStore struct {
	objstore.Store
	delayedNames []string
}

func (s *delayingStore) Delete(names []string, deadline time.Time) error {
	if s.delayedNames == nil && strings.HasPrefix(names[0], "objects/") {
		s.delayedNames = names
		return sched.ErrTimeout
	}
	return s.Store.Delete(names, deadline)
}

func TestDelayedDeletionDamagesNoLaterBackup(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		store := &delayingStore{Store: objstore.NewMemory(c)}
		options := backup.Options{Location: backup.NewBucketLocation(c, store, "")}
		createBackup(c, options)
		replaceObjects(c)
		expected := scanContents(c)
		_, err := tryBackup(c, hookObject(options.Location, 1, func() error { return errInterrupted }))
		requireError(t, err, errInterrupted, "")
		for range 2 {
			expireBackups(c, options.Location, backup.ExpireOptions{ShouldCancelUnfinished: true})
		}
		createBackup(c, options)
		expireBackups(c, options.Location, backup.ExpireOptions{})
		if report := createBackup(c, options); report.CopiedCount != 0 || store.delayedNames == nil {
			t.Errorf("an unchanged backup copied %d objects, expected 0; the delayed names are %v", report.CopiedCount, store.delayedNames)
		}
		c.RequireNoError(store.Store.Delete(store.delayedNames, c.GetDeadline()))
		c.DeleteRange(keyspace.UserSpan)
		_, err = restoreBackup(c, options)
		c.RequireNoError(err)
		requireContents(t, c, expected)
	})
}

func TestExpiryRemovesTruncatedDeletionList(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
		c.RequireNoError(options.Location.WriteFile("deleting/"+createBackup(c, options).ClusterID.String()+"/1", nil))
		_, err := tryBackup(c, options)
		requireError(t, err, backup.ErrDamaged, "deleting/")
		expireBackups(c, options.Location, backup.ExpireOptions{})
		createBackup(c, options)
	})
}

// summaryHook calls beforeSummary ahead of the write of a summary.
type summaryHook struct {
	backup.Location
	beforeSummary func()
}

func (l summaryHook) WriteFile(name string, data []byte) error {
	if strings.HasPrefix(name, "backups/") {
		l.beforeSummary()
	}
	return l.Location.WriteFile(name, data)
}

func TestSummaryOfCancelledBackupIsNoBackup(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		options := backup.Options{Location: summaryHook{location, func() {
			expireBackups(c, location, backup.ExpireOptions{ShouldCancelUnfinished: true})
		}}}
		replaceObjects(c)
		createBackup(c, backup.Options{Location: location})
		intact := createBackup(c, backup.Options{Location: location})
		// This backup has no object of its own, but the next one may reuse its sequence number.
		_, err := tryBackup(c, options)
		requireError(t, err, nil, "cancelled")
		replaceObjects(c)
		_, err = tryBackup(c, options)
		requireError(t, err, nil, "cancelled")
		requireIntactBackups(t, c, location, 1)
		if newest, _, err := backup.Verify(c, "", backup.Options{Location: location}); err != nil || newest.ID != intact.ID {
			t.Errorf("the newest backup is %+v with error %v, expected %s", newest, err, intact.ID)
		}
		intact = createBackup(c, backup.Options{Location: location})
		if expireBackups(c, location, backup.ExpireOptions{}); len(listFiles(t, location, "backups/*")) != 1 {
			t.Errorf("the summaries are %v, expected only that of %s", listFiles(t, location, "backups/*"), intact.ID)
		}
	})
}

func TestVerifyReportsLongerObject(t *testing.T) {
	location, _ := prepareBackup(t)
	path := listFiles(t, location, "objects/*/*")[0]
	data, err := os.ReadFile(path)
	if err = errors.Join(err, os.WriteFile(path, append(data, 0), 0o600)); err != nil {
		t.Fatal(err)
	}
	_, damages, err := backup.Verify(sched.NewReal(), "", backup.Options{Location: location})
	requireError(t, errors.Join(append(damages, err)...), backup.ErrDamaged, "bytes")
}

func TestDamagedTableThatOnlyAnEarlierBackupNeeds(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Seed: 1}, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		options := backup.Options{Location: location}
		// Some node leads two of the ranges, and packs their tables into one object.
		c.SplitAt("k0010", "k0020", "k0030")
		putRandomValues(c, 128, listKeys(0, 40))
		createBackup(c, options)
		var dead manifest.Reference
		for reference := range c.GetManifest().ListReferences() {
			if reference.Table.Offset > dead.Table.Offset {
				dead = *reference
			}
		}
		if dead.Table.Offset == 0 {
			t.Fatal("no object has two tables")
		}
		c.DeleteRange(dead.Span)
		path := listFiles(t, location, "objects/*/"+dead.Table.Object.String())[0]
		data, err := os.ReadFile(path)
		c.RequireNoError(err)
		data[dead.Table.Offset+100] ^= 1
		c.RequireNoError(os.WriteFile(path, data, 0o600))
		createBackup(c, options)
		requireIntactBackups(t, c, location, 2)

		// The same damage in the cluster's object stops no backup.
		c.RequireNoError(c.Bucket.Put(dead.Table.Object.GetName(c.ReadSystemState().ClusterID), data, c.GetDeadline()))
		options.Location = backup.DirectoryLocation(t.TempDir())
		createBackup(c, options)
		requireIntactBackups(t, c, options.Location, 1)
	})
}

func TestRestoreByClusterIDContinuesAfterAnotherBackup(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		replaceObjects(c)
		first, target := createBackup(c, backup.Options{Location: location}), c.StartEmptyCluster("target-")
		options := backup.RestoreOptions{Options: hookObject(location, 1, func() error { return errInterrupted }), BackupID: first.ClusterID.String()}
		_, err := backup.Restore(target.Router, options)
		requireError(t, err, errInterrupted, "")
		createBackup(c, backup.Options{Location: location})
		report, err := backup.Restore(target.Router, options)
		if c.RequireNoError(err); report.ID != first.ID {
			t.Errorf("backup %s was restored, expected %s", report.ID, first.ID)
		}
	})
}
