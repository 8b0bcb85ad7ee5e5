package backup

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// checkEmpty calls method in all ranges, and fails if one may hold a key.
func checkEmpty[Request any](r *router.Router, method kv.Method[Request, rangeSize], request Request, deadline time.Time) error {
	var notEmpty error
	options := rangewalk.Options{Span: keyspace.UserSpan, Concurrency: rangeConcurrency, Deadline: deadline}
	err := rangewalk.CallAll(r, method, request, options, func(size rangeSize) {
		if !size.IsEmpty {
			notEmpty = fmt.Errorf("%w, and the range %s holds data", ErrNotEmpty, size.Span)
		}
	})
	return cmp.Or(err, notEmpty)
}

// FenceEmptyCluster makes every range refuse reads and writes until restore, which must be in progress, has ended.
// It fails if a range holds data at that entry of its log.
func FenceEmptyCluster(r *router.Router, restore system.Restore, deadline time.Time) error {
	return checkEmpty(r, fenceRange, restore, deadline)
}

// EnsureEmpty empties the ranges of a cluster whose keys have all been deleted. Unlike a range deletion, it cannot destroy a concurrent write.
func EnsureEmpty(r *router.Router, deadline time.Time) error {
	if err := checkClusterVersion(r, deadline); err != nil {
		return err
	}
	if err := checkEmpty(r, measureRange, nodeapi.GetCallerVersion(), deadline); !errors.Is(err, ErrNotEmpty) {
		return err
	}
	execute := func(request kv.Request) kv.Response { return r.Execute(request, deadline) }
	for entry, err := range router.Scan(router.ScanOptions{Span: keyspace.UserSpan, Limit: 1}, execute) {
		return cmp.Or(err, fmt.Errorf("%w, and this one holds key %.80q", ErrNotEmpty, entry.Key))
	}
	if _, err := tiering.TierSpan(r, keyspace.UserSpan, false, deadline); err != nil {
		return err
	}
	if _, err := tiering.CompactSpan(r, keyspace.UserSpan, deadline); err != nil {
		return err
	}
	return checkEmpty(r, measureRange, nodeapi.GetCallerVersion(), deadline)
}
