package gc_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// partialDeleteStore keeps the objects for which getFailure returns an error.
type partialDeleteStore struct {
	objstore.Store
	getFailure func(name string) error
}

func (s partialDeleteStore) Delete(names []string, deadline time.Time) error {
	var deleted []string
	var partial objstore.DeleteError
	for _, name := range names {
		if err := s.getFailure(name); err != nil {
			partial.Failures = append(partial.Failures, objstore.DeleteFailure{Name: name, Err: err})
		} else {
			deleted = append(deleted, name)
		}
	}
	if err := s.Store.Delete(deleted, deadline); err != nil || len(partial.Failures) == 0 {
		return err
	}
	return &partial
}

func TestCollectionContinuesAfterFailedDeletionsOfSingleObjects(t *testing.T) {
	const garbageCount = 3000
	for deniedPattern, expected := range map[string]struct {
		message        string
		remainingCount int
	}{
		"no object":                   {"<nil>", 0},
		fmt.Sprintf("/data/%032x", 0): {"deleted 2999 of 3000 objects", 1},
		"/recovery/":                  {"dropped recovery points", 0},
	} {
		nameCount := 0
		getFailure := func(name string) error {
			if nameCount++; strings.Contains(name, deniedPattern) {
				return objstore.ErrMisconfigured
			} else if nameCount%100 == 0 {
				return errors.New("injected InternalError")
			}
			return nil
		}
		wrapStore := func(store objstore.Store) objstore.Store { return partialDeleteStore{store, getFailure} }
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError, WrapStore: wrapStore}, func(c *nodetest.Cluster) {
			_, err := gc.PublishPoint(c.Router, 0, c.GetDeadline())
			c.RequireNoError(err)
			clusterID := c.ReadSystemState().ClusterID
			for index := range garbageCount {
				c.RequireNoError(c.Bucket.Put(fmt.Sprintf("%s/data/%032x-1", clusterID, index), []byte("x"), c.GetDeadline()))
			}
			_, err = gc.RunCollection(c.Router, 0, c.GetDeadline())
			if count := len(c.ListDataObjects()); count != expected.remainingCount || !strings.Contains(fmt.Sprint(err), expected.message) {
				t.Errorf("with %q denied, %d objects remain and the error is %v, expected %+v", deniedPattern, count, err, expected)
			}
			if nameCount > garbageCount*11/10 {
				t.Errorf("with %q denied, the requests named %d objects, expected about %d", deniedPattern, nameCount, garbageCount)
			}
		})
	}
}
