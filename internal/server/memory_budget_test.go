package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

// holdingNode answers no request until completeCalls.
type holdingNode struct {
	modelNode
	budget    *memorybudget.Budget
	responses *responsebudget.Budget
	address   string

	mutex sync.Mutex
	calls []*kv.Call
}

func (n *holdingNode) GetResponseBudget() *responsebudget.Budget { return n.responses }
func (*holdingNode) AcceptsPutBatches() bool                     { return true }

func (n *holdingNode) Submit(calls []*kv.Call) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, call := range calls {
		if call.Batch == nil {
			n.calls = append(n.calls, call)
			continue
		}
		for _, put := range call.Batch.Puts {
			call.SelectPut(&put)
			n.calls = append(n.calls, call.Batch.Completer.DetachPut(put.Tag, put.GetDataSize(), &call.Request))
		}
	}
}

func (n *holdingNode) measureCalls() (count, size int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, call := range n.calls {
		size += call.EstimateSize() + 256
	}
	return len(n.calls), size
}

func (n *holdingNode) completeCalls() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, call := range n.calls {
		call.Complete(kv.Response{})
	}
	n.calls = nil
}

// startHoldingNode serves a node whose own router reaches nothing, so that unary calls wait too.
func startHoldingNode(t *testing.T, softLimit int64) *holdingNode {
	const memoryLimit = 128 << 20
	listener, scheduler := rpctest.Listen(t), sched.NewReal()
	n := &holdingNode{budget: memorybudget.New(sched.NewReal(), softLimit), address: listener.Addr().String()}
	n.responses = responsebudget.NewWithin(n.budget, scheduler, memoryLimit)
	n.router = router.New(router.Options{Scheduler: scheduler, MemoryLimit: memoryLimit, MemoryBudget: n.budget})
	t.Cleanup(n.router.Close)
	server := NewGRPC(t.Context(), n, nil)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return n
}

