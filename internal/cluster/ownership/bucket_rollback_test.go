package ownership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

type ownerPutHook func(name string, data []byte, expected objstore.Version) error

// hookedOwnerStore passes each put of the owner record to the next of hooks, until none is left.
type hookedOwnerStore struct {
	objstore.Store
	hooks *[]ownerPutHook
}

func (s hookedOwnerStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if len(*s.hooks) == 0 || !strings.HasSuffix(name, "/owner") {
		return s.Store.PutIfVersion(name, data, expected, deadline)
	}
	hook := (*s.hooks)[0]
	*s.hooks = (*s.hooks)[1:]
	return hook(name, data, expected)
}

// All empty objects have the same ETag, so a late put that expects one can replace a later one.
func TestLatePutAfterTruncatedRecordsIsNoRollback(t *testing.T) {
	var hooks []ownerPutHook
	options := nodetest.Options{WrapStore: func(store objstore.Store) objstore.Store { return hookedOwnerStore{store, &hooks} }}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		var lateData []byte
		c.Sleep(10 * time.Second)
		hooks = []ownerPutHook{
			func(name string, _ []byte, expected objstore.Version) error {
				return c.Bucket.PutIfVersion(name, nil, expected, c.GetDeadline())
			},
			func(name string, data []byte, expected objstore.Version) error {
				lateData = data
				return c.Bucket.PutIfVersion(name, data, expected, c.GetDeadline())
			},
		}
		for range 3 {
			c.PutValue("cold", "a")
			c.TierAll()
			c.Sleep(40 * time.Second)
		}
		hooks = append(hooks, func(name string, _ []byte, expected objstore.Version) error {
			return c.Bucket.PutIfVersion(name, lateData, expected, c.GetDeadline())
		})
		if c.Sleep(time.Minute); len(hooks) > 0 || c.ReadSystemState().Bucket.IsRolledBack {
			t.Fatalf("%d hooks are left and the bucket has %+v, expected no hook and no rollback", len(hooks), c.ReadSystemState().Bucket)
		}
		c.PutValue("cold", "b")
		c.EvictAll()
		c.RequireIntact()
	})
}
