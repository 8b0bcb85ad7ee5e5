package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
)

const (
	loadPrefix       = "load/"
	loadKeyCount     = 32
	loadWorkerCount  = 8
	loadScanKeyCount = 4
	// maxLoadPause bounds a worker's pause between operations, which keeps histories small enough to check.
	maxLoadPause = 4 * time.Millisecond
)

// getLoadKey returns one of the loadKeyCount keys that all workers contend on. They make good split points.
func getLoadKey(keyIndex int) string {
	return fmt.Sprintf("%s%03d", loadPrefix, keyIndex)
}

// registerOperation is a write of value, or a read that returned it. The empty value stands for a missing key.
type registerOperation struct {
	isWrite bool
	value   string
}

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(registerOperation)
		return operation.isWrite || operation.value == state, operation.value
	},
	DescribeOperation: func(input, _ any) string { return fmt.Sprintf("%+v", input) },
}

// history records what clients sent and got back, by key. It is safe for concurrent use.
type history struct {
	startTime  time.Time
	mutex      sync.Mutex
	operations map[string][]porcupine.Operation
	// successCount counts calls that succeeded, and failures holds the errors of the others.
	successCount int
	failures     []error
}

func newHistory() *history {
	return &history{startTime: time.Now(), operations: map[string][]porcupine.Operation{}}
}

func (h *history) getTime() int64 {
	return int64(time.Since(h.startTime))
}

// recordCall records one call, which has just returned err, as an operation on each of the keys that it covered.
func (h *history) recordCall(workerIndex int, callTime int64, operations map[string]registerOperation, err error) {
	returnTime := h.getTime()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil {
		h.successCount++
	} else {
		h.failures = append(h.failures, err)
		returnTime = math.MaxInt64 // A write of unknown outcome may take effect at any later time, or never.
	}
	for key, operation := range operations {
		recorded := h.operations[key]
		if err == nil || operation.isWrite && errors.Is(err, client.ErrOutcomeUnknown) {
			recorded = append(recorded, porcupine.Operation{ClientId: workerIndex, Input: operation, Call: callTime, Return: returnTime})
		}
		h.operations[key] = recorded // Even a refused write's key is read back, which shows that it had no effect.
	}
}

// findViolation returns the first key whose operations are not proven linearizable, or "".
func (h *history) findViolation() (string, porcupine.CheckResult) {
	for _, key := range slices.Sorted(maps.Keys(h.operations)) {
		if len(h.operations[key]) == 0 {
			continue
		}
		if result := porcupine.CheckOperationsTimeout(registerModel, h.operations[key], operationTimeout); result != porcupine.Ok {
			return key, result
		}
	}
	return "", porcupine.Ok
}

// loadOptions configures background load. The zero value retries each call for operationTimeout.
type loadOptions struct {
	// callTimeout bounds one call. A short one produces refusals and unknown outcomes during a fault.
	callTimeout time.Duration
	// valuePadding is added to each value's size.
	valuePadding int
}

// recordedLoad is background traffic under loadPrefix: puts, deletes, gets and scans of a few contended keys, and
// puts of keys that are written only once, whose loss no later write can hide. A cluster can have one in its life.
type recordedLoad struct {
	*history
	cluster *testCluster
	options loadOptions
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// startLoad starts the workers. They use two clients, so that the clients' route caches differ.
func (c *testCluster) startLoad(options loadOptions) *recordedLoad {
	c.t.Helper()
	if options.callTimeout == 0 {
		options.callTimeout = operationTimeout
	}
	ctx, stop := context.WithCancel(c.t.Context())
	l := &recordedLoad{history: newHistory(), cluster: c, options: options, stop: stop}
	clients := []*client.Client{c.connectClient(c.GetEndpoints()...), c.connectClient(c.GetEndpoints()...)}
	for workerIndex := range loadWorkerCount {
		l.workers.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(workerIndex)))
			for sequence := 0; ctx.Err() == nil; sequence++ {
				l.runRandomCall(clients[workerIndex%len(clients)], random, workerIndex, sequence)
				time.Sleep(time.Duration(random.Int64N(int64(maxLoadPause))))
			}
		})
	}
	c.t.Cleanup(l.workers.Wait)
	return l
}

func (l *recordedLoad) runRandomCall(c *client.Client, random *rand.Rand, workerIndex, sequence int) {
	// Stopping the load lets calls in flight finish, so that it adds no unknown outcomes.
	ctx, cancel := context.WithTimeout(l.cluster.t.Context(), l.options.callTimeout)
	defer cancel()
	keyIndex := random.IntN(loadKeyCount)
	key, uniqueName := getLoadKey(keyIndex), fmt.Sprintf("%d-%d", workerIndex, sequence)
	value := uniqueName + strings.Repeat(".", l.options.valuePadding)
	switch draw := random.IntN(100); {
	case draw < 30:
		l.writeKey(ctx, c, workerIndex, key, value)
	case draw < 45:
		l.writeKey(ctx, c, workerIndex, key+"/"+uniqueName, value)
	case draw < 55:
		l.writeKey(ctx, c, workerIndex, key, "")
	case draw < 97:
		_ = l.readKey(ctx, c, workerIndex, key) // The history has the error.
	default:
		l.scanKeys(ctx, c, workerIndex, keyIndex, min(keyIndex+loadScanKeyCount, loadKeyCount))
	}
}

