package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func TestWritesOfOneConnectionStayWithinMemoryLimit(t *testing.T) {
	put := &tierkvv1.PutRequest{Key: []byte("held"), Value: make([]byte, 1<<20)}
	checkWriteBudget(t, refusedWriteCode, func(ctx context.Context, service tierkvv1.KVClient) error {
		_, err := service.Put(ctx, put)
		return err
	})
}

func TestBatchesOfSmallWritesStayWithinMemoryLimit(t *testing.T) {
	batch := &tierkvv1.BatchWriteRequest{}
	for index := range 1100 {
		put := &tierkvv1.PutRequest{Key: fmt.Append(nil, "held", index)}
		batch.Writes = append(batch.Writes, &tierkvv1.Write{Kind: &tierkvv1.Write_Put{Put: put}})
	}
	checkWriteBudget(t, refusedWriteCode, func(ctx context.Context, service tierkvv1.KVClient) error {
		_, err := service.BatchWrite(ctx, batch)
		return err
	})
}

func TestKeysOfBatchGetsStayWithinMemoryLimit(t *testing.T) {
	batch := &tierkvv1.BatchGetRequest{}
	for index := range 270 {
		batch.Keys = append(batch.Keys, fmt.Appendf(nil, "held%04000d", index))
	}
	checkWriteBudget(t, codes.Unavailable, func(ctx context.Context, service tierkvv1.KVClient) error {
		_, err := service.BatchGet(ctx, batch)
		return err
	})
}

// checkWriteBudget calls sendWrite concurrently. Each call must need at least 1 MiB, and write keys with the prefix "held".
func checkWriteBudget(t *testing.T, refusalCode codes.Code, sendWrite func(context.Context, tierkvv1.KVClient) error) {
	const memoryLimit, valueSize = 32 << 20, 1 << 20
	const callCount, maxAcceptedCount = 2 * memoryLimit / valueSize, memoryLimit/writeBudgetDivisor/valueSize + 1
	cluster, listener := rpctest.StartCluster(t), rpctest.Listen(t)
	// No large write ends, so the node holds all that it accepts.
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if !bytes.HasPrefix(call.Key, []byte("held")) {
			call.Complete(serve())
		}
	})
	node := &modelNode{Handler: cluster.GetHandler(1), router: router.New(router.Options{
		Scheduler: sched.NewReal(), Dialer: rpc.Dialer{}, Endpoints: cluster.Addresses, MemoryLimit: memoryLimit,
	})}
	defer node.router.Close()
	server := NewGRPC(t.Context(), node, nil)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	service, value, results := tierkvv1.NewKVClient(connection), make([]byte, valueSize), make(chan error, callCount)
	// The deadline replaces defaultCallTimeout, and outlasts the wait for the refusals.
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	for range callCount {
		go func() { results <- sendWrite(ctx, service) }()
	}
	timeout := time.After(5 * time.Minute)
	for refusedCount := range callCount - maxAcceptedCount {
		select {
		case err := <-results:
			requireCode(t, err, refusalCode)
		case <-timeout:
			t.Fatalf("the node holds %d writes, expected at most %d", callCount-refusedCount, maxAcceptedCount)
		}
	}
	_, err = service.Put(t.Context(), &tierkvv1.PutRequest{Key: []byte("small"), Value: value[:100]})
	requireCode(t, err, codes.OK)

	cancel()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err = service.Put(t.Context(), &tierkvv1.PutRequest{Key: []byte("large"), Value: value}); err == nil || time.Now().After(deadline) {
			break
		}
	}
	requireCode(t, err, codes.OK)
}

func TestLargestWriteIsAdmittedAlone(t *testing.T) {
	account := writeAccount{budget: &writeBudget{capacity: 1}, calls: map[uint32]*writeCall{}}
	ctx := account.openCall(t.Context(), tierkvv1.KV_BatchWrite_FullMethodName, 1)
	account.recordData(1, kv.MaxBatchSize)
	account.recordData(1, 1)
	testcheck.RequireNoError(t, receiveUnlessRefused(ctx, func(any) error { return nil }, nil))
}

// FuzzFrameReader checks that the frames do not depend on how the input is divided.
func FuzzFrameReader(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x01\x04\x00\x00\x00\x01h\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x02\x00\x01\x80\x00\x00\x01ab"))
	f.Fuzz(func(t *testing.T, frames []byte) {
		input := append(make([]byte, prefaceSize), frames...)
		listData := func(wrapReader func(io.Reader) io.Reader) (records [][2]int) {
			reader := newFrameReader(bytes.NewReader(input), func(streamID uint32, size int) { records = append(records, [2]int{int(streamID), size}) })
			if output, err := io.ReadAll(wrapReader(reader)); err != nil || !bytes.Equal(output, input) {
				t.Errorf("the output differs from the input, with the error %v", err)
			}
			return records
		}
		if whole, divided := listData(iotest.HalfReader), listData(iotest.OneByteReader); !slices.Equal(whole, divided) {
			t.Errorf("the DATA frames are %v, and %v for single bytes", whole, divided)
		}
	})
}

