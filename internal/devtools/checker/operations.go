package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
)

const (
	counterCount  = 4
	maxSpanLength = 6
	// A range deletion with an unknown outcome can excuse one later absence of each of its keys, so these calls are few.
	maxMultiKeyPause = 400 * time.Millisecond
	maxCounterPause  = 60 * time.Millisecond
)

// rangeDeleter is a store that has DeleteRange.
type rangeDeleter interface {
	DeleteRange(ctx context.Context, start, end []byte) error
}

func (s grpcStore) DeleteRange(ctx context.Context, start, end []byte) error {
	_, err := s.service.DeleteRange(ctx, &tierkvv1.DeleteRangeRequest{Start: start, End: end})
	return convertGRPCError(err, client.ErrOutcomeUnknown)
}

// listOperationTasks returns, for each store, a task that increments the counters and one that makes calls on several registers.
func (w *Workload) listOperationTasks() (tasks []task) {
	for _, s := range w.stores {
		tasks = append(tasks, func(ctx context.Context, random *rand.Rand) time.Duration {
			ctx, cancel := context.WithTimeout(ctx, drawItem(random, callTimeouts...))
			defer cancel()
			key := w.getCounterKey(random.IntN(counterCount))
			if current, err := w.readKey(ctx, s, key); err == nil {
				_ = w.writeKey(ctx, s, key, history.NewIncrement(current, w.allocateValueID())) // The history has the outcome.
			}
			return maxCounterPause
		}, func(ctx context.Context, random *rand.Rand) time.Duration {
			ctx, cancel := context.WithTimeout(ctx, drawItem(random, callTimeouts...))
			defer cancel()
			w.runMultiKeyCall(ctx, s, random)
			return maxMultiKeyPause
		})
	}
	return tasks
}

// getCounterKey returns a key just after a split point.
func (w *Workload) getCounterKey(counterIndex int) string {
	return w.getShardPrefix(counterIndex*shardCount/counterCount) + "-counter"
}

func (w *Workload) runMultiKeyCall(ctx context.Context, s namedStore, random *rand.Rand) {
	firstIndex, keys := w.drawRegisterIndex(random), make([]string, 1+random.IntN(maxSpanLength))
	for offset := range keys {
		keys[offset] = w.getRegisterKey(firstIndex + offset)
	}
	if goClient, isGoClient := s.store.(goStore); isGoClient && random.IntN(2) == 0 {
		w.writeBatch(ctx, s, goClient.Client, keys, random)
		w.readBatch(ctx, s, goClient.Client, keys)
	} else if deleter, canDelete := s.store.(rangeDeleter); canDelete {
		deletion := history.Operation{IsWrite: true, Start: w.getInstant()}
		deletion.Status = w.finishCall("delete range", keys[0], deleter.DeleteRange(ctx, []byte(keys[0]), []byte(w.getRegisterKey(firstIndex+len(keys)))))
		for _, key := range keys {
			w.recordOperation(s, key, deletion)
		}
	}
}

func (w *Workload) writeBatch(ctx context.Context, s namedStore, goClient *client.Client, keys []string, random *rand.Rand) {
	writes, operations := make([]client.Write, len(keys)), make([]history.Operation, len(keys))
	for i, key := range keys {
		operations[i] = w.drawWrite(random, kv.ConditionNone)
		operations[i].IsWrite, operations[i].Start = true, w.getInstant()
		writes[i] = client.Write{Key: []byte(key), Value: encodeValue(operations[i].Value), Delete: operations[i].Value == history.ValueAbsent}
	}
	results, err := goClient.BatchWrite(ctx, writes)
	if len(results) != len(keys) {
		w.addViolation("a batch write of %d keys has %d results: %v", len(keys), len(results), err)
	}
	for i, result := range results {
		operations[i].Status = w.finishCall("batch write", keys[i], result)
		w.recordOperation(s, keys[i], operations[i])
	}
}

func (w *Workload) readBatch(ctx context.Context, s namedStore, goClient *client.Client, keys []string) {
	start, encodedKeys := w.getInstant(), make([][]byte, len(keys))
	for i, key := range keys {
		encodedKeys[i] = []byte(key)
	}
	results, err := goClient.BatchGet(ctx, encodedKeys)
	if len(results) != len(keys) {
		w.addViolation("a batch get of %d keys has %d results: %v", len(keys), len(results), err)
	}
	for i, result := range results {
		switch w.finishCall("batch get", keys[i], result.Err) {
		case kv.StatusOK:
			w.recordValue(s, keys[i], start, result.Value)
		case kv.StatusNotFound:
			w.recordOperation(s, keys[i], history.Operation{Start: start})
		}
	}
}

// checkCounters runs once no other call is in progress.
func (w *Workload) checkCounters(ctx context.Context) error {
	for counterIndex := range counterCount {
		key := w.getCounterKey(counterIndex)
		var final history.ValueID
		err := retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
			final, err = w.readKey(ctx, w.stores[0], key)
			return err
		})
		if err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
		count, err := w.history.CheckCounter(key, final)
		if err != nil {
			return err
		}
		w.counts["counter increments"] += int64(count)
	}
	return nil
}
