package namedsnapshot_test

import (
	"errors"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

// disconnectedStore fails all reads of one node.
type disconnectedStore struct {
	objstore.Store
	isCut *bool
}

func (s disconnectedStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if *s.isCut {
		return nil, errors.New("connection refused")
	}
	return s.Store.Get(name, offset, length, deadline)
}

func TestSnapshotReadsAvoidEndpointWithoutBucket(t *testing.T) {
	var cuts []*bool
	wrapStore := func(store objstore.Store) objstore.Store {
		cuts = append(cuts, new(bool))
		return disconnectedStore{store, cuts[len(cuts)-1]}
	}
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		fillBothTiers(c)
		c.CreateSnapshot("bill")
		*cuts[0] = true
		// The timeout is that of `tierkv get`, and has to last for all reads.
		client := snapshotapi.NewClient(c.NewRouter(), c.Now().Add(30*time.Second))
		handle, err := client.OpenSnapshot("bill")
		c.RequireNoError(err)
		c.ReadContents(func(request kv.Request) kv.Response { return client.ExecuteRead(handle, request) })
		_, err = snapshotapi.NewClient(c.NewRouter(), c.GetDeadline()).VerifySnapshot("bill")
		c.RequireNoError(err)

		for _, isCut := range cuts {
			*isCut = true
		}
		_, err = snapshotapi.NewClient(c.NewRouter(), time.Time{}).VerifySnapshot("bill")
		requireStatus(t, err, kv.StatusFailed, kv.NoBucketMessage)
	})
}
