package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
)

const (
	burstKeyCount   = 4
	burstWriteCount = 48
	// maxBurstGap is near a write's latency, so that some writes of a key wait for the previous one and some do not.
	maxBurstGap   = 2 * time.Millisecond
	maxBurstPause = 200 * time.Millisecond
)

// burstWrite is one write of a client.Writer.
type burstWrite struct {
	key         string
	operation   history.Operation
	resultCount int
}

// listWriterTasks returns a task for each Go client that checks the order of a client.Writer.
func (w *Workload) listWriterTasks() (tasks []task) {
	for _, s := range w.stores {
		if goClient, isGoClient := s.store.(goStore); isGoClient {
			tasks = append(tasks, func(ctx context.Context, random *rand.Rand) time.Duration {
				w.recordBurst(ctx, s, w.sendBurst(ctx, goClient.Client, random))
				return maxBurstPause
			})
		}
	}
	return tasks
}

// sendBurst writes a few new keys many times without waiting, and returns the writes in call order once all have a result.
func (w *Workload) sendBurst(ctx context.Context, goClient *client.Client, random *rand.Rand) []burstWrite {
	keys, writes := make([]string, burstKeyCount), make([]burstWrite, burstWriteCount)
	for i := range keys {
		keys[i] = fmt.Sprint(w.getShardPrefix(random.IntN(shardCount)), w.allocateValueID(), "-burst")
	}
	var mutex sync.Mutex
	finishWrite := func(result client.WriteResult) {
		mutex.Lock()
		defer mutex.Unlock()
		write := &writes[result.Tag]
		if string(result.Key) != write.key {
			w.addViolation("the result of a write of key %q has key %q", write.key, result.Key)
		}
		write.operation.Status = w.finishCall("writer", write.key, result.Err)
		write.resultCount++
	}
	writer := goClient.NewWriter(client.WriterOptions{Timeout: drawItem(random, callTimeouts...), OnResult: finishWrite})
	for i := range writes {
		write, tag := &writes[i], uint64(i)
		write.key, write.operation = drawItem(random, keys...), w.drawWrite(random, kv.ConditionNone)
		write.operation.IsWrite, write.operation.Start = true, w.getInstant()
		var err error
		if key := []byte(write.key); write.operation.Value == history.ValueAbsent {
			err = writer.Delete(ctx, key, tag)
		} else {
			err = writer.Put(ctx, key, encodeValue(write.operation.Value), tag)
		}
		if err != nil {
			finishWrite(client.WriteResult{Key: []byte(write.key), Tag: tag, Err: err})
		}
		time.Sleep(time.Duration(random.Int64N(int64(maxBurstGap))))
	}
	_ = writer.Close() // Each write has its own result.
	return writes
}

// recordBurst omits all of a key's acknowledged writes but the last, so that a later read of any other is a violation.
// The history alone would accept every order, since the writes overlap.
func (w *Workload) recordBurst(ctx context.Context, s namedStore, writes []burstWrite) {
	lastAcknowledged := map[string]int{}
	for i, write := range writes {
		if write.operation.Status == kv.StatusOK {
			lastAcknowledged[write.key] = i
		}
	}
	for i, write := range writes {
		if write.resultCount != 1 {
			w.addViolation("a Writer gave %d results for a write of key %q, expected 1", write.resultCount, write.key)
		}
		if write.operation.Status != kv.StatusOK || i == lastAcknowledged[write.key] {
			w.recordOperation(s, write.key, write.operation)
		} else if write.operation.Value != history.ValueAbsent {
			w.omittedValueEnds.Store(write.operation.Value, w.getInstant())
		} else {
			w.countOmittedDelete(write.key)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = w.readKey(ctx, s, writes[0].key) // The history has the outcome, and the final steps read all keys.
}