func TestWaitingWritesDoNotBlockSmallerOnes(t *testing.T) {
	const capacity, frameSize = 32 << 20, 16 << 10
	budget, streamID := &writeBudget{capacity: capacity}, uint32(0)
	openAccount := func() *writeAccount { return &writeAccount{budget: budget, calls: map[uint32]*writeCall{}} }
	startWrite := func(account *writeAccount, size int) (isAdmitted bool) {
		streamID++
		ctx := account.openCall(t.Context(), tierkvv1.KV_BatchWrite_FullMethodName, streamID)
		for ; size > 0; size -= frameSize {
			account.recordData(streamID, min(size, frameSize))
		}
		return receiveUnlessRefused(ctx, func(any) error { return nil }, nil) == nil
	}
	first := openAccount()
	if !startWrite(first, kv.MaxBatchSize) || startWrite(first, 8<<20) || !startWrite(first, 5<<10) {
		t.Fatal("expected admission of the first batch and the put, and refusal of the second batch")
	}
	for range maxConcurrentCalls {
		startWrite(first, frameSize)
	}
	if !startWrite(openAccount(), 1<<20) {
		t.Error("the writes of one connection exhaust the reserve")
	}
	admittedSize := 0
	for range 1000 {
		if startWrite(openAccount(), 128<<10) {
			admittedSize += 128 << 10
		}
	}
	if admittedSize > capacity || !startWrite(openAccount(), 5<<10) {
		t.Errorf("the reserve holds %d bytes, expected at most %d and room for a smaller write", admittedSize, capacity)
	}
}

func TestLargeBatchesAreCountedBeforeTheyAreAdmitted(t *testing.T) {
	const capacity, batchSize, frameSize = 32 << 20, 28 << 20, 16 << 10
	for name, test := range map[string]struct {
		waitingSize int
		// sendOrder has groups of stream IDs. The frames of a group are interleaved.
		sendOrder  [][]uint32
		expectedID uint32
	}{
		"sequential":             {0, [][]uint32{{1}, {2}, {3}}, 1},
		"interleaved":            {0, [][]uint32{{1, 2, 3}}, 1},
		"overtaken":              {0, [][]uint32{{3}, {1, 2}}, 3},
		"behind a waiting write": {8 << 20, [][]uint32{{1, 2, 3}}, 1},
	} {
		account := &writeAccount{budget: &writeBudget{capacity: capacity}, calls: map[uint32]*writeCall{}}
		var calls []*writeCall
		for streamID, size := range []int{test.waitingSize, frameSize, frameSize, frameSize} {
			ctx := account.openCall(t.Context(), tierkvv1.KV_BatchWrite_FullMethodName, uint32(streamID))
			calls = append(calls, ctx.Value(writeCallKey{}).(*writeCall))
			account.recordData(uint32(streamID), size)
		}
		var admittedIDs []uint32
		for _, streamIDs := range test.sendOrder {
			for index := range batchSize / frameSize * len(streamIDs) {
				account.recordData(streamIDs[index%len(streamIDs)], frameSize)
			}
			for _, streamID := range streamIDs {
				if calls[streamID].reserveWrites(1) {
					admittedIDs = append(admittedIDs, streamID)
				}
			}
		}
		if !slices.Equal(admittedIDs, []uint32{test.expectedID}) {
			t.Errorf("%s: the admitted streams are %v, expected only %d", name, admittedIDs, test.expectedID)
		}
		for streamID, call := range calls {
			account.removeCall(uint32(streamID), call)
		}
		if budget := account.budget; budget.usedSize != 0 || budget.usedReserveSize != 0 || budget.calls.Len() != 0 {
			t.Errorf("%s: %d calls and %d bytes remain, expected none", name, budget.calls.Len(), budget.usedSize+budget.usedReserveSize)
		}
	}
}

func TestCallsOfAllConnectionsAreBounded(t *testing.T) {
	const method = tierkvv1.KV_Put_FullMethodName
	budget, admittedCount := &writeBudget{capacity: 1}, 0
	for connectionIndex := range 20 {
		account := &writeAccount{budget: budget, calls: map[uint32]*writeCall{}}
		for streamID := uint32(0); streamID < maxConcurrentCalls && account.checkCallCount(method) == nil; streamID++ {
			account.openCall(t.Context(), method, streamID)
		}
		if admittedCount += len(account.calls); len(account.calls) == 0 {
			t.Errorf("the calls of other connections leave none for connection %d", connectionIndex)
		}
	}
	if admittedCount < maxConcurrentCalls || admittedCount > maxConcurrentCalls*5/4 {
		t.Errorf("%d calls were admitted, expected %d and at most a quarter more", admittedCount, maxConcurrentCalls)
	}
}
