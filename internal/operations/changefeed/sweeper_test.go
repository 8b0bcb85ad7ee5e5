package changefeed_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
)

// lockingStore refuses to delete the objects whose names contain aaaaaaaa.
type lockingStore struct{ objstore.Store }

func (s lockingStore) Delete(names []string, deadline time.Time) error {
	var partial objstore.DeleteError
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		isLocked := strings.Contains(name, "aaaaaaaa")
		if isLocked {
			partial.Failures = append(partial.Failures, objstore.DeleteFailure{Name: name, Err: objstore.ErrMisconfigured})
		}
		return isLocked
	})
	if err := s.Store.Delete(names, deadline); err != nil || partial.Failures == nil {
		return err
	}
	return &partial
}

func TestSweepContinuesAfterUndeletableObjects(t *testing.T) {
	wrapStore := func(store objstore.Store) objstore.Store { return lockingStore{store} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		c.CreateFeed("all", "")
		clusterID, uploadTime := c.ReadSystemState().ClusterID, c.Now().Add(-time.Hour).Unix()
		for index := range uint64(2 * objstore.MaxDeleteCount) {
			id := changeindex.ObjectID{UploadTime: uploadTime, Random: 0xbbbbbbbb<<32 | index}
			if index%2 == 0 {
				id.Random = 0xaaaaaaaa<<32 | index
			}
			c.RequireNoError(c.Bucket.Put(id.GetName(clusterID), nil, time.Time{}))
		}
		c.SetSetting("feed_retention", "1m")
		c.WaitUntil("only the undeletable objects remain", func() bool { return len(listChangeObjects(c)) == objstore.MaxDeleteCount })
	})
}
