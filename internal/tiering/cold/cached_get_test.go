package cold

import (
	"bytes"
	"errors"
	"testing"
	"time"
)

func TestGetCachedNeverReadsTheBucket(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		history, key := c.addHistory(), getReadingKey(7, 5)
		requireMiss := func(missingPart string) {
			startTime, startBytes := c.Now(), c.fetchedBytes
			_, _, err := c.nodes[1].GetCached(c.state.Manifest, []byte(key), func(int) bool { return false })
			elapsed := c.Now().Sub(startTime)
			if c.Sleep(2 * storeLatency); !errors.Is(err, ErrNotCached) || elapsed >= storeLatency || c.fetchedBytes != startBytes {
				t.Errorf("without the %s: error %v after %s and %d fetched bytes, expected ErrNotCached at once", missingPart, err, elapsed, c.fetchedBytes-startBytes)
			}
		}
		requireMiss("metadata")
		c.Sleep(10 * time.Second)
		requireMiss("block")
		c.requireValue(1, key, history[key])
		if value, _, err := c.nodes[1].GetCached(c.state.Manifest, []byte(key), nil); err != nil || !bytes.Equal(value, history[key]) {
			t.Errorf("the cached value is %q, expected %q; error: %v", value, history[key], err)
		}
	})
}
