//go:build growth

package growth_test

import (
	"bytes"
	"context"
	"crypto/sha512"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	callerCount    = 32
	readingsPerDay = 720
	// settleDelay lets background compactions finish.
	settleDelay = 15 * time.Second
)

type entrySource func(index int) (key, value []byte)

// computeValue returns 64 incompressible bytes.
func computeValue(key []byte) []byte { return new(sha512.Sum512(key))[:] }

func getRandomEntry(index int) (key, value []byte) {
	key = fmt.Appendf(nil, "%016x", uint64(index)*0x9e3779b97f4a7c15)
	return key, computeValue(key)
}

func getReadingKey(meter, readingIndex int) []byte {
	return fmt.Appendf(nil, "m/0001/%08d/h/%08d/%06d", meter, readingIndex/readingsPerDay, readingIndex%readingsPerDay)
}

func (c *cluster) writeReadings(meterCount, first, count int) {
	c.writeEntries(meterCount*count, func(index int) (key, value []byte) {
		key = getReadingKey(index%meterCount, first+index/meterCount)
		return key, computeValue(key)
	})
}

func (c *cluster) newGet(keyCount int, getEntry entrySource) func(context.Context) error {
	return func(ctx context.Context) error {
		key, expected := getEntry(rand.IntN(keyCount))
		value, err := c.client.Get(ctx, key)
		if err == nil && !bytes.Equal(value, expected) {
			err = fmt.Errorf("key %.40q has value %.16x, expected %.16x", key, value, expected)
		}
		return err
	}
}

func (c *cluster) checkScan(ctx context.Context, options client.ScanOptions, count int, getKey func(int) []byte) error {
	index := 0
	for entry, err := range c.client.Scan(ctx, options) {
		if err != nil {
			return err
		}
		if expected := getKey(index); !bytes.Equal(entry.Key, expected) || !bytes.Equal(entry.Value, computeValue(expected)) {
			return fmt.Errorf("entry %d has key %q and value %x, expected key %q", index, entry.Key, entry.Value, expected)
		}
		index++
	}
	if index != count {
		return fmt.Errorf("the scan from %q returned %d entries, expected %d", options.Start, index, count)
	}
	return nil
}

func TestColdDataBeyondMemory(t *testing.T) {
	runAtBothSizes(t, 2_400_000, func(c *cluster, keyCount int) {
		c.writeEntries(keyCount, getRandomEntry)
		c.runCommand("range tier --evict")
		// A later checkpoint omits the deduplication records of the load, which would fill the small node's memory.
		time.Sleep(settleDelay)
		c.writeEntries(1, getRandomEntry)
		c.runCommand("range tier --evict")
		c.restartWithLeastMemory()
		c.t.Logf("%.0f runs", c.readMetric("tierkv_cold_runs_max"))
		c.measureCalls("get", callerCount, measurementDuration, c.newGet(keyCount, getRandomEntry))
		var addedCount atomic.Int64
		c.measureCalls("put-if-absent", callerCount, measurementDuration, func(ctx context.Context) error {
			key, value := getRandomEntry(keyCount + int(addedCount.Add(1)))
			return c.client.PutIf(ctx, key, value, client.RequireAbsent())
		})
	})
}

func TestLargeHotEntries(t *testing.T) {
	runCase := func(name string, getEntry entrySource) {
		t.Run(name, func(t *testing.T) {
			runAtBothSizes(t, 10_000, func(c *cluster, keyCount int) {
				c.restartWithLeastMemory()
				c.runCommand("config set upload_size=4GiB")
				c.writeEntries(keyCount, getEntry)
				c.measureCalls("get", callerCount, measurementDuration, c.newGet(keyCount, getEntry))
			})
		})
	}
	addPadding := func(data []byte) []byte {
		padding := make([]byte, 4096-len(data))
		_, _ = rand.NewChaCha8(sha512.Sum512_256(data)).Read(padding)
		return append(data, padding...)
	}
	runCase("keys", func(index int) (key, value []byte) {
		key, value = getRandomEntry(index)
		return addPadding(key), value
	})
	runCase("values", func(index int) (key, value []byte) {
		key, value = getRandomEntry(index)
		return key, addPadding(value)
	})
}

