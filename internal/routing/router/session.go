package router

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

const (
	// targetFrameSize is the size at which a sender starts another frame.
	targetFrameSize = 512 << 10
	// maxFrameRequestCount bounds the requests of one frame.
	maxFrameRequestCount = 4096
	// callOverhead is the memory that a request occupies besides its own bytes.
	callOverhead = 256
	// inlineWriteSize is the size of key and value up to which a write allocates nothing.
	inlineWriteSize = 256
	// prefetchDistance is how many calls ahead the sender loads what the workers have written.
	prefetchDistance = 8
	// sessionCapacity bounds the weight of a session's unanswered requests. A router stays well below it.
	sessionCapacity = 96 << 20
	// admissionTimeout ends a session whose requests neither complete nor are read by the sender.
	admissionTimeout = 30 * time.Second
	// heartbeatInterval is the longest silence of a session with unanswered requests. It lets a router tell a slow request from a stalled node.
	heartbeatInterval = 100 * time.Millisecond
)

// ByteCounter is the node's end of a Stream that can show the progress of an incomplete frame.
type ByteCounter interface {
	// GetReceivedSize returns the bytes read from the stream's connection. It is thread-safe.
	GetReceivedSize() int64
}

// session is the node's end of one stream.
type session struct {
	scheduler sched.Scheduler
	stream    Stream
	handler   kv.Handler
	// acceptsPutBatches is that property of handler.
	acceptsPutBatches bool
	capacity          *sched.Semaphore
	memory            sessionMemory
	sendable          sched.Signal
	// receivedSize is the last result of the stream's GetReceivedSize. Only the sender uses it.
	receivedSize int64
	// isCompressing is set once a handshake has asked for that.
	isCompressing atomic.Bool

	mutex             sync.Mutex
	completed         responseBatch
	acknowledgedCalls callCache
	unansweredCount   int  // includes completed
	writeCount        int  // of the calls that have not completed
	hasCompletedRead  bool // which must not wait for writes
	pacer             pacer
	isSenderIdle      bool // the sender waits without a deadline
	isFrameAnnounced  bool // the last frame was empty, so a large one is arriving
	isClosed          bool
}

func getWeight(request *kv.Request) int64 { return int64(request.EstimateSize() + callOverhead) }

// ServeStream submits the requests of stream to handler and sends their responses. It blocks until the stream fails, closes it and returns the cause.
func ServeStream(scheduler sched.Scheduler, stream Stream, handler kv.Handler) error {
	acceptsPutBatches := kv.AcceptsPutBatches(handler)
	if budget := responsebudget.FindBudget(handler); budget != nil {
		account := budget.OpenAccount(func() { abortStream(stream) })
		defer account.Close()
		handler = account.NewHandler(handler)
	}
	s := &session{
		scheduler: scheduler, stream: stream, handler: handler, acceptsPutBatches: acceptsPutBatches,
		capacity: sched.NewSemaphore(scheduler, sessionCapacity), memory: newSessionMemory(stream), sendable: scheduler.NewSignal(),
	}
	senderFinished := scheduler.NewSignal()
	scheduler.Go(func() {
		defer senderFinished.Notify()
		defer stream.Close()
		s.sendResponses()
	})
	err := s.receiveRequests()
	s.mutex.Lock()
	s.isClosed = true
	s.unlockAndNotify(false)
	stream.Close()
	s.sendable.Notify()
	senderFinished.Wait(time.Time{})
	return err
}

// decodedFrame holds the requests of one frame. They are pooled, since most of a node's 10,000 streams may be idle.
type decodedFrame struct {
	// calls includes puts.Call unless that batch is empty.
	calls []*kv.Call
	puts  kv.PutBatch
	// refusals has the encoded responses of the refusalCount requests for which the node has no memory.
	refusals     []byte
	refusalCount int64
}

var decodedFrames = sync.Pool{New: func() any { return new(decodedFrame) }}

