package ownership_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// newlyVersionedStore answers the first two requests of each kind for a data object with a 404.
type newlyVersionedStore struct {
	objstore.Store
	requestCounts map[string]int
}

func (s newlyVersionedStore) shouldMiss(operation objstore.Operation, name string) bool {
	s.requestCounts[operation.String()+name]++
	return strings.Contains(name, "/data/") && s.requestCounts[operation.String()+name] <= 2
}

func (s newlyVersionedStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	if s.shouldMiss(objstore.OperationHead, name) {
		return objstore.Attributes{}, objstore.ErrNotFound
	}
	return s.Store.GetAttributes(name, deadline)
}

func (s newlyVersionedStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if s.shouldMiss(objstore.OperationGet, name) {
		return nil, objstore.ErrNotFound
	}
	return s.Store.Get(name, offset, length, deadline)
}

func TestTransient404FailsNoUploadAndNoRead(t *testing.T) {
	wrapStore := func(store objstore.Store) objstore.Store { return newlyVersionedStore{store, map[string]int{}} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		for index := range 3 {
			c.PutValue("cold", fmt.Sprint("key", index))
			c.EvictAll()
			c.RequireIntact()
		}
	})
}
