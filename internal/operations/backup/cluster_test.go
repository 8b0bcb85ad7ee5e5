package backup_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

var (
	sourceOptions = nodetest.Options{Seed: 1, Tuning: node.Tuning{Tiering: tiering.Options{ObjectSize: 16 << 10, BlockSize: 256}}}
	// The seed decides the cluster ID.
	targetOptions  = nodetest.Options{Seed: 2}
	errInterrupted = errors.New("interrupted by the test")
)

// hookedLocation calls beforeObject ahead of each read or write of an object, with the number of earlier ones.
type hookedLocation struct {
	backup.Location
	beforeObject func(index int) error
	objectCount  int
}

func (l *hookedLocation) runHook(name string) error {
	if !strings.HasPrefix(name, "objects/") {
		return nil
	}
	l.objectCount++
	return l.beforeObject(l.objectCount - 1)
}

func (l *hookedLocation) ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error) {
	if err := l.runHook(name); err != nil {
		return nil, err
	}
	return l.Location.ReadFile(name, size, verify)
}

func (l *hookedLocation) WriteFile(name string, data []byte) error {
	if err := l.runHook(name); err != nil {
		return err
	}
	return l.Location.WriteFile(name, data)
}

// hookObject returns options that copy one object at a time, and call hook ahead of the one at hookIndex.
func hookObject(location backup.Location, hookIndex int, hook func() error) backup.Options {
	return backup.Options{Concurrency: 1, Location: &hookedLocation{Location: location, beforeObject: func(index int) error {
		if index != hookIndex {
			return nil
		}
		return hook()
	}}}
}

func listKeys(first, end int) (keys []string) {
	for index := first; index < end; index++ {
		keys = append(keys, fmt.Sprintf("k%04d", index))
	}
	return keys
}

func putRandomValues(c *nodetest.Cluster, size int, keys []string) {
	c.PutKeys(keys, func(string) string {
		value := make([]byte, size)
		for i := range value {
			value[i] = byte(c.Random().Uint32())
		}
		return string(value)
	})
}

// fillSource leaves overwritten values, tombstones, an erased span, tables that a split has cut, and hot data.
func fillSource(c *nodetest.Cluster) {
	c.SplitAt("k0200", "k0400")
	putRandomValues(c, 128, listKeys(0, 800))
	c.EvictAll()
	c.SplitAt("k0600")
	c.DeleteKeys(listKeys(190, 210)...)
	c.DeleteRange(keyspace.Span{Start: "k0500", End: "k0520"})
	c.TierAll()
	putRandomValues(c, 128, listKeys(700, 900))
	c.DeleteKeys(listKeys(0, 10)...)
}

func scanContents(c *nodetest.Cluster) map[string]string {
	contents := map[string]string{}
	execute := func(request kv.Request) kv.Response { return c.Router.Execute(request, c.GetDeadline()) }
	for entry, err := range router.Scan(router.ScanOptions{Span: keyspace.UserSpan}, execute) {
		c.RequireNoError(err)
		contents[string(entry.Key)] = string(entry.Value)
	}
	return contents
}

func requireContents(t *testing.T, c *nodetest.Cluster, expected map[string]string) {
	t.Helper()
	if contents, problems := scanContents(c), c.FindProblems(); !maps.Equal(contents, expected) || len(problems) > 0 {
		t.Fatalf("the cluster has %d keys, expected %d with the same values; verify found %v", len(contents), len(expected), problems)
	}
}

func requireError(t *testing.T, err, expected error, text string) {
	t.Helper()
	if err == nil || expected != nil && !errors.Is(err, expected) || !strings.Contains(err.Error(), text) {
		t.Fatalf("error is %v, expected one that wraps %v and contains %q", err, expected, text)
	}
}