func (n *holdingNode) dialGRPC(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+n.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func waitForCondition(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func countRefusals(stream router.Stream, count *atomic.Int64) {
	for frame, err := stream.Receive(); err == nil; frame, err = stream.Receive() {
		for _, reader, _ := kv.OpenFrame(frame); reader.HasMore(); {
			var response kv.Response
			if kv.ReadResponse(&reader, &response); response.IsOverloaded() {
				count.Add(1)
			}
		}
	}
}

func TestRequestsOfAllStreamsFitTheBudgetAndAreReleased(t *testing.T) {
	const streamCount = 12
	for name, load := range map[string]struct {
		request      kv.Request
		requestCount int
	}{
		"small puts":  {kv.Request{Kind: kv.KindPut, Key: []byte("k"), Value: make([]byte, 500)}, 1000},
		"gets":        {kv.Request{Kind: kv.KindGet, Key: []byte("k")}, 2000},
		"medium puts": {kv.Request{Kind: kv.KindPut, Key: []byte("k"), Value: make([]byte, 50_000)}, 20},
		"large puts":  {kv.Request{Kind: kv.KindPut, Key: []byte("k"), Value: make([]byte, 1<<20)}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			node, frame := startHoldingNode(t, 30<<20), kv.BeginFrame(nil, 0)
			for index := range load.requestCount {
				frame = kv.AppendRequest(frame, uint64(index+1), &load.request)
			}
			frame = kv.FinishFrame(frame)
			var refusalCount atomic.Int64
			var streams []router.Stream
			for index := range streamCount {
				stream, err := rpc.Dialer{}.Dial(node.address)
				testcheck.RequireNoError(t, err, stream.Send(frame))
				streams = append(streams, stream)
				go countRefusals(stream, &refusalCount)
				waitForCondition(t, "each request is held or refused", func() bool {
					heldCount, _ := node.measureCalls()
					return heldCount+int(refusalCount.Load()) == (index+1)*load.requestCount
				})
			}
			if count, size := node.measureCalls(); count == 0 || int64(size) > node.budget.GetCapacity()/3+streamCount*8<<10 {
				t.Errorf("the node holds %d calls of %d bytes, expected up to a third of %d", count, size, node.budget.GetCapacity())
			}
			// Half of the streams end before their calls.
			for index, stream := range streams {
				if index == streamCount/2 {
					node.completeCalls()
				}
				stream.Close()
			}
			waitForCondition(t, "all memory is released", func() bool { return node.budget.GetUsedSize() == 0 })
		})
	}
}

func TestUnaryGetsOfAllConnectionsFitTheBudget(t *testing.T) {
	const connectionCount, callCount, maxHeldCount = 5, 200, 100
	node := startHoldingNode(t, maxHeldCount*callMemorySize*100/40)
	ctx, cancel := context.WithCancel(t.Context())
	var refusalCount atomic.Int64
	var callers sync.WaitGroup
	for range connectionCount {
		service := tierkvv1.NewKVClient(node.dialGRPC(t))
		for range callCount {
			callers.Go(func() {
				if _, err := service.Get(ctx, &tierkvv1.GetRequest{Key: []byte("k")}); status.Convert(err).Message() == noCallMemoryMessage {
					refusalCount.Add(1)
				}
			})
		}
	}
	waitForCondition(t, "the excess is refused", func() bool {
		return refusalCount.Load() >= connectionCount*(callCount-guaranteedCallCount)-maxHeldCount
	})
	_, err := grpc_health_v1.NewHealthClient(node.dialGRPC(t)).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	requireCode(t, err, codes.OK)
	cancel()
	callers.Wait()
	waitForCondition(t, "all memory is released", func() bool { return node.budget.GetUsedSize() == 0 })
}

// A refusal for the cluster takes the path of one for credentials. Only a call that gRPC does not retain gets to an unknown method's answer.
func TestCallsRefusedForTheirHeadersAreNotRetained(t *testing.T) {
	connection := startHoldingNode(t, 100<<20).dialGRPC(t)
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), clusterHeader, "other"), 1000*time.Hour)
	defer cancel()
	for _, expected := range []codes.Code{codes.Unavailable, codes.Unimplemented} {
		requireCode(t, connection.Invoke(ctx, "/tierkv.v1.KV/Unknown", &tierkvv1.GetRequest{}, &tierkvv1.GetResponse{}), expected)
	}
	_, putErr := tierkvv1.NewKVClient(connection).Put(ctx, &tierkvv1.PutRequest{})
	_, checkErr := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	stream, err := tierkvv1.NewBatchClient(connection).Exchange(ctx)
	testcheck.RequireNoError(t, err)
	_, streamErr := stream.Recv()
	for _, err := range []error{putErr, checkErr, streamErr} {
		if status.Convert(err).Message() != "the node is in no cluster yet" {
			t.Errorf("the error is %v, expected the refusal", err)
		}
	}
}

func openTestInput(t *testing.T, pools inputPools) *streamInput {
	socket, remote := net.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	go func() {
		_, _ = io.Copy(io.Discard, remote)
		cancel()
	}()
	connection := &grpcConnection{Conn: socket, frames: new(frameReader), account: responsebudget.New(sched.NewReal(), 0).OpenAccount(nil)}
	return connection.openStreamInput(ctx, pools).Value(streamInputKey{}).(*streamInput)
}

func TestPausedSendersDelayOthersBriefly(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		budget := memorybudget.New(sched.NewReal(), 190<<20)
		t.Cleanup(func() {
			if time.Sleep(time.Second); budget.GetUsedSize() != 0 {
				t.Errorf("%d bytes remain reserved", budget.GetUsedSize())
			}
		})
		pools := newInputPools(budget, sched.NewReal(), 256<<20)
		partial := append(binary.BigEndian.AppendUint32([]byte{0}, kv.MaxValueSize), make([]byte, kv.MaxValueSize/2)...)
		for range 40 {
			input := openTestInput(t, pools)
			go input.recordPayload(partial)
		}
		synctest.Wait()
		startTime := time.Now()
		if openTestInput(t, pools).recordPayload(partial); time.Since(startTime) > 8*time.Second {
			t.Errorf("a message waited %s", time.Since(startTime))
		}
	})
}

