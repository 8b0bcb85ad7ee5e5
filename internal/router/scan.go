package router

import (
	"iter"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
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

// Scan yields the entries of a span in order, and at most one error, which ends it. It fetches one page at a time, across ranges,
// through execute, which normally calls Router.Execute with a deadline. Entries alias their page.
func Scan(options ScanOptions, execute func(kv.Request) kv.Response) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		span := options.Span.Intersect(keyspace.UserSpan)
		request := kv.Request{Kind: kv.KindScan, Key: []byte(span.Start), End: []byte(span.End), Limit: options.Limit, IsReverse: options.IsReverse}
		for len(request.End) == 0 || string(request.Key) < string(request.End) {
			response := execute(request)
			if err := response.GetError(); err != nil {
				yield(Entry{}, err)
				return
			}
			for page := codec.NewReader(response.Value); page.HasMore(); {
				entry := Entry{Key: page.ReadBytes(), Value: page.ReadBytes()}
				if err := page.GetError(); err != nil {
					yield(Entry{}, kv.NewError(kv.StatusFailed, "scan page: %v", err))
					return
				}
				if !yield(entry, nil) || request.Limit == 1 {
					return
				}
				request.Limit = max(request.Limit-1, 0)
			}
			switch {
			case len(response.ResumeKey) == 0:
				return
			case options.IsReverse:
				request.End = response.ResumeKey
			default:
				request.Key = response.ResumeKey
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
		return keyspace.Span{}, kv.NewError(kv.StatusInvalid, "span start %q is above end %q", start, end)
	}
	return keyspace.NewPrefixSpan(keyspace.Key(prefix)).Intersect(keyspace.Span{Start: keyspace.Key(start), End: keyspace.Key(end)}), nil
}
