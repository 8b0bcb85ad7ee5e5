package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func connectToModel(t testing.TB) (*Client, *rpctest.Cluster) {
	t.Helper()
	cluster := rpctest.StartCluster(t)
	client, err := Connect(t.Context(), Config{Endpoints: cluster.Addresses[:1]})
	requireError(t, err, nil)
	t.Cleanup(func() { _ = client.Close() })
	return client, cluster
}

// requireError fails unless err matches expected and no other exported error.
func requireError(t testing.TB, err, expected error) {
	t.Helper()
	for _, class := range []error{nil, ErrNotFound, ErrConditionFailed, ErrInvalidArgument, ErrUnavailable, ErrDiskLimit, ErrOutcomeUnknown} {
		if errors.Is(err, class) != errors.Is(expected, class) {
			t.Fatalf("error is %v, expected %v", err, expected)
		}
	}
}

func TestValuesRoundTrip(t *testing.T) {
	client, _ := connectToModel(t)
	ctx := t.Context()
	for key, value := range map[string][]byte{"\x00": {}, "k": []byte("v"), string(bytes.Repeat([]byte{0xff}, MaxKeySize)): bytes.Repeat([]byte{7}, MaxValueSize)} {
		requireError(t, client.Put(ctx, []byte(key), value), nil)
		actual, err := client.Get(ctx, []byte(key))
		if err != nil || actual == nil || !bytes.Equal(actual, value) {
			t.Fatalf("Get returned %d bytes and %v, expected %d bytes", len(actual), err, len(value))
		}
		requireError(t, client.Delete(ctx, []byte(key)), nil)
		_, err = client.Get(ctx, []byte(key))
		requireError(t, err, ErrNotFound)
	}
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	client, _ := connectToModel(t)
	ctx := t.Context()
	requireError(t, client.Put(ctx, nil, nil), ErrInvalidArgument)
	requireError(t, client.Delete(ctx, make([]byte, MaxKeySize+1)), ErrInvalidArgument)
	requireError(t, client.Put(ctx, []byte("k"), make([]byte, MaxValueSize+1)), ErrInvalidArgument)
	requireError(t, client.NewWriter(WriterOptions{}).Put(ctx, nil, nil, 0), ErrInvalidArgument)
	for _, options := range []ScanOptions{{Start: []byte("b"), End: []byte("a")}, {Limit: -1}} {
		_, err := collectKeys(client, options)
		requireError(t, err, ErrInvalidArgument)
	}
	for _, endpoints := range [][]string{nil, {"127.0.0.1"}, {"127.0.0.1:port"}} {
		_, err := Connect(ctx, Config{Endpoints: endpoints})
		requireError(t, err, ErrInvalidArgument)
	}
}

func TestErrorsTellWhetherAWriteHadEffect(t *testing.T) {
	client, cluster := connectToModel(t)
	key := []byte("k")
	requireError(t, client.Put(t.Context(), key, nil), nil)
	cluster.RefuseRequests(kv.StatusDiskLimit)
	requireError(t, client.Put(t.Context(), key, nil), ErrDiskLimit)

	ctx, cancel := context.WithCancel(t.Context())
	cluster.SetInterceptor(func(keyspace.NodeID, *kv.Call, func() kv.Response) { cancel() })
	err := client.Put(ctx, key, nil)
	requireError(t, err, ErrOutcomeUnknown)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("%v does not match the context's error", err)
	}
	if strings.Contains(err.Error(), "deadline") {
		t.Errorf("the error of a cancelled put names a deadline: %v", err)
	}
	requireError(t, client.Put(ctx, key, nil), ErrUnavailable)

	ctx, cancel = context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	cluster.SetInterceptor(func(keyspace.NodeID, *kv.Call, func() kv.Response) {})
	_, err = client.Get(ctx, key)
	requireError(t, err, ErrUnavailable)
	if !strings.Contains(err.Error(), "no result before the deadline") {
		t.Errorf("the error of a get that timed out names no deadline: %v", err)
	}
	requireError(t, client.Close(), nil)
	requireError(t, client.Put(t.Context(), key, nil), ErrUnavailable)
}

func TestConnectEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(20*time.Millisecond, cancel)
	silentListener := rpctest.Listen(t)
	_, err := Connect(ctx, Config{Endpoints: []string{silentListener.Addr().String()}})
	requireError(t, err, ErrUnavailable)
}

func TestCompareAndSwapCountsEveryIncrement(t *testing.T) {
	client, cluster := connectToModel(t)
	ctx, key := t.Context(), []byte("counter")
	requireError(t, client.DeleteIf(ctx, key, RequirePresent()), ErrConditionFailed)
	requireError(t, client.PutIf(ctx, key, []byte("0"), RequireAbsent()), nil)
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for successCount := 0; successCount < 20; {
				current, err := client.Get(ctx, key)
				if err == nil {
					count, _ := strconv.Atoi(string(current))
					err = client.PutIf(ctx, key, []byte(strconv.Itoa(count+1)), RequireValue(current))
				}
				if err == nil {
					successCount++
				} else if !errors.Is(err, ErrConditionFailed) {
					t.Error(err)
					return
				}
			}
		})
	}
	workers.Wait()
	if value, _ := cluster.GetValue("counter"); value != "160" {
		t.Errorf("counter is %s, expected 160", value)
	}
}

func collectKeys(client *Client, options ScanOptions) (keys []string, _ error) {
	for entry, err := range client.Scan(context.Background(), options) {
		if err != nil {
			return keys, err
		}
		keys = append(keys, string(entry.Key))
	}
	return keys, nil
}

func TestScanCrossesRanges(t *testing.T) {
	client, _ := connectToModel(t)
	for _, key := range []string{"a", "h", "i1", "i2", "j", "z"} {
		requireError(t, client.Put(t.Context(), []byte(key), nil), nil)
	}
	for _, test := range []struct {
		options  ScanOptions
		expected []string
	}{
		{ScanOptions{}, []string{"a", "h", "i1", "i2", "j", "z"}},
		{ScanOptions{Start: []byte("a"), End: []byte("i2")}, []string{"a", "h", "i1"}},
		{ScanOptions{Prefix: []byte("i"), Reverse: true}, []string{"i2", "i1"}},
		{ScanOptions{Reverse: true, Limit: 2}, []string{"z", "j"}},
		{ScanOptions{Start: []byte("h"), End: []byte("h")}, nil},
	} {
		if actual, err := collectKeys(client, test.options); err != nil || !slices.Equal(actual, test.expected) {
			t.Errorf("%+v returned %q and %v, expected %q", test.options, actual, err, test.expected)
		}
	}
}

func TestWriterKeepsOrderPerKeyAndReportsEachWrite(t *testing.T) {
	client, cluster := connectToModel(t)
	const writeCount, keyCount = 20_000, 26
	var mutex sync.Mutex
	tagsByKey := map[string][]uint64{}
	writer := client.NewWriter(WriterOptions{MaxPending: 100, OnResult: func(result WriteResult) {
		mutex.Lock()
		defer mutex.Unlock()
		if result.Err == nil {
			tagsByKey[string(result.Key)] = append(tagsByKey[string(result.Key)], result.Tag)
		}
	}})
	key, value := []byte{0}, []byte(nil)
	for i := range writeCount {
		key[0], value = byte('a'+i%keyCount), fmt.Append(value[:0], i)
		requireError(t, writer.Put(t.Context(), key, value, uint64(i)), nil)
		if i%1000 == 0 {
			cluster.SetLeader(string(key), keyspace.NodeID(i%3+1))
		}
	}
	requireError(t, writer.Flush(t.Context()), nil)
	resultCount := 0
	for key, tags := range tagsByKey {
		resultCount += len(tags)
		if value, _ := cluster.GetValue(key); !slices.IsSorted(tags) || value != fmt.Sprint(tags[len(tags)-1]) {
			t.Errorf("key %s has value %s after writes %v", key, value, tags)
		}
	}
	requireError(t, writer.Put(t.Context(), key, value, 0), nil)
	requireError(t, writer.Delete(t.Context(), key, 0), nil)
	requireError(t, writer.Close(), nil)
	if _, isPresent := cluster.GetValue(string(key)); isPresent || resultCount != writeCount {
		t.Errorf("%d results, expected %d; presence of the deleted key is %t", resultCount, writeCount, isPresent)
	}
	requireError(t, writer.Put(t.Context(), key, value, 0), ErrUnavailable)
}

