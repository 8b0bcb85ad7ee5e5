package router

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

// minAnnouncedSize takes half of stallTicks at 4 Mbit/s.
const minAnnouncedSize = 128 << 10

// maxSentRequestCount keeps the calls of a frame in the cache of the core that decodes, checks and submits them.
const maxSentRequestCount = 384

func (c *connection) sendRequests() error {
	stream, err := c.dialNode()
	if err != nil {
		return err
	}
	defer stream.Close()
	c.mutex.Lock()
	c.stream = stream
	c.mutex.Unlock()
	c.router.scheduler.Go(func() { c.closeWithError(c.receiveResponses(stream)) })
	for !c.hasFailed.Load() {
		frame, sendTime := c.takeFrame()
		if len(c.misrouted) > 0 {
			c.redispatchOperations(c.misrouted, c.address+": the node no longer leads the range")
			c.misrouted = nil
		}
		if frame == nil {
			c.sendable.Wait(sendTime)
		} else if err := c.sendFrame(stream, frame, sendTime); err != nil {
			return err
		}
	}
	return errClosed
}

// sendFrame announces a large frame with an empty one. The node then sends heartbeats while the large one arrives,
// so a slow link does not look like a stall.
func (c *connection) sendFrame(stream Stream, frame *frameBuffer, now time.Time) error {
	if len(frame.data) >= minAnnouncedSize && !c.isLocal {
		if err := beginFrame(now, 0).sendAndRelease(stream, false); err != nil {
			return err
		}
	}
	return frame.sendAndRelease(stream, c.isCompressing.Load() && len(frame.data) <= kv.MaxCompressedRequestSize)
}

func (c *connection) dialNode() (Stream, error) {
	if c.isLocal {
		return DialLocal(c.router.scheduler, c.router.options.Local), nil
	}
	return c.router.options.Dialer.Dial(c.address)
}

// takeFrame moves queued operations into flight and encodes them. Without a frame, it returns when to try again, or zero.
// It encodes under the mutex because a submitter may reuse an operation's slices as soon as another task completes it.
func (c *connection) takeFrame() (frame *frameBuffer, sendTime time.Time) {
	now := c.router.scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isHandshakeQueued {
		c.isHandshakeQueued, c.isHandshakeInFlight = false, true
		c.handshakeFrameNumber = c.transit.addFrame(0, c.tick)
		handshakeRequest := newHandshakeRequest(c.router.addressDigest.Load(), c.shouldCompress())
		frame = beginFrame(now, handshakeRequest.EstimateSize())
		frame.data = kv.AppendRequest(frame.data, handshakeTag, &handshakeRequest)
		return frame, now
	}
	releaseTime := c.intake.releaseIfDue(now)
	c.drainIntake()
	if c.state == stateConnecting {
		return nil, time.Time{}
	}
	sendable, sendableCount := c.listSendable()
	if len(sendable[classUrgent]) > 0 {
		return c.encodeFrame(now, &sendQueues{classUrgent: sendable[classUrgent]}), now
	}
	wakeCount := 1
	if sendableCount > 0 {
		sendTime, wakeCount = c.pacer.getSendTime(sendableCount, c.inFlight.getCount(), c.inFlight.writeCount, now), 0
		if now.Before(sendTime) {
			wakeCount = c.pacer.targetCount - sendableCount
		}
	}
	if wakeCount > 0 {
		if c.intake.requestWakeup(wakeCount) {
			c.sendable.Notify()
		}
		if sendTime.IsZero() || !releaseTime.IsZero() && releaseTime.Before(sendTime) {
			sendTime = releaseTime
		}
		return nil, sendTime
	}
	c.removeLateOperations(now)
	if sendable, sendableCount = c.listSendable(); sendableCount == 0 {
		c.sendable.Notify()
		return nil, time.Time{}
	}
	return c.encodeFrame(now, &sendable), now
}

