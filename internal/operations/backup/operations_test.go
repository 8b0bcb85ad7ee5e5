package backup_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func tryBackup(c *nodetest.Cluster, options backup.Options) (backup.Report, error) {
	options.Deadline = c.GetDeadline()
	return backup.Create(c.Router, options)
}

func expireBackups(c *nodetest.Cluster, location backup.Location, options backup.ExpireOptions) backup.ExpireReport {
	report, err := backup.Expire(location, options, c.Random().Uint64())
	c.RequireNoError(err)
	return report
}

func requireIntactBackups(t *testing.T, c *nodetest.Cluster, location backup.Location, expectedCount int) {
	t.Helper()
	summaries, err := backup.List(location)
	if c.RequireNoError(err); len(summaries) != expectedCount {
		t.Fatalf("the location has %d backups, expected %d", len(summaries), expectedCount)
	}
	for _, summary := range summaries {
		if _, damages, err := backup.Verify(c, summary.ID, backup.Options{Location: location}); err != nil || len(damages) > 0 {
			t.Fatalf("backup %s has error %v and damages %v", summary.ID, err, damages)
		}
	}
}

// replaceObjects leaves the cluster with only new objects.
func replaceObjects(c *nodetest.Cluster) {
	putRandomValues(c, 128, listKeys(0, 300))
	c.TierAll()
	c.CompactSpan(keyspace.UserSpan)
}

func TestRangeWithoutQuorumMakesBackupIncomplete(t *testing.T) {
	options, lost := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}, keyspace.Span{Start: "k0200", End: "k0400"}
	var expected map[string]string
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		createBackup(c, options)
		fillSource(c)
		expected = scanContents(c)
		maps.DeleteFunc(expected, func(key, _ string) bool { return lost.Contains([]byte(key)) })
		lostID := c.ListRanges()[1].Descriptor.ID
		c.StopRanges(lostID, keyspace.SystemRangeID)
		report, err := tryBackup(c, options)
		requireError(t, err, backup.ErrIncomplete, lost.String())
		if !slices.Equal(report.MissingSpans, []keyspace.Span{lost}) || !report.HasUnconfirmedSettings {
			t.Errorf("the backup lacks %v, expected %v and the system range", report.MissingSpans, lost)
		}
		if expired := expireBackups(c, options.Location, backup.ExpireOptions{KeptCount: 1}).ExpiredIDs; len(expired) > 0 {
			t.Errorf("the incomplete backup displaced %v", expired)
		}
	})
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := backup.Restore(c.Router, backup.RestoreOptions{Options: options})
		requireError(t, err, backup.ErrIncomplete, "--allow-incomplete")
		requireContents(t, c, nil)
		_, err = backup.Restore(c.Router, backup.RestoreOptions{Options: options, AllowsIncomplete: true})
		c.RequireNoError(err)
		requireContents(t, c, expected)
	})
}

func TestSlowUploadLeavesBackupComplete(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		c.PutValue("v", "key")
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.GoAfter(40*time.Second, func() { c.Bucket.SetFaults(objstore.Faults{}) })
		if report := createBackup(c, backup.Options{Location: backup.DirectoryLocation(t.TempDir())}); report.ObjectCount != 1 {
			t.Errorf("the backup has %d objects, expected 1", report.ObjectCount)
		}
	})
}

func TestExpiryKeepsOtherClustersAndSharedObjects(t *testing.T) {
	location := backup.DirectoryLocation(t.TempDir())
	options := backup.Options{Location: location}
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		replaceObjects(c)
		createBackup(c, options)
	})
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		replaceObjects(c)
		first := createBackup(c, options)
		replaceObjects(c)
		second := createBackup(c, options)
		c.PutValue("v", "new")
		createBackup(c, options)
		_, err := backup.Expire(location, backup.ExpireOptions{KeptCount: 1}, 0)
		requireError(t, err, backup.ErrAmbiguous, "--cluster")
		selection := backup.ExpireOptions{ClusterID: first.ClusterID.String(), KeptSince: first.StartedAt.Add(-time.Second)}
		expireBackups(c, location, selection)
		selection.KeptSince, selection.IsDryRun = time.Time{}, true
		expireBackups(c, location, selection)
		requireIntactBackups(t, c, location, 4)
		selection.IsDryRun = false
		report := expireBackups(c, location, selection)
		stored, _ := location.ListFiles("objects/" + selection.ClusterID)
		if report.ObjectBytes != first.ObjectBytes || len(stored) != second.ObjectCount+1 {
			t.Errorf("the report is %+v and %d objects remain, expected only the first backup's to go", report, len(stored))
		}
		requireIntactBackups(t, c, location, 2)

		createBackup(c, options)
		c.RequireNoError(location.DeleteFiles("objects/"+selection.ClusterID, slices.Sorted(maps.Keys(stored))[:1]))
		_, err = backup.Expire(location, selection, 0)
		requireError(t, err, backup.ErrDamaged, "nothing was deleted")
	})
}