func TestMessagesOnSlowLinksWaitOnlyForEachOther(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		pools, prefix := newInputPools(nil, sched.NewReal(), 128<<20), binary.BigEndian.AppendUint32([]byte{0}, kv.MaxValueSize)
		// The slow pool has room for all but the last of these streams, which receive 64 KiB a second.
		t.Cleanup(func() { time.Sleep(time.Second) })
		var receivedSizes [9]atomic.Int64
		var isStalled atomic.Bool
		var inputs []*streamInput
		for index := range receivedSizes {
			input := openTestInput(t, pools)
			inputs = append(inputs, input)
			go func() {
				for input.recordPayload(prefix); t.Context().Err() == nil && (index > 0 || !isStalled.Load()); time.Sleep(time.Second / 4) {
					input.recordPayload(make([]byte, 16<<10))
					receivedSizes[index].Add(16 << 10)
				}
			}()
			synctest.Wait()
		}
		startTime := time.Now()
		if openTestInput(t, pools).recordPayload(prefix); time.Since(startTime) > time.Second {
			t.Errorf("a new message waited %s for those of slow streams", time.Since(startTime))
		}
		time.Sleep(10 * time.Second)
		waitingIndex := slices.IndexFunc(inputs, func(input *streamInput) bool { return input.connection.isWaitingForMemory.Load() })
		if waitingIndex < 1 || receivedSizes[0].Load() < 512<<10 {
			t.Fatalf("the stream at index %d waits, and the first has received %d bytes", waitingIndex, receivedSizes[0].Load())
		}
		if waiting := inputs[waitingIndex].connection; waiting.receivedSize.Load() == waiting.GetReceivedSize() {
			t.Error("the waiting connection shows no progress")
		}
		isStalled.Store(true)
		if time.Sleep(5 * time.Second); receivedSizes[waitingIndex].Load() < 64<<10 {
			t.Error("a stalled sender keeps the memory")
		}
	})
}

// gRPC ends a stream only after its reader has returned, so these streams keep their contexts while they wait.
func TestClosedConnectionEndsItsWaitForTheSlowPool(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		pools := newInputPools(nil, sched.NewReal(), 128<<20)
		pools.slow.memory.TryAcquire(pools.slow.capacity)
		t.Cleanup(func() { time.Sleep(time.Second) })
		partial := append(binary.BigEndian.AppendUint32([]byte{0}, kv.MaxValueSize), make([]byte, kv.MaxValueSize/2)...)
		ctx, endStream := context.WithCancel(t.Context())
		connection := openTestInput(t, pools).connection
		slow := connection.openStreamInput(ctx, pools).Value(streamInputKey{}).(*streamInput)
		go func() {
			defer endStream()
			slow.recordPayload(partial)
			time.Sleep(4 * inputCheckInterval)
			slow.recordPayload([]byte{0})
		}()
		synctest.Wait()
		startTime := time.Now()
		if openTestInput(t, pools).recordPayload(partial); time.Since(startTime) > time.Second {
			t.Errorf("a message waited %s for the memory of a closed connection", time.Since(startTime))
		}
	})
}

func TestShorterMessagesAndFastStreamsOvertakeUnknownSenders(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		pools := newInputPools(nil, sched.NewReal(), 128<<20)
		t.Cleanup(func() { time.Sleep(time.Second) })
		encodePrefix := func(size uint32) []byte { return binary.BigEndian.AppendUint32([]byte{0}, size) }
		fast := openTestInput(t, pools)
		fast.recordPayload(append(encodePrefix(1<<20), make([]byte, 1<<20)...))
		fast.releaseMessages(1)
		for range 100 {
			go openTestInput(t, pools).recordPayload(encodePrefix(kv.MaxValueSize))
		}
		synctest.Wait()
		for input, size := range map[*streamInput]uint32{openTestInput(t, pools): 500_000, fast: kv.MaxValueSize} {
			startTime := time.Now()
			if input.recordPayload(encodePrefix(size)); time.Since(startTime) > time.Second {
				t.Errorf("a message of %d bytes waited %s", size, time.Since(startTime))
			}
		}
	})
}

