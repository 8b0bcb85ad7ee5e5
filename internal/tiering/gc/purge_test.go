package gc_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
)

// newPurgeOptions has one node, so that all ranges of an upload share an object.
func newPurgeOptions(seed uint64, settings ...string) nodetest.Options {
	options := nodetest.Options{Seed: seed, NodeCount: 1}
	options.Settings = append(settings, "replicas=1", "gc_interval=1s", "gc_grace=0s", "upload_age=1s", "recovery_points=1")
	options.Tuning.Tiering.PollInterval = 20 * time.Millisecond
	return options
}

// putRandomValues returns a part of the first key's value, which no compression changes.
func putRandomValues(c *nodetest.Cluster, prefix string, keyCount int) (marker []byte) {
	for index := keyCount - 1; index >= 0; index-- {
		marker = make([]byte, 512)
		for i := range marker {
			marker[i] = byte(c.Random().Uint32())
		}
		c.PutValue(string(marker), fmt.Sprint(prefix, index))
	}
	return marker[200:232]
}

func isInBucket(c *nodetest.Cluster, marker []byte) bool {
	for _, object := range c.ListDataObjects() {
		if data, _ := c.Bucket.Get(object.Name, 0, object.Size, c.GetDeadline()); bytes.Contains(data, marker) {
			return true
		}
	}
	return false
}

func TestErasedBytesLeaveSharedObjectWithinSixCycles(t *testing.T) {
	for _, prefix := range []string{"a/", "m/", "z/"} {
		for _, isCompacted := range []bool{false, true} {
			nodetest.Run(t, newPurgeOptions(0), func(c *nodetest.Cluster) {
				span := keyspace.NewPrefixSpan(keyspace.Key(prefix))
				c.SplitAt("b", "c", "d", "m", "n", "z")
				// This object ends with a dead table too, of other keys.
				for _, other := range []string{"b", "c", "d"} {
					putRandomValues(c, other, map[bool]int{true: 1, false: 20}[other == "d"])
				}
				c.EvictAll()
				unrelated := c.ListDataObjects()[0].Name
				c.CompactSpan(keyspace.Span{Start: "d", End: "m"})
				putRandomValues(c, "e", 20)
				putRandomValues(c, "n", 20)
				marker := putRandomValues(c, prefix, 1)
				if c.EvictAll(); isCompacted {
					// No reference to the shared object is left for the erasure to cut.
					c.CompactSpan(span)
				}
				if c.Sleep(5 * time.Second); !isInBucket(c, marker) {
					t.Fatal("the marker is not in the bucket before the erasure")
				}
				c.DeleteRange(span)
				c.SplitAt(span.Start + "5")
				c.MergeAt(span.Start + "5")
				if c.Sleep(6100 * time.Millisecond); isInBucket(c, marker) || !hasObject(c, unrelated) {
					t.Fatalf("prefix %q, isCompacted=%t: the marker remains: %t; the unrelated object remains: %t",
						prefix, isCompacted, isInBucket(c, marker), hasObject(c, unrelated))
				}
				c.Sleep(2 * time.Second)
				for _, replica := range c.Nodes[0].GetHost().ListReplicas() {
					if len(replica.State.Purges) > 0 {
						t.Fatalf("the completed purges %v are still recorded", replica.State.Purges)
					}
				}
				c.RequireIntact()
			})
		}
	}
}

func TestRemovedValuesLeaveBucketWithinPurgeAge(t *testing.T) {
	const purgeAge, uploadAndCollectionTime = 32 * time.Second, 8 * time.Second
	for seed := range uint64(4) {
		nodetest.Run(t, newPurgeOptions(seed, fmt.Sprint("purge_age=", purgeAge)), func(c *nodetest.Cluster) {
			c.SetSetting("recovery_points", fmt.Sprint(1+seed%2*7))
			c.SplitAt("k3", "k6")
			current, removed := map[string][]byte{}, [][]byte(nil)
			for index := range 10 {
				current[fmt.Sprint("k", index, "/")] = putRandomValues(c, fmt.Sprint("k", index, "/"), 10)
			}
			for range 6 {
				c.EvictAll()
				prefix := fmt.Sprint("k", c.Random().IntN(10), "/")
				if marker := current[prefix]; marker != nil {
					removed = append(removed, marker)
				}
				if delete(current, prefix); c.Random().IntN(2) == 0 {
					current[prefix] = putRandomValues(c, prefix, 1)
				} else {
					c.DeleteKeys(prefix + "0")
				}
				c.SplitAt(keyspace.Key(fmt.Sprint("k", c.Random().IntN(10), "/5")))
			}
			isStored := func(marker []byte) bool { return isInBucket(c, marker) }
			if c.Sleep(purgeAge / 2); !slices.ContainsFunc(removed, isStored) {
				t.Fatalf("seed %d: all removed values left the bucket long before purge_age", seed)
			}
			if c.Sleep(purgeAge / 2); slices.ContainsFunc(removed, isStored) {
				t.Fatalf("seed %d: a removed value is in the bucket after purge_age", seed)
			}
			settled := c.ListDataObjects()
			if c.Sleep(purgeAge + uploadAndCollectionTime); !slices.Equal(c.ListDataObjects(), settled) {
				t.Fatalf("seed %d: objects without removed values were rewritten", seed)
			}
			c.RequireIntact()
		})
	}
}

func TestSpanRecoveryKeepsNoErasedBytesOfOtherSpans(t *testing.T) {
	for _, isSpanEmptied := range []bool{false, true} {
		nodetest.Run(t, newPurgeOptions(0), func(c *nodetest.Cluster) {
			c.SetSetting("recovery_points", "20")
			c.SplitAt("n")
			marker := putRandomValues(c, "m/", 1)
			putRandomValues(c, "n", 40)
			c.EvictAll()
			c.Sleep(2 * time.Second)
			point, _ := c.ReadSystemState().Recovery.GetNewestPoint()
			expected, span := c.CopyExpected(), keyspace.NewPrefixSpan("n")
			if c.DeleteRange(keyspace.NewPrefixSpan("m/")); isSpanEmptied {
				c.DeleteRange(span)
			}
			c.Sleep(12 * time.Second)
			c.RequireNoError(recovery.Client{Router: c.Router}.RecoverSpan(span, point.ID))
			c.RevertExpected(span, expected)
			if c.Sleep(30 * time.Second); isInBucket(c, marker) {
				t.Errorf("isSpanEmptied %t: the erased value is still in the bucket", isSpanEmptied)
			}
			c.RequireIntact()
		})
	}
}