// writeKey puts value, or deletes the key if value is empty.
func (l *recordedLoad) writeKey(ctx context.Context, c *client.Client, workerIndex int, key, value string) {
	var err error
	callTime := l.getTime()
	if value == "" {
		err = c.Delete(ctx, []byte(key))
	} else {
		err = c.Put(ctx, []byte(key), []byte(value))
	}
	l.recordCall(workerIndex, callTime, map[string]registerOperation{key: {isWrite: true, value: value}}, err)
}

func (l *recordedLoad) readKey(ctx context.Context, c *client.Client, workerIndex int, key string) error {
	callTime := l.getTime()
	value, err := c.Get(ctx, []byte(key))
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	l.recordCall(workerIndex, callTime, map[string]registerOperation{key: {value: string(value)}}, err)
	return err
}

// scanKeys records a scan as one read of each contended key in [firstIndex, endIndex), and checks its order.
func (l *recordedLoad) scanKeys(ctx context.Context, c *client.Client, workerIndex, firstIndex, endIndex int) {
	reads := map[string]registerOperation{}
	for keyIndex := firstIndex; keyIndex < endIndex; keyIndex++ {
		reads[getLoadKey(keyIndex)] = registerOperation{}
	}
	start, end, previousKey := getLoadKey(firstIndex), getLoadKey(endIndex), ""
	callTime := l.getTime()
	for entry, err := range c.Scan(ctx, client.ScanOptions{Start: []byte(start), End: []byte(end)}) {
		if err != nil {
			l.recordCall(workerIndex, callTime, nil, err)
			return
		}
		key := string(entry.Key)
		if key <= previousKey || key < start || key >= end {
			l.cluster.t.Errorf("scan of [%q, %q) returned %q after %q", start, end, key, previousKey)
		}
		if _, isContended := reads[key]; isContended {
			reads[key] = registerOperation{value: string(entry.Value)}
		}
		previousKey = key
	}
	l.recordCall(workerIndex, callTime, reads, nil)
}

func (l *recordedLoad) getSuccessCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.successCount
}

// waitForProgress waits until callCount more calls have succeeded. Tests use it instead of sleeping.
func (l *recordedLoad) waitForProgress(callCount int) {
	l.cluster.t.Helper()
	targetCount := l.getSuccessCount() + callCount
	waitUntil(l.cluster.t, func() error {
		if count := l.getSuccessCount(); count < targetCount {
			return fmt.Errorf("%d calls succeeded, expected %d", count, targetCount)
		}
		return nil
	})
}

// stopAndCheck stops the workers, reads every key back, and fails the test unless the whole history is linearizable.
// It returns the errors of the calls that failed. It may be called again, for example after a restart.
func (l *recordedLoad) stopAndCheck() []error {
	t := l.cluster.t
	t.Helper()
	l.stop()
	l.workers.Wait()

	group, ctx := errgroup.WithContext(newOperationContext(t))
	group.SetLimit(64)
	for _, key := range slices.Sorted(maps.Keys(l.operations)) {
		group.Go(func() error { return l.readKey(ctx, l.cluster.client, loadWorkerCount, key) })
	}
	if err := group.Wait(); err != nil {
		t.Fatalf("final read-back: %v", err)
	}

	if key, result := l.findViolation(); result != porcupine.Ok {
		path := filepath.Join(filepath.Dir(l.cluster.GetDescriptionPath()), "history.html")
		_, info := porcupine.CheckOperationsVerbose(registerModel, l.operations[key], operationTimeout)
		t.Fatalf("linearizability check of key %q returned %v; see %s (%v)", key, result, path, porcupine.VisualizePath(registerModel, info, path))
	}
	t.Logf("%d calls succeeded and %d failed, on %d keys", l.successCount, len(l.failures), len(l.operations))
	return l.failures
}

func TestHistoryCheckRejectsViolations(t *testing.T) {
	type call struct {
		registerOperation
		err error
	}
	newWrite := func(value string, err error) call { return call{registerOperation{true, value}, err} }
	newRead := func(value string) call { return call{registerOperation{false, value}, nil} }
	for name, test := range map[string]struct {
		calls    []call
		expected porcupine.CheckResult
	}{
		"lost write":            {[]call{newWrite("a", nil), newRead("")}, porcupine.Illegal},
		"stale read":            {[]call{newWrite("a", nil), newWrite("b", nil), newRead("a")}, porcupine.Illegal},
		"revived value":         {[]call{newWrite("a", nil), newWrite("", nil), newRead("a")}, porcupine.Illegal},
		"refused write applied": {[]call{newWrite("a", client.ErrUnavailable), newRead("a")}, porcupine.Illegal},
		"write applied twice":   {[]call{newWrite("a", client.ErrOutcomeUnknown), newRead("a"), newWrite("b", nil), newRead("a")}, porcupine.Illegal},
		"unknown write is late": {[]call{newWrite("a", client.ErrOutcomeUnknown), newWrite("b", nil), newRead("b"), newRead("a")}, porcupine.Ok},
	} {
		h := newHistory()
		for _, c := range test.calls {
			time.Sleep(time.Millisecond) // Calls with equal timestamps would count as concurrent.
			h.recordCall(0, h.getTime(), map[string]registerOperation{"key": c.registerOperation}, c.err)
		}
		if _, result := h.findViolation(); result != test.expected {
			t.Errorf("%s: result is %v, expected %v", name, result, test.expected)
		}
	}
}
