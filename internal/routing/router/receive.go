package router

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

// answer is one response of a frame. Its operation is nil if the attempt was abandoned.
type answer struct {
	tag       uint64
	response  kv.Response
	operation *Operation
}

const (
	// A client delivers the answers of a frame with at least minParallelCount on another task, of which a connection has
	// at most maxDeliveryTaskCount. One task that runs all Completers limits a connection to about 450,000 puts/s.
	minParallelCount     = 64
	maxDeliveryTaskCount = 4
)

var answerBuffers bytepool.Sized[answer]

func (c *connection) receiveResponses(stream Stream) error {
	var answers []answer
	for {
		frame, err := stream.Receive()
		if err == nil && kv.IsCompressedFrame(frame) {
			frame, err = kv.DecompressFrame(frame)
		}
		if err != nil {
			return err
		}
		stamp, reader, err := kv.OpenFrame(frame)
		if err != nil {
			return err
		}
		for answers = answers[:0]; reader.HasMore(); {
			answers = answerBuffers.Append(answers, answer{})
			last := &answers[len(answers)-1]
			last.tag = kv.ReadResponse(&reader, &last.response)
		}
		if err := reader.GetError(); err != nil {
			return err
		}
		now := c.router.scheduler.Now()
		c.matchAnswers(answers, stamp, now)
		if c.startDelivery(answers, now) {
			answers = answerBuffers.Take(len(answers))
			continue
		}
		c.deliverAnswers(answers, now)
		if err := c.drainIfRejected(answers); err != nil {
			return err
		}
		clear(answers)
	}
}

// startDelivery reports whether another task has taken answers. That is so only if all of them are final.
func (c *connection) startDelivery(answers []answer, now time.Time) bool {
	if len(answers) < minParallelCount || c.router.options.Local != nil || c.deliveryTaskCount.Load() >= maxDeliveryTaskCount {
		return false
	}
	for i := range answers {
		if answers[i].tag == handshakeTag || answers[i].response.Status > kv.StatusNotFound {
			return false
		}
	}
	c.deliveryTaskCount.Add(1)
	c.router.scheduler.Go(func() {
		defer c.deliveryTaskCount.Add(-1)
		c.deliverAnswers(answers, now)
		answerBuffers.ClearAndRecycle(answers)
	})
	return true
}

// drainIfRejected ends a client's connection whose credentials the node rejects, since only a new one reads a reissued
// certificate. It returns the rejection once nothing is in flight, so that no write loses its outcome.
func (c *connection) drainIfRejected(answers []answer) error {
	if c.router.options.Local != nil {
		return nil
	}
	for i := range answers {
		if response := &answers[i].response; response.Status == kv.StatusUnauthenticated {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.state == stateFailed {
				return nil
			}
			c.setFailure(response.GetError())
			c.state = stateUnverified
			if c.drainIntake(); c.inFlight.getCount() > 0 || !c.queued.isEmpty() {
				c.sendable.Notify()
				return nil
			}
			return response.GetError()
		}
	}
	return nil
}

// matchAnswers takes the answered operations out of flight.
func (c *connection) matchAnswers(answers []answer, nodeStamp kv.DeduplicationTime, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodeStamp, c.nodeStampTime, c.progressTick, c.hasAbandonedAttempts = nodeStamp, now, c.tick, false
	if c.latencies.isMeasuring {
		c.latencies.measureAnswers(answers, &c.inFlight, c.tick)
	}
	for chunk := range slices.Chunk(answers, prefetchCount) {
		for i := range chunk {
			c.inFlight.prefetchSlot(chunk[i].tag)
		}
		for i := range chunk {
			s := c.inFlight.findSlot(chunk[i].tag)
			if chunk[i].tag == handshakeTag {
				c.transit.confirmFrame(c.handshakeFrameNumber, c.tick)
			}
			if s == nil {
				c.lateAnswers.recordAnswer(chunk[i].tag, &chunk[i].response)
				continue
			}
			answered := *s
			c.transit.confirmFrame(answered.frameNumber, c.tick)
			if chunk[i].response.Status <= kv.StatusConditionFailed {
				c.progress[answered.class].recordAnswer(&answered, c.tick, now)
			} else if status := chunk[i].response.Status; status == kv.StatusWrongRange || status == kv.StatusNotLeader {
				c.isRedirected = true
			}
			if chunk[i].operation = c.inFlight.removeOperation(answered.tag); c.throttles[answered.class].isActive() || chunk[i].response.Status == kv.StatusRetry {
				c.adjustWindow(&answered, &chunk[i].response)
			}
		}
	}
	if !c.queued.isEmpty() {
		c.sendable.Notify()
	}
}

func (c *connection) deliverAnswers(answers []answer, now time.Time) {
	for chunk := range slices.Chunk(answers, prefetchCount) {
		c.deliverChunk(chunk, now)
	}
}

func (c *connection) deliverChunk(answers []answer, now time.Time) {
	for i := range answers {
		if operation := answers[i].operation; operation != nil {
			prefetch.AcquireValue(operation)
		}
	}
	for i := range answers {
		if answer := &answers[i]; answer.operation != nil {
			answer.operation.Response = answer.response
			c.router.handleResponse(answer.operation, c, now)
		} else if answer.tag == handshakeTag {
			c.finishHandshake(&answer.response)
		}
	}
}
