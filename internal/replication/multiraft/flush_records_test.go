package multiraft_test

import (
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// TestFlushOfManyRecordsKeepsThemAcrossRestart writes enough for the flush to encode a rangestate.RecordSnapshot.
func TestFlushOfManyRecordsKeepsThemAcrossRestart(t *testing.T) {
	runCluster(t, nodetest.Options{NodeCount: 3}, func(c testCluster) {
		write := kv.Request{
			Kind: kv.KindPut, Key: []byte(rightKey), Value: []byte("retried"),
			ID: kv.OperationID{Client: 1, Sequence: 1}, DeduplicationTime: kv.NewDeduplicationTime(c.Now()),
		}
		c.submitToOwner(write)
		keys := []string{rightKey}
		for i := range 6000 {
			keys = append(keys, fmt.Sprint(rightKey, i))
		}
		c.PutValue("later", keys...)
		c.TierAll()
		c.EvictAll()
		for _, member := range c.Nodes {
			c.restartNode(member)
		}
		if response := c.submitToOwner(write); response.Status != kv.StatusOK {
			t.Fatalf("the retry has status %q, expected OK", response.Status)
		}
		if value := c.GetKey(rightKey).Value; string(value) != "later" {
			t.Errorf("the key has the value %q after the retry, expected \"later\"", value)
		}
	})
}
