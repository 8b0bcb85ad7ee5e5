package importapi

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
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
	// CheckCanceled, if set, is called before each load, and its error ends the import.
	CheckCanceled func() error
}

// Input is a sequence of blocks in key order.
type Input struct {
	// ID is not zero, and is a hash of the rows.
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
	// WriteTime is the time from which retention counts. It is required under a retention rule.
	WriteTime time.Time
	// ReportProgress, if set, receives the number of rows that are loaded, which is approximate until the last call.
	ReportProgress func(rowCount int64)
}

// Status lists the ranges and holds under a prefix. Entries can overlap if ranges merged during the walk.
type Status struct {
	RangeSpans    []keyspace.Span
	Holds         []Hold
	HasRetention  bool
	ForgottenSpan *keyspace.Span
	endedIDs      []uint64
}

// ListUnloadedSpans returns the parts of span in which the input is not loaded.
func (s *Status) ListUnloadedSpans(inputID uint64, span keyspace.Span) []keyspace.Span {
	var loaded []keyspace.Span
	for _, hold := range s.Holds {
		if hold.InputID == inputID {
			loaded = append(loaded, hold.Span)
		}
	}
	return span.ListGaps(loaded)
}

func walkRanges[Request any](c Client, method kv.Method[Request, RangeStatus], request Request, span keyspace.Span) (status Status, _ error) {
	options := rangewalk.Options{Span: span, Concurrency: walkConcurrency, Deadline: c.Deadline, CallTimeout: callTimeout}
	err := rangewalk.CallAll(c.Router, method, request, options, func(response RangeStatus) {
		status.RangeSpans, status.Holds = append(status.RangeSpans, response.Span), append(status.Holds, response.Holds...)
		status.HasRetention = status.HasRetention || response.HasRetention
		status.ForgottenSpan = cmp.Or(status.ForgottenSpan, response.ForgottenSpan)
		status.endedIDs = append(status.endedIDs, response.EndedID)
	})
	return status, err
}

// GetSpan returns the user keys under prefix.
func GetSpan(prefix keyspace.Key) keyspace.Span {
	return keyspace.NewPrefixSpan(prefix).Intersect(keyspace.UserSpan)
}

// GetStatus includes imports of longer and shorter prefixes.
func (c Client) GetStatus(prefix keyspace.Key) (Status, error) {
	return walkRanges(c, DescribeRange, SpanRequest{Span: GetSpan(prefix)}, GetSpan(prefix))
}

// BeginImport opens an import, or completes the opening of one with the same prefix. It returns the import's ID.
func (c Client) BeginImport(options Options) (id uint64, _ Status, _ error) {
	before, err := c.GetStatus(options.Prefix)
	if err := cmp.Or(err, before.checkBegin(options)); err != nil {
		return 0, Status{}, err
	}
	id = c.Router.GetScheduler().Random().Uint64() | 1
	for _, hold := range before.Holds {
		id = hold.ID
	}
	span := GetSpan(options.Prefix)
	if slices.Contains(before.endedIDs, id) {
		// An earlier command stopped while it ended the import.
		if _, err := walkRanges(c, EndRange, SpanRequest{span, id}, span); err != nil {
			return 0, Status{}, err
		}
		return c.BeginImport(options)
	}
	status, err := walkRanges(c, BeginRange, BeginRequest{span, id, options.Prefix, options.AllowsDeletedKeys}, span)
	if kv.GetStatus(err) == kv.StatusInvalid && len(before.Holds) == 0 {
		// The ranges that accepted must not keep their holds.
		if _, endErr := walkRanges(c, EndRange, SpanRequest{span, id}, span); endErr != nil {
			return 0, Status{}, fmt.Errorf("%w; the import could not be aborted either: %v", err, endErr) //nolint:errorlint // The status is that of err.
		}
	}
	return id, status, err
}

// AbortImport ends the import of exactly prefix, and reports whether one was open. The rows that it has loaded stay.
func (c Client) AbortImport(prefix keyspace.Key) (wasOpen bool, _ error) {
	status, err := c.GetStatus(prefix)
	var endedIDs []uint64
	for _, hold := range status.Holds {
		if err == nil && hold.Prefix == prefix && !slices.Contains(endedIDs, hold.ID) {
			endedIDs = append(endedIDs, hold.ID)
			_, err = walkRanges(c, EndRange, SpanRequest{GetSpan(prefix), hold.ID}, GetSpan(prefix))
		}
	}
	return len(endedIDs) > 0, err
}

