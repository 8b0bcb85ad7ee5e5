package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// newAdministratorRouter creates the user "alice", and returns a router whose methods are hers. It passes their names to onMethod.
func newAdministratorRouter(c *nodetest.Cluster, onMethod func(name string)) *router.Router {
	for _, change := range []access.Change{{Name: "alice", IsCreate: true}, {Name: "alice", Grant: &access.Grant{Rights: access.RightAdmin}}} {
		_, err := admin.ChangeUser(c.Router, change, c.GetDeadline())
		c.RequireNoError(err)
	}
	authorization := &kv.Authorization{SystemVersion: uint64(c.ReadSystemState().Version), UserName: "alice"}
	return c.NewFilteredRouter(func(request *kv.Request) error {
		if request.Method != "" {
			request.Authorization = authorization
			onMethod(request.Method)
		}
		return nil
	})
}

func TestRestoreByUserKeepsImportRecordsAboveUserLimit(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		const importCount = 40
		for index := range importCount {
			prefix := keyspace.Key(fmt.Sprintf("%02d%s", index, strings.Repeat("p", 1000)))
			c.RequireNoError(newImportClient(c).BeginImport(importapi.Options{Prefix: prefix}))
		}
		options := backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
		_, err := backup.Create(c.Router, options)
		c.RequireNoError(err)
		c = c.StartEmptyCluster("next-")
		_, err = backup.Restore(newAdministratorRouter(c, func(string) {}), backup.RestoreOptions{Options: options})
		c.RequireNoError(err)
		records := c.ReadSystemState().Imports.Records
		if len(records) != importCount || slices.ContainsFunc(records, func(record importmeta.Record) bool { return record.UserName != "" }) {
			t.Errorf("the cluster has %d import records, expected %d without a user", len(records), importCount)
		}
	})
}

func TestRangeRecoveryEndsWithItsUsersRights(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[2:]...)
		moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("value", "a")
		publishAll(c)
		c.PutValue("hot", "b")
		c.Sleep(time.Second)
		isRevoked := false
		client := recovery.Client{Deadline: c.GetDeadline(), Router: newAdministratorRouter(c, func(name string) {
			if name != "recovery.create_range" || isRevoked {
				return
			}
			isRevoked = true
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 900 * time.Millisecond})
			c.GoAfter(100*time.Millisecond, func() {
				_, _ = admin.ChangeUser(c.Router, access.Change{Name: "alice", IsDelete: true}, c.GetDeadline())
			})
		})}
		killNodes(c, c.Nodes[:2]...)
		err := client.RecoverRanges(nil)
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(10 * time.Second)
		if response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("a")}, c.Now().Add(5*time.Second)); !isRevoked || response.Status == kv.StatusOK {
			t.Fatalf("the command ended with %v and a get with %q, expected no rebuilt range after the revocation (%t)", err, response.Status, isRevoked)
		}
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireContents()
	})
}
