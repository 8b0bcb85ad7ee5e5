package ownership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
)

// formatVersionKey is the CBOR key of the directory's version in the record "identity".
const formatVersionKey = 1

// editIdentity passes update the fields of the identity record of a stopped node, and stores the result.
func editIdentity(c *nodetest.Cluster, member *nodetest.Member, update func(fields map[int]any)) {
	process := c.GetSimulation().NewProcess("editor")
	defer process.Kill()
	store, records, err := checkpoint.Open(checkpoint.Options{FS: member.Disk, Directory: "checkpoints", Scheduler: process})
	c.RequireNoError(err)
	var fields map[int]any
	c.RequireNoError(codec.Unmarshal(records["identity"], &fields))
	update(fields)
	c.RequireNoError(store.Commit([]checkpoint.Change{{Key: "identity", Value: codec.Marshal(fields)}}))
}

// claimDroppingStore makes nodes store no claim, like those of release 0.2.
type claimDroppingStore struct{ objstore.Store }

func (s claimDroppingStore) Put(name string, data []byte, deadline time.Time) error {
	if strings.Contains(name, "/claim-") {
		return nil
	}
	return s.Store.Put(name, data, deadline)
}

// runWithEarlierRelease passes test a stopped cluster with the directory version of release 0.2.
func runWithEarlierRelease(t *testing.T, test func(*nodetest.Cluster)) {
	t.Helper()
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return claimDroppingStore{store} }}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "hot")
		c.Sleep(10 * time.Second)
		killNodes(c, c.Nodes...)
		for _, member := range c.Nodes {
			editIdentity(c, member, func(fields map[int]any) { fields[formatVersionKey] = 2 })
		}
		test(c)
	})
}

func TestMoveAndUpgradeInOneStartIsRefused(t *testing.T) {
	runWithEarlierRelease(t, func(c *nodetest.Cluster) {
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(c, c.Nodes...)
		c.RequireNoError(deleteHotKey(c))
		killNodes(c, c.Nodes...)
		for range 2 {
			startNodes(moved, moved.Nodes...)
			requireNoStaleRead(t, moved)
			for _, member := range moved.Nodes {
				if err := member.StopError; err == nil || !strings.Contains(err.Error(), "Upgrade it in place") {
					t.Fatalf("%s has the stop error %v, expected the advice to upgrade in place", member.Address, err)
				}
			}
		}
		editIdentity(c, moved.Nodes[0], func(fields map[int]any) {
			if actual := fields[formatVersionKey]; actual != uint64(2) {
				t.Errorf("the refused directory has version %v, expected 2", actual)
			}
		})
	})
}

func TestEarlierReleaseMovesAfterUpgradeInPlace(t *testing.T) {
	runWithEarlierRelease(t, func(c *nodetest.Cluster) {
		startNodes(c, c.Nodes...)
		c.RequireIntact()
		killNodes(c, c.Nodes...)
		moved := c.CopyCluster(nodetest.CopyOptions{})
		startNodes(moved, moved.Nodes...)
		moved.RequireIntact()
	})
}
