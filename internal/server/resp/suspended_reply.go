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
func (s *session) resumeReply(request kv.Request, keys [][]byte) {
	keys, s.unwrittenCount = keys[len(keys)-s.unwrittenCount:], 0
	defer func() { s.batch.Deliver = s.deliverReply }()
	s.batch.Deliver = func(steps []*pipeline.Step) {
		if s.isClosing = s.isClosing || isFailure(steps[0].Response.Status); !s.isClosing {
			s.writeValue(&steps[0].Response, s.isRESP3)
		}
	}
	for len(keys) > 0 && !s.isClosing {
		count := 0
		for count < min(len(keys), resumedPartLength) && s.batch.tryAddCommand(request, keys[count:count+1], true) {
			count++
		}
		s.batch.runCommands()
		keys, s.isClosing = keys[count:], s.flushOutput() != nil || s.isClosing
	}
}
