package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// A batch has at most MaxBatchCount keys, and its keys, values and expected values total at most MaxBatchSize bytes.
const (
	MaxBatchCount = kv.MaxBatchCount
	MaxBatchSize  = kv.MaxBatchSize
)

// GetResult is what Get would return for one key of a batch.
type GetResult struct {
	Value []byte
	Err   error
}

// BatchGet reads keys concurrently and returns a result for each, in order. It is not a snapshot.
//
// The error is the first of the results' errors other than ErrNotFound. An invalid batch has no results.
func (c *Client) BatchGet(ctx context.Context, keys [][]byte) ([]GetResult, error) {
	requests := make([]kv.Request, len(keys))
	for i, key := range keys {
		requests[i] = kv.Request{Kind: kv.KindGet, Key: key}
	}
	if err := kv.ValidateBatch(requests); err != nil {
		return nil, newInvalidArgumentError(err)
	}
	var firstErr error
	results := make([]GetResult, len(keys))
	for i, response := range c.executeBatch(ctx, requests) {
		if results[i].Value, results[i].Err = convertGetResponse(ctx, &response); response.Status != kv.StatusNotFound {
			firstErr = cmp.Or(firstErr, results[i].Err)
		}
	}
	return results, firstErr
}

// Write is one put or delete of a batch or of an atomic write.
type Write struct {
	Key []byte
	// Value is ignored if Delete is set.
	Value     []byte
	Delete    bool
	Condition Condition
}

// BatchWrite applies writes of distinct keys concurrently, and returns what PutIf or DeleteIf would for each, in order.
// The batch is not atomic: each write succeeds or fails by itself. Only puts with one RequireNewer condition may share a key.
//
// The error is nil if every write succeeded, and otherwise the first of the results. If other writes succeeded, it says nothing about them.
// An invalid batch has no effect and no results.
func (c *Client) BatchWrite(ctx context.Context, writes []Write) ([]error, error) {
	requests := make([]kv.Request, len(writes))
	for i, write := range writes {
		var err error
		if requests[i], err = write.newRequest(); err != nil {
			return nil, newInvalidArgumentError(fmt.Errorf("batch index %d: %w", i, err))
		}
	}
	if err := kv.ValidateBatch(requests); err != nil {
		return nil, newInvalidArgumentError(err)
	}
	results := make([]error, len(writes))
	for i, response := range c.executeBatch(ctx, requests) {
		results[i] = convertWriteResponse(ctx, &response)
	}
	return results, cmp.Or(results...)
}

// DeleteRange removes the keys in [start, end). An empty start means the first key; an empty end is invalid.
//
// Its cost does not depend on the number of keys. It is atomic within each range, but not across ranges. After ErrOutcomeUnknown
// any of the ranges may be erased; repeating the call finishes the job, and also removes what was written in between.
func (c *Client) DeleteRange(ctx context.Context, start, end []byte) error {
	return c.deleteSpan(ctx, nil, start, end)
}

// DeletePrefix is DeleteRange for the keys that start with prefix, which must not be empty.
func (c *Client) DeletePrefix(ctx context.Context, prefix []byte) error {
	return c.deleteSpan(ctx, prefix, nil, nil)
}

func (c *Client) deleteSpan(ctx context.Context, prefix, start, end []byte) error {
	span, err := router.NewDeleteSpan(prefix, start, end)
	if err == nil {
		err = c.router.DeleteRange(span, func(request kv.Request) kv.Response { return c.executeRequest(ctx, request) })
	}
	return convertError(ctx, err)
}
