package rpc

import (
	"context"
	"iter"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// maxPrefetchedPageCount covers the latency of a GET, and bounds a scan's buffer to about as many MiB.
const maxPrefetchedPageCount = 8

// Scan is router.Scan, except that it fetches further pages while the caller takes entries. Pages are still read one after another.
// It is at most as many pages ahead as the caller has finished, so a scan that is abandoned early wastes little.
// execute must return once its context ends.
func Scan(ctx context.Context, options router.ScanOptions, execute func(context.Context, kv.Request) kv.Response) iter.Seq2[router.Entry, error] {
	return router.DecodePages(options, func(yield func(kv.Response) bool) {
		request, hasMore := router.NewScanRequest(options)
		if !hasMore {
			return
		}
		if page := execute(ctx, request); yield(page) && router.AdvanceScanRequest(&request, &page) {
			prefetchPages(ctx, request, execute, yield)
		}
	})
}

func prefetchPages(ctx context.Context, request kv.Request, execute func(context.Context, kv.Request) kv.Response, yield func(kv.Response) bool) {
	fetchContext, cancel := context.WithCancel(ctx)
	// Each fetch takes a permit, so no send on pages blocks.
	permits, pages := make(chan struct{}, maxPrefetchedPageCount), make(chan kv.Response, maxPrefetchedPageCount)
	defer func() {
		cancel()
		close(permits)
		for range pages {
		}
	}()
	go func() {
		defer close(pages)
		for range permits {
			page := execute(fetchContext, request)
			if pages <- page; !router.AdvanceScanRequest(&request, &page) {
				return
			}
		}
	}()
	permits <- struct{}{}
	finishedCount := 0
	for page := range pages {
		// One permit replaces that of page, and another lengthens the queue.
		if permits <- struct{}{}; finishedCount > 0 && finishedCount < maxPrefetchedPageCount {
			permits <- struct{}{}
		}
		finishedCount++
		if ctx.Err() != nil {
			page = unsentResponse
		}
		if !yield(page) {
			return
		}
	}
}
