package snapshotapi

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	pollInterval = 50 * time.Millisecond
	// Each failed attempt can delay writes, so the wait before the next doubles up to this many polls.
	maxBackoffPollCount = 64
	checkConcurrency    = 32
)

// Client calls the snapshot methods. Its errors wrap a *kv.Error.
type Client struct {
	Router *router.Router
	// Execute runs an operation until it has a final response, or the caller's deadline passes.
	Execute func(*router.Operation)
}

// NewClient returns a Client whose calls end at deadline. A zero deadline never passes.
func NewClient(r *router.Router, deadline time.Time) Client {
	return Client{Router: r, Execute: func(operation *router.Operation) {
		operation.Deadline = deadline
		r.ExecuteOperation(operation)
	}}
}

func callMethod[Request, Response any](c Client, kind kv.Kind, method kv.Method[Request, Response], request Request) (result Response, _ error) {
	operation := router.NewMethodOperation(c.Router, kind, method, request)
	c.Execute(operation)
	if response := &operation.Response; response.Status != kv.StatusOK {
		return result, response.GetError()
	}
	err := codec.Unmarshal(operation.Response.Value, &result)
	return result, err
}

// ListSnapshots returns the published snapshots, oldest first.
func (c Client) ListSnapshots() ([]snapshotmeta.Descriptor, error) {
	catalog, err := callMethod(c, kv.KindRangeMethod, ListMethod, kv.Empty{})
	return catalog.Snapshots, err
}

// OpenSnapshot fails with kv.StatusInvalid if no snapshot has the name.
func (c Client) OpenSnapshot(name string) (Handle, error) {
	if err := snapshotmeta.ValidateName(name); err != nil {
		return Handle{}, err
	}
	return callMethod(c, kv.KindRangeMethod, GetMethod, name)
}

// CreateSnapshot waits for any attempt in progress, and repeats its own until one succeeds.
// onFailure, unless it is nil, receives the reason of each failed attempt, and may make that the result.
func (c Client) CreateSnapshot(options CreateOptions, onFailure func(reason string) (shouldRepeat bool)) (created snapshotmeta.Descriptor, _ error) {
	if err := options.Validate(); err != nil {
		return created, err
	}
	isAmbiguous, execute := false, c.Execute
	c.Execute = func(operation *router.Operation) {
		execute(operation)
		isAmbiguous = isAmbiguous || operation.Request.Method == CreateMethod.Name && operation.HasAmbiguousAttempt()
	}
	created, err := c.repeatAttempts(options, onFailure)
	if isAmbiguous && kv.GetStatus(err) == kv.StatusRetry {
		err = kv.NewError(kv.StatusUnknown, "%v", err)
	}
	return created, err
}

func (c Client) repeatAttempts(options CreateOptions, onFailure func(reason string) (shouldRepeat bool)) (created snapshotmeta.Descriptor, _ error) {
	request, lastFailure := CreateRequest{Options: options, RequestID: c.Router.GetScheduler().Random().Uint64() | 1}, ""
	for backoffPollCount, remainingPollCount := 1, 0; ; c.Router.GetScheduler().Sleep(pollInterval) {
		catalog, err := callMethod(c, kv.KindRangeMethod, ListMethod, kv.Empty{})
		if remainingPollCount--; err == nil && (catalog.IsCreating || remainingPollCount > 0) {
			continue
		}
		if request.SystemVersion = catalog.SystemVersion; err == nil {
			created, err = callMethod(c, kv.KindRangeMethod, CreateMethod, request)
		}
		failure, _ := errors.AsType[*kv.Error](err)
		if failure == nil || failure.Status != kv.StatusConditionFailed {
			if err != nil && lastFailure != "" {
				err = fmt.Errorf("%w; the previous attempt failed: %s", err, lastFailure)
			}
			return created, err
		}
		if lastFailure = failure.Message; onFailure != nil && !onFailure(lastFailure) {
			return created, err
		}
		remainingPollCount, backoffPollCount = backoffPollCount, min(2*backoffPollCount, maxBackoffPollCount)
	}
}

// DeleteSnapshot fails with kv.StatusNotFound if no snapshot has the name.
func (c Client) DeleteSnapshot(name string) error {
	if err := snapshotmeta.ValidateName(name); err != nil {
		return err
	}
	handle, err := c.OpenSnapshot(name)
	if kv.GetStatus(err) == kv.StatusInvalid {
		return kv.NewError(kv.StatusNotFound, "no snapshot is named %q", name)
	} else if err == nil {
		_, err = callMethod(c, kv.KindRangeMethod, DeleteMethod, handle.GetReference())
	}
	return err
}

// ExecuteRead runs a get, or one page of a scan, on a snapshot. It fits router.Scan.
func (c Client) ExecuteRead(handle Handle, request kv.Request) kv.Response {
	if err := request.Validate(); err != nil {
		return kv.NewErrorResponse(err)
	}
	read := ReadRequest{Span: request.GetSpan(), Snapshot: handle.GetReference(), Limit: request.Limit, IsReverse: request.IsReverse, MaxPageSize: request.MaxPageSize}
	if read.IsGet = request.Kind == kv.KindGet; read.IsGet {
		read.Span.End = keyspace.Key(request.Key) + "\x00"
	}
	var err error
	// The caller needs no right on keys outside the snapshot.
	if read.Span, err = handle.Descriptor.ClipReadSpan(read.Span); err != nil {
		return kv.NewErrorResponse(err)
	}
	switch response, err := callMethod(c, kv.KindNodeMethod, ReadMethod, read); {
	case err != nil:
		return kv.NewErrorResponse(err)
	case response.IsNotFound:
		return kv.Response{Status: kv.StatusNotFound}
	case read.IsReverse && keyspace.Key(response.ResumeKey) <= read.Span.Start:
		// The next page would be outside the snapshot.
		return kv.Response{Value: response.Value}
	default:
		return kv.Response{Value: response.Value, ResumeKey: response.ResumeKey}
	}
}

// ListPartitions divides the snapshot's part of span.
func (c Client) ListPartitions(handle Handle, span keyspace.Span) (none PartitionsResponse, _ error) {
	span, err := handle.Descriptor.ClipReadSpan(span)
	if err != nil {
		return none, err
	}
	return callMethod(c, kv.KindNodeMethod, ListPartitionsMethod, PartitionsRequest{Span: span, Snapshot: handle.GetReference()})
}

// VerifySnapshot has the nodes read all manifests and tables of a snapshot from the bucket.
func (c Client) VerifySnapshot(name string) (CheckReport, error) {
	handle, err := c.OpenSnapshot(name)
	if err != nil {
		return CheckReport{}, err
	}
	reports := make([]CheckReport, handle.Descriptor.RangeCount)
	err = sched.RunParallel(c.Router.GetScheduler(), len(reports), checkConcurrency, func(index int) (err error) {
		reports[index], err = callMethod(c, kv.KindNodeMethod, CheckMethod, RangeRequest{Snapshot: handle.GetReference(), RangeIndex: index})
		return err
	})
	total := CheckReport{Problems: []string{}}
	for _, report := range reports {
		total = CheckReport{total.TableCount + report.TableCount, total.Bytes + report.Bytes, append(total.Problems, report.Problems...)}
	}
	total.Problems = slices.Compact(total.Problems)
	return total, err
}