func TestExpiryDuringBackup(t *testing.T) {
	for _, shouldCancel := range []bool{false, true} {
		nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
			location := backup.DirectoryLocation(t.TempDir())
			createBackup(c, backup.Options{Location: location})
			replaceObjects(c)
			_, err := tryBackup(c, hookObject(location, 1, func() error {
				expireBackups(c, location, backup.ExpireOptions{ShouldCancelUnfinished: shouldCancel})
				return nil
			}))
			if shouldCancel {
				requireError(t, err, nil, "cancelled")
				requireIntactBackups(t, c, location, 1)
			} else {
				c.RequireNoError(err)
				requireIntactBackups(t, c, location, 2)
			}
		})
	}
}

// deletionHook calls beforeDeletion ahead of a deletion of objects.
type deletionHook struct {
	backup.Location
	beforeDeletion func()
}

func (l deletionHook) DeleteFiles(directory string, names []string) error {
	if strings.HasPrefix(directory, "objects/") {
		l.beforeDeletion()
	}
	return l.Location.DeleteFiles(directory, names)
}

func TestBackupReusesNoObjectThatIsBeingDeleted(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
		createBackup(c, options)
		replaceObjects(c)
		_, err := tryBackup(c, hookObject(options.Location, 1, func() error { return errInterrupted }))
		requireError(t, err, errInterrupted, "")
		expireBackups(c, deletionHook{options.Location, func() {
			createBackup(c, options)
		}}, backup.ExpireOptions{ShouldCancelUnfinished: true})
		requireIntactBackups(t, c, options.Location, 2)
		createBackup(c, options)
		requireIntactBackups(t, c, options.Location, 3)
	})
}

func TestNodesCopyObjectsWhereTheyReachTheLocation(t *testing.T) {
	buckets, clusterOptions := map[string]*objstore.Memory{}, sourceOptions
	clusterOptions.OpenBucket = func(scheduler sched.Scheduler, name string) objstore.Store {
		return buckets[name].WithScheduler(scheduler)
	}
	for name, isReachable := range map[string]bool{"backups": true, "on-another-server": false} {
		nodetest.Run(t, clusterOptions, func(c *nodetest.Cluster) {
			buckets["backups"], buckets["on-another-server"] = objstore.NewMemory(c), objstore.NewMemory(c)
			location := &hookedLocation{
				Location: backup.NewBucketLocation(c, buckets["backups"], "d"), beforeObject: func(int) error { return nil },
			}
			options := backup.Options{Location: location, Address: backup.BucketAddress{Bucket: name, Directory: "d"}}
			fillSource(c)
			expected := scanContents(c)
			createBackup(c, options)
			options.Address.KMSKey = "key"
			damaged := buckets["backups"].ListObjects("d/objects/")[0]
			c.RequireNoError(buckets["backups"].Put(damaged.Name, make([]byte, damaged.Size), c.GetDeadline()))
			if report := createBackup(c, options); report.CopiedCount != 1 {
				t.Errorf("%s: the second backup copied %d objects, expected the damaged one", name, report.CopiedCount)
			}
			c.DeleteRange(keyspace.Span{Start: "a", End: "z"})
			report, err := backup.Restore(c.Router, backup.RestoreOptions{Options: options})
			c.RequireNoError(err)
			requireContents(t, c, expected)
			if (location.objectCount == 0) != isReachable || (report.DirectCount > 0) != isReachable {
				t.Errorf("%s: the command transferred %d objects, and the nodes restored %d", name, location.objectCount, report.DirectCount)
			}
			if misplaced := buckets["on-another-server"].ListObjects(""); len(misplaced) > 0 {
				t.Errorf("the nodes wrote %v to the wrong bucket", misplaced)
			}
		})
	}
}