func createBackupWithoutSnapshot(c *nodetest.Cluster, options backup.Options) backup.Report {
	r := c.NewFilteredRouter(func(request *kv.Request) error {
		if request.Method == snapshotapi.CreateMethod.Name {
			return kv.NewError(kv.StatusInvalid, "the test refuses snapshots")
		}
		return nil
	})
	defer r.Close()
	options.Deadline = c.GetDeadline()
	report, err := backup.Create(r, options)
	if !errors.Is(err, backup.ErrIncomplete) {
		c.RequireNoError(fmt.Errorf("the error is %w, expected ErrIncomplete", err))
	}
	return report
}

func createBackup(c *nodetest.Cluster, options backup.Options) backup.Report {
	options.Deadline = c.GetDeadline()
	report, err := backup.Create(c.Router, options)
	c.RequireNoError(err)
	return report
}

func restoreBackup(c *nodetest.Cluster, options backup.Options) (backup.Report, error) {
	options.Deadline = c.GetDeadline()
	return backup.Restore(c.Router, backup.RestoreOptions{Options: options})
}

// prepareBackup returns a location with one backup of fillSource, and its contents.
func prepareBackup(t *testing.T) (location backup.DirectoryLocation, contents map[string]string) {
	location = backup.DirectoryLocation(t.TempDir())
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		fillSource(c)
		createBackup(c, backup.Options{Location: location})
		c.RequireContents()
		contents = scanContents(c)
	})
	return location, contents
}

func requireRestorable(t *testing.T, location backup.Location, expected map[string]string) {
	t.Helper()
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, backup.Options{Location: location})
		c.RequireNoError(err)
		requireContents(t, c, expected)
	})
}

func TestRestoredClusterKeepsWorking(t *testing.T) {
	location, contents := prepareBackup(t)
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		c.SplitAt("k0100", "k0700")
		c.CollectGarbage()
		c.Bucket.SetFaults(objstore.Faults{ErrorRate: 0.1, PartialWriteRate: 0.2})
		_, err := restoreBackup(c, backup.Options{Location: location})
		c.RequireNoError(err)
		c.Bucket.SetFaults(objstore.Faults{})
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.CollectGarbage()
		requireContents(t, c, contents)

		c.PutValue("new", "k0300")
		c.DeleteKeys("k0301")
		contents["k0300"] = "new"
		delete(contents, "k0301")
		c.MergeAt("k0200", "k0400")
		c.EvictAll()
		c.CompactSpan(keyspace.UserSpan)
		c.CollectGarbage()
		requireContents(t, c, contents)
	})
}

func TestRestoredTableIsNotRebuiltFromHotData(t *testing.T) {
	location, _ := prepareBackup(t)
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, backup.Options{Location: location})
		c.RequireNoError(err)
		c.RequireNoError(c.Bucket.Delete([]string{c.ListDataObjects()[0].Name}, c.GetDeadline()))
		if problems := c.FindProblems(); len(problems) == 0 || problems[0].IsRepaired {
			t.Fatalf("verify found %v, expected damage that no replica can repair", problems)
		}
	})
}

func TestObjectOfManyChunksSurvivesNodeFailure(t *testing.T) {
	location := backup.DirectoryLocation(t.TempDir())
	var contents map[string]string
	nodetest.Run(t, nodetest.Options{Seed: 1}, func(c *nodetest.Cluster) {
		putRandomValues(c, 1<<20, listKeys(0, 13))
		createBackup(c, backup.Options{Location: location})
		contents = scanContents(c)
	})
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		hasKilled := false
		c.Go(func() {
			for ; !hasKilled; c.Sleep(10 * time.Microsecond) {
				for _, member := range c.Nodes {
					if !hasKilled && member.Traffic.ReceivedBytes > 6<<20 {
						c.KillNode(member)
						c.StartNode(member)
						hasKilled = true
					}
				}
			}
		})
		_, err := restoreBackup(c, backup.Options{Location: location})
		if c.RequireNoError(err); !hasKilled {
			t.Fatal("no node received two chunks")
		}
		requireContents(t, c, contents)
	})
}

