package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/admission"
)

const (
	// memoryPerRetainedRefusal is the part of the memory limit for each refused call that gRPC retains, at about 500 bytes.
	memoryPerRetainedRefusal = 16 << 10
	retentionBurstDuration   = time.Second
	// maxPendingRefusalCount refusals that await their handlers pause the reading of their connection.
	maxPendingRefusalCount = 16
)

// refusalBudget decides where a call is refused. A tap is cheapest, but gRPC then keeps the call's context and timer
// until its deadline (operateHeaders in v1.85 does not cancel it), so the memory is the rate times the timeout.
type refusalBudget struct {
	// maxRetainedCount is zero without a memory limit.
	maxRetainedCount int64
	mutex            sync.Mutex
	limiter          admission.RateLimiter
}

// tryRetain reports whether gRPC may retain another call until the deadline of ctx.
func (b *refusalBudget) tryRetain(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || b.maxRetainedCount == 0 {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if b.limiter.GetWait(now) > retentionBurstDuration {
		return false
	}
	b.limiter.AddCost(now, max(deadline.Sub(now), 0)/time.Duration(b.maxRetainedCount))
	return true
}

type refusalKey struct{}

// refuseCall returns the results of a tap. Beyond the budget, they leave the refusal to findRefusal.
func (b *refusalBudget) refuseCall(ctx context.Context, pending *pendingRefusals, refusal error) (context.Context, error) {
	if b.tryRetain(ctx) {
		return nil, refusal
	}
	pending.addCall(ctx)
	return context.WithValue(ctx, refusalKey{}, refusal), nil
}

func findRefusal(ctx context.Context) error {
	refusal, _ := ctx.Value(refusalKey{}).(error)
	return refusal
}

// pendingRefusals counts those of one connection. They end without further input.
type pendingRefusals struct {
	count    atomic.Int32
	finished chan struct{}
}

// addCall counts a refused call until ctx ends.
func (p *pendingRefusals) addCall(ctx context.Context) {
	p.count.Add(1)
	context.AfterFunc(ctx, func() {
		p.count.Add(-1)
		select {
		case p.finished <- struct{}{}:
		default:
		}
	})
}

// waitUntilEmpty precedes a frame of a large message, since gRPC buffers those of a refused call, uncounted, until its handler has run.
func (p *pendingRefusals) waitUntilEmpty() {
	for p.count.Load() > 0 {
		<-p.finished
	}
}

func (p *pendingRefusals) waitForCapacity() {
	for p.count.Load() >= maxPendingRefusalCount {
		<-p.finished
	}
}
