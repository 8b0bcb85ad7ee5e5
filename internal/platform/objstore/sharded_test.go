package objstore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// smallPageStore returns at most 100 objects a page, so that shards run out of pages at different times.
type smallPageStore struct{ objstore.Store }

func (s smallPageStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	const pageSize = 100
	objects, nextToken, err := s.Store.List(prefix, token, deadline)
	if len(objects) > pageSize {
		return objects[:pageSize], objects[pageSize-1].Name, err
	}
	return objects, nextToken, err
}

func newMemoryShards(t *testing.T, shardCount int) (shards []objstore.Store) {
	for range shardCount {
		shards = append(shards, smallPageStore{objstore.NewMemory(newRealScheduler(t))})
	}
	return shards
}

func TestShardedKeepsContract(t *testing.T) {
	runContract(t, objstore.NewSharded(newRealScheduler(t), newMemoryShards(t, 5)))
}

func TestShardedSpreadsSimilarNames(t *testing.T) {
	const shardCount, meanObjectCount = 32, 50
	shards := newMemoryShards(t, shardCount)
	store := objstore.NewSharded(newRealScheduler(t), shards)
	for index := range shardCount * meanObjectCount {
		requireNoError(t, store.Put(fmt.Sprintf("cluster/tables/%016x", index), nil, getDeadline()))
	}
	for index, shard := range shards {
		objects, _, err := shard.List("", "", getDeadline())
		if requireNoError(t, err); len(objects) < meanObjectCount/2 || len(objects) > meanObjectCount*3/2 {
			t.Errorf("shard %d has %d objects, expected about %d", index, len(objects), meanObjectCount)
		}
	}
}

func TestShardedRefusesAnotherShardList(t *testing.T) {
	scheduler, shards := newRealScheduler(t), newMemoryShards(t, 3)
	for range 2 {
		requireNoError(t, objstore.NewSharded(scheduler, shards).CheckBucket(getDeadline()))
	}
	for _, other := range [][]objstore.Store{{shards[0], shards[2], shards[1]}, shards[:2]} {
		requireErrorIs(t, objstore.NewSharded(scheduler, other).CheckBucket(getDeadline()), objstore.ErrMisconfigured)
	}
}

func TestShardedListFailsWithOneShardDown(t *testing.T) {
	scheduler := newRealScheduler(t)
	downShard := objstore.NewMemory(scheduler)
	downShard.SetFaults(objstore.Faults{IsDown: true})
	store := objstore.NewSharded(scheduler, append(newMemoryShards(t, 2), downShard))
	if objects, _, err := store.List("", "", time.Now().Add(100*time.Millisecond)); err == nil {
		t.Fatalf("List returned %d objects and no error, expected the error of shard 3", len(objects))
	}
}