func TestCollectionDuringBackupWithoutASnapshot(t *testing.T) {
	location := backup.DirectoryLocation(t.TempDir())
	var contents map[string]string
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		fillSource(c)
		options := hookObject(location, 4, func() error {
			c.MergeAt("k0200", "k0600")
			c.SplitAt("k0750")
			c.CompactSpan(keyspace.UserSpan)
			c.CollectGarbage()
			c.Bucket.SetFaults(objstore.Faults{ErrorRate: 0.1, PartialWriteRate: 0.1})
			return nil
		})
		roundCount := 0
		options.OnProgress = func(progress backup.Progress) {
			if progress == (backup.Progress{Phase: "uploading ranges"}) {
				roundCount++
			}
		}
		if createBackupWithoutSnapshot(c, options); roundCount != 2 {
			t.Fatalf("the manifests were read %d times, expected 2", roundCount)
		}
		contents = scanContents(c)
	})
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, backup.Options{Location: location})
		requireError(t, err, backup.ErrIncomplete, "not one instant")
		_, err = backup.Restore(c.Router, backup.RestoreOptions{Options: backup.Options{Location: location}, AllowsIncomplete: true})
		c.RequireNoError(err)
		requireContents(t, c, contents)
	})
}

func TestBadTransfersAreNotReportedAsDamage(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	nodetest.Run(t, nodetest.Options{Seed: 1}, func(c *nodetest.Cluster) {
		putRandomValues(c, 1<<20, listKeys(0, 13))
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{PartialWriteRate: 0.7})
		for range 4 {
			// The faults can also fail every attempt at a snapshot.
			report, err := backup.Create(c.Router, backup.Options{Location: backup.DirectoryLocation(t.TempDir()), Deadline: c.GetDeadline()})
			if !errors.Is(err, backup.ErrIncomplete) || len(report.MissingSpans) > 0 || report.HasUnconfirmedSettings {
				c.RequireNoError(err)
			}
		}
	})
}

func TestBackupRefusesDamagedSourceObject(t *testing.T) {
	for _, isMissing := range []bool{true, false} {
		nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
			location := backup.DirectoryLocation(t.TempDir())
			putRandomValues(c, 128, listKeys(0, 10))
			c.EvictAll()
			object := c.ListDataObjects()[0]
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
			if !isMissing {
				c.RequireNoError(c.Bucket.Put(object.Name, make([]byte, object.Size), c.GetDeadline()))
			}
			_, err := backup.Create(c.Router, backup.Options{Location: location, Deadline: c.GetDeadline()})
			requireError(t, err, nil, filepath.Base(object.Name)+" of the cluster is damaged")
			_, _, err = backup.Verify(c, "", backup.Options{Location: location})
			requireError(t, err, backup.ErrNoBackup, "")
		})
	}
}

func TestBackupResumesAndIsIncremental(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		store := objstore.NewMemory(c)
		store.SetFaults(objstore.Faults{ErrorRate: 0.1, PartialWriteRate: 0.2})
		location := backup.NewBucketLocation(c, store, "/nightly/")
		fillSource(c)
		_, err := backup.Create(c.Router, hookObject(location, 3, func() error { return errInterrupted }))
		requireError(t, err, errInterrupted, "")
		_, err = restoreBackup(c, backup.Options{Location: location})
		requireError(t, err, backup.ErrNoBackup, "interrupted")

		first := createBackup(c, backup.Options{Location: location})
		unchanged := createBackup(c, backup.Options{Location: location})
		c.PutValue("new", "k0300")
		changed := createBackup(c, backup.Options{Location: location})
		if first.CopiedCount != first.ObjectCount-3 || unchanged.CopiedCount != 0 || changed.CopiedCount != 1 {
			t.Errorf("the backups copied %d, %d and %d objects, expected %d, 0 and 1", first.CopiedCount, unchanged.CopiedCount, changed.CopiedCount, first.ObjectCount-3)
		}
		summaries, err := backup.List(location)
		if c.RequireNoError(err); len(summaries) != 3 || summaries[0].ID != first.ID || summaries[2].ID != changed.ID {
			t.Fatalf("the location lists %+v, expected three backups in order", summaries)
		}

		// The cluster's own keys are deleted first, which leaves tombstones.
		c.DeleteKeys(listKeys(0, 900)...)
		_, err = backup.Restore(c.Router, backup.RestoreOptions{Options: backup.Options{Location: location}, BackupID: first.ID})
		if c.RequireNoError(err); len(scanContents(c)) != 850 || len(c.GetKey("k0300").Value) != 128 {
			t.Errorf("the first backup has %d keys and k0300=%q, expected 850 and the old value", len(scanContents(c)), c.GetKey("k0300").Value)
		}
	})
}

