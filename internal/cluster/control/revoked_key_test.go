package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// failingPutStore fails each put with *failure, unless that is nil.
type failingPutStore struct {
	objstore.Store
	failure *error
}

func (s failingPutStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if *s.failure != nil {
		return *s.failure
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func TestFullDiskDoesNotBlockTheRestartThatReplacesARevokedKey(t *testing.T) {
	for failure, isRestartable := range map[error]bool{objstore.ErrMisconfigured: true, objstore.ErrThrottled: false} {
		t.Run(fmt.Sprint(failure), func(t *testing.T) {
			var current error
			wrapStore := func(store objstore.Store) objstore.Store { return failingPutStore{store, &current} }
			nodetest.Run(t, nodetest.Options{WrapStore: wrapStore, Settings: []string{"upload_age=30s"}}, func(c *nodetest.Cluster) {
				c.PutValue("value", "key")
				c.Sleep(5 * time.Second)
				full := c.Nodes[1]
				c.KillNode(full)
				full.DiskLimit = 1
				c.StartNode(full)
				c.Sleep(10 * time.Second)
				current = failure
				c.Sleep(time.Minute)
				if !full.GetHost().GetNodeLoad().IsAtDiskLimit {
					t.Fatal("the node is not at its disk limit")
				}
				if err := admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(time.Minute)); (err == nil) != isRestartable {
					t.Errorf("waiting for a restart gives %v, expected success to be %t", err, isRestartable)
				}
			})
		})
	}
}
