// Package client is the Go client of tierkv.
//
// A Client sends each request to the leader of its range, batches concurrent calls, and retries until the call's context ends.
// A retried write takes effect at most once. For bulk ingest, a Writer keeps many writes in flight without a goroutine for each.
package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// Keys have 1 to MaxKeySize bytes and values 0 to MaxValueSize.
const (
	MaxKeySize   = kv.MaxKeySize
	MaxValueSize = kv.MaxValueSize
)

const (
	defaultConnectTimeout = 30 * time.Second
	// maxCopiedValueSize separates values that are copied, so that they do not keep a whole response frame alive, from those that fill most of one.
	maxCopiedValueSize = 128 << 10
)

// Config configures a Client.
type Config struct {
	// Endpoints are the HOST:PORT addresses of one or more nodes. The client learns the other nodes from them.
	Endpoints []string
	// CAFile turns on TLS. It is the path of the PEM certificates of the cluster's authorities.
	// All files are read again for each new connection, so a renewed certificate needs no new Client.
	CAFile string
	// CertificateFile and KeyFile are the paths of a user's PEM certificate and key.
	CertificateFile, KeyFile string
	// Token authenticates a user instead of a certificate. It needs CAFile, and has precedence if both are set.
	Token string
}

// Client is a connection to a cluster. It is safe for any number of goroutines, and keeps no argument after a call returns.
type Client struct {
	router *router.Router
}

// Connect returns a Client once a member of the cluster answers. It tries until ctx ends, or for 30 seconds if ctx has no deadline.
// Rejected credentials end it at once, with ErrUnauthenticated, and endpoints of two clusters with ErrInvalidArgument.
func Connect(ctx context.Context, config Config) (*Client, error) {
	dialer, err := rpc.NewDialer(rpc.Credentials{
		Files: certificate.Files{CA: config.CAFile, Certificate: config.CertificateFile, Key: config.KeyFile}, Token: config.Token,
	})
	if err != nil {
		return nil, newInvalidArgumentError(err)
	}
	clusterRouter, err := dialer.NewRouter(config.Endpoints)
	if err != nil {
		return nil, newInvalidArgumentError(err)
	}
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(defaultConnectTimeout)
	}
	stop := context.AfterFunc(ctx, clusterRouter.Close)
	if err = clusterRouter.CompareEndpoints(deadline); err == nil {
		err = clusterRouter.LoadRoutes(keyspace.UserSpan, deadline)
	}
	if isStillOpen := stop(); err == nil && isStillOpen {
		return &Client{router: clusterRouter}, nil
	}
	clusterRouter.Close()
	waitForExpiredContext(ctx)
	if err == nil {
		err = kv.NewError(kv.StatusRetry, "interrupted")
	}
	return nil, fmt.Errorf("connect to %q: %w", config.Endpoints, convertError(ctx, err))
}

// Close ends the calls in progress, with ErrUnavailable or ErrOutcomeUnknown, and releases the connections. Close each Writer first.
func (c *Client) Close() error {
	c.router.Close()
	return nil
}

// Get returns the value of key, or ErrNotFound. An empty value is an empty slice, not nil.
func (c *Client) Get(ctx context.Context, key []byte) ([]byte, error) {
	response := c.executeRequest(ctx, kv.Request{Kind: kv.KindGet, Key: key})
	return convertGetResponse(ctx, &response)
}

func convertGetResponse(ctx context.Context, response *kv.Response) ([]byte, error) {
	switch {
	case response.Status == kv.StatusNotFound:
		return nil, ErrNotFound
	case response.Status != kv.StatusOK:
		return nil, convertError(ctx, response.GetError())
	case len(response.Value) == 0:
		return []byte{}, nil
	case len(response.Value) <= maxCopiedValueSize:
		return bytes.Clone(response.Value), nil
	default:
		return response.Value, nil
	}
}

// Put sets the value of key. It returns nil once a majority of the replicas has made the write durable.
func (c *Client) Put(ctx context.Context, key, value []byte) error {
	return c.executeWrite(ctx, kv.Request{Kind: kv.KindPut, Key: key, Value: value})
}

// Delete removes key. A missing key is no error.
func (c *Client) Delete(ctx context.Context, key []byte) error {
	return c.executeWrite(ctx, kv.Request{Kind: kv.KindDelete, Key: key})
}

