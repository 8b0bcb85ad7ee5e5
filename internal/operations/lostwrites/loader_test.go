package lostwrites_test

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/lostwrites"
)

const key = "k"

var lostPut = kv.Request{Kind: kv.KindPut, Key: []byte(key), Value: []byte("lost")}
var lostDeletion = kv.Request{Kind: kv.KindDelete, Key: []byte(key)}

// readKey returns the value, or the status of a get that has none.
func readKey(c *nodetest.Cluster, key string) string {
	response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(key)}, c.GetDeadline())
	if response.Status != kv.StatusOK {
		return response.Status.String()
	}
	return string(response.Value)
}

func loadWrite(c *nodetest.Cluster, loader *lostwrites.Loader, write kv.Request) lostwrites.Conflict {
	result := loader.LoadWrites([]kv.Request{write}, c.GetDeadline())[0]
	c.RequireNoError(result.Response.GetError())
	return result.SkipReason
}

func TestLostWriteUndoesNothingUnlessForced(t *testing.T) {
	putAndDelete := func(c *nodetest.Cluster) { c.PutValue("later", key); c.DeleteKeys(key) }
	deleteAboveOlderRun := func(c *nodetest.Cluster) { c.PutValue("older", "a", "z"); c.TierAll(); putAndDelete(c) }
	for name, test := range map[string]struct {
		prepare  func(*nodetest.Cluster)
		write    kv.Request
		expected lostwrites.Conflict
	}{
		"never written":       {func(c *nodetest.Cluster) { c.PutValue("other", "a", "z"); c.EvictAll() }, lostPut, ""},
		"other key deleted":   {func(c *nodetest.Cluster) { c.DeleteKeys("a"); c.EvictAll() }, lostPut, ""},
		"same value":          {func(c *nodetest.Cluster) { c.PutValue("lost", key) }, lostPut, ""},
		"deletion of absent":  {putAndDelete, lostDeletion, ""},
		"other value":         {func(c *nodetest.Cluster) { c.PutValue("later", key) }, lostPut, lostwrites.ConflictChanged},
		"empty value":         {func(c *nodetest.Cluster) { c.PutValue("", key) }, lostPut, lostwrites.ConflictChanged},
		"deletion of present": {func(c *nodetest.Cluster) { c.PutValue("later", key) }, lostDeletion, lostwrites.ConflictChanged},
		"memtable tombstone":  {putAndDelete, lostPut, lostwrites.ConflictDeleted},
		"hot tombstone":       {func(c *nodetest.Cluster) { deleteAboveOlderRun(c); c.TierAll() }, lostPut, lostwrites.ConflictDeleted},
		"cold tombstone":      {func(c *nodetest.Cluster) { deleteAboveOlderRun(c); c.EvictAll() }, lostPut, lostwrites.ConflictDeleted},
		"dropped tombstone": {func(c *nodetest.Cluster) {
			deleteAboveOlderRun(c)
			c.EvictAll()
			c.CompactSpan(keyspace.UserSpan)
			c.SplitAt(key)
		}, lostPut, lostwrites.ConflictDeleted},
		"range deletion": {func(c *nodetest.Cluster) { c.DeleteRange(keyspace.NewPrefixSpan(key)) }, lostPut, lostwrites.ConflictDeleted},
		"lost object": {func(c *nodetest.Cluster) {
			c.PutValue("cold", key)
			c.EvictAll()
			name := c.GetManifest().Runs[0][0].Table.Object.GetName(c.ReadSystemState().ClusterID)
			c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline()))
		}, lostPut, lostwrites.ConflictUnreadable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
				test.prepare(c)
				before, applied := readKey(c, key), "lost"
				if test.write.Kind == kv.KindDelete {
					applied = kv.StatusNotFound.String()
				}
				conflict := loadWrite(c, lostwrites.NewLoader(c.Router, nil), test.write)
				if conflict != test.expected || (conflict != "" && readKey(c, key) != before) {
					t.Fatalf("the conflict is %q and the key went from %q to %q, expected %q", conflict, before, readKey(c, key), test.expected)
				}
				if conflict != "" {
					conflict = loadWrite(c, lostwrites.NewLoader(c.Router, []lostwrites.Conflict{conflict}), test.write)
				}
				if conflict != "" || readKey(c, key) != applied {
					t.Errorf("the conflict is %q and the key is %q, expected none and %q", conflict, readKey(c, key), applied)
				}
			})
		})
	}
}

func TestLaterLineReplacesOnlyTheLoadersOwnWrite(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		loader := lostwrites.NewLoader(c.Router, nil)
		for index, write := range []kv.Request{lostPut, lostDeletion, lostPut} {
			if conflict := loadWrite(c, loader, write); conflict != "" {
				t.Fatalf("line %d has the conflict %q, expected none", index+1, conflict)
			}
		}
		c.PutValue("client", key)
		if conflict := loadWrite(c, loader, lostDeletion); conflict != lostwrites.ConflictChanged || readKey(c, key) != "client" {
			t.Errorf("the conflict is %q and the key is %q, expected the client's value to stay", conflict, readKey(c, key))
		}
	})
}

func TestUnsortedWritesOfManyRangesGetTheirOwnResults(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("3", "35", "7")
		writes := make([]kv.Request, 600)
		var deletedKeys []string
		for index := range writes {
			writes[index] = kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, index), Value: []byte("lost")}
			if index%7 == 0 {
				deletedKeys = append(deletedKeys, fmt.Sprint(index))
			}
		}
		c.DeleteKeys(deletedKeys...)
		for index, result := range lostwrites.NewLoader(c.Router, nil).LoadWrites(writes, c.GetDeadline()) {
			isDeleted := index%7 == 0
			if value := readKey(c, fmt.Sprint(index)); (result.SkipReason != "") != isDeleted || (value == "lost") == isDeleted {
				t.Fatalf("key %d is %q after the result %+v, expected a skip only if it was deleted", index, value, result)
			}
		}
	})
}

func TestKnownIssueDeletionDuringLoadOfItsLineIsUndone(t *testing.T) {
	nodetest.RunKnownIssue(t, nodetest.Options{}, "the key is revived", func(c *nodetest.Cluster, isConcurrent bool) bool {
		isDeleted := false
		deleteKey := func() {
			c.PutValue("later", key)
			c.DeleteKeys(key)
			isDeleted = true
		}
		if !isConcurrent {
			deleteKey()
		}
		// The refusals delay the loader's put until the deletion has ended.
		var hasAttempt bool
		filtered := c.NewFilteredRouter(func(request *kv.Request) error {
			if request.Kind != kv.KindPut || isDeleted {
				return nil
			}
			if !hasAttempt {
				hasAttempt = true
				c.Go(deleteKey)
			}
			return kv.NewError(kv.StatusRetry, "the deletion has not ended")
		})
		loadWrite(c, lostwrites.NewLoader(filtered, nil), lostPut)
		return readKey(c, key) == "lost"
	})
}