func TestInterruptedRestoreBlocksClientsAndCollection(t *testing.T) {
	location, contents := prepareBackup(t)
	options := nodetest.Options{Seed: 2, Settings: []string{"gc_interval=1s", "gc_grace=0s"}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, hookObject(location, 3, func() error { return errInterrupted }))
		requireError(t, err, errInterrupted, "run again")
		for _, kind := range []kv.Kind{kv.KindGet, kv.KindPut} {
			response := c.Router.Execute(kv.Request{Kind: kind, Key: []byte("k0300")}, c.Now().Add(10*time.Second))
			requireError(t, response.GetError(), nil, "being restored")
		}
		_, err = gc.RunCollection(c.Router, 0, c.GetDeadline())
		requireError(t, err, nil, "being restored")
		_, err = backup.Create(c.Router, backup.Options{Location: location})
		requireError(t, err, nil, "being restored")

		// The second interruption falls among the manifests, and is followed by changes of the loaded ranges.
		interruptible := c.NewRouter()
		_, err = backup.Restore(interruptible, backup.RestoreOptions{Options: backup.Options{Location: location, OnProgress: func(progress backup.Progress) {
			if progress.Phase == "copying objects" && progress.TotalCount != len(listFiles(t, location, "objects/*/*"))-3 {
				t.Errorf("the restore copies %d objects, expected all but 3", progress.TotalCount)
			}
			if progress.Phase == "loading manifests" && progress.DoneCount == 0 {
				// Otherwise all loads may end at one instant.
				ranges := c.ListRanges()
				c.StopRanges(ranges[len(ranges)-1].Descriptor.ID)
			} else if progress.Phase == "loading manifests" && progress.DoneCount == 1 {
				interruptible.Close()
			}
		}}})
		c.StopRanges()
		requireError(t, err, nil, "load the manifest")
		c.MergeAt("k0200", "k0400")
		c.SplitAt("k0300")
		c.CompactSpan(keyspace.UserSpan)
		c.Sleep(10 * time.Second)

		report, err := restoreBackup(c, backup.Options{Location: location})
		if c.RequireNoError(err); report.CopiedCount != 0 {
			t.Errorf("the last attempt copied %d objects, expected 0", report.CopiedCount)
		}
		c.Sleep(10 * time.Second)
		requireContents(t, c, contents)
	})
}

func TestAbortStopsRunningRestore(t *testing.T) {
	location, _ := prepareBackup(t)
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		_, err := restoreBackup(c, hookObject(location, 3, func() error {
			_, err := backup.AbortRestore(c.Router, c.GetDeadline())
			return err
		}))
		requireError(t, err, nil, "aborted")
		c.PutValue("kept", "k0300")
		if report := c.CollectGarbage(); report.DeletedObjects != 3 {
			t.Errorf("the collector deleted %d objects, expected the 3 that were copied", report.DeletedObjects)
		}
		c.RequireIntact()
	})
}

func TestRestoreRefusesClusterWithData(t *testing.T) {
	location, _ := prepareBackup(t)
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		c.PutValue("kept", "z")
		for range 2 {
			_, err := restoreBackup(c, backup.Options{Location: location})
			requireError(t, err, backup.ErrNotEmpty, `"z"`)
			c.RequireIntact()
			c.EvictAll()
		}
	})
}

