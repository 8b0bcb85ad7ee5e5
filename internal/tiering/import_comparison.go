package tiering

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/cold"
)

const (
	// A comparison reads all cold entries of its span, unless there are more than maxEntriesPerRow for each row, as
	// when one day is added to years of history. It then searches for each key, which filters mostly answer.
	maxEntriesPerRow      = 128
	comparisonConcurrency = 4
	searchConcurrency     = 16
	comparisonBatchCount  = 1024
	// A call ends after about comparisonPollCount poll intervals, or 5 s, so that it holds no view for long and a retry repeats little.
	comparisonPollCount = 10
)

// rowComparison counts the rows of one call that stored entries hide.
type rowComparison struct {
	*importer
	view               nodeapi.View
	span               keyspace.Span
	runs               manifest.Manifest
	deadline, stopTime time.Time
	pacer              *admission.Pacer
	// entries omits the cold runs if searchesRuns is set.
	entries      table.Iterator
	hasEntry     bool
	searchesRuns bool
	visitCount   int
	searchedRows []searchedRow
	hidden       importapi.HiddenRows
}

type searchedRow struct {
	key       []byte
	valueHash xxh3.Uint128
}

func (i *importer) serveCompareRows(target nodeapi.RangeTarget, request importapi.CompareRequest) (importapi.CompareResponse, error) {
	if !i.comparisonSlots.Acquire(1, i.getTransferDeadline()) {
		return importapi.CompareResponse{}, kv.NewError(kv.StatusRetry, "node %d is busy with other parts of imports", i.NodeID)
	}
	defer i.comparisonSlots.Release(1)
	// The view follows the call's ReadIndex, so it has every write that was acknowledged before the call.
	view, isFound := i.Host.AcquireView(target.State.Descriptor.ID)
	if !isFound {
		return importapi.CompareResponse{}, kv.NewError(kv.StatusRetry, "range %d has left node %d", target.State.Descriptor.ID, i.NodeID)
	}
	defer view.Release()
	if target.Key != request.Span.Start || request.Span.IsEmpty() {
		return importapi.CompareResponse{}, kv.NewError(kv.StatusInvalid, "span %.200s is empty, or does not start at the call's key", request.Span)
	} else if !view.State.Descriptor.Span.ContainsKey(target.Key) {
		return importapi.CompareResponse{}, kv.NewError(kv.StatusRetry, "range %d has split", target.State.Descriptor.ID)
	}
	c := &rowComparison{
		importer: i, view: view, span: request.Span.Intersect(view.State.Descriptor.Span), runs: view.SelectEvictedRuns(),
		deadline: i.getTransferDeadline(), stopTime: i.Scheduler.Now().Add(i.options.PollInterval * comparisonPollCount),
		pacer: i.Admission.NewPacer(admission.Maintenance),
	}
	c.openEntries(request.RowCount)
	defer table.Close(c.entries)
	rows := newImportedRows(request.Blocks)
	rows.span = c.span
	end, err := c.compareRows(rows)
	if rows.GetError() != nil {
		return importapi.CompareResponse{}, kv.NewError(kv.StatusInvalid, "the rows to import are invalid: %v", rows.GetError())
	} else if err != nil {
		return importapi.CompareResponse{}, kv.NewError(kv.StatusRetry, "compare the rows with the stored keys: %v", err)
	}
	return importapi.CompareResponse{Hidden: c.hidden, End: end}, target.Reauthorize()
}

// countStoredEntries is an upper bound for the span's entries in the cold runs.
func (c *rowComparison) countStoredEntries() (entryCount int64) {
	for _, run := range c.runs.Runs {
		for _, reference := range run.SelectOverlapping(c.span) {
			entryCount += reference.Table.Info.EntryCount
		}
	}
	return entryCount
}

func (c *rowComparison) openEntries(rowCount int64) {
	c.searchesRuns = c.countStoredEntries()/maxEntriesPerRow > rowCount
	sources := append(c.view.OpenMemtables(c.span, table.Forward), c.view.Hot.NewIterator(c.span, table.Forward))
	if !c.searchesRuns {
		sources = append(sources, c.reader.NewIterator(c.runs, cold.ScanRequest{Span: c.span, Deadline: c.deadline}))
	}
	c.entries = table.Merge(table.Forward, sources...)
	c.hasEntry = c.entries.Next()
}

