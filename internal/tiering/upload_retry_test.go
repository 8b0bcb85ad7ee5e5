package tiering_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// slowUploadStore calls delayPut before it stores a data object.
type slowUploadStore struct {
	objstore.Store
	delayPut *func()
}

func (s slowUploadStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if strings.Contains(name, "/data/") {
		(*s.delayPut)()
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func TestLongUploadCommitsUnderConstantSplitsAndMerges(t *testing.T) {
	var delayPut func()
	wrapStore := func(store objstore.Store) objstore.Store { return slowUploadStore{store, &delayPut} }
	nodetest.Run(t, nodetest.Options{Tuning: smallObjects, WrapStore: wrapStore, Settings: []string{"upload_age=1s"}}, func(c *nodetest.Cluster) {
		// Each object is prompt, but an upload has many.
		delayPut = func() { c.Sleep(500 * time.Millisecond) }
		keys := listKeys(0, 20000)
		c.PutKeys(keys, newValueSource(c.Random()))
		boundary := keyspace.Key(keys[len(keys)/2])
		for round := 0; len(c.GetManifest().Runs) == 0; round++ {
			if round == 20 {
				t.Fatalf("no upload has committed after %d splits and merges", round)
			}
			c.SplitAt(boundary)
			c.Sleep(500 * time.Millisecond)
			c.MergeAt(boundary)
			c.Sleep(500 * time.Millisecond)
		}
		c.RequireIntact()
	})
}
