package blockcache

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

const (
	// Compact frees space until the cache takes at most targetPercent of its live bytes. A lower target would copy
	// segments that are mostly live.
	targetPercent = 115
	// One call copies at most 1/copyLimitDivisor of the limit, so that the copies cannot evict other live records.
	copyLimitDivisor = 16
)

// Compact drops the records that liveKeys does not yield from the segments with the smallest live share. It spares
// those written after cutoff. liveKeys is iterated twice, and may block. A repeated key counts as more live bytes.
func (c *Cache) Compact(liveKeys iter.Seq[Key], cutoff time.Time) {
	liveBytes := map[*segment]int64{}
	for key := range liveKeys {
		if found, isFound := c.findEntry(key); isFound {
			liveBytes[found.segment] += found.length
		}
	}
	victims := c.selectSparseSegments(liveBytes, cutoff)
	if len(victims) == 0 {
		return
	}
	var buffer []byte
	for key := range liveKeys {
		if found, isFound := c.findEntry(key); isFound && slices.Contains(victims, found.segment) {
			buffer = slices.Grow(buffer[:0], int(found.length))
			c.moveRecord(found, buffer[:found.length])
		}
	}
	for _, victim := range victims {
		c.writeMutex.Lock()
		if err := c.removeSegment(victim); err != nil {
			c.options.OnError(err)
		}
		c.writeMutex.Unlock()
	}
}

func (c *Cache) selectSparseSegments(liveBytes map[*segment]int64, cutoff time.Time) (victims []*segment) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	var excessBytes, copiedBytes int64
	for _, s := range c.segments {
		excessBytes += s.size - liveBytes[s]*targetPercent/100
	}
	getLiveShare := func(s *segment) float64 { return float64(liveBytes[s]) / float64(max(s.size, 1)) }
	// The last segment receives the copies.
	candidates := slices.Clone(c.segments[:max(len(c.segments)-1, 0)])
	slices.SortStableFunc(candidates, func(a, b *segment) int { return cmp.Compare(getLiveShare(a), getLiveShare(b)) })
	for _, s := range candidates {
		if s.writtenAt.After(cutoff) {
			continue
		}
		copiedBytes += liveBytes[s]
		if excessBytes <= 0 || s.size <= liveBytes[s]*targetPercent/100 || copiedBytes > c.limit.Load()/copyLimitDivisor {
			break
		}
		victims, excessBytes = append(victims, s), excessBytes-(s.size-liveBytes[s])
	}
	return victims
}

// moveRecord appends a record again. Its checksums move with it, so any damage is still found by the next read.
func (c *Cache) moveRecord(e entry, buffer []byte) {
	if length, err := e.segment.file.ReadAt(buffer, e.offset); length < len(buffer) {
		c.dropUnreadableEntry(e, err)
		return
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if current, _ := c.findEntry(e.key); current != e {
		return
	}
	if err := c.appendRecord(e.key, buffer); err != nil {
		c.options.OnError(err)
	}
}
