package kafkasink

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// attemptTimeout bounds one attempt of a round, and so the delay of a rebalance or a stop while the store is down.
const attemptTimeout = 10 * time.Second

// storeAction is what the sink does after the store's response.
type storeAction uint8

const (
	// actionRetry pauses the partition until the request succeeds.
	actionRetry storeAction = iota
	actionContinue
	// actionStop ends the sink without committing the record.
	actionStop
)

// classifyStatus is the only place that interprets the store's refusals. No status makes a record bad, since
// loadBatch has checked all that depends on the record alone. What the store still finds invalid, as after the deletion
// of a key group rule, would send every record to the dead-letter topic.
func classifyStatus(status kv.Status) storeAction {
	switch status {
	case kv.StatusOK, kv.StatusNotFound, kv.StatusConditionFailed:
		return actionContinue
	case kv.StatusInvalid, kv.StatusUnauthenticated, kv.StatusDenied:
		return actionStop
	default:
		return actionRetry
	}
}

func isFatalStoreError(err error) bool { return classifyStatus(kv.GetStatus(err)) == actionStop }

// storeBatch returns nil once all writes of b are durable. Whatever it returns, none can take effect afterwards.
func (s *Sink) storeBatch(ctx context.Context, b *batch) error {
	for _, round := range b.rounds {
		operations := make([]*router.Operation, 0, len(round))
		for _, write := range round {
			if !write.isSuperseded {
				operations = append(operations, &write.operation)
			}
		}
		if err := s.executeOperations(ctx, operations); err != nil {
			return err
		}
		ties, skippedCount := findTies(round)
		s.metrics.skippedPuts.Add(float64(skippedCount))
		if err := s.storeCorrections(ctx, ties); err != nil {
			return err
		}
	}
	return nil
}

// storeCorrections lets each of ties replace a stored value of its own version, which newest-wins would keep.
// Only single puts need that, and the atomic writes of a leader of release 0.5.
func (s *Sink) storeCorrections(ctx context.Context, ties []kv.Mutation) error {
	gets := make([]*router.Operation, len(ties))
	for index := range ties {
		gets[index] = &router.Operation{Request: kv.Request{Kind: kv.KindGet, Key: ties[index].Key}}
	}
	if err := s.executeOperations(ctx, slices.Clone(gets)); err != nil {
		return err
	}
	var swaps []*router.Operation
	for index, put := range ties {
		stored := &gets[index].Response
		if stored.Status == kv.StatusOK && isCorrection(&put, stored.Value) {
			// The condition fails only if another writer has changed the key since, whose value then stays.
			put.Condition, put.Expected = kv.ConditionEquals, stored.Value
			swaps = append(swaps, &router.Operation{Request: put.NewRequest()})
		}
	}
	return s.executeOperations(ctx, swaps)
}

// executeOperations repeats each of pending until it has a result. It overwrites the list.
func (s *Sink) executeOperations(ctx context.Context, pending []*router.Operation) error {
	if len(pending) == 0 {
		return nil
	}
	return s.health.RetryStep(ctx, isFatalStoreError, func() error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		leaseEnd, err := s.getLeaseEnd()
		if err != nil {
			return err
		}
		now := time.Now()
		deadline := now.Add(min(s.attemptTimeout, leaseEnd.Sub(now)))
		s.attemptOperations(pending, deadline)
		s.attemptOperations(downgradeRefusedWrites(pending), deadline)
		pending = slices.DeleteFunc(pending, func(operation *router.Operation) bool {
			return classifyStatus(operation.Response.Status) == actionContinue
		})
		return selectError(pending)
	})
}

// attemptOperations sends each operation with a deadline that its leader enforces. That ends within the lease, so a
// write of a sink that is paused, cut off or killed cannot follow a write of the partition's next owner.
func (s *Sink) attemptOperations(operations []*router.Operation, deadline time.Time) {
	var completions sync.WaitGroup
	completer := router.CompleterFunc(func(*router.Operation) { completions.Done() })
	for _, operation := range operations {
		operation.Deadline = deadline
		operation.IsDeadlineEnforced = true
		operation.Completer = completer
	}
	completions.Add(len(operations))
	s.router.Submit(operations...)
	completions.Wait()
	if slices.ContainsFunc(operations, func(o *router.Operation) bool { return o.Response.Status == kv.StatusUnknown }) {
		// An attempt that is still on its way could otherwise overwrite a later record.
		time.Sleep(time.Until(deadline))
	}
}

// downgradeRefusedWrites clears IsCorrecting in the writes that a node has found invalid, as release 0.5 does, and
// returns those that had it.
func downgradeRefusedWrites(operations []*router.Operation) (downgraded []*router.Operation) {
	for _, operation := range operations {
		if operation.Response.Status != kv.StatusInvalid {
			continue
		}
		var mutations []kv.Mutation
		hasCorrectingPut := false
		for cursor := operation.Request.OpenMutations(); cursor.Next(); {
			hasCorrectingPut = hasCorrectingPut || cursor.IsCorrecting
			cursor.IsCorrecting = false
			mutations = append(mutations, cursor.Mutation)
		}
		request, err := kv.NewAtomicRequest(nil, mutations)
		if hasCorrectingPut && err == nil {
			operation.Request = request
			downgraded = append(downgraded, operation)
		}
	}
	return downgraded
}

// selectError returns a fatal error of the failed operations, or else any.
func selectError(failed []*router.Operation) error {
	if len(failed) == 0 {
		return nil
	}
	index := slices.IndexFunc(failed, func(o *router.Operation) bool {
		return classifyStatus(o.Response.Status) == actionStop
	})
	operation := failed[max(index, 0)]
	return fmt.Errorf("the store has failed %d requests, among them that for key %.200q: %w",
		len(failed), operation.Request.Key, operation.Response.GetError())
}
