package backup_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

func TestRestoreDeletesTombstonesOfEveryReplica(t *testing.T) {
	location, contents := prepareBackup(t)
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		c.DeleteKeys(listKeys(0, 900)...)
		c.Sleep(time.Second)
		followerID := c.ListRanges()[0].Leader%3 + 1
		follower := c.Nodes[slices.IndexFunc(c.Nodes, func(m *nodetest.Member) bool { return m.GetNodeID() == followerID })]
		c.KillNode(follower)
		_, err := restoreBackup(c, backup.Options{Location: location})
		if err != nil {
			t.Errorf("the restore failed while one node was down: %v", err)
			_, err = restoreBackup(c, backup.Options{Location: location})
		}
		c.RequireNoError(err)
		c.StartNode(follower)
		c.RequireNoError(admin.WaitUntilReady(c.Router, 3, c.GetDeadline()))
		c.RequireNoError(admin.DrainNodes(c.Router, []keyspace.NodeID{followerID%3 + 1, (followerID+1)%3 + 1}, nil, c.GetDeadline()))
		requireContents(t, c, contents)
	})
}

// The range of the keys from "m" on has its majority on two nodes that are cut off from the system range.
func TestRestoreKeepsWriteOfCutOffRange(t *testing.T) {
	location, _ := prepareBackup(t)
	options := nodetest.Options{Seed: 2, NodeCount: 5, Settings: []string{"auto_balance=false", "upload_age=1s", "hot_retention=1s"}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.SplitAt("k0200", "k0400", "k0600", "m")
		reconnect := c.CutOffLastRange()
		var put kv.Response
		c.GoAfter(20*time.Second, func() {
			put = c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("z"), Value: []byte("kept")}, c.Now().Add(5*time.Second))
			c.Sleep(20 * time.Second)
			reconnect()
		})
		_, err := restoreBackup(c, backup.Options{Location: location})
		if c.RequireNoError(put.GetError()); !errors.Is(err, backup.ErrNotEmpty) {
			t.Errorf("the restore returned %v, expected %v", err, backup.ErrNotEmpty)
		}
		requireContents(t, c, map[string]string{"z": "kept"})
	})
}

func TestRepeatedRestoreReplacesDamagedObject(t *testing.T) {
	location, contents := prepareBackup(t)
	nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
		c.CollectGarbage()
		_, err := restoreBackup(c, backup.Options{Location: location})
		c.RequireNoError(err)
		object := c.ListDataObjects()[0]
		c.RequireNoError(c.Bucket.Put(object.Name, make([]byte, object.Size), c.GetDeadline()))
		c.DeleteRange(keyspace.UserSpan)
		_, err = restoreBackup(c, backup.Options{Location: location})
		c.RequireNoError(err)
		requireContents(t, c, contents)
	})
}
