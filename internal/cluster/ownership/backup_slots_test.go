package ownership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// truncatingStore acknowledges each put of the owner record and its backups, and stores half of it while isActive.
type truncatingStore struct {
	objstore.Store
	isActive *bool
}

func (s truncatingStore) truncateBody(name string, data []byte) []byte {
	if *s.isActive && strings.Contains(name, "/owner") {
		return data[:len(data)/2]
	}
	return data
}

func (s truncatingStore) Put(name string, data []byte, deadline time.Time) error {
	return s.Store.Put(name, s.truncateBody(name, data), deadline)
}

func (s truncatingStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	return s.Store.PutIfVersion(name, s.truncateBody(name, data), expected, deadline)
}

func TestTruncatedPutsDoNotHideRollbackOfAllDisks(t *testing.T) {
	for _, hasSystemRange := range []bool{true, false} {
		isTruncating := false
		wrapStore := func(store objstore.Store) objstore.Store { return truncatingStore{store, &isTruncating} }
		nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
			restored := copyBeforeOverwrite(c)
			isTruncating = true
			// Each new leader must find the intact backup again.
			for _, member := range c.Nodes {
				transferLeadership(c, keyspace.SystemKey, member.GetNodeID())
				c.Sleep(10 * time.Second)
			}
			if killNodes(c, c.Nodes...); !hasSystemRange {
				restored.StopRanges(keyspace.SystemRangeID)
			}
			isTruncating = false
			startNodes(restored, restored.Nodes...)
			requireHotKeyStatus(t, restored, time.Minute, kv.StatusRetry)
		})
	}
}

func TestTwoTruncatedOwnerObjectsDoNotHideRollbackOfAllDisks(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		restored, ownerName := copyBeforeOverwrite(c), getOwnerName(c)
		killNodes(c, c.Nodes...)
		truncateObject(c, ownerName)
		truncateObject(c, ownerName+"-backup")
		startNodes(restored, restored.Nodes...)
		requireHotKeyStatus(t, restored, time.Minute, kv.StatusRetry)
	})
}
