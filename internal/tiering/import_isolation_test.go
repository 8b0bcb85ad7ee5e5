package tiering_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

// newUserClient creates an administrator of the import's prefix, whose calls arrive as a node with TLS passes them on.
func (f *importFixture) newUserClient(name string) importapi.Client {
	for _, change := range []access.Change{{Name: name, IsCreate: true}, {Name: name, Grant: &access.Grant{Prefix: f.options.Prefix, Rights: access.RightAdmin}}} {
		_, err := admin.ChangeUser(f.Router, change, f.GetDeadline())
		f.RequireNoError(err)
	}
	authorization := &kv.Authorization{SystemVersion: uint64(f.ReadSystemState().Version), UserName: name}
	client := f.getClient()
	client.Router = f.NewFilteredRouter(func(request *kv.Request) error {
		if request.Kind == kv.KindRangeMethod {
			request.Authorization = authorization
		}
		return nil
	})
	return client
}

func TestImportOfDeletedUserCommitsNoRow(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		client, finished := f.newUserClient("alice"), sched.NewFuture[kv.Empty](f)
		f.Bucket.SetFaults(objstore.Faults{LatencyP50: 5 * time.Second})
		f.Go(func() {
			finished.Resolve(kv.Empty{}, client.RunImport(f.options, importapi.NewMemoryInput(1, f.rows, 100)))
		})
		f.Sleep(time.Second)
		if status, err := f.getClient().GetStatus(""); err != nil || len(status.Holds) == 0 || finished.IsResolved() {
			t.Fatalf("the holds are %v (error %v), expected an import that stores its rows", status.Holds, err)
		}
		_, err := admin.ChangeUser(f.Router, access.Change{Name: "alice", IsDelete: true}, f.GetDeadline())
		f.RequireNoError(err)
		f.Bucket.SetFaults(objstore.Faults{})
		if _, err := finished.Wait(f.GetDeadline()); kv.GetStatus(err) != kv.StatusUnauthenticated {
			t.Errorf("the import of a deleted user has the error %v", err)
		}
		f.RequireContents()
	})
}

func TestOpenImportLetsOtherKeysExpire(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.SetRetention("m/", time.Minute)
		f.options.Prefix = "m/b/"
		f.beginImport()
		f.PutValue("live", "m/a/1", "m/b/1", "m/c/1")
		f.TierAll()
		f.Sleep(2 * time.Minute)
		f.ExpectAbsent("m/a/1", "m/c/1")
		f.RequireContents()
	})
}

func TestOpenImportKeepsOnlyItsOwnRangeDeletions(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.options.Prefix, f.rows = "a/", map[string]string{"a/1": "imported", "a/2": "imported"}
		f.PutValue("other", f.keys...)
		f.TierAll()
		f.beginImport()
		f.DeleteRange(keyspace.NewPrefixSpan("a/1"))
		for index := range 100 {
			f.DeleteRange(f.getSpan(2*index, 2*index+1))
		}
		f.CompactSpan(keyspace.UserSpan)
		f.TierAll()
		if count := f.GetManifest().Deletions.CountSpans(); count != 1 {
			t.Errorf("the manifest has %d range deletions, expected only that under the import", count)
		}
		f.RequireNoError(f.runImport())
		f.requireImported("a/1")
	})
}

func TestRangeDeletionsUnderImportLeaveRoomForOthers(t *testing.T) {
	// The first limit is that of the node, and the second that of the range.
	for _, memoryLimit := range []int64{256 << 20, 8 << 30} {
		nodetest.Run(t, nodetest.Options{MemoryLimit: memoryLimit}, func(c *nodetest.Cluster) {
			f := newImportFixture(t, c)
			deletePrefix := func(prefix string, index int) kv.Status {
				span := keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprintf("%s%05d%04000d", prefix, index, 0)))
				return f.Router.Execute(kv.Request{Kind: kv.KindDeleteRange, Key: []byte(span.Start), End: []byte(span.End)}, f.Now().Add(5*time.Second)).Status
			}
			f.options.Prefix = "a/"
			f.beginImport()
			for index := 0; deletePrefix("a/", index) == kv.StatusOK; index++ {
				if index > 10_000 {
					t.Fatal("range deletions under the import have no limit")
				}
			}
			if status := deletePrefix("b/", 0); status != kv.StatusOK {
				t.Errorf("a range deletion outside the import has the status %v", status)
			}
		})
	}
}

func TestOpenImportsAreLimited(t *testing.T) {
	for _, clusterVersion := range []int{version.PreviousCluster, version.Cluster} {
		nodetest.Run(t, nodetest.Options{ClusterVersion: clusterVersion}, func(c *nodetest.Cluster) {
			f := newImportFixture(t, c)
			client := f.newUserClient("alice")
			var err error
			openCount := -1
			for ; err == nil && openCount < 30; openCount++ {
				err = client.BeginImport(importapi.Options{Prefix: keyspace.Key(fmt.Sprintf("a/%04094d", openCount+1))})
			}
			if kv.GetStatus(err) != kv.StatusInvalid || !strings.Contains(err.Error(), "finish or abort some") {
				t.Fatalf("after %d imports in cluster version %d, the error is %v, expected a refusal", openCount, clusterVersion, err)
			}
			f.requireStates(slices.Repeat([]string{"open"}, openCount)...)
			f.options.Prefix = "b/"
			f.beginImport()
		})
	}
}

func TestRepeatedImportBeginsStarveNoJobOfTheRange(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.Bucket.SetFaults(objstore.Faults{LatencyP50: 300 * time.Millisecond})
		beginCount, isStopping, stopped := 0, false, sched.NewFuture[kv.Empty](f)
		f.Go(func() {
			var err error
			for ; !isStopping && err == nil; beginCount++ {
				if err = f.getClient().BeginImport(importapi.Options{Prefix: "~other/"}); err == nil {
					_, err = f.getClient().AbortImport("~other/")
				}
				f.Sleep(100 * time.Millisecond)
			}
			stopped.Resolve(kv.Empty{}, err)
		})
		for _, value := range []string{"old", "new"} {
			f.PutValue(value, "a", "z")
			f.TierAll()
		}
		f.CompactSpan(keyspace.UserSpan)
		f.options.Prefix = keyspace.Key(f.keys[0][:1])
		f.RequireNoError(f.runImport())
		isStopping = true
		_, err := stopped.Wait(time.Time{})
		if f.RequireNoError(err); beginCount < 5 {
			t.Errorf("%d imports began, expected at least 5", beginCount)
		}
		f.Bucket.SetFaults(objstore.Faults{})
		f.requireImported()
	})
}
