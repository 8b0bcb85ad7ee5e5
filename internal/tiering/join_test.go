package tiering_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/scanpage"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestDisjointRunsAreJoinedWithoutARewrite(t *testing.T) {
	const uploadCount, keysPerUpload = 16, 20
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		getValue := newValueSource(rand.New(rand.NewPCG(1, 1)))
		// uploadKeys returns how many of the uploaded tables are still referenced.
		uploadKeys := func(firstUpload int) (keptCount int) {
			isUploaded := map[manifest.Table]bool{}
			for index := firstUpload; index < firstUpload+uploadCount; index++ {
				keys := listKeys(index*keysPerUpload, (index+1)*keysPerUpload)
				c.PutKeys(keys, getValue)
				c.EvictAll()
				for reference := range c.GetManifest().FindReferences([]byte(keys[0])) {
					isUploaded[reference.Table] = true
				}
				c.Sleep(5 * time.Second)
			}
			for reference := range c.GetManifest().ListReferences() {
				if isUploaded[reference.Table] {
					keptCount++
				}
			}
			c.CollectGarbage()
			c.RequireContents()
			c.RequireIntact()
			return keptCount
		}
		if keptCount, runCount := uploadKeys(0), len(c.GetManifest().Runs); keptCount != uploadCount || runCount >= 5 {
			t.Errorf("%d of %d tables remain, in %d runs; expected all, in fewer than 5", keptCount, uploadCount, runCount)
		}
		uploadKeys(uploadCount)
		uploadKeys(2 * uploadCount)
		if count := c.GetManifest().CountReferences(); count > 32 {
			t.Errorf("the manifest has %d references, expected small tables beyond 32 to be rewritten", count)
		}
	})
}

func TestScanOfHotKeysInAJoinedRunNeedsNoBucket(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for index := range 5 {
			c.PutValue("value", listKeys(10*index, 10*index+10)...)
			if c.TierAll(); index == 2 {
				c.EvictAll()
			}
		}
		if c.Sleep(10 * time.Second); len(c.GetManifest().Runs) != 1 {
			t.Fatalf("the manifest has %d runs, expected 1", len(c.GetManifest().Runs))
		}
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		page := c.Router.Execute(kv.Request{Kind: kv.KindScan, Key: []byte("k"), IsReverse: true, Limit: 10}, c.GetDeadline())
		if count := scanpage.CountEntries(page.Value); count != 10 {
			t.Errorf("the scan returned %d entries and the error %v, expected 10 entries", count, page.GetError())
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.RequireContents()
	})
}