func TestOversizedMessageOfAnyMethodIsRefusedWhileItArrives(t *testing.T) {
	connection, name := startHoldingNode(t, 100<<20).dialGRPC(t), strings.Repeat("n", 9<<20)
	service := tierkvv1.NewKVClient(connection)
	_, deleteErr := service.DeleteRange(t.Context(), &tierkvv1.DeleteRangeRequest{Prefix: []byte(name)})
	_, healthErr := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: name})
	_, batchErr := service.BatchGet(t.Context(), &tierkvv1.BatchGetRequest{Keys: slices.Repeat([][]byte{[]byte(name)}, 4)})
	stream, feedErr := service.ReadFeed(t.Context(), &tierkvv1.ReadFeedRequest{Name: name})
	if feedErr == nil {
		_, feedErr = stream.Recv()
	}
	for _, err := range []error{deleteErr, healthErr, batchErr, feedErr} {
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "the message has more than") {
			t.Errorf("the error is %.200v, expected one about the request's size", err)
		}
	}
}

func TestFrameReaderRemovesPadding(t *testing.T) {
	frames := "\x00\x00\x06\x00\x08\x00\x00\x00\x01\x02abcPP" + "\x00\x00\x01\x01\x04\x00\x00\x00\x03h" + "\x00\x00\x02\x00\x00\x00\x00\x00\x01de"
	for _, wrapReader := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.OneByteReader} {
		var payloads []byte
		reader := newFrameReader(bytes.NewReader(append(make([]byte, prefaceSize), frames...)), func(uint32, int) {})
		reader.recordPayload = func(_ uint32, payload []byte) { payloads = append(payloads, payload...) }
		if _, err := io.ReadAll(wrapReader(reader)); err != nil || string(payloads) != "abcde" {
			t.Errorf("the payloads are %q with the error %v, expected abcde", payloads, err)
		}
	}
}

func TestLargeBatchesAreEncodedAndDecodedInParts(t *testing.T) {
	response := &tierkvv1.BatchGetResponse{}
	request := &tierkvv1.BatchWriteRequest{}
	for index, size := range []int{3 * minPartSize, 0, 10, minPartSize - 20, 70_000, 1, minPartSize} {
		value := bytes.Repeat([]byte{byte(index)}, size)
		response.Results = append(response.Results, &tierkvv1.Result{Code: 5, Message: "absent"}, &tierkvv1.Result{Value: value})
		request.Writes = append(request.Writes, &tierkvv1.Write{Kind: &tierkvv1.Write_Put{Put: &tierkvv1.PutRequest{Key: fmt.Append(nil, index), Value: value}}})
	}
	parts, last, err := encodeResponse(response)
	expected, responseErr := proto.Marshal(response)
	encoded, requestErr := proto.Marshal(request)
	testcheck.RequireNoError(t, err, responseErr, requestErr)
	if !bytes.Equal(append(parts.Materialize(), last...), expected) || len(last) > 4<<10 || mem.IsBelowBufferPoolingThreshold(len(last)) {
		t.Errorf("the encoding differs, or its last part has %d bytes", len(last))
	}
	var frames mem.BufferSlice
	for frame := range slices.Chunk(encoded, 16<<10) {
		frames = append(frames, mem.SliceBuffer(frame))
	}
	var decoded tierkvv1.BatchWriteRequest
	if err := newBatchCodec().Unmarshal(frames, &decoded); err != nil || !proto.Equal(&decoded, request) {
		t.Errorf("the decoded batch differs, with the error %v", err)
	}
	if newBatchCodec().Unmarshal(frames[:len(frames)-1], &decoded) == nil {
		t.Error("a truncated batch was decoded")
	}
}

func TestMemoryLimitsClientsButNotNodes(t *testing.T) {
	budget := memorybudget.New(sched.NewReal(), 2<<20)
	budget.FitHeap(1<<20, 0)
	listener := LimitNodeConnections(rpctest.Listen(t).(*net.TCPListener), 100, 4*memoryPerClient, budget, false)
	for index, step := range []struct{ isNode, isAdmitted bool }{{true, true}, {false, true}, {false, true}, {false, false}, {true, true}} {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		testcheck.RequireNoError(t, err)
		accepted, err := listener.Accept()
		testcheck.RequireNoError(t, err)
		t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
		if isAdmitted := transport.AdmitConnection(accepted, step.isNode); isAdmitted != step.isAdmitted {
			t.Errorf("the connection at index %d has isAdmitted %t, expected %t", index, isAdmitted, step.isAdmitted)
		}
	}
}
