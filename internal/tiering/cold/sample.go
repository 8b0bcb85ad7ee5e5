package cold

import (
	"math/rand/v2"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// weightedChoice selects one of a sequence of items, each in proportion to its weight.
type weightedChoice struct {
	random      *rand.Rand
	totalWeight int64
}

// shouldReplace reports whether the next item replaces the selected one.
func (c *weightedChoice) shouldReplace(weight int64) bool {
	c.totalWeight += weight
	return weight > 0 && c.random.Int64N(c.totalWeight) < weight
}

// uncachedSource is a table.BlockSource that reads single blocks at the priority of compaction.
type uncachedSource struct {
	reader   *Reader
	table    *manifest.Table
	deadline time.Time
}

func (s uncachedSource) readBlock(t *manifest.Table, block table.Block) ([]byte, error) {
	request := s.reader.newReadRequest(t, block.Offset, block.Length, objstore.PriorityCompaction)
	return s.reader.services.Objects.Read(request, block.Verify, s.deadline)
}

func (s uncachedSource) ReadBlock(cursor *table.Cursor) ([]byte, error) {
	return s.readBlock(s.table, cursor.PeekBlock(0).Block)
}

func (uncachedSource) WrapError(err error) error { return err }

func (uncachedSource) Release() {}

// SampleHiddenByte draws one of the manifest's bytes, and reports whether a newer run overwrites or deletes the entry that has it.
// It costs one GET, and another for a hidden entry.
func (r *Reader) SampleHiddenByte(m manifest.Manifest, deadline time.Time) (isHidden bool, err error) {
	random := r.services.Scheduler.Random()
	var reference *manifest.Reference
	runIndex, choice := 0, weightedChoice{random: random}
	for index, run := range m.Runs {
		for i := range run {
			if choice.shouldReplace(run[i].Bytes) {
				runIndex, reference = index, &run[i]
			}
		}
	}
	if runIndex == 0 {
		return false, nil
	}
	source := uncachedSource{reader: r, table: &reference.Table, deadline: deadline}
	key, err := source.drawKey(reference.Span, random)
	if key == nil || err != nil {
		return false, err
	}
	_, presence, err := r.searchRuns(manifest.Manifest{Runs: m.Runs[:runIndex]}, key, deadline, nil, source.readBlock)
	return presence != table.Absent, err
}

// drawKey returns a key of the table in span, or nil. The probability of each follows the size of its entry.
func (s uncachedSource) drawKey(span keyspace.Span, random *rand.Rand) (drawnKey []byte, _ error) {
	metadata := (&pageSource{reader: s.reader, table: s.table, deadline: s.deadline}).getMetadata()
	cursor, choice, yielder := metadata.NewCursor(span, table.Forward), weightedChoice{random: random}, s.reader.services.Scheduler.NewYielder()
	for ; cursor.PeekBlock(0) != nil; cursor.SkipBlocks(1) {
		if yielder.YieldIfDue(); choice.shouldReplace(cursor.PeekBlock(0).Length) {
			span = cursor.PeekBlock(0).Span
		}
	}
	if err := cursor.GetError(); err != nil {
		return nil, err
	}
	entries, choice := table.NewIterator(metadata.NewCursor(span, table.Forward), s), weightedChoice{random: random}
	defer entries.Close()
	for entries.Next() {
		if key, value, _ := entries.GetEntry(); choice.shouldReplace(int64(len(value)) + 1) {
			drawnKey = append(drawnKey[:0], key...)
		}
	}
	return drawnKey, entries.GetError()
}