func (s *session) receiveRequests() error {
	for {
		frame, err := s.stream.Receive()
		if err == nil {
			err = s.submitFrame(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) submitFrame(frame []byte) (err error) {
	if kv.IsCompressedFrame(frame) {
		if frame, err = kv.DecompressFrame(frame); err != nil {
			return err
		}
		defer bytepool.Recycle(frame)
	}
	requests := decodedFrames.Get().(*decodedFrame)
	requests.puts.Reset(s)
	if err := s.admitFrame(frame, requests); err != nil {
		return err
	}
	s.submitValidCalls(requests.calls)
	clear(requests.calls)
	requests.calls, requests.refusals, requests.refusalCount = requests.calls[:0], requests.refusals[:0], 0
	requests.puts.Reset(nil)
	decodedFrames.Put(requests)
	return nil
}

// admitFrame decodes a frame into requests and waits until the session has capacity for them.
func (s *session) admitFrame(frame []byte, requests *decodedFrame) error {
	_, reader, err := kv.OpenFrame(frame)
	if err != nil {
		return err
	}
	var weight int64
	var requestCount, writeCount int
	var context kv.FrameContext
	var cache callCache
	defer cache.flushCalls()
	var pendingWeights classWeights
	isAdmitted := false
	defer func() {
		if !isAdmitted {
			releaseSharedAccounts(requests.calls)
		}
	}()
	batch := &requests.puts
	for lookahead := prefetch.NewLookahead(frame); reader.HasMore(); requestCount++ {
		lookahead.Advance(reader.GetRemaining())
		if requestCount == maxFrameRequestCount {
			return fmt.Errorf("%w: frame has more than %d requests", codec.ErrCorrupt, maxFrameRequestCount)
		}
		if context.ReadBatchedPut(&reader, batch) {
			continue
		}
		var request kv.Request
		tag := context.ReadRequest(&reader, &request)
		if s.acceptsPutBatches && batch.AddPut(tag, &request) {
			if len(batch.Puts) == 1 {
				requests.calls = append(requests.calls, &batch.Call)
			}
			continue
		}
		class, requestWeight := getMemoryClass(&request), getWeight(&request)
		sharedAccount, hasMemory := s.memory.admitRequest(&request, class, requestWeight, &pendingWeights)
		if !hasMemory {
			requests.refuseRequest(tag)
			continue
		}
		call := cache.takeCall()
		call.Request, call.Tag = request, tag
		call.detachFromFrame()
		call.Completer, call.session, call.weight, call.memoryClass, call.sharedAccount = call, s, requestWeight, class, sharedAccount
		weight += call.weight
		if call.isWrite = call.Kind.IsWrite(); call.isWrite {
			writeCount++
		} else if call.Tag == handshakeTag && call.Method == kv.GetRoutes.Name {
			var handshake kv.GetRoutesRequest
			s.isCompressing.Store(codec.Unmarshal(call.Value, &handshake) == nil && handshake.AcceptsCompression)
		}
		requests.calls = append(requests.calls, &call.Call)
	}
	if err := reader.GetError(); err != nil {
		return err
	}
	putCount, putWeight := s.memory.admitPuts(batch.Puts, &pendingWeights)
	requests.refusePuts(putCount)
	s.memory.addWeights(&pendingWeights, 1)
	if isAdmitted = s.capacity.Acquire(weight+putWeight+requests.refusalCount*refusalWeight, s.scheduler.Now().Add(admissionTimeout)); !isAdmitted {
		s.memory.addWeights(&pendingWeights, -1)
		return errors.New("the stream has too many unanswered requests")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unansweredCount += requestCount
	s.writeCount += writeCount + len(batch.Puts)
	s.isFrameAnnounced = requestCount == 0
	if requests.refusalCount > 0 {
		s.completed.acknowledgements = append(s.completed.acknowledgements, requests.refusals...)
		s.completed.acknowledgementCount += requests.refusalCount
		s.completed.acknowledgedWeight += requests.refusalCount * refusalWeight
		s.hasCompletedRead = true
	}
	if s.isSenderIdle || requests.refusalCount > 0 {
		s.isSenderIdle = false
		s.sendable.Notify()
	}
	return nil
}

func (s *session) submitValidCalls(calls []*kv.Call) {
	validCalls := calls[:0]
	for _, call := range calls {
		if call.Batch != nil {
			validCalls = append(validCalls, call)
		} else if err := call.Validate(); err != nil {
			call.Complete(kv.Response{Status: kv.StatusInvalid, Message: err.Error()})
		} else {
			validCalls = append(validCalls, call)
		}
	}
	if len(validCalls) > 0 {
		s.handler.Submit(validCalls)
	}
}

func (s *session) sendResponses() {
	var batch responseBatch
	defer s.memory.releaseBatch(&batch)
	for {
		var isOpen bool
		if batch, isOpen = s.waitForResponses(batch); !isOpen {
			return
		}
		// Without responses, this sends one empty frame: the heartbeat.
		for remaining, isFirst := batch, true; isFirst || len(remaining.calls) > 0; isFirst = false {
			count, size := measureResponses(remaining.calls, len(remaining.acknowledgements))
			part := remaining
			part.calls, remaining = remaining.calls[:count], responseBatch{calls: remaining.calls[count:]}
			if s.sendFrame(part, size) != nil {
				return
			}
		}
		clear(batch.calls)
		s.memory.releaseBatch(&batch)
	}
}

// waitForResponses returns the calls to answer now, or none when a heartbeat is due. It reuses spare.
func (s *session) waitForResponses(spare responseBatch) (batch responseBatch, isOpen bool) {
	now := s.scheduler.Now()
	heartbeatTime := now.Add(heartbeatInterval)
	for ; ; now = s.scheduler.Now() {
		s.mutex.Lock()
		deadline := heartbeatTime
		if count := s.completed.getCount(); s.hasCompletedRead {
			deadline = s.pacer.getSendTime(count, s.unansweredCount, 0, now)
		} else if count > 0 {
			deadline = s.pacer.getSendTime(count, s.unansweredCount, s.writeCount+count, now)
		}
		isOpen = !s.isClosed
		if isDue := !now.Before(deadline); !isOpen || isDue && (s.unansweredCount > 0 || s.isFrameAnnounced && s.hasReceivedBytes()) {
			batch, s.completed = s.completed, responseBatch{calls: spare.calls[:0], acknowledgements: spare.acknowledgements[:0]}
			s.unansweredCount -= batch.getCount()
			s.acknowledgedCalls.flushCalls()
			s.pacer, s.hasCompletedRead = pacer{}, false
			s.mutex.Unlock()
			return batch, isOpen
		} else if isDue && s.isFrameAnnounced {
			heartbeatTime = now.Add(heartbeatInterval)
			deadline = heartbeatTime
		} else if isDue {
			s.isSenderIdle, deadline = true, time.Time{}
		}
		s.mutex.Unlock()
		s.sendable.Wait(deadline)
		parallelism.YieldIfSerial()
		if deadline.IsZero() {
			heartbeatTime = s.scheduler.Now().Add(heartbeatInterval)
		}
	}
}

// hasReceivedBytes reports whether input has arrived since its last call. Heartbeats for a frame that has stopped
// arriving would hide the stall from the router.
func (s *session) hasReceivedBytes() bool {
	previousSize := s.receivedSize
	if counter, canCount := s.stream.(ByteCounter); canCount {
		s.receivedSize = counter.GetReceivedSize()
	}
	return s.receivedSize != previousSize
}

// measureResponses returns how many of calls fit in a frame that has usedSize bytes, and its size with them.
func measureResponses(calls []*sessionCall, usedSize int) (count, size int) {
	size = usedSize
	for index, call := range calls {
		if ahead := index + prefetchDistance; ahead < len(calls) {
			prefetch.AcquireValue(&calls[ahead].Call)
		}
		if valueSize := len(call.Response.Value); valueSize > kv.MaxMethodSize {
			call.Response = kv.Response{Status: kv.StatusFailed, Message: fmt.Sprintf("response has %d bytes, the limit is %d", valueSize, kv.MaxMethodSize)}
		}
		callSize := call.Response.EstimateSize()
		if size > 0 && size+callSize > targetFrameSize {
			return index, size
		}
		size += callSize
	}
	return len(calls), size
}

func (s *session) sendFrame(batch responseBatch, size int) error {
	frame := beginFrame(s.scheduler.GetLogicalClock().GetTime(s.scheduler.Now()), size)
	frame.data = append(frame.data, batch.acknowledgements...)
	weight := batch.acknowledgedWeight
	var memories []kv.ResponseMemory
	var cache callCache
	for _, call := range batch.calls {
		if call.Memory != nil {
			memories = append(memories, call.Memory)
		}
		frame.data = kv.AppendResponse(frame.data, call.Tag, &call.Response)
		if call.Response.IsRecyclable {
			bytepool.Recycle(call.Response.Value)
		}
		weight += call.weight
		call.Call, call.session = kv.Call{}, nil
		cache.addCall(call)
	}
	cache.flushCalls()
	defer s.capacity.Release(weight)
	err := frame.sendAndRelease(s.stream, s.isCompressing.Load())
	if err == nil && len(memories) > 0 && size > responsebudget.MaxSmallSize {
		// gRPC queues one message of any size, and blocks the next until that one has left.
		err = s.sendFrame(responseBatch{}, 0)
	}
	for _, memory := range memories {
		memory.Release()
	}
	return err
}
