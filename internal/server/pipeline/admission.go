package pipeline

import (
	"context"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

const (
	// stallTimeout is how long the reads of a lane must go without a success to count as stalled.
	stallTimeout = 2 * time.Second
	// lastPassDuration is the part of a shared deadline in which a command no longer queues for the slow pool, and reads what needs no wait.
	lastPassDuration = 2 * time.Second
	// writePartKeyCount keys fit the half of the immediate pool that large batches cannot take.
	writePartKeyCount = 512
)

var stallCauses = [laneCount]responsebudget.StallCause{laneRetry: responsebudget.StallOfRange, laneBucket: responsebudget.StallOfBucket}

// RunCommand runs one command, once there is memory for its keys in options.Reservation, which must be empty.
// It reports false, without any effect or delivery, if that takes until the deadline.
func RunCommand(ctx context.Context, options Options, request kv.Request, keys [][]byte, keepsValues bool) bool {
	reservation, neededSize := options.Reservation, responsebudget.GetBatchMemorySize(len(keys))
	if !keepsValues {
		neededSize /= 2
	}
	runPass := func() (isDelivered bool) {
		p := New(options)
		defer p.Close()
		p.AddCommand(request, keys, keepsValues)
		if p.Run(ctx); p.isRestarting {
			neededSize = p.getKeyMemorySize()
			reservation.Release()
		}
		return !p.isRestarting
	}
	if len(keys) <= responsebudget.MaxUnreservedKeyCount || reservation.TryAddKeyMemory(neededSize) {
		return runPass()
	}
	deadline, _ := options.getDeadline(ctx)
	// A write can neither restart nor end early, so it never takes the fast pool.
	isWrite := request.Kind.IsWrite()
	switch {
	case isWrite && len(keys) > writePartKeyCount:
		runWriteInParts(ctx, options, request, keys)
		return true
	case isWrite:
		// The wait for memory counts toward the timeout, so that a write without progress ends before its client times out.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	case !reservation.WaitForKeys(neededSize, false, deadline):
		return false
	case runPass():
		return true
	}
	for mayWait := true; mayWait; mayWait = !isWrite && options.mayRenewWait() {
		// Only a shared deadline allows partial results.
		if deadline, _ = options.getDeadline(ctx); options.Timeout == 0 {
			deadline = deadline.Add(-lastPassDuration)
		}
		if reservation.WaitForKeys(neededSize, true, deadline) {
			return runPass()
		}
	}
	options.skipsLaterLanes = true
	deadline, _ = options.getDeadline(ctx)
	return !isWrite && reservation.WaitForKeys(neededSize, false, deadline) && runPass()
}

// runWriteInParts needs the memory of only one part, so it does not queue behind slow clients. Each part has its own timeout,
// since a healthy leader may admit only some hundred writes in a round. It ends after a part with a failure.
// The delivered steps have only a kind and a response, and those of one status are shared.
func runWriteInParts(ctx context.Context, options Options, request kv.Request, keys [][]byte) {
	var results []*Step
	sharedSteps, hasFailure := map[kv.Status]*Step{}, false
	addResult := func(response kv.Response) {
		s := sharedSteps[response.Status]
		if s == nil {
			s = new(Step)
			s.Request.Kind, s.Response, sharedSteps[response.Status] = request.Kind, response, s
		}
		results, hasFailure = append(results, s), hasFailure || isFailure(response.Status)
	}
	partOptions := options
	partOptions.Deliver = func(steps []*Step) {
		for _, s := range steps {
			addResult(s.Response)
		}
	}
	// Each part takes a round of replication, so it fills the window, and RunCommand divides it again only for lack of memory.
	partKeyCount := maxWriteCount
	if len(keys) <= maxWriteCount {
		partKeyCount = writePartKeyCount
	}
	for part := range slices.Chunk(keys, partKeyCount) {
		if !RunCommand(ctx, partOptions, request, part, false) {
			addResult(NoMemoryResponse)
		}
		if options.Reservation.Release(); hasFailure {
			break
		}
	}
	options.Deliver(results)
}

// getKeyMemorySize returns the memory that the steps need, given the values that are known.
func (p *Pipeline) getKeyMemorySize() (size int64) {
	for _, s := range p.steps {
		valueSize := responsebudget.MaxUnreservedSize
		if source := s.source; source.state == stateDone && !isFailure(source.Response.Status) {
			valueSize = source.keptSize
		}
		size += responsebudget.GetKeyMemorySize(valueSize)
	}
	return size
}

func isFailure(status kv.Status) bool { return status > kv.StatusConditionFailed }

// tryLeaveFastPool precedes a wait for a later lane or the client, and reports whether the keys are outside the fast pool.
func (p *Pipeline) tryLeaveFastPool() bool {
	p.options.Reservation.ShrinkKeys(p.getKeyMemorySize())
	return p.options.Reservation.TryLeaveFastPool()
}

// hasFirstAttempts reports whether any read is still to be tried in laneFirst.
func (p *Pipeline) hasFirstAttempts() bool {
	return p.lanes[laneFirst].inFlightCount > 0 || len(p.ready) > 0 && !p.ready[0].hasResult
}

// yieldKeyMemory keeps a slow read command of RunCommand from blocking those that queue behind it. The reads of a stalled lane
// fail early. Otherwise a command for which the slow pool has no room restarts there, or without the time for that ends early too.
func (p *Pipeline) yieldKeyMemory() {
	reservation := p.options.Reservation
	if reservation == nil {
		return
	}
	// The first attempts end soon, and show how much of the memory is needed.
	isSlow := p.isHeadSlow || p.commands[0].pendingCount == 0 || p.lanes[laneBucket].inFlightCount > 0 && !p.hasFirstAttempts()
	mustRestart := isSlow && !p.tryLeaveFastPool()
	if !reservation.HasKeyWaiters() {
		return
	}
	now, isWaiting := time.Now(), false
	for kind := laneRetry; kind < laneCount; kind++ {
		l := &p.lanes[kind]
		if l.inFlightCount == 0 || l.isEnded {
			continue
		}
		if l.isEnded = !l.stallTime.IsZero() && now.Sub(l.stallTime) >= stallTimeout; l.isEnded {
			reservation.RecordStall(stallCauses[kind])
		} else {
			l.isEnded = l.successTime.IsZero() && reservation.HasRecentStall(stallCauses[kind])
		}
		isWaiting = isWaiting || !l.isEnded
	}
	switch {
	case !mustRestart || !isWaiting:
	case p.sharedDeadline.IsZero() || p.sharedDeadline.Sub(now) > lastPassDuration:
		// Only reads enter the later lanes, so the command has had no effect.
		p.isRestarting = true
	default:
		p.endLaterLanes()
	}
}
