package gc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// Each case uploads a small part of an object under the prefix "a/", and returns a part of its value.
func TestErasedBytesLeaveBucketWhateverTheObjectsHistory(t *testing.T) {
	putValues := func(c *nodetest.Cluster) (marker []byte) {
		putRandomValues(c, "z", 20)
		marker = putRandomValues(c, "a/", 1)
		c.EvictAll()
		return marker
	}
	splitTable := func(c *nodetest.Cluster) (boundaries []keyspace.Key) {
		for letter := 'y'; letter >= 'b'; letter-- {
			boundaries = append(boundaries, keyspace.Key(letter))
			c.SplitAt(keyspace.Key(letter))
		}
		return boundaries
	}
	for name, uploadValues := range map[string]func(c *nodetest.Cluster) []byte{
		"frequent requested cycles": func(c *nodetest.Cluster) []byte {
			c.Go(func() {
				for range 60 {
					c.Sleep(500 * time.Millisecond)
					publishPoint(c)
				}
			})
			return putValues(c)
		},
		"first part of 0 bytes": func(c *nodetest.Cluster) []byte {
			defer splitTable(c)
			return putValues(c)
		},
		"other parts joined again": func(c *nodetest.Cluster) []byte {
			marker, boundaries := putValues(c), splitTable(c)
			c.MergeAt(boundaries[:len(boundaries)-1]...)
			return marker
		},
		"age groups": func(c *nodetest.Cluster) []byte {
			c.SetRetention("", 5*time.Minute)
			c.Sleep(5 * time.Second)
			marker := putRandomValues(c, "a/", 1)
			c.EvictAll()
			c.Sleep(70 * time.Second)
			putRandomValues(c, "z", 20)
			c.EvictAll()
			c.CompactSpan(keyspace.UserSpan)
			return marker
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newPurgeOptions(0, fmt.Sprint("purge_age=", 24*time.Hour)), func(c *nodetest.Cluster) {
				marker := uploadValues(c)
				if c.Sleep(5 * time.Second); !isInBucket(c, marker) {
					t.Fatal("the marker is not in the bucket before the erasure")
				}
				c.DeleteRange(keyspace.Span{Start: "a", End: "b"})
				if c.Sleep(6100 * time.Millisecond); isInBucket(c, marker) {
					t.Fatal("the marker is in the bucket after six cycles")
				}
				c.RequireIntact()
			})
		})
	}
}
