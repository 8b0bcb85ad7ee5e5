package tiering_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

// newUserClient creates an administrator of the import's prefix, whose calls arrive as a node with TLS passes them on.
func (f *importFixture) newUserClient(name string) importapi.Client {
	change := access.Change{Name: name, IsCreate: true, Grant: &access.Grant{Prefix: f.options.Prefix, Rights: access.RightAdmin}}
	_, err := admin.ChangeUser(f.Router, change, f.GetDeadline())
	f.RequireNoError(err)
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
