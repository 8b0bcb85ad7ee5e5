package resp

import (
	"cmp"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/server/pipeline"
)

// The reply of a large MGET holds a whole pool of the memory for keys while its client reads it. When other batches queue for
// that pool, the session drops the remaining values and reads their keys again in parts, which queue for nothing.

const (
	// maxBlockingDuration is how long a reply may keep a pool from the batches that queue for it.
	maxBlockingDuration = 250 * time.Millisecond
	// resumedPartLength keys fit the half of the immediate pool that large batches cannot take.
	resumedPartLength = 512
	// resumedRetryInterval follows a part with an unavailable key, which can fail at once.
	resumedRetryInterval = 100 * time.Millisecond
)

// writeValues writes the elements of an array. It sets unwrittenCount if it ends early.
func (s *session) writeValues(steps []*pipeline.Step, isRESP3 bool) {
	var blockingTime time.Time
	mustSuspend := func() bool {
		if !s.batch.Account.IsBlockingKeyWaiters() {
			return false
		}
		blockingTime = cmp.Or(blockingTime, time.Now())
		return time.Since(blockingTime) >= maxBlockingDuration
	}
	output, hasOutput := s.batch.Output.(sessionOutput)
	// Only a queued command has no batch, and can hold a pool.
	canSuspend := hasOutput && s.batch.commands == nil
	for index, step := range steps {
		if canSuspend && !output.HasSpace(len(step.Response.Value)+pipeline.ReplyOverheadSize) {
			// A write would block until a third of the socket is free, which takes a slow client seconds. Flush reports an error again.
			_ = output.waitForSpaceUnless(mustSuspend)
		}
		if canSuspend && mustSuspend() {
			s.unwrittenCount = len(steps) - index
			return
		}
		s.writeValue(&step.Response, isRESP3)
	}
}

// resumeReply writes the last unwrittenCount elements of the reply to a command with these keys.
// An array cannot become an error any more, so a failure ends the connection. No later command has started.
// A library then discards the earlier replies too, so the reads outlast a stop's grace, and transferTimeout of unavailability.
func (s *session) resumeReply(request kv.Request, keys [][]byte) {
	keys, s.unwrittenCount = keys[len(keys)-s.unwrittenCount:], 0
	timeout, getStopDeadline := s.batch.Timeout, s.batch.GetStopDeadline
	defer func() { s.batch.Timeout, s.batch.GetStopDeadline = timeout, getStopDeadline }()
	s.batch.GetStopDeadline = func() time.Time { return time.Time{} }
	connection := s.batch.Output.(sessionOutput).connection
	for progressTime := time.Now(); len(keys) > 0 && !s.isClosing; {
		remainingDuration := transferTimeout - time.Since(progressTime)
		if connection.ctx.Err() != nil {
			remainingDuration = min(remainingDuration, time.Until(connection.getTransferDeadline()))
		}
		if s.isClosing = remainingDuration <= 0 || s.batch.IsAbandoned(); s.isClosing {
			return
		}
		s.batch.Timeout = min(timeout, remainingDuration)
		count, failure := s.writeResumedPart(request, keys[:min(len(keys), resumedPartLength)])
		keys, s.isClosing = keys[count:], s.flushOutput() != nil || failure != kv.StatusOK && failure != kv.StatusRetry
		if count > 0 {
			progressTime = time.Now()
		}
		if failure == kv.StatusRetry {
			*s.batch.Failures = pipeline.FailureSet{}
			time.Sleep(resumedRetryInterval)
		}
	}
}

// writeResumedPart writes the values of the first writtenCount keys. failure is the status of the next, or kv.StatusOK.
func (s *session) writeResumedPart(request kv.Request, keys [][]byte) (writtenCount int, failure kv.Status) {
	defer func() { s.batch.Deliver = s.deliverReply }()
	s.batch.Deliver = func(steps []*pipeline.Step) {
		if response := &steps[0].Response; failure == kv.StatusOK && isFailure(response.Status) {
			failure = response.Status
		} else if failure == kv.StatusOK {
			s.writeValue(response, s.isRESP3)
			writtenCount++
		}
	}
	for index := range keys {
		if !s.batch.tryAddCommand(request, keys[index:index+1], true) {
			break
		}
	}
	s.batch.runCommands()
	return writtenCount, failure
}