// Condition restricts a write to one state of its key. The zero Condition always holds.
type Condition struct {
	kind     kv.Condition
	expected []byte
	// err is reported by each write that uses the condition.
	err error
}

// RequireAbsent returns the condition that the key has no value.
func RequireAbsent() Condition { return Condition{kind: kv.ConditionAbsent} }

// RequirePresent returns the condition that the key has a value.
func RequirePresent() Condition { return Condition{kind: kv.ConditionPresent} }

// RequireValue returns the condition that the key has exactly the expected value, which makes PutIf a compare-and-swap.
func RequireValue(expected []byte) Condition {
	return Condition{kind: kv.ConditionEquals, expected: expected}
}

// PutIf is Put if condition holds, atomically, and otherwise returns ErrConditionFailed.
func (c *Client) PutIf(ctx context.Context, key, value []byte, condition Condition) error {
	return c.executeConditional(ctx, Write{Key: key, Value: value, Condition: condition})
}

// DeleteIf is Delete if condition holds, atomically, and otherwise returns ErrConditionFailed.
func (c *Client) DeleteIf(ctx context.Context, key []byte, condition Condition) error {
	return c.executeConditional(ctx, Write{Key: key, Delete: true, Condition: condition})
}

func (c *Client) executeConditional(ctx context.Context, write Write) error {
	request, err := write.newRequest()
	if err != nil {
		return newInvalidArgumentError(err)
	}
	return c.executeWrite(ctx, request)
}

func (c *Client) executeRequest(ctx context.Context, request kv.Request) kv.Response {
	deadline, _ := ctx.Deadline()
	response := rpc.Execute(ctx, c.router, request, deadline)
	if response.Status > kv.StatusConditionFailed {
		waitForExpiredContext(ctx)
	}
	return response
}

func (c *Client) executeBatch(ctx context.Context, requests []kv.Request) []kv.Response {
	deadline, _ := ctx.Deadline()
	defer waitForExpiredContext(ctx)
	return rpc.ExecuteBatch(ctx, c.router, requests, deadline)
}

// waitForExpiredContext lets ctx end if its deadline has passed. The router's timer can fire first, and the result must match the error of ctx.
func waitForExpiredContext(ctx context.Context) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		<-ctx.Done()
	}
}

func (c *Client) executeWrite(ctx context.Context, request kv.Request) error {
	response := c.executeRequest(ctx, request)
	return convertWriteResponse(ctx, &response)
}

func convertWriteResponse(ctx context.Context, response *kv.Response) error {
	if response.Status == kv.StatusConditionFailed {
		return ErrConditionFailed
	}
	return convertError(ctx, response.GetError())
}

// ScanOptions selects the keys of a scan. The zero value selects all keys.
type ScanOptions struct {
	// Start is the inclusive lower bound, also of a reverse scan.
	Start []byte
	// End is the exclusive upper bound; empty means none.
	End []byte
	// Prefix further restricts the scan to the keys that start with it.
	Prefix []byte
	// Limit is the most entries to return; zero means all.
	Limit int
	// Reverse returns descending keys.
	Reverse bool
}

// Entry is one key and its value. The caller may keep both; doing so keeps the page that they arrived in alive.
type Entry struct {
	Key   []byte
	Value []byte
}

// Scan yields entries in key order, fetching up to eight pages ahead. An error is yielded at most once and ends the scan.
// Each key is read linearizably, but the scan is not a snapshot.
func (c *Client) Scan(ctx context.Context, options ScanOptions) iter.Seq2[Entry, error] {
	return scanEntries(ctx, options, c.executeRequest)
}

func scanEntries(ctx context.Context, options ScanOptions, execute func(context.Context, kv.Request) kv.Response) iter.Seq2[Entry, error] {
	span, spanErr := router.NewScanSpan(options.Prefix, options.Start, options.End)
	return func(yield func(Entry, error) bool) {
		if spanErr != nil {
			yield(Entry{}, convertError(ctx, spanErr))
			return
		}
		for entry, err := range rpc.Scan(ctx, router.ScanOptions{Span: span, Limit: options.Limit, IsReverse: options.Reverse}, execute) {
			if !yield(Entry(entry), convertError(ctx, err)) {
				return
			}
		}
	}
}