// CheckOptions fails if an import with options would be refused now.
func (c Client) CheckOptions(options Options) error {
	if now := c.Router.GetScheduler().Now(); !options.WriteTime.IsZero() && (options.WriteTime.After(now) || options.WriteTime.Unix() <= 0) {
		return kv.NewError(kv.StatusInvalid, "the write time %s is not between 1970 and now", options.WriteTime.Format(time.RFC3339))
	}
	status, err := c.GetStatus(options.Prefix)
	if err == nil && status.HasRetention && options.WriteTime.IsZero() {
		return kv.NewError(kv.StatusInvalid, "a retention rule covers keys under prefix %q, so the import needs a write time", options.Prefix)
	}
	return cmp.Or(err, status.checkBegin(options))
}

func (s *Status) checkBegin(options Options) error {
	for _, hold := range s.Holds {
		if hold.Prefix != options.Prefix {
			return kv.NewError(kv.StatusInvalid, "the open import of prefix %q overlaps prefix %q; finish or abort it first", hold.Prefix, options.Prefix)
		}
	}
	if s.ForgottenSpan != nil && !options.AllowsDeletedKeys {
		return NewDeletedKeysError(*s.ForgottenSpan)
	}
	return nil
}

// NewDeletedKeysError refuses to begin an import.
func NewDeletedKeysError(span keyspace.Span) error {
	return kv.NewError(kv.StatusInvalid, "keys in %.200s may have been deleted, and the import could revive them; --allow-deleted-keys accepts that. "+
		"Do not use it to repeat an import that is no longer open: that one has finished, unless an abort, a restore or a recovery ended it", span)
}

// RunImport begins an import if necessary, loads the parts of input that are missing, and ends it.
func (c Client) RunImport(options Options, input Input) error {
	span := GetSpan(options.Prefix)
	if count := len(input.Blocks); count > 0 && !span.ContainsSpan(input.Blocks[0].Span.Enclose(input.Blocks[count-1].Span)) {
		return kv.NewError(kv.StatusInvalid, "the input has keys outside prefix %q", options.Prefix)
	}
	if err := c.CheckOptions(options); err != nil {
		return err
	}
	id, status, err := c.BeginImport(options)
	if err != nil {
		return err
	}
	loads := planLoads(input, &status, span)
	if len(loads) > 0 {
		// A recovery point must not hold a row without the earlier write or tombstone that hides it.
		loadSpan := loads[0].span.Enclose(loads[len(loads)-1].span)
		if _, err := walkRanges(c, UploadRange, SpanRequest{loadSpan, id}, loadSpan); err != nil {
			return err
		}
	}
	if err := c.runLoads(id, options, input, loads); err != nil {
		return err
	}
	if status, err = c.GetStatus(options.Prefix); err != nil {
		return err
	} else if missing := planLoads(input, &status, span); len(missing) > 0 {
		return kv.NewError(kv.StatusFailed, "the import was aborted, or a recovery or restore has replaced %s; run it again", missing[0].span)
	}
	_, err = walkRanges(c, EndRange, SpanRequest{span, id}, span)
	return err
}

// load is one call's span, and the indexes [first, end) of the blocks that overlap it.
type load struct {
	span       keyspace.Span
	first, end int
}

// planLoads covers the rows that are not loaded, with spans that each lie in one range.
func planLoads(input Input, status *Status, span keyspace.Span) (loads []load) {
	var boundaries []keyspace.Key
	for _, rangeSpan := range status.RangeSpans {
		boundaries = append(boundaries, rangeSpan.Start)
	}
	slices.Sort(boundaries)
	blocks := input.Blocks
	for _, rest := range status.ListUnloadedSpans(input.ID, span) {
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

func (c Client) runLoads(id uint64, options Options, input Input, loads []load) error {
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
	return sched.RunParallel(scheduler, len(loads), loadConcurrency, func(index int) error {
		mutex.Lock()
		l, err := loads[index], firstErr
		if mutex.Unlock(); err == nil {
			err = c.sendLoad(id, options, input, l)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			firstErr = err
			return err
		}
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
}

func (c Client) sendLoad(id uint64, options Options, input Input, l load) error {
	if c.CheckCanceled != nil {
		if err := c.CheckCanceled(); err != nil {
			return err
		}
	}
	request := LoadRequest{Span: l.span, ID: id, InputID: input.ID, WriteTime: max(options.WriteTime.Unix(), 0)}
	for index := l.first; index < l.end; index++ {
		block, err := input.ReadBlock(index)
		if err != nil {
			return err
		}
		request.Blocks = append(request.Blocks, block)
	}
	_, err := walkRanges(c, LoadRows, request, l.span)
	return err
}
