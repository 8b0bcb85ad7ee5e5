package cold

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// requirePagedScan reads all of a meter's readingCount readings from node 1, in pages of limit entries.
func (c *testCluster) requirePagedScan(meter, readingCount, limit int, content entries) {
	for reading := 0; reading < readingCount; {
		span := keyspace.Span{Start: keyspace.Key(getReadingKey(meter, reading))}
		span.End = keyspace.Key(getReadingKey(meter+1, 0))
		iterator := c.nodes[1].NewIterator(c.state.Manifest, ScanRequest{Span: span, Limit: limit, Deadline: c.getDeadline()})
		for end := min(reading+limit, readingCount); reading < end; reading++ {
			if !iterator.Next() {
				c.t.Fatalf("the scan ended at reading %d of meter %d: %v", reading, meter, iterator.GetError())
			}
			if key, value, _ := iterator.GetEntry(); !bytes.Equal(value, content[getReadingKey(meter, reading)]) {
				c.t.Fatalf("reading %d of meter %d has key %q and value %x", reading, meter, key, value)
			}
		}
		table.Close(iterator)
	}
}

func TestScanKeepsItsPositionBetweenPages(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.blockLimit = 0
		content := newReadings(c.Random(), 1, 0, 8000)
		c.setManifest(c.state.Manifest.AddRun(c.uploadRun(content, 1, true, nil)))
		c.Sleep(2 * time.Second)
		// 80 pages of 14 kB, and each GET triples what the scan has read.
		c.requireCost(5, 5, func() { c.requirePagedScan(0, 8000, 100, content) })
	})
}

func TestScansBeyondBudgetWaitAndFetchLittleTwice(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const scanCount, readingCount, limit = 100, 600, 300
		c.blockLimit, c.readAheadBytes = 0, 256<<10
		c.startNode(1, c.nodes[1].fs)
		content := newReadings(c.Random(), scanCount, 0, readingCount)
		run := c.uploadRun(content, 1, true, nil)
		c.setManifest(c.state.Manifest.AddRun(run))
		startTime := c.Now()
		_ = sched.RunParallel(c, scanCount, scanCount, func(meter int) error {
			c.requirePagedScan(meter, readingCount, limit, content)
			return nil
		})
		stats, size := c.store.GetStats(), run[0].Table.Info.Size
		if stats.Get > scanCount*(readingCount/limit+1) || c.fetchedBytes > size*3/2 {
			t.Errorf("%d GETs read %d bytes of a table of %d", stats.Get, c.fetchedBytes, size)
		}
		roundTripCount := int64(c.Now().Sub(startTime) / storeLatency)
		if usedBytes := c.nodes[1].readAhead.usedBytes.Load(); roundTripCount < size/c.readAheadBytes || usedBytes != 0 {
			t.Errorf("the scans took %d round trips and left %d bytes reserved", roundTripCount, usedBytes)
		}
	})
}

func TestScanWhoseCallerLeftDuringItsWaitSendsNoRequest(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addHistory()
		budget, isAbandoned := &c.nodes[1].readAhead, false
		heldBytes, err := budget.reserveBytes(budget.capacity, c.getDeadline())
		requireNoError(t, err)
		c.Go(func() {
			c.Sleep(time.Millisecond)
			isAbandoned = true
			budget.releaseBytes(heldBytes)
		})
		c.requireCost(0, 0, func() {
			request := ScanRequest{Span: meterSpan, Admission: func(int) bool { return !isAbandoned }}
			iterator := c.nodes[1].NewIterator(c.state.Manifest, request)
			if iterator.Next() || !errors.Is(iterator.GetError(), table.ErrNotAdmitted) {
				t.Errorf("the scan's error is %v", iterator.GetError())
			}
		})
	})
}

func TestGetWithoutLocalMetadataDownloadsOnlyItsPages(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.metadataLimit = 0
		c.startNode(1, vfs.NewMemory(c))
		content := newReadings(c.Random(), 10, 0, 5000)
		run := c.uploadRun(content, 1, false, nil)
		c.setManifest(c.state.Manifest.AddRun(run))
		// The root, an index page and a block.
		c.requireCost(3, 3, func() { c.requireValue(1, string(run[0].Span.Start), content[string(run[0].Span.Start)]) })
		if readBytes, size := c.fetchedBytes, run[0].Table.Info.MetadataSize; readBytes > size/5 {
			t.Errorf("the get read %d bytes, and the metadata has %d", readBytes, size)
		}
	})
}
