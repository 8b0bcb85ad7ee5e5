package importapi

import (
	"slices"
	"sort"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	walkConcurrency = 256
	loadConcurrency = 8
	// A call ends at maxLoadBytes, or at maxLoadBlockCount blocks that compress very well.
	maxLoadBytes      = 6 << 20
	maxLoadBlockCount = 512
	// callTimeout bounds one range's call with its retries.
	callTimeout = 5 * time.Minute
)

// Client runs the steps of an import. Each may be repeated.
type Client struct {
	Router *router.Router
	// Deadline is zero for none.
	Deadline time.Time
	// CheckCanceled, if set, is called before each load and each change of the import, and its error ends the import.
	CheckCanceled func() error
}

// Input is a sequence of blocks in key order.
type Input struct {
	// ID is a hash of the rows. It is even and not zero. Those of release 0.4 are odd, and also depend on the blocks.
	ID     uint64
	Blocks []BlockInfo
	// ReadBlock is thread-safe.
	ReadBlock func(index int) ([]byte, error)
}

// Options describes an import.
type Options struct {
	Prefix keyspace.Key
	// AllowsDeletedKeys accepts that keys which were deleted before the import began may return.
	AllowsDeletedKeys bool
	// ReplacesUnfinishedRun lets a run take over an import in which one with other rows has not finished.
	ReplacesUnfinishedRun bool
	// WriteTime is the time from which retention counts. It is required under a retention rule.
	WriteTime time.Time
	// KeepsOpen leaves the import open after the run, for further runs.
	KeepsOpen bool
	// Comparison, if set, receives the count of the rows that existing or deleted keys hide.
	Comparison *Comparison
	// ReportProgress, if set, receives the number of rows that are loaded, which is approximate until the last call.
	ReportProgress func(rowCount int64)

	preparation preparation
}

// GetSpan returns the user keys under prefix.
func GetSpan(prefix keyspace.Key) keyspace.Span {
	return keyspace.NewPrefixSpan(prefix).Intersect(keyspace.UserSpan)
}

func (c Client) checkCanceled() error {
	if c.CheckCanceled == nil {
		return nil
	}
	return c.CheckCanceled()
}

// RunImport begins an import if necessary, loads the parts of input that are missing, and ends it unless
// options.KeepsOpen is set.
func (c Client) RunImport(options Options, input Input) error {
	span := GetSpan(options.Prefix)
	if count := len(input.Blocks); count > 0 && !span.ContainsSpan(input.Blocks[0].Span.Enclose(input.Blocks[count-1].Span)) {
		return kv.NewError(kv.StatusInvalid, "the input has keys outside prefix %q", options.Prefix)
	}
	options, _, err := c.checkRun(options)
	var record importmeta.Record
	var status Status
	if err == nil {
		record, status, err = c.openImport(options, input.ID)
	}
	if kv.GetStatus(err) == kv.StatusInvalid {
		return AddAbortError(err, c.CancelRun(options))
	} else if err == nil && record.IsActive() {
		loadErr := c.loadInput(record.ID, options, input, &status)
		record, err = c.finishRun(record, input, options.KeepsOpen, loadErr)
	}
	if err != nil || record.IsActive() {
		return err
	}
	return c.releaseHolds(record)
}

// loadInput ends with an upload, since a recovery point must not hold a row without the earlier write or tombstone that hides it.
func (c Client) loadInput(id uint64, options Options, input Input, status *Status) error {
	loads := planLoads(input, status)
	comparesRows := options.Comparison != nil && status.comparesRows
	if comparesRows {
		// The rows that an interrupted run has loaded count as existing keys.
		loadedSpans := status.span.ListGaps(status.ListUnloadedSpans(input.ID, status.span))
		loads = append(loads, planComparisons(input, status, loadedSpans)...)
	}
	if err := c.runLoads(id, options, input, loads, comparesRows); err != nil || len(input.Blocks) == 0 {
		return err
	}
	span := input.Blocks[0].Span.Enclose(input.Blocks[len(input.Blocks)-1].Span)
	_, err := walkRanges(c, UploadRange, SpanRequest{span, id}, span)
	return err
}