// compareRows returns the key at which the next call must start.
func (c *rowComparison) compareRows(rows *importedRows) (end keyspace.Key, _ error) {
	state := c.view.State
	hasRangeDeletion := slices.ContainsFunc(state.Import.ClipHolds(c.span), func(hold rangestate.ImportHold) bool {
		return state.Manifest.Deletions.OverlapsSpan(hold.Span, hold.LastDeletion)
	})
	end = c.span.End
	// Without another entry, no further row is hidden. An import into an empty span thus decodes no block.
	for (c.hasEntry || c.searchesRuns || hasRangeDeletion) && rows.Next() {
		key, value, _ := rows.GetEntry()
		if !c.seekEntry(key) {
			end = keyspace.Key(key)
			break
		}
		c.compareRow(key, value)
		if len(c.searchedRows) == comparisonBatchCount {
			if err := c.searchRows(); err != nil {
				return "", err
			}
		}
	}
	return end, cmp.Or(c.entries.GetError(), c.searchRows())
}

// seekEntry passes the entries before key. It reports false if the call's time has ended, after which the next call
// starts at key, and so reads none of them.
func (c *rowComparison) seekEntry(key []byte) bool {
	for ; ; c.hasEntry = c.entries.Next() {
		c.visitCount++
		if c.visitCount%comparisonBatchCount == 0 {
			c.pacer.YieldIfDue()
			if c.Scheduler.Now().After(c.stopTime) {
				return false
			}
		}
		if !c.hasEntry {
			return true
		}
		if storedKey, _, _ := c.entries.GetEntry(); bytes.Compare(storedKey, key) >= 0 {
			return true
		}
	}
}

func (c *rowComparison) compareRow(key, value []byte) {
	if c.hasEntry {
		switch storedKey, storedValue, isTombstone := c.entries.GetEntry(); {
		case !bytes.Equal(storedKey, key):
		case isTombstone:
			c.hidden.DeletedCount++
			return
		default:
			countExistingKey(&c.hidden, key, bytes.Equal(storedValue, value))
			return
		}
	}
	if c.searchesRuns {
		c.searchedRows = append(c.searchedRows, searchedRow{key: slices.Clone(key), valueHash: xxh3.Hash128(value)})
	} else if c.isInRangeDeletion(key) {
		c.hidden.DeletedCount++
	}
}

func countExistingKey(hidden *importapi.HiddenRows, key []byte, hasEqualValue bool) {
	if hasEqualValue {
		hidden.EqualCount++
		return
	}
	hidden.DifferentCount++
	if hidden.FirstDifferentKey == "" {
		hidden.FirstDifferentKey = keyspace.Key(key)
	}
}

// isInRangeDeletion reports whether a range deletion since the import began makes storeRows omit key.
func (c *rowComparison) isInRangeDeletion(key []byte) bool {
	state := c.view.State
	if state.Manifest.Deletions.CountSpans() == 0 {
		return false
	}
	return slices.ContainsFunc(state.Import.Holds, func(hold rangestate.ImportHold) bool {
		return hold.Span.Contains(key) && state.Manifest.Deletions.Find(key) > hold.LastDeletion
	})
}

// searchRows looks for the waiting rows in the cold runs. Each task takes neighbours, which share blocks.
func (c *rowComparison) searchRows() error {
	parts := slices.Collect(slices.Chunk(c.searchedRows, comparisonBatchCount/searchConcurrency))
	results := make([]importapi.HiddenRows, len(parts))
	err := sched.RunParallel(c.Scheduler, len(parts), searchConcurrency, func(index int) error {
		pacer := c.Admission.NewPacer(admission.Maintenance)
		for _, row := range parts[index] {
			value, presence, err := c.reader.Get(c.runs, row.key, c.deadline, nil)
			switch {
			case err != nil:
				return err
			case presence == table.Present:
				countExistingKey(&results[index], row.key, xxh3.Hash128(value) == row.valueHash)
			case presence == table.Deleted || c.isInRangeDeletion(row.key):
				results[index].DeletedCount++
			}
			pacer.YieldIfDue()
		}
		return nil
	})
	for _, result := range results {
		c.hidden.AddRows(result)
	}
	c.searchedRows = c.searchedRows[:0]
	return err
}
