package namedsnapshot_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

func TestMethodThatWaitsForBucketEndsWithItsUsersRights(t *testing.T) {
	for name, callMethod := range map[string]func(snapshotapi.Client) error{
		"delete": func(client snapshotapi.Client) error { return client.DeleteSnapshot("bill") },
		"create": func(client snapshotapi.Client) error {
			_, err := client.CreateSnapshot(snapshotapi.CreateOptions{Name: "next", TTL: time.Hour}, nil)
			return err
		},
		"read-only": func(client snapshotapi.Client) error {
			_, err := feedapi.Client(client).ListFeeds()
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				c.CreateFeed("all", "")
				c.CreateSnapshot("bill")
				_, err := admin.ChangeUser(c.Router, access.Change{Name: "alice", IsCreate: true, Grant: &access.Grant{Rights: access.RightAdmin}}, c.GetDeadline())
				c.RequireNoError(err)
				authorization := &kv.Authorization{SystemVersion: uint64(c.ReadSystemState().Version), UserName: "alice"}
				client, finished := c.NewSnapshotClient(), sched.NewFuture[kv.Empty](c)
				execute := client.Execute
				client.Execute = func(operation *router.Operation) {
					operation.Request.Authorization = authorization
					execute(operation)
				}
				c.Bucket.SetFaults(objstore.Faults{LatencyP50: 900 * time.Millisecond})
				c.Go(func() { finished.Resolve(kv.Empty{}, callMethod(client)) })
				c.Sleep(100 * time.Millisecond)
				_, err = admin.ChangeUser(c.Router, access.Change{Name: "alice", IsDelete: true}, c.GetDeadline())
				c.RequireNoError(err)
				_, err = finished.Wait(c.GetDeadline())
				requireStatus(t, err, kv.StatusUnauthenticated, "alice")
				requireNames(t, c, "bill")
			})
		})
	}
}
