package pipeline

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// runWaitingWrites runs a put of each key, and returns how long each key's result took.
func runWaitingWrites(options Options, keys [][]byte) map[string]time.Duration {
	startTime, durations := time.Now(), map[string]time.Duration{}
	options.Timeout, options.UnknownKeys = testTimeout, new(KeySet)
	options.Deliver = func(steps []*Step) { durations[string(steps[0].Request.Key)] = time.Since(startTime) }
	p := New(options)
	defer p.Close()
	for _, key := range keys {
		p.AddCommand(kv.Request{Kind: kv.KindPut}, [][]byte{key}, false)
	}
	p.Run(context.Background())
	return durations
}

func TestWaitingWritesAreNotPolled(t *testing.T) {
	const writeCount, maxChecksPerWrite = 200, 10
	runWithNode(t, 0, 10, func(n *testNode) {
		var checkCount atomic.Int64
		options := n.newOptions(new(int))
		options.Authorize = func(*kv.Request) error {
			checkCount.Add(1)
			return nil
		}
		if runWaitingWrites(options, listKeys("down", writeCount)); checkCount.Load() > writeCount*maxChecksPerWrite {
			t.Errorf("%d checks, expected at most %d", checkCount.Load(), writeCount*maxChecksPerWrite)
		}
	})
}

func TestDenialEndsWaitingWriteWithinTwoTicks(t *testing.T) {
	for _, isForOneKey := range []bool{false, true} {
		runWithNode(t, 0, 10, func(n *testNode) {
			// The last write succeeds, so the tick must find another to check.
			keys, denialTime := append(listKeys("down", 200), []byte("hot")), time.Now().Add(time.Second)
			options := n.newOptions(new(int))
			options.Authorize = func(request *kv.Request) error {
				if time.Now().After(denialTime) && (!isForOneKey || bytes.Equal(request.Key, keys[0])) {
					return kv.NewError(kv.StatusDenied, "revoked")
				}
				return nil
			}
			options.GetRightsVersion = func() uint64 {
				if isForOneKey && time.Now().After(denialTime) {
					return 2
				}
				return 1
			}
			if duration := runWaitingWrites(options, keys)[string(keys[0])]; duration > time.Second+2*tickInterval {
				t.Errorf("denial of one key: %t; the write ended after %s, expected at most %s", isForOneKey, duration, time.Second+2*tickInterval)
			}
		})
	}
}
