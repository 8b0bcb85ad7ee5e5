package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// runWithDelayedNode runs a client in virtual time, against a node that answers each attempt after delay.
func runWithDelayedNode(t *testing.T, delay time.Duration, respond func(serve func() kv.Response) kv.Response, run func(*testing.T, *Client)) {
	// A pooled call has a channel, which belongs to one bubble or none. Two collections empty the pool.
	resetPool := func() { runtime.GC(); runtime.GC() }
	resetPool()
	defer resetPool()
	testcheck.RunInBubble(t, func(t *testing.T) {
		cluster, scheduler := kvtest.NewCluster(keyspace.ClusterID{1}, "n1"), sched.NewReal()
		defer scheduler.Stop()
		cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			scheduler.Go(func() {
				scheduler.Sleep(delay)
				call.Complete(respond(serve))
			})
		})
		client := &Client{router: router.New(router.Options{Scheduler: scheduler, Local: cluster.GetHandler(1), LocalAddress: "n1"})}
		requireError(t, client.router.LoadRoutes(keyspace.UserSpan, time.Time{}), nil)
		run(t, client)
	})
}

func TestBlockingCallsAreRefusedEarlyInOverload(t *testing.T) {
	refuse := func(func() kv.Response) kv.Response { return kv.OverloadedResponse }
	runWithDelayedNode(t, 400*time.Millisecond, refuse, func(t *testing.T, client *Client) {
		for name, call := range map[string]func(context.Context) error{
			"Put":   func(ctx context.Context) error { return client.Put(ctx, []byte("k"), nil) },
			"PutIf": func(ctx context.Context) error { return client.PutIf(ctx, []byte("k"), nil, RequireAbsent()) },
			"BatchWrite": func(ctx context.Context) error {
				_, err := client.BatchWrite(ctx, []Write{{Key: []byte("k")}})
				return err
			},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
			if requireError(t, call(ctx), ErrUnavailable); ctx.Err() != nil {
				t.Errorf("%s lasted until its deadline", name)
			}
			cancel()
		}
	})
}

func TestWriterTimeoutOfBusyKeyRunsFromItsLastResult(t *testing.T) {
	const writeCount, delay, timeout = 300, 10 * time.Millisecond, time.Second
	for _, servedCount := range []int{writeCount, writeCount / 2} {
		attemptCount, successCount := 0, 0
		respond := func(serve func() kv.Response) kv.Response {
			if attemptCount++; attemptCount > servedCount {
				return kv.Response{Status: kv.StatusRetry}
			}
			return serve()
		}
		runWithDelayedNode(t, delay, respond, func(t *testing.T, client *Client) {
			startTime, writer := time.Now(), client.NewWriter(WriterOptions{Timeout: timeout, OnResult: func(result WriteResult) {
				if result.Err == nil {
					successCount++
				}
			}})
			condition := RequireAbsent()
			for index := range writeCount {
				value := fmt.Append(nil, index)
				requireError(t, writer.PutIf(t.Context(), []byte("k"), value, condition, 0), nil)
				condition = RequireValue(value)
			}
			_ = writer.Flush(t.Context())
			if elapsed, limit := time.Since(startTime), time.Duration(servedCount)*delay+timeout*3/2; successCount != servedCount || elapsed > limit {
				t.Errorf("%d writes succeeded in %s, expected %d in at most %s", successCount, elapsed, servedCount, limit)
			}
		})
	}
}

func TestWriterCloseIsBoundedByTimeout(t *testing.T) {
	const writeCount, delay, timeout = 1000, 10 * time.Millisecond, time.Second
	runWithDelayedNode(t, delay, func(serve func() kv.Response) kv.Response { return serve() }, func(t *testing.T, client *Client) {
		writer := client.NewWriter(WriterOptions{Timeout: timeout})
		for range writeCount {
			requireError(t, writer.PutIf(t.Context(), []byte("k"), []byte("v"), RequireAbsent(), 0), nil)
		}
		// The initial deadlines pass, so the backlog depends on renewals.
		time.Sleep(2 * timeout)
		startTime := time.Now()
		err := writer.Close()
		if elapsed := time.Since(startTime); err == nil || elapsed < timeout*9/10 || elapsed > timeout*11/10 {
			t.Errorf("Close returned %v after %s, expected an error after %s", err, elapsed, timeout)
		}
	})
}

func TestWritesOfBusyKeyShareOneWaitForDiskSpace(t *testing.T) {
	const writeCount = 60
	respond := func(func() kv.Response) kv.Response { return kv.Response{Status: kv.StatusDiskLimit} }
	runWithDelayedNode(t, time.Millisecond, respond, func(t *testing.T, client *Client) {
		refusalCount := 0
		startTime, writer := time.Now(), client.NewWriter(WriterOptions{OnResult: func(result WriteResult) {
			if errors.Is(result.Err, ErrDiskLimit) {
				refusalCount++
			}
		}})
		for range writeCount {
			requireError(t, writer.PutIf(t.Context(), []byte("k"), nil, RequireAbsent(), 0), nil)
		}
		requireError(t, writer.Flush(t.Context()), ErrDiskLimit)
		if elapsed := time.Since(startTime); refusalCount != writeCount || elapsed > 5*time.Second {
			t.Errorf("%d writes got ErrDiskLimit in %s, expected %d in at most 5s", refusalCount, elapsed, writeCount)
		}
	})
}
