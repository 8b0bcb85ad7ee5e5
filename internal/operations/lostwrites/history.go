package lostwrites

import (
	"bytes"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/cold"
)

const (
	coldReadConcurrency = 16
	coldReadTimeout     = 10 * time.Second
)

// findHistoryMethod takes sorted keys, and answers for those of the first key's range whether they may ever have been
// written. A range remembers the spans of the deletions whose tombstones it has dropped, as imports require (I21).
var findHistoryMethod = kv.NewQuery[[]keyspace.Key, []bool](
	"range.find_key_history", kv.ForClusterAdmin, kv.MetadataMemory)

type historyServer struct {
	*nodeapi.Services
	reader *cold.Reader
}

// Start registers the method that a Loader calls.
func Start(services *nodeapi.Services, reader *cold.Reader) {
	nodeapi.RegisterRangeMethod(services.Methods, findHistoryMethod, historyServer{services, reader}.serveFindHistory)
}

func (s historyServer) serveFindHistory(target nodeapi.RangeTarget, keys []keyspace.Key) ([]bool, error) {
	if len(keys) == 0 || len(keys) > maxChunkLength || keys[0] != target.Key || !slices.IsSorted(keys) {
		return nil, kv.NewError(kv.StatusInvalid,
			"the request has %d keys, expected 1 to %d sorted ones from the routing key on", len(keys), maxChunkLength)
	}
	view, hasData := s.Host.AcquireView(target.State.Descriptor.ID)
	if !hasData {
		return nil, kv.NewError(kv.StatusRetry, "range %d has no data on node %d", target.State.Descriptor.ID, s.NodeID)
	}
	defer view.Release()
	// The ReadIndex covers only the keys of the target's state.
	span := view.State.Descriptor.Span.Intersect(target.State.Descriptor.Span)
	if !span.ContainsKey(keys[0]) {
		return nil, kv.NewError(kv.StatusRetry, "the bounds of range %d have changed", target.State.Descriptor.ID)
	}
	keys = slices.DeleteFunc(keys, func(key keyspace.Key) bool { return !span.ContainsKey(key) })
	hasHistory := findMemtableKeys(&view, keys)
	evicted := view.SelectEvictedRuns()
	err := sched.RunParallel(s.Scheduler, len(keys), coldReadConcurrency, func(index int) error {
		if hasHistory[index] || view.State.Import.MayHaveForgotten(keys[index]) {
			hasHistory[index] = true
			return nil
		}
		key := []byte(keys[index])
		_, presence, err := view.Hot.Get(key)
		if err == nil && presence == table.Absent {
			_, presence, err = s.reader.Get(evicted, key, s.Scheduler.Now().Add(coldReadTimeout), nil)
		}
		hasHistory[index] = presence != table.Absent
		return err
	})
	if err != nil {
		return nil, kv.NewError(kv.StatusRetry, "%v", err)
	}
	return hasHistory, nil
}

// findMemtableKeys reports for each of keys, which are sorted, whether a memtable has a value or a tombstone.
func findMemtableKeys(view *nodeapi.View, keys []keyspace.Key) []bool {
	isFound := make([]bool, len(keys))
	span := keyspace.Span{Start: keys[0], End: keys[len(keys)-1] + "\x00"}
	for _, entries := range view.OpenMemtables(span, table.Forward) {
		for entries.Next() {
			key, _, _ := entries.GetEntry()
			index, isListed := slices.BinarySearchFunc(keys, key, func(listed keyspace.Key, key []byte) int {
				return bytes.Compare([]byte(listed), key)
			})
			if isListed {
				isFound[index] = true
			}
		}
		table.Close(entries)
	}
	return isFound
}

// findHistory returns those of keys that may ever have been written or deleted.
func findHistory(r *router.Router, keys []keyspace.Key, deadline time.Time) (map[keyspace.Key]bool, error) {
	hasHistory := map[keyspace.Key]bool{}
	for keys = slices.Sorted(slices.Values(keys)); len(keys) > 0; {
		answers, err := router.CallRange(r, findHistoryMethod, keys[0], keys, deadline)
		if err != nil {
			return nil, err
		}
		if len(answers) == 0 || len(answers) > len(keys) {
			return nil, kv.NewError(kv.StatusFailed, "a range has answered for %d of %d keys", len(answers), len(keys))
		}
		for index, answer := range answers {
			hasHistory[keys[index]] = answer
		}
		keys = keys[len(answers):]
	}
	return hasHistory, nil
}
