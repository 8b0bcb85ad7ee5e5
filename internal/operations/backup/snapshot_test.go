package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

func listSnapshotNames(c *nodetest.Cluster) (names []string) {
	descriptors, err := c.NewSnapshotClient().ListSnapshots()
	c.RequireNoError(err)
	for _, descriptor := range descriptors {
		names = append(names, descriptor.Name)
	}
	return names
}

func TestBackupIsOneInstantDuringWrites(t *testing.T) {
	keys, location := listKeys(0, 100), backup.DirectoryLocation(t.TempDir())
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		for _, key := range keys[1:] {
			c.SplitAt(keyspace.Key(key))
		}
		c.PutValue("000000", keys...)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 20 * time.Millisecond})
		isDone := false
		c.Go(func() {
			for index := 0; !isDone; index++ {
				c.PutValue(fmt.Sprintf("%06d", index+1), keys[index*37%len(keys)])
			}
		})
		c.Sleep(time.Second)
		report := createBackup(c, backup.Options{Location: location})
		if isDone = true; report.SnapshotTime.IsZero() || report.InstantNotice != "" || len(listSnapshotNames(c)) > 0 {
			t.Fatalf("the report is %+v with summary %+v, and the snapshots are %q", report, report.Summary, listSnapshotNames(c))
		}
	})
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, backup.Options{Location: location})
		c.RequireNoError(err)
		// One instant of a sequential writer holds its last len(keys) writes.
		oldest, newest := 1<<30, 0
		for _, value := range scanContents(c) {
			var number int
			_, err := fmt.Sscanf(value, "%d", &number)
			c.RequireNoError(err)
			oldest, newest = min(oldest, number), max(newest, number)
		}
		if newest-oldest != len(keys)-1 {
			t.Errorf("the backup holds the writes %d to %d, expected %d consecutive ones", oldest, newest, len(keys))
		}
	})
}

func TestDeletionsAndCrashAtEveryObjectOfABackup(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, endSnapshot := range map[string]func(*nodetest.Cluster){
		"kept": nil,
		"deleted": func(c *nodetest.Cluster) {
			c.RequireNoError(c.NewSnapshotClient().DeleteSnapshot(listSnapshotNames(c)[0]))
		},
		"expired": func(c *nodetest.Cluster) { c.Sleep(16 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for objectIndex, isReached := 0, true; isReached; objectIndex++ {
				location := backup.DirectoryLocation(t.TempDir())
				var expected map[string]string
				nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
					fillSource(c)
					expected, isReached = scanContents(c), false
					var later map[string]string
					options := hookObject(location, objectIndex, func() error {
						if isReached = true; endSnapshot != nil {
							endSnapshot(c)
						}
						c.DeleteRange(keyspace.Span{Start: "k0100", End: "k0750"})
						c.DeleteKeys("k0050")
						c.EvictAll()
						c.CompactSpan(keyspace.UserSpan)
						for _, member := range c.Nodes {
							c.KillNode(member)
							c.StartNode(member)
						}
						c.CollectGarbage()
						later = scanContents(c)
						return nil
					})
					snapshotCount := 0
					options.OnProgress = func(progress backup.Progress) {
						if progress.Phase == "taking a snapshot" {
							snapshotCount++
						}
					}
					report, err := backup.Create(c.Router, options)
					if c.RequireNoError(err); snapshotCount > 1 {
						expected = later
					}
					if report.SnapshotTime.IsZero() || len(listSnapshotNames(c)) > 0 || objectIndex == 0 && (snapshotCount == 2) != (endSnapshot != nil) || snapshotCount > 2 {
						t.Fatalf("at object %d, %d snapshots gave %+v, and %q remain", objectIndex, snapshotCount, report, listSnapshotNames(c))
					}
				})
				requireRestorable(t, location, expected)
				if name == "expired" {
					break
				}
			}
		})
	}
}

func TestBackupWaitsForAnotherSnapshot(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		listSnapshotNames(c)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
		c.Go(func() {
			_, err := c.NewSnapshotClient().CreateSnapshot(snapshotapi.CreateOptions{Name: "other", TTL: time.Hour}, nil)
			c.RequireNoError(err)
		})
		c.Sleep(100 * time.Millisecond)
		if report := createBackup(c, backup.Options{Location: backup.DirectoryLocation(t.TempDir())}); report.InstantNotice != "" {
			t.Error(report.InstantNotice)
		}
	})
}

func TestBackupWithoutASnapshotSaysSo(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		report := createBackupWithoutSnapshot(c, backup.Options{Location: backup.DirectoryLocation(t.TempDir())})
		if !report.SnapshotTime.IsZero() || !strings.Contains(report.InstantNotice, "refuses snapshots") {
			t.Errorf("the report is %+v", report)
		}
	})
}

func TestTemporarySnapshotIsDeletedOrReported(t *testing.T) {
	for failureCount, shouldRemain := range map[int]bool{2: false, 100: true} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.PutValue("value", "key")
			report, err := backup.Create(c.NewFilteredRouter(func(request *kv.Request) error {
				if request.Method != "snapshot.delete" || failureCount == 0 {
					return nil
				}
				failureCount--
				return kv.NewError(kv.StatusFailed, "the system range is cut off")
			}), backup.Options{Location: backup.DirectoryLocation(t.TempDir()), Concurrency: 1})
			names := listSnapshotNames(c)
			if err != nil || (len(names) > 0) != shouldRemain || (report.SnapshotNotice != "") != shouldRemain {
				t.Errorf("the snapshots %q remain, with the notice %q and the error %v", names, report.SnapshotNotice, err)
			}
		})
	}
}

func TestBackupIsOneInstantAtLimitOfSnapshots(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		for index := range system.MaxSnapshotCount {
			c.CreateSnapshot(fmt.Sprint("snapshot", index))
		}
		if report := createBackup(c, backup.Options{Location: backup.DirectoryLocation(t.TempDir())}); report.SnapshotTime.IsZero() {
			t.Errorf("the report is %+v, expected a snapshot", report)
		}
	})
}
