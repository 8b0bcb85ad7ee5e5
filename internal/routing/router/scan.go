package router

import (
	"iter"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/scanpage"
)

// Entry is one key and its value.
type Entry struct {
	Key, Value []byte
}

// ScanOptions selects the keys of a scan.
type ScanOptions struct {
	// Span is clipped to the user keys.
	Span keyspace.Span
	// Limit is the most entries to return; zero means all.
	Limit     int
	IsReverse bool
}

// maxScanPageSize bounds the keys and values of a packed page, which its receiver decodes one segment at a time.
const maxScanPageSize = 8 << 20

// Scan yields the entries of a span in order, and at most one error, which ends it. It fetches one page at a time, across ranges,
// through execute, which normally calls Router.Execute with a deadline. Entries stay valid.
func Scan(options ScanOptions, execute func(kv.Request) kv.Response) iter.Seq2[Entry, error] {
	return DecodePages(options, func(yield func(kv.Response) bool) {
		for request, hasMore := NewScanRequest(options); hasMore; {
			page := execute(request)
			hasMore = yield(page) && AdvanceScanRequest(&request, &page)
		}
	})
}

// NewScanRequest returns the request for a scan's first page, and false if its span is empty.
func NewScanRequest(options ScanOptions) (_ kv.Request, hasKeys bool) {
	span := options.Span.Intersect(keyspace.UserSpan)
	return kv.Request{
		Kind: kv.KindScan, Key: []byte(span.Start), End: []byte(span.End), Limit: options.Limit, IsReverse: options.IsReverse,
		MaxPageSize: maxScanPageSize,
	}, !span.IsEmpty()
}

// AdvanceScanRequest makes request ask for the page after its response. It returns false if that was the last one, or an error.
func AdvanceScanRequest(request *kv.Request, page *kv.Response) (hasMore bool) {
	if page.Status != kv.StatusOK || len(page.ResumeKey) == 0 {
		return false
	}
	if request.Limit > 0 {
		if request.Limit -= scanpage.CountEntries(page.Value); request.Limit <= 0 {
			return false
		}
	}
	if request.IsReverse {
		request.End = page.ResumeKey
	} else {
		request.Key = page.ResumeKey
	}
	return len(request.End) == 0 || string(request.Key) < string(request.End)
}

// DecodePages yields the entries of the responses to a scan.
func DecodePages(options ScanOptions, pages iter.Seq[kv.Response]) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		entryCount := 0
		yieldEntry := func(key, value []byte) bool {
			entryCount++
			return yield(Entry{key, value}, nil) && entryCount != options.Limit
		}
		for page := range pages {
			if err := page.GetError(); err != nil {
				yield(Entry{}, err)
				return
			}
			isComplete, err := scanpage.VisitEntries(page.Value, options.IsReverse, yieldEntry)
			if err != nil {
				yield(Entry{}, kv.NewError(kv.StatusFailed, "scan page: %v", err))
			}
			if !isComplete {
				return
			}
		}
	}
}

// NewScanSpan returns the keys that start with prefix and lie in [start, end). Each may be empty. Its errors have kv.StatusInvalid.
func NewScanSpan(prefix, start, end []byte) (keyspace.Span, error) {
	if size := max(len(prefix), len(start), len(end)); size > kv.MaxBoundSize {
		return keyspace.Span{}, kv.NewError(kv.StatusInvalid, "span bound has %d bytes, expected at most %d", size, kv.MaxBoundSize)
	}
	if len(end) > 0 && string(start) > string(end) {
		return keyspace.Span{}, kv.NewError(kv.StatusInvalid, "span start %.100q is above end %.100q", start, end)
	}
	return keyspace.NewPrefixSpan(keyspace.Key(prefix)).Intersect(keyspace.Span{Start: keyspace.Key(start), End: keyspace.Key(end)}), nil
}
