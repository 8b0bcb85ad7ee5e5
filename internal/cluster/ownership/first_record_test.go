package ownership_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// ownerRefusingStore fails the conditional puts of the owner record while *isRefusing is set.
type ownerRefusingStore struct {
	objstore.Store
	isRefusing *bool
}

func (s ownerRefusingStore) PutIfVersion(name string, data []byte, version objstore.Version, deadline time.Time) error {
	if *s.isRefusing && strings.HasSuffix(name, "/owner") {
		return errors.New("injected failure")
	}
	return s.Store.PutIfVersion(name, data, version, deadline)
}

func TestRestartBeforeFirstOwnerRecordIsNoSnapshotReturn(t *testing.T) {
	isRefusing := true
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return ownerRefusingStore{store, &isRefusing} }}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.SetRetention("m/", time.Hour)
		c.WaitUntil("a token is issued", func() bool { return len(c.ReadSystemState().Ownership.LastTokens) > 0 })
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		isRefusing = false
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.Sleep(30 * time.Second)
		state := c.ReadSystemState()
		if objectCount := len(c.Bucket.ListObjects(state.ClusterID.String() + "/owner")); objectCount == 0 || state.Retention.IsPaused {
			t.Errorf("the bucket has %d owner objects and IsPaused is %t, expected some and false", objectCount, state.Retention.IsPaused)
		}
	})
}
