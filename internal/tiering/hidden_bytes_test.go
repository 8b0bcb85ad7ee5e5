package tiering_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func TestFewEntriesThatHideMostBytesStartACompaction(t *testing.T) {
	for name, test := range map[string]struct {
		largeValueSize   int
		hideKeys         func(c *nodetest.Cluster, largeKeys, smallKeys []string)
		expectsReclaimed bool
	}{
		"deleted large values":        {64 << 10, func(c *nodetest.Cluster, large, _ []string) { c.DeleteKeys(large...) }, true},
		"deleted values share blocks": {2 << 10, func(c *nodetest.Cluster, large, _ []string) { c.DeleteKeys(large...) }, true},
		"overwritten large values":    {8 << 10, func(c *nodetest.Cluster, large, _ []string) { c.PutValue("gone", large...) }, true},
		"deleted small values":        {8 << 10, func(c *nodetest.Cluster, _, small []string) { c.DeleteKeys(small[:100]...) }, false},
	} {
		nodetest.Run(t, nodetest.Options{Tuning: node.Tuning{Tiering: tiering.Options{ObjectSize: 1 << 20}}}, func(c *nodetest.Cluster) {
			var largeKeys, smallKeys []string
			for index, key := range listKeys(0, 500) {
				if index%5 == 0 {
					largeKeys = append(largeKeys, key)
				} else {
					smallKeys = append(smallKeys, key)
				}
			}
			noise := rand.NewChaCha8([32]byte{})
			c.PutValue("small", smallKeys...)
			c.PutKeys(largeKeys, func(string) string {
				value := make([]byte, test.largeValueSize)
				_, _ = noise.Read(value)
				return string(value)
			})
			c.EvictAll()
			initialBytes := c.GetManifest().GetBytes()
			test.hideKeys(c, largeKeys, smallKeys)
			c.EvictAll()
			c.Sleep(30 * time.Second)
			m := c.GetManifest()
			if isReclaimed := m.GetBytes() < initialBytes/10; isReclaimed != test.expectsReclaimed || !isReclaimed && len(m.Runs) < 2 {
				t.Errorf("%s: %d of %d bytes remain in %d runs, with expectsReclaimed %v", name, m.GetBytes(), initialBytes, len(m.Runs), test.expectsReclaimed)
			}
			c.RequireContents()
		})
	}
}
