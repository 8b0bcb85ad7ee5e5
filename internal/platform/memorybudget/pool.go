package memorybudget

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// guaranteeDivisor gives the part of a pool that does not depend on the budget.
	guaranteeDivisor = 16
	// PollInterval is how often a pool's first waiter checks the budget. Any account's release can make room.
	PollInterval = 2 * time.Millisecond
)

// NewPoolAccount returns the account of a pool that has its own limit of capacity bytes.
func (b *Budget) NewPoolAccount(copyCount, capacity int64) *Account {
	return b.NewAccount(copyCount, capacity/guaranteeDivisor)
}

// Pool is a sched.Semaphore for bytes that must also fit a Budget.
type Pool struct {
	scheduler sched.Scheduler
	available *sched.Semaphore
	account   *Account
	// turn orders the waiterCount callers that have their part of available, and wait for the budget.
	turn        *sched.Semaphore
	waiterCount atomic.Int64
}

// NewPool returns a Pool of capacity bytes, each of which takes copyCount bytes of memory.
func (b *Budget) NewPool(scheduler sched.Scheduler, copyCount, capacity int64) *Pool {
	return &Pool{
		scheduler: scheduler, available: sched.NewSemaphore(scheduler, capacity), account: b.NewPoolAccount(copyCount, capacity),
		turn: sched.NewSemaphore(scheduler, 1),
	}
}

func (p *Pool) tryAddToBudget(size int64) bool {
	return p.waiterCount.Load() == 0 && p.account.TryAdd(size)
}

// TryAcquire takes size bytes if they are available now.
func (p *Pool) TryAcquire(size int64) bool {
	if !p.available.TryAcquire(size) {
		return false
	}
	isAcquired := p.tryAddToBudget(size)
	if !isAcquired {
		p.available.Release(size)
	}
	return isAcquired
}

// Acquire takes size bytes, at most the capacity, and reports false if deadline passes first. A zero deadline never passes.
func (p *Pool) Acquire(size int64, deadline time.Time) bool {
	if !p.available.Acquire(size, deadline) {
		return false
	}
	isAcquired := p.tryAddToBudget(size) || p.waitForBudget(size, deadline)
	if !isAcquired {
		p.available.Release(size)
	}
	return isAcquired
}

func (p *Pool) waitForBudget(size int64, deadline time.Time) bool {
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	if !p.turn.Acquire(1, deadline) {
		return false
	}
	defer p.turn.Release(1)
	for !p.account.TryAdd(size) {
		if !deadline.IsZero() && !p.scheduler.Now().Before(deadline) {
			return false
		}
		p.scheduler.Sleep(PollInterval)
	}
	return true
}

// Release returns size bytes.
func (p *Pool) Release(size int64) {
	p.account.Add(-size)
	p.available.Release(size)
}

// Semaphore has the methods of a semaphore.Weighted.
type Semaphore interface {
	Acquire(ctx context.Context, size int64) error
	TryAcquire(size int64) bool
	Release(size int64)
}

// contextPool is a Pool for callers that have a context instead of a deadline.
type contextPool struct {
	scheduler       sched.Scheduler
	available, turn *semaphore.Weighted
	account         *Account
}

// NewSemaphore is NewPool for callers that have a context instead of a deadline.
func (b *Budget) NewSemaphore(scheduler sched.Scheduler, copyCount, capacity int64) Semaphore {
	return b.NewGuaranteedSemaphore(scheduler, copyCount, capacity, 0)
}

// NewGuaranteedSemaphore is NewSemaphore with at least guaranteedSize bytes that do not depend on the budget.
func (b *Budget) NewGuaranteedSemaphore(scheduler sched.Scheduler, copyCount, capacity, guaranteedSize int64) Semaphore {
	return &contextPool{
		scheduler: scheduler, available: semaphore.NewWeighted(capacity), turn: semaphore.NewWeighted(1),
		account: b.NewAccount(copyCount, max(capacity/guaranteeDivisor, guaranteedSize)),
	}
}

func (p *contextPool) TryAcquire(size int64) bool {
	if !p.available.TryAcquire(size) {
		return false
	}
	isAcquired := p.account.TryAdd(size)
	if !isAcquired {
		p.available.Release(size)
	}
	return isAcquired
}

func (p *contextPool) Acquire(ctx context.Context, size int64) (err error) {
	if err = p.available.Acquire(ctx, size); err != nil {
		return err
	}
	if err = p.turn.Acquire(ctx, 1); err == nil {
		defer p.turn.Release(1)
		for err == nil && !p.account.TryAdd(size) {
			p.scheduler.Sleep(PollInterval)
			err = ctx.Err()
		}
	}
	if err != nil {
		p.available.Release(size)
	}
	return err
}

func (p *contextPool) Release(size int64) {
	p.account.Add(-size)
	p.available.Release(size)
}
