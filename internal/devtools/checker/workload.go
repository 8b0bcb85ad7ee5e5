package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
)

const (
	workersPerGoClient = 8
	maxCallPause       = 6 * time.Millisecond
	// The contended registers change every registerLifetime. That bounds the history of each, and lets the earlier ones turn cold.
	contendedCount   = 16
	registerLifetime = 2 * time.Second
	maxScanLength    = 12
	// Keys that are written once are spread over shardCount prefixes, which are also the split points among them.
	shardCount = 16

	readBackConcurrency = 128
	bulkWriterCount     = 8
	// maxBulkKeyCount is 2 GiB of values.
	maxBulkKeyCount = 16 << 10
)

// callTimeouts mixes calls that expire during a fault with calls that outlast it, and the 10 s deduplication record.
var callTimeouts = []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, time.Second, time.Second, 3 * time.Second, 15 * time.Second}

// Workload is the recorded traffic. It has four kinds of keys:
//
//   - Registers get puts, deletes, conditional writes, gets and scans from all clients at once (P2, P3). Earlier
//     registers get a few, which reach tiered data (P4).
//   - Unique keys are written once, so no later write can hide the loss of one (P1), or the effect of a refused one.
//   - Burst keys get overlapping writes from one client.Writer, and must end with the last one.
//   - Bulk keys fill the disks (P5).
type Workload struct {
	*recorder
	stores []namedStore
	prefix keyspace.Key
	// omittedValueEnds maps each history.ValueID that recordBurst omitted to the history.Instant at which its burst had ended.
	omittedValueEnds sync.Map
}

func newWorkload(stores []namedStore, prefix keyspace.Key) *Workload {
	return &Workload{recorder: newRecorder(), stores: stores, prefix: prefix}
}

func (w *Workload) getRegisterKey(registerIndex int) string {
	return fmt.Sprintf("%sr/%08d", w.prefix, registerIndex)
}

func (w *Workload) getShardPrefix(shardIndex int) string {
	return fmt.Sprintf("%su/%02d/", w.prefix, shardIndex)
}

func (w *Workload) getFirstContendedIndex() int {
	return int(time.Since(w.startTime)/registerLifetime) * contendedCount
}

// GetContendedKey returns a key that the clients contend on now.
func (w *Workload) GetContendedKey() keyspace.Key {
	return keyspace.Key(w.getRegisterKey(w.getFirstContendedIndex() + contendedCount/2))
}

func (w *Workload) drawRegisterIndex(random *rand.Rand) int {
	first := w.getFirstContendedIndex()
	if first > 0 && random.IntN(4) == 0 {
		return random.IntN(first)
	}
	return first + random.IntN(contendedCount)
}

// drawKey returns a split point, most often among the contended registers.
func (w *Workload) drawKey(random *rand.Rand) keyspace.Key {
	if random.IntN(4) == 0 {
		return keyspace.Key(w.getShardPrefix(random.IntN(shardCount)))
	}
	return keyspace.Key(w.getRegisterKey(w.drawRegisterIndex(random)))
}

func (w *Workload) listTasks() (tasks []task) {
	for storeIndex, s := range w.stores {
		workerCount := 1
		if storeIndex < goClientCount {
			workerCount = workersPerGoClient
		}
		for range workerCount {
			tasks = append(tasks, func(ctx context.Context, random *rand.Rand) time.Duration {
				if status := classifyError(w.runRandomCall(ctx, s, random)); status != kv.StatusOK && status != kv.StatusConditionFailed {
					return retryDelay
				}
				return maxCallPause
			})
		}
	}
	return tasks
}

func (w *Workload) runRandomCall(ctx context.Context, s namedStore, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, drawItem(random, callTimeouts...))
	defer cancel()
	registerIndex := w.drawRegisterIndex(random)
	key := w.getRegisterKey(registerIndex)
	switch draw := random.IntN(100); {
	case draw < 20:
		return w.writeUniqueKey(ctx, s, random.IntN(shardCount))
	case draw < 45:
		return w.writeKey(ctx, s, key, w.drawWrite(random, kv.ConditionNone))
	case draw < 50:
		return w.writeKey(ctx, s, key, w.drawWrite(random, drawItem(random, kv.ConditionAbsent, kv.ConditionPresent)))
	case draw < 54:
		return w.scanRegisters(ctx, s, registerIndex, random)
	}
	value, err := w.readKey(ctx, s, key)
	if value == history.ValueAbsent || random.IntN(4) > 0 {
		return err
	}
	swap := w.drawWrite(random, kv.ConditionEquals)
	swap.Expected = value
	return w.writeKey(ctx, s, key, swap)
}

func (w *Workload) drawWrite(random *rand.Rand, condition kv.Condition) history.Operation {
	if random.IntN(4) == 0 {
		return history.Operation{Condition: condition}
	}
	return history.Operation{Condition: condition, Value: w.allocateValueID()}
}

func (w *Workload) writeUniqueKey(ctx context.Context, s namedStore, shardIndex int) error {
	id := w.allocateValueID()
	return w.writeKey(ctx, s, fmt.Sprint(w.getShardPrefix(shardIndex), id), history.Operation{Value: id})
}

