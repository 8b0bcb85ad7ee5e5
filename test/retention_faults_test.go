//go:build linux

package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/curlew-grid/tierkv/client"
)

const (
	// expiringPrefix lies between the checker's prefixes, so its keys share a range with keys that must stay.
	expiringPrefix, expiringEnd = "d/", "d0"
	// expiringKeyCount makes the mean interval between the writes of a key exceed retentionDuration.
	expiringKeyCount  = 2000
	retentionDuration = 8 * time.Second
)

// expiringRegisterModel is a register whose value is the call time of its write, and may disappear retentionDuration
// later. The output of an operation is its return time.
var expiringRegisterModel = porcupine.Model{
	Init: registerModel.Init,
	Step: func(state, input, returnTime any) (bool, any) {
		writeTime, err := strconv.ParseInt(state.(string), 10, 64)
		if err == nil && input == (registerOperation{}) {
			return returnTime.(int64) >= writeTime+int64(retentionDuration), ""
		}
		return registerModel.Step(state, input, nil)
	},
}

func TestRetentionHoldsUnderFaults(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full, because it repeats TestPromisesHoldUnderFaults")
	}
	c := startFaultCluster(t)
	c.runCommand("retention", "set", "--prefix", expiringPrefix, retentionDuration.String())
	load := c.startExpiringLoad()
	c.checkUnderFaults(nil)
	load.stop()
	load.workers.Wait()

	for key, operations := range load.operations {
		for index := range operations {
			operations[index].Output = operations[index].Return
		}
		if len(operations) > 0 && !porcupine.CheckOperations(expiringRegisterModel, operations) {
			t.Fatalf("key %q expired early or is not linearizable: %+v", key, operations)
		}
	}
	t.Logf("on expiring keys, %d calls succeeded and %d failed", load.successCount, len(load.failures))
	options := client.ScanOptions{Start: []byte(expiringPrefix), End: []byte(expiringEnd)}
	waitUntil(t, func() error {
		for entry, err := range c.client.Scan(newOperationContext(t), options) {
			requireNoError(t, err)
			return fmt.Errorf("key %q has not expired", entry.Key)
		}
		return nil
	})
}

func (c *testCluster) startExpiringLoad() *recordedLoad {
	ctx, stop := context.WithCancel(c.t.Context())
	load := &recordedLoad{history: newHistory(), cluster: c, stop: stop}
	for workerIndex := range loadWorkerCount {
		load.workers.Go(func() {
			random := rand.New(rand.NewPCG(*faultSeed, uint64(workerIndex)))
			for ; ctx.Err() == nil; time.Sleep(maxLoadPause) {
				key := fmt.Sprint(expiringPrefix, random.IntN(expiringKeyCount))
				callContext, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
				if random.IntN(16) == 0 {
					load.writeKey(callContext, c.client, workerIndex, key, fmt.Sprint(load.getTime()))
				} else {
					_ = load.readKey(callContext, c.client, workerIndex, key) // The history has the error.
				}
				cancel()
			}
		})
	}
	c.t.Cleanup(load.workers.Wait)
	load.waitForProgress(expiringKeyCount)
	return load
}
