package cold

import (
	"testing"
	"time"
)

func TestOnePassOverNeighbouringKeysIsNotPopularity(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const meterCount, readingCount = 30, 1000
		content, reader := newReadings(c.Random(), meterCount, 0, readingCount), c.nodes[1]
		run := c.uploadRun(content, 1, true, nil)
		c.setManifest(c.state.Manifest.AddRun(run))
		c.blockLimit = run[0].Table.Info.Size / 3
		c.Sleep(2 * time.Second)
		requireReading := func(meter, reading int) {
			c.requireValue(1, getReadingKey(meter, reading), content[getReadingKey(meter, reading)])
		}
		readAllKeys := func(firstMeter, endMeter int) {
			for index := firstMeter * readingCount; index < endMeter*readingCount; index += 3 {
				requireReading(index/readingCount, index%readingCount)
			}
		}
		if readAllKeys(1, meterCount/3); !reader.blockCache.HasFilled() {
			t.Fatal("the block cache has not filled")
		}
		// The second key of a block puts it into the cache of scans, and its repetition promotes the block.
		for _, reading := range []int{0, 1, 1, 900, 900} {
			requireReading(0, reading)
		}
		startBytes := c.fetchedBytes
		if readAllKeys(meterCount/3, meterCount); c.fetchedBytes-startBytes > 2*run[0].Table.Info.Size {
			t.Errorf("the pass fetched %d bytes of a table of %d, expected each block at most twice", c.fetchedBytes-startBytes, run[0].Table.Info.Size)
		}
		c.requireCost(0, 0, func() {
			requireReading(0, 2)
			requireReading(0, 900)
		})
	})
}