func (w *Workload) scanRegisters(ctx context.Context, s namedStore, firstIndex int, random *rand.Rand) error {
	keys := make([]string, 1+random.IntN(maxScanLength))
	for offset := range keys {
		keys[offset] = w.getRegisterKey(firstIndex + offset)
	}
	return w.scanKeys(ctx, s, client.ScanOptions{
		Start: []byte(keys[0]), End: []byte(w.getRegisterKey(firstIndex + len(keys))), Limit: drawItem(random, 0, 0, 1, 4), Reverse: random.IntN(2) == 0,
	}, keys)
}

// CheckProgress fails unless every shard and every contended register takes a write within recoveryTimeout.
func (w *Workload) CheckProgress(ctx context.Context) error {
	var writes errgroup.Group
	for shardIndex := range shardCount {
		writes.Go(func() error {
			return retryUntilSuccess(ctx, func(ctx context.Context) error { return w.writeUniqueKey(ctx, w.stores[0], shardIndex) })
		})
	}
	for offset := range contendedCount {
		key := w.getRegisterKey(w.getFirstContendedIndex() + offset)
		writes.Go(func() error {
			return retryUntilSuccess(ctx, func(ctx context.Context) error {
				return w.writeKey(ctx, w.stores[0], key, history.Operation{Value: w.allocateValueID()})
			})
		})
	}
	if err := writes.Wait(); err != nil {
		return fmt.Errorf("a write has not succeeded for %v: %w", recoveryTimeout, err)
	}
	return nil
}

// checkAllStores requires a write and a read of each store to succeed. A history in which all calls of one have failed is legal.
func (w *Workload) checkAllStores(ctx context.Context) error {
	var group errgroup.Group
	for _, s := range w.stores {
		group.Go(func() error {
			if err := retryUntilSuccess(ctx, func(ctx context.Context) error {
				if err := w.writeUniqueKey(ctx, s, 0); err != nil {
					return err
				}
				_, err := w.readKey(ctx, s, string(w.GetContendedKey()))
				return err
			}); err != nil {
				return fmt.Errorf("client %s: %w", s.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// FillDisks puts large values until each of its writers gets ErrDiskLimit. It returns their keys, and the latency of the slowest refusal.
func (w *Workload) FillDisks(ctx context.Context) (keys []string, maxRefusalLatency time.Duration, err error) {
	var writers errgroup.Group
	for range bulkWriterCount {
		writers.Go(func() error {
			lastSuccessTime := time.Now()
			for range maxBulkKeyCount / bulkWriterCount {
				id, startTime := firstBulkValueID+w.allocateValueID(), time.Now()
				key := fmt.Sprint(w.getShardPrefix(int(id)%shardCount), id)
				callContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
				err := w.writeKey(callContext, w.stores[0], key, history.Operation{Value: id})
				cancel()
				isAtLimit := errors.Is(err, client.ErrDiskLimit)
				w.mutex.Lock()
				if keys = append(keys, key); isAtLimit {
					maxRefusalLatency = max(maxRefusalLatency, time.Since(startTime))
				}
				w.mutex.Unlock()
				// One unknown outcome is legal, but a series of them must not hide a range that is stuck.
				switch {
				case isAtLimit:
					return nil
				case err == nil:
					lastSuccessTime = time.Now()
				case errors.Is(err, client.ErrUnavailable) || time.Since(lastSuccessTime) >= recoveryTimeout:
					return fmt.Errorf("put %q: expected success or ErrDiskLimit: %w", key, err)
				}
			}
			return fmt.Errorf("no ErrDiskLimit within %d puts of %d bytes", maxBulkKeyCount, bulkValueSize)
		})
	}
	err = writers.Wait()
	return keys, maxRefusalLatency, err
}

// ReadAndDeleteKeys reads back the keys of FillDisks, and deletes them so that the data set stays small.
func (w *Workload) ReadAndDeleteKeys(ctx context.Context, keys []string) error {
	return visitKeys(ctx, keys, func(ctx context.Context, key string) error {
		if _, err := w.readKey(ctx, w.stores[0], key); err != nil {
			return err
		}
		return w.writeKey(ctx, w.stores[0], key, history.Operation{})
	})
}

// visitKeys retries visit until it has succeeded for each key.
func visitKeys(ctx context.Context, keys []string, visit func(ctx context.Context, key string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readBackConcurrency)
	for _, key := range keys {
		group.Go(func() error {
			if err := retryUntilSuccess(ctx, func(ctx context.Context) error { return visit(ctx, key) }); err != nil {
				return fmt.Errorf("key %q: %w", key, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// getAllKeys includes the keys of refused writes.
func (w *Workload) getAllKeys(ctx context.Context) error {
	return visitKeys(ctx, w.listKeys(), func(ctx context.Context, key string) error {
		_, err := w.readKey(ctx, w.stores[0], key)
		return err
	})
}

// scanAllKeys also finds keys that no client wrote.
func (w *Workload) scanAllKeys(ctx context.Context) error {
	span := keyspace.NewPrefixSpan(w.prefix)
	return retryUntilSuccess(ctx, func(ctx context.Context) error {
		return w.scanKeys(ctx, w.stores[0], client.ScanOptions{Start: []byte(span.Start), End: []byte(span.End)}, w.listKeys())
	})
}
