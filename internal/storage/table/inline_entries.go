package table

import (
	"bytes"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// A few corrections of an old day would cost each scan of that day a GET in every run that has one. The index page, which is
// on the node's disk, therefore holds a copy of such groups. A group's period is the part of its keys before the last,
// as in "20270106/". It is copied if all groups of its period are small.
const (
	maxInlineGroupSize  = 4 << 10
	maxInlinePeriodSize = 16 << 10
	// A batch with more candidates than this is not a time series with a few late keys.
	maxInlinePeriodCount   = 256
	maxInlineCandidateSize = 64 << 10
	// These bound the copies, in hundredths of a byte for each key. Series make up the large runs, and so most of the index.
	inlineBudgetPerKey       = 75
	inlineBudgetPerSeriesKey = 5
)

// inlineGroup is the keys [firstKey, endKey) of a batch, whose entries are [start, end) of inlineCollector.entries.
type inlineGroup struct {
	firstKey, endKey, start, end int
	period                       keyHash
}

// inlineCollector selects the groups of a batch to copy.
type inlineCollector struct {
	entries []byte
	groups  []inlineGroup
	// periodSizes exceeds maxInlinePeriodSize for a rejected period.
	periodSizes map[keyHash]int
	// lastRejected saves a hash for most groups.
	lastRejected             []byte
	isCollecting, isDisabled bool
}

func (c *inlineCollector) resetBatch() {
	c.entries, c.groups, c.lastRejected = c.entries[:0], c.groups[:0], c.lastRejected[:0]
	c.isCollecting, c.isDisabled = false, false
	clear(c.periodSizes)
}

// addEntry follows the addition of key to batch.
func (c *inlineCollector) addEntry(batch *keyBatch, key, value []byte, isTombstone bool) {
	keyIndex := len(batch.keys) - 1
	sharedLength := int(batch.keys[keyIndex].sharedLength)
	if batch.keys[keyIndex].isGroupStart {
		c.isCollecting, sharedLength = !c.isDisabled && c.startGroup(batch, key, keyIndex), 0
	}
	if !c.isCollecting {
		return
	}
	group := &c.groups[len(c.groups)-1]
	if len(c.entries)-group.start+len(key)-sharedLength+len(value) > maxInlineGroupSize {
		c.periodSizes[group.period] = maxInlinePeriodSize + 1
		c.entries, c.groups, c.isCollecting = c.entries[:group.start], c.groups[:len(c.groups)-1], false
		return
	}
	c.entries = appendEntry(c.entries, key, value, isTombstone, sharedLength)
	c.periodSizes[group.period] += len(c.entries) - group.end
	group.endKey, group.end = keyIndex+1, len(c.entries)
}

func (c *inlineCollector) startGroup(batch *keyBatch, key []byte, keyIndex int) (isCandidate bool) {
	prefixLength := batch.groupPrefixLength
	if prefixLength == 0 || prefixLength == len(key) || !isDigit(key[prefixLength]) {
		return false
	}
	period := key[len(batch.delimiter.trimLastPart(key[:prefixLength-1])):prefixLength]
	if bytes.Equal(period, c.lastRejected) {
		return false
	}
	if c.isDisabled = len(c.entries) > maxInlineCandidateSize || len(c.periodSizes) > maxInlinePeriodCount; c.isDisabled {
		return false
	}
	if c.periodSizes == nil {
		c.periodSizes = map[keyHash]int{}
	}
	hash := hashKey(period)
	if c.periodSizes[hash] > maxInlinePeriodSize {
		c.lastRejected = append(c.lastRejected[:0], period...)
		return false
	}
	c.groups = append(c.groups, inlineGroup{firstKey: keyIndex, endKey: keyIndex, start: len(c.entries), end: len(c.entries), period: hash})
	return true
}

// selectGroups returns the groups to copy, in key order. It follows keyBatch.markSeries.
func (c *inlineCollector) selectGroups(batch *keyBatch) []inlineGroup {
	if c.isDisabled || len(c.groups) == 0 {
		return nil
	}
	budget := 0
	for i := range batch.keys {
		if batch.keys[i].isInSeries {
			budget += inlineBudgetPerSeriesKey
		} else {
			budget += inlineBudgetPerKey
		}
	}
	budget /= 100
	selected, size := c.groups[:0], 0
	for _, group := range c.groups {
		if c.periodSizes[group.period] <= min(budget, maxInlinePeriodSize) {
			selected, size = append(selected, group), size+group.end-group.start+2*len(batch.getKey(group.firstKey))
		}
	}
	if size > budget {
		return nil
	}
	return selected
}

// appendGroup appends the widest span in which the table has no other keys than the group's, and its entries.
func (c *inlineCollector) appendGroup(buffer []byte, batch *keyBatch, group inlineGroup) []byte {
	start, end := string(batch.getKey(group.firstKey)), string(batch.getKey(group.endKey-1))+"\x00"
	if group.firstKey > 0 {
		start = string(batch.getKey(group.firstKey-1)) + "\x00"
	}
	if group.endKey < len(batch.keys) {
		end = string(batch.getKey(group.endKey))
	}
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(buffer, start), end), c.entries[group.start:group.end])
}

// EnableInlineEntries lets the cursor list no block if an index page holds all entries of its span. The cursor's iterator then
// yields those. It must precede the first peek.
func (c *Cursor) EnableInlineEntries() { c.mayUseInline = true }

// findInlineEntries returns a copy of the entries of the group that covers span, or nil.
func findInlineEntries(groups []byte, span keyspace.Span) ([]byte, error) {
	reader := codec.NewReader(groups)
	for span.End != "" && reader.HasMore() {
		start, end, entries := reader.ReadBytes(), reader.ReadBytes(), reader.ReadBytes()
		if reader.GetError() == nil && string(start) <= string(span.Start) && string(span.End) <= string(end) {
			return bytes.Clone(entries), nil
		}
	}
	return nil, reader.GetError()
}