func TestWriteThatRacesWithRestoreIsKept(t *testing.T) {
	location, _ := prepareBackup(t)
	for isLoading, expected := range map[bool]string{false: "needs an empty cluster", true: "written to during the restore"} {
		nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
			summaries, err := backup.List(location)
			c.RequireNoError(err)
			if c.PutValue("kept", "z"); !isLoading {
				c.EvictAll()
			}
			_, err = admin.SetRestore(c.Router, system.Restore{Sequence: 1, BackupID: summaries[0].ID, IsLoading: isLoading}, c.GetDeadline())
			c.RequireNoError(err)
			_, err = restoreBackup(c, backup.Options{Location: location})
			requireError(t, err, nil, expected)
			aborted, err := backup.AbortRestore(c.Router, c.GetDeadline())
			if c.RequireNoError(err); aborted.IsActive() != isLoading || string(c.GetKey("z").Value) != "kept" {
				t.Errorf("the aborted restore is %+v and z=%q, expected one only if it was loading, and the value kept", aborted, c.GetKey("z").Value)
			}
		})
	}
}

func listFiles(t *testing.T, location backup.DirectoryLocation, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(string(location), pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s (error: %v)", pattern, err)
	}
	return paths
}

func TestDamagedBackupIsRefused(t *testing.T) {
	location, contents := prepareBackup(t)
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		for _, pattern := range []string{"backups/*", "ranges/*/*", "objects/*/*"} {
			path := listFiles(t, location, pattern)[0]
			original, err := os.ReadFile(path)
			c.RequireNoError(err)
			flipped := slices.Clone(original)
			flipped[len(flipped)/2] ^= 1
			for _, damaged := range [][]byte{flipped, original[:len(original)-1], {}, nil} {
				expected, name := backup.ErrDamaged, filepath.Base(path)
				if c.RequireNoError(os.WriteFile(path, damaged, 0o600)); damaged == nil {
					if c.RequireNoError(os.Remove(path)); pattern == "backups/*" {
						expected, name = backup.ErrNoBackup, ""
					}
				}
				_, damages, err := backup.Verify(c, "", backup.Options{Location: location})
				requireError(t, errors.Join(append(damages, err)...), expected, name)
				_, err = restoreBackup(c, backup.Options{Location: location})
				requireError(t, err, expected, name)
				requireContents(t, c, nil)
			}
			c.RequireNoError(os.WriteFile(path, original, 0o600))
		}
		_, err := restoreBackup(c, backup.Options{Location: location})
		c.RequireNoError(err)
		requireContents(t, c, contents)
	})
}

func TestSettingsAndUsersAreOptional(t *testing.T) {
	location := backup.DirectoryLocation(t.TempDir())
	var users access.Users
	nodetest.Run(t, nodetest.Options{Seed: 1, Settings: []string{"hot_retention=7h"}}, func(c *nodetest.Cluster) {
		for _, change := range []access.Change{{IsCreate: true}, {Grant: &access.Grant{Prefix: "m/", Rights: access.RightRead}}, {AddToken: new(access.HashToken("token"))}} {
			var err error
			change.Name = "reader"
			users, err = admin.ChangeUser(c.Router, change, c.GetDeadline())
			c.RequireNoError(err)
		}
		createBackup(c, backup.Options{Location: location})
	})
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		for _, isRequested := range []bool{false, true} {
			_, err := backup.Restore(c.Router, backup.RestoreOptions{Options: backup.Options{Location: location}, ShouldRestoreSettings: isRequested, ShouldRestoreUsers: isRequested})
			c.RequireNoError(err)
			state, err := admin.GetSystemState(c.Router, c.GetDeadline())
			if c.RequireNoError(err); (state.Settings.HotRetention == 7*time.Hour) != isRequested || reflect.DeepEqual(state.Users, users) != isRequested {
				t.Errorf("with the options set to %t, hot_retention is %s and the users are %v", isRequested, state.Settings.HotRetention, state.Users)
			}
		}
	})
}