func TestScansOfHistory(t *testing.T) {
	const meterCount, latestCount, daysPerMonth = 40, 10, 30
	runAtBothSizes(t, daysPerMonth, func(c *cluster, dayCount int) {
		for day := range dayCount {
			c.writeReadings(meterCount, day*readingsPerDay, readingsPerDay)
			c.runCommand("range tier --evict")
		}
		end := dayCount*readingsPerDay + latestCount
		c.writeReadings(meterCount, end-latestCount, latestCount)
		time.Sleep(settleDelay)
		c.t.Logf("%.0f runs", c.readMetric("tierkv_cold_runs_max"))
		c.measureCalls("latest ten", callerCount, measurementDuration, func(ctx context.Context) error {
			meter := rand.IntN(meterCount)
			options := client.ScanOptions{Prefix: fmt.Appendf(nil, "m/0001/%08d/h/", meter), Reverse: true, Limit: latestCount}
			return c.checkScan(ctx, options, latestCount, func(index int) []byte { return getReadingKey(meter, end-1-index) })
		})
		c.measureCalls("month", 1, measurementDuration, func(ctx context.Context) error {
			const count = daysPerMonth * readingsPerDay
			meter, first := rand.IntN(meterCount), rand.IntN(dayCount-daysPerMonth+1)*readingsPerDay
			options := client.ScanOptions{Start: getReadingKey(meter, first), End: getReadingKey(meter, first+count)}
			return c.checkScan(ctx, options, count, func(index int) []byte { return getReadingKey(meter, first+index) })
		})
	})
}

// TestRangeDeletions deletes the oldest readings of each meter, beside puts whose uploads cause compactions.
func TestRangeDeletions(t *testing.T) {
	const readingCount, deletedCount, maxDuration = 30, 10, 100 * time.Second
	runAtBothSizes(t, 28_000, func(c *cluster, meterCount int) {
		c.writeReadings(meterCount, 0, readingCount)
		c.runCommand("range tier --evict")
		c.runCommand("config set upload_age=1s")
		putContext, stopPuts := context.WithCancel(c.t.Context())
		var puts sync.WaitGroup
		puts.Go(func() {
			for putContext.Err() == nil {
				key := getReadingKey(rand.IntN(meterCount), readingCount)
				_ = c.client.Put(putContext, key, computeValue(key)) // No check reads these keys.
			}
		})
		order := rand.Perm(meterCount)
		var startedCount atomic.Int64
		c.measureCalls("deletion", 256, maxDuration, func(ctx context.Context) error {
			index := int(startedCount.Add(1)) - 1
			if index >= meterCount {
				return io.EOF
			}
			return c.client.DeleteRange(ctx, getReadingKey(order[index], 0), getReadingKey(order[index], deletedCount))
		})
		stopPuts()
		puts.Wait()
		countCompactions := func(outcome string) float64 {
			return c.readMetric(`tierkv_tiering_edits_total\{kind="compaction",outcome="` + outcome + `"\}`)
		}
		c.t.Logf("%.0f compactions committed and %.0f refused", countCompactions("committed"), countCompactions("refused"))
		c.t.Logf("range compact took %v", c.runCommand("range compact"))
		for _, meter := range order[:100] {
			options := client.ScanOptions{Start: getReadingKey(meter, 0), End: getReadingKey(meter, readingCount)}
			getKey := func(index int) []byte { return getReadingKey(meter, deletedCount+index) }
			c.requireSuccess(c.checkScan(c.t.Context(), options, readingCount-deletedCount, getKey))
		}
	})
}

func TestScanBehindTombstones(t *testing.T) {
	getKey := func(index int) []byte { return fmt.Appendf(nil, "queue/%09d", index) }
	for _, liveFactor := range []int{0, 2} {
		t.Run(fmt.Sprint(liveFactor, "-live-keys-per-tombstone"), func(t *testing.T) {
			runAtBothSizes(t, 300_000, func(c *cluster, tombstoneCount int) {
				c.writeEntries((1+liveFactor)*tombstoneCount+1, func(index int) (key, value []byte) {
					return getKey(index), computeValue(getKey(index))
				})
				c.runCommand("range tier --evict")
				c.writeEntries(tombstoneCount, func(index int) (key, value []byte) { return getKey(index), nil })
				scanFirstKey := func(ctx context.Context) error {
					return c.checkScan(ctx, client.ScanOptions{Limit: 1}, 1, func(int) []byte { return getKey(tombstoneCount) })
				}
				c.measureCalls("first scan", 1, 0, scanFirstKey)
				c.measureCalls("next scans", 1, settleDelay, scanFirstKey)
				c.measureCalls("later scans", 1, time.Second, scanFirstKey)
				c.runCommand("range compact")
				c.measureCalls("after range compact", 1, time.Second, scanFirstKey)
			})
		})
	}
}

func TestSlowBucket(t *testing.T) {
	const keyCount = 2_400_000
	runAtBothSizes(t, 64, func(c *cluster, readerCount int) {
		c.writeEntries(keyCount, getRandomEntry)
		c.runCommand("range tier --evict")
		for _, p99 := range []time.Duration{500 * time.Millisecond, 2 * time.Second} {
			c.setFaults(objstore.Faults{LatencyP50: 50 * time.Millisecond, LatencyP99: p99})
			c.measureCalls(fmt.Sprint("get at a p99 of ", p99), readerCount, 20*time.Second, c.newGet(keyCount, getRandomEntry))
		}
	})
}
