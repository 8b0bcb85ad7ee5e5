package namedsnapshot_test

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/tiering/bulkread"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

// A coordinator can lose power between a partial put and its verification.
func TestNextLeaderReplacesPartialPublicationRecord(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		expected := c.CreateSnapshot("bill")
		name := c.Bucket.ListObjects("snapshots/")[0].Name
		record, err := c.Bucket.Get(name, 0, -1, time.Time{})
		c.RequireNoError(err)
		c.RequireNoError(c.Bucket.Put(name, record[:15], time.Time{}))
		c.CutPower(c.FindSystemLeader())
		c.WaitUntil("the record is whole", func() bool {
			stored, _ := c.Bucket.Get(name, 0, -1, time.Time{})
			return bytes.Equal(stored, record)
		})
		c.RequireSnapshot("bill", expected)
	})
}

// unreadableStore fails each read of the objects whose names start with name, unless that is empty.
type unreadableStore struct {
	objstore.Store
	name *string
}

func (s unreadableStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if *s.name != "" && strings.HasPrefix(name, *s.name) {
		return nil, errors.New("internal error")
	}
	return s.Store.Get(name, offset, length, deadline)
}

func TestUnreadableRecordStopsNoOtherSnapshot(t *testing.T) {
	var unreadableName string
	wrapStore := func(store objstore.Store) objstore.Store { return unreadableStore{store, &unreadableName} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		expected := c.CreateSnapshot("unreadable")
		recordName := c.Bucket.ListObjects("snapshots/")[0].Name
		c.CreateSnapshot("bill")
		createSnapshot(c, "short", 20*time.Second)
		unreadableName = recordName
		c.KillNode(c.FindSystemLeader())
		c.RequireSnapshot("bill", expected)
		c.RequireSnapshot("unreadable", expected)
		c.CreateSnapshot("next")
		c.Sleep(30 * time.Second)
		requireNames(t, c, "unreadable", "bill", "next")

		objects := objstore.NewClient(wrapStore(c.Bucket.WithScheduler(c.Process)), c.Process, nil, objstore.ClientOptions{})
		store := snapshotstore.Store{Objects: objects, Scheduler: c.Process, RequestTimeout: time.Second}
		_, err := bulkread.Open(store, "bill", "")
		c.RequireNoError(err)
		if _, err := bulkread.Open(store, "unreadable", ""); err == nil || kv.GetStatus(err) == kv.StatusInvalid {
			t.Errorf("the direct read of the unreadable snapshot gave %v, expected the bucket's error", err)
		}
	})
}

func TestUnreadableRecordOfUnknownSnapshotReservesEveryName(t *testing.T) {
	var unreadableName string
	wrapStore := func(store objstore.Store) objstore.Store { return unreadableStore{store, &unreadableName} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		expected := c.CreateSnapshot("bill")
		unreadableName = path.Dir(c.Bucket.ListObjects("snapshots/")[0].Name) + "/0000000000000001"
		c.RequireNoError(c.Bucket.Put(unreadableName, []byte("record"), time.Time{}))
		c.KillNode(c.FindSystemLeader())
		c.RequireSnapshot("bill", expected)
		_, err := c.NewSnapshotClient().CreateSnapshot(snapshotapi.CreateOptions{Name: "backup", TTL: time.Hour, IsTemporary: true}, nil)
		c.RequireNoError(err)
		_, err = c.NewSnapshotClient().CreateSnapshot(snapshotapi.CreateOptions{Name: "next", TTL: time.Hour}, func(string) bool { return false })
		requireStatus(t, err, kv.StatusConditionFailed, "record is unreadable")
		_, err = c.NewSnapshotClient().OpenSnapshot("other")
		requireStatus(t, err, kv.StatusRetry, "record is unreadable")
	})
}

func TestUnreadableRecordsDoNotDelayTheList(t *testing.T) {
	for _, unknownCount := range []int{0, 200} {
		var unreadablePrefix string
		wrapStore := func(store objstore.Store) objstore.Store { return unreadableStore{store, &unreadablePrefix} }
		nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
			c.PutValue("value", "key")
			c.CreateSnapshot("bill")
			unreadablePrefix = path.Dir(c.Bucket.ListObjects("snapshots/")[0].Name)
			for index := range unknownCount {
				c.RequireNoError(c.Bucket.Put(fmt.Sprintf("%s/%016x", unreadablePrefix, index+1), []byte("record"), time.Time{}))
			}
			c.KillNode(c.FindSystemLeader())
			for range 40 {
				startTime := c.Now()
				if requireNames(t, c, "bill"); c.Now().Sub(startTime) > 5*time.Second {
					t.Errorf("with %d unknown records the list took %s, expected at most 5 s", unknownCount, c.Now().Sub(startTime))
				}
				c.Sleep(2 * time.Second)
			}
		})
	}
}