// load is one call's span, and the indexes [first, end) of the blocks that overlap it.
type load struct {
	span       keyspace.Span
	first, end int
	// isOnlyCompared is set if the rows are loaded already, or must not be.
	isOnlyCompared bool
}

// planLoads covers the rows that are not loaded, with spans that each lie in one range.
func planLoads(input Input, status *Status) []load {
	return divideSpans(input, status, status.ListUnloadedSpans(input.ID, status.span))
}

func divideSpans(input Input, status *Status, spans []keyspace.Span) (loads []load) {
	var boundaries []keyspace.Key
	for _, rangeSpan := range status.RangeSpans {
		boundaries = append(boundaries, rangeSpan.Start)
	}
	slices.Sort(boundaries)
	blocks := input.Blocks
	for _, rest := range spans {
		for isCovered := false; !isCovered; {
			next := load{span: rest}
			if index := sort.Search(len(boundaries), func(i int) bool { return boundaries[i] > rest.Start }); index < len(boundaries) {
				next.span = rest.Intersect(keyspace.Span{End: boundaries[index]})
			}
			next.first = sort.Search(len(blocks), func(i int) bool { return blocks[i].Span.End > rest.Start })
			next.end = next.first
			for size := 0; next.end < len(blocks) && blocks[next.end].Span.Overlaps(next.span); next.end++ {
				if size >= maxLoadBytes || next.end-next.first == maxLoadBlockCount {
					next.span.End = blocks[next.end].Span.Start
					break
				}
				size += blocks[next.end].Size
			}
			if next.end > next.first {
				loads = append(loads, next)
			}
			isCovered, rest.Start = next.span.End == rest.End, next.span.End
		}
	}
	return loads
}

func (c Client) runLoads(id uint64, options Options, input Input, loads []load, comparesRows bool) error {
	// A block counts as loaded once no load needs it.
	pendingCounts, loadedCount := make([]int, len(input.Blocks)), int64(0)
	for _, l := range loads {
		for index := l.first; index < l.end; index++ {
			pendingCounts[index]++
		}
	}
	for index, count := range pendingCounts {
		if count == 0 {
			loadedCount += int64(input.Blocks[index].RowCount)
		}
	}
	scheduler := c.Router.GetScheduler()
	mutex := sched.NewMutex(scheduler)
	var firstErr error
	var totalHidden HiddenRows
	err := sched.RunParallel(scheduler, len(loads), loadConcurrency, func(index int) error {
		mutex.Lock()
		l, err := loads[index], firstErr
		mutex.Unlock()
		var hidden HiddenRows
		if err == nil {
			hidden, err = c.sendLoad(id, options, input, l, comparesRows)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			firstErr = err
			return err
		}
		totalHidden.AddRows(hidden)
		for block := l.first; block < l.end; block++ {
			if pendingCounts[block]--; pendingCounts[block] == 0 {
				loadedCount += int64(input.Blocks[block].RowCount)
			}
		}
		if options.ReportProgress != nil {
			options.ReportProgress(loadedCount)
		}
		return nil
	})
	if comparesRows {
		*options.Comparison = Comparison{HiddenRows: totalHidden, IsComplete: err == nil}
	}
	return err
}

func (c Client) sendLoad(id uint64, options Options, input Input, l load, comparesRows bool) (hidden HiddenRows, err error) {
	if err := c.checkCanceled(); err != nil {
		return hidden, err
	}
	request := LoadRequest{Span: l.span, ID: id, InputID: input.ID, WriteTime: max(options.WriteTime.Unix(), 0)}
	for index := l.first; index < l.end; index++ {
		block, err := input.ReadBlock(index)
		if err != nil {
			return hidden, err
		}
		request.Blocks = append(request.Blocks, block)
	}
	// A load that is retried may find its own rows, so only a separate call before it can count.
	if comparesRows {
		hidden, err = c.compareLoad(input, l, request.Blocks)
	}
	if err == nil && !l.isOnlyCompared {
		_, err = walkRanges(c, LoadRows, request, l.span)
	}
	return hidden, err
}