// trimToFrame shortens the queues of sendable to what one frame holds, and returns its size. It requires the mutex.
func (c *connection) trimToFrame(sendable *sendQueues) (size int) {
	totalCount := 0
	c.firstClass = (c.firstClass + 1) % classCount
	for offset := range classCount {
		class := (c.firstClass + offset) % classCount
		queue, count := sendable[class], 0
		if c.throttles[class].isActive() {
			queue = trimToWeight(queue, c.getFreeWeight(class))
		}
		for ; count < len(queue) && totalCount < maxSentRequestCount; count, totalCount = count+1, totalCount+1 {
			if count%prefetchCount == 0 {
				prefetchOperations(queue[count:min(count+prefetchCount, len(queue))])
			}
			requestSize := queue[count].Request.EstimateSize()
			if totalCount > 0 && size+requestSize > targetFrameSize {
				break
			}
			size += requestSize
		}
		sendable[class] = queue[:count]
	}
	return size
}

// encodeFrame requires the mutex.
func (c *connection) encodeFrame(now time.Time, sendable *sendQueues) *frameBuffer {
	c.activeTick, c.frameContext = c.tick, kv.FrameContext{}
	size := c.trimToFrame(sendable)
	frame, frameNumber := beginFrame(now, size), c.transit.addFrame(size, c.tick)
	stamp := c.nodeStamp + kv.DeduplicationTime(now.Sub(c.nodeStampTime).Milliseconds())
	for class := range classCount {
		for chunk := range slices.Chunk(sendable[class], prefetchCount) {
			c.inFlight.prefetchFreeSlots(len(chunk))
			for _, operation := range chunk {
				prefetch.LoadSlice(operation.Request.Key)
				prefetch.LoadSlice(operation.Request.Value)
			}
			for _, operation := range chunk {
				c.beginAttempt(operation, stamp)
				if (c.sendsDeadlines || operation.IsDeadlineEnforced) && !operation.Deadline.IsZero() {
					// stamp is behind the node's clock by the delay of its last frame, so this is never late.
					operation.Request.Deadline = stamp + kv.DeduplicationTime(operation.Deadline.Sub(now).Milliseconds())
				} else {
					operation.Request.Deadline = 0
				}
				frame.data = c.appendRequest(frame.data, c.inFlight.addOperation(operation, c.tick, frameNumber), class, &operation.Request)
			}
		}
		c.queued.removeFirst(class, len(sendable[class]))
	}
	c.markEmptyQueues()
	if _, remainingCount := c.listSendable(); remainingCount == 0 {
		c.pacer = pacer{}
	}
	return frame
}

func (c *connection) appendRequest(frame []byte, tag uint64, class requestClass, request *kv.Request) []byte {
	if request.Condition != kv.ConditionNone && class != classColdConditional && request.Kind.IsWrite() {
		attempt := *request
		attempt.AvoidsBucket, request = true, &attempt
	}
	return c.frameContext.AppendRequest(frame, tag, request)
}

// beginAttempt gives a write a new ID and stamp while no earlier attempt can have taken effect,
// so that the whole deduplication window is left when one first goes unanswered.
func (c *connection) beginAttempt(operation *Operation, stamp kv.DeduplicationTime) {
	if operation.isRelayed {
		return
	}
	attempts := &operation.attempts
	if attempts.stallCount > 0 {
		c.graceEndTick = max(c.graceEndTick, c.tick+stallTicks<<attempts.stallCount)
	}
	operation.Request.IsAmbiguous = attempts.isAmbiguous
	if !operation.Request.Kind.IsWrite() || attempts.isAmbiguous {
		return
	}
	c.sequence++
	operation.Request.ID = kv.OperationID{Client: c.clientID, Sequence: c.sequence}
	if !attempts.hasAcceptedStamp {
		operation.Request.DeduplicationTime = stamp
	}
	attempts.hasAcceptedStamp = false
}