func TestWriterBlocksAtItsLimitAndReportsFailures(t *testing.T) {
	client, cluster := connectToModel(t)
	heldCalls := make(chan *kv.Call, 100)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) { heldCalls <- call })
	writer := client.NewWriter(WriterOptions{MaxPendingBytes: 10})
	requireError(t, writer.Put(t.Context(), []byte("a"), make([]byte, 20), 0), nil)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	requireError(t, writer.Put(ctx, []byte("b"), nil, 0), ErrUnavailable)
	requireError(t, writer.Flush(ctx), ErrOutcomeUnknown)
	(<-heldCalls).Complete(kv.Response{Status: kv.StatusInvalid})
	requireError(t, writer.Flush(t.Context()), ErrInvalidArgument)
	requireError(t, writer.Close(), nil)
}

func TestEveryConcurrentFlushReportsFailedWrite(t *testing.T) {
	const flushCount = 4
	client, cluster := connectToModel(t)
	heldCalls := make(chan *kv.Call, 100)
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) { heldCalls <- call })
	writer, results := client.NewWriter(WriterOptions{Timeout: time.Hour}), make(chan error)
	requireError(t, writer.Put(t.Context(), []byte("a"), nil, 0), nil)
	for range flushCount {
		go func() { results <- writer.Flush(t.Context()) }()
	}
	for waitingCount := 0; waitingCount < flushCount; time.Sleep(time.Millisecond) {
		writer.mutex.Lock()
		waitingCount = len(writer.flushes)
		writer.mutex.Unlock()
	}
	(<-heldCalls).Complete(kv.Response{Status: kv.StatusInvalid})
	for range flushCount {
		requireError(t, <-results, ErrInvalidArgument)
	}
	requireError(t, writer.Close(), nil)
}

// BenchmarkWriter measures the writer, the router, gRPC and the server's session together, with nodes that only acknowledge, in groups, after 1 ms.
func BenchmarkWriter(b *testing.B) {
	client, cluster := connectToModel(b)
	for i := range 12_000 {
		cluster.SplitRange(fmt.Sprintf("m/%d", 10_000_000+i*1000), keyspace.NodeID(i%3+1))
	}
	requireError(b, client.router.LoadRoutes(keyspace.UserSpan, time.Time{}), nil)
	commitQueue := sched.NewQueue[*kv.Call](sched.NewReal())
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) { commitQueue.Push(call) })
	ctx := b.Context()
	go func() {
		for calls := []*kv.Call(nil); ctx.Err() == nil; {
			calls = commitQueue.TakeAll(calls, time.Now().Add(time.Second))
			time.Sleep(time.Millisecond)
			for _, call := range calls {
				call.Complete(kv.Response{})
			}
		}
	}()
	for _, writerCount := range []int{1, 4} {
		b.Run(fmt.Sprint("writers=", writerCount), func(b *testing.B) {
			b.ReportAllocs()
			var producers sync.WaitGroup
			for first := range writerCount {
				producers.Go(func() {
					if err := putBenchmarkKeys(ctx, client, first, b.N, writerCount); err != nil {
						b.Error(err)
					}
				})
			}
			producers.Wait()
		})
	}
}

func putBenchmarkKeys(ctx context.Context, client *Client, first, end, stride int) error {
	writer := client.NewWriter(WriterOptions{MaxPending: 8192})
	key, value := []byte("m/"), make([]byte, 128)
	for i := first; i < end; i += stride {
		key = append(strconv.AppendInt(key[:2], int64(10_000_000+i*7919%12_000_000), 10), "/h/20270106/120000"...)
		if err := writer.Put(ctx, key, value, 0); err != nil {
			return err
		}
	}
	return writer.Close()
}
