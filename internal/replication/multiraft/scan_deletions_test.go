package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestColdScanPassesManyDeletedPrefixes(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		nodetest.Run(t, singleNode, func(c *nodetest.Cluster) {
			const meterCount = 64
			var keys, expected []string
			for meter := range meterCount {
				keys = append(keys, listNumberedKeys(fmt.Sprintf("m/%03d/", meter), 0, 16)...)
			}
			c.PutKeys(keys, func(string) string {
				value := make([]byte, 32<<10)
				for i := range value {
					value[i] = byte(c.Random().Uint32())
				}
				return string(value)
			})
			c.EvictAll()
			for meter := range meterCount {
				if prefix := fmt.Sprintf("m/%03d/", meter); meter == meterCount/2 {
					expected = listNumberedKeys(prefix, 0, 16)
				} else {
					c.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(prefix)))
				}
			}
			// These keys lie in the gaps, where pages end. Half are in a second run, and half are hot.
			for parity := range 2 {
				c.EvictAll()
				for meter := meterCount/2 + parity; meter < meterCount/2+4; meter += 2 {
					key := fmt.Sprintf("m/%03d0", meter)
					c.PutValue("gap", key)
					expected = append(expected, key)
				}
			}
			if slices.Sort(expected); isReverse {
				slices.Reverse(expected)
			}
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 700 * time.Millisecond, LatencyP99: 700 * time.Millisecond})
			// Each page must succeed at its first attempt, since a retry could advance through the cache.
			fetchPage := func(request kv.Request) kv.Response {
				return c.Router.Execute(request, c.Now().Add(3500*time.Millisecond))
			}
			var actual []string
			for entry, err := range router.Scan(router.ScanOptions{Span: keyspace.UserSpan, IsReverse: isReverse}, fetchPage) {
				c.RequireNoError(err)
				actual = append(actual, string(entry.Key))
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("the scan returned keys %q, expected %q", actual, expected)
			}
		})
	}
}
