package rpc

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// newPageSource answers with one entry per page, whose key is one byte. The page of stalledKey waits for its context.
func newPageSource(fetchCount *atomic.Int64, stalledKey byte) func(context.Context, kv.Request) kv.Response {
	return func(ctx context.Context, request kv.Request) kv.Response {
		if fetchCount.Add(1); request.Key[0] == stalledKey {
			<-ctx.Done()
			return unsentResponse
		}
		return kv.Response{Value: codec.AppendBytes(codec.AppendBytes(nil, request.Key), ""), ResumeKey: []byte{request.Key[0] + 1}}
	}
}

func TestScanPrefetchesAtMostAsManyPagesAsWereFinished(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const pageCount = 25
		var fetchCount atomic.Int64
		index := 0
		for entry, err := range Scan(t.Context(), router.ScanOptions{Span: keyspace.Span{Start: "a", End: "z"}}, newPageSource(&fetchCount, 0)) {
			synctest.Wait()
			expectedCount := min(index+1+min(index, maxPrefetchedPageCount), pageCount)
			if err != nil || entry.Key[0] != byte('a'+index) || fetchCount.Load() != int64(expectedCount) {
				t.Fatalf("entry %d is %q with error %v after %d fetches, expected %d", index, entry.Key, err, fetchCount.Load(), expectedCount)
			}
			index++
		}
		if index != pageCount {
			t.Errorf("the scan yielded %d entries, expected %d", index, pageCount)
		}
	})
}

func TestScanEndsItsPrefetch(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		// The test fails if a goroutine stays blocked.
		testcheck.RunInBubble(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var lastErr error
			for entry, err := range Scan(ctx, router.ScanOptions{Span: keyspace.Span{Start: "a"}}, newPageSource(new(atomic.Int64), 'g')) {
				if lastErr = err; string(entry.Key) == "d" {
					if synctest.Wait(); !isCanceled {
						break
					}
					cancel()
				}
			}
			if (lastErr != nil) != isCanceled {
				t.Errorf("isCanceled is %v, and the last error is %v", isCanceled, lastErr)
			}
		})
	}
}
