package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// clientConcurrency is the number of operations that one client has in flight.
const clientConcurrency = 3

// workload is the keys that clients use and the record of what they saw.
type workload struct {
	keys []string // sorted
	// keysByPopularity puts the busy keys, which collect races, before the quiet ones, which turn cold.
	keysByPopularity []string
	values           []string // by history.ValueID
	valueIDs         map[string]history.ValueID
	// lastSeen supplies compare-and-swap with a value that is likely to be current.
	lastSeen   map[string]history.ValueID
	history    history.History
	eventCount int64
	snapshots  []*recordedSnapshot

	importedRows          []importedRow
	hasAllowedDeletedKeys bool
	feeds                 []*recordedFeed
}

func newWorkload(random *rand.Rand, keyCount int) *workload {
	const keysPerPrefix = 4
	w := &workload{values: []string{""}, valueIDs: map[string]history.ValueID{}, lastSeen: map[string]history.ValueID{}, history: history.History{}}
	for index := range keyCount {
		w.keys = append(w.keys, fmt.Sprintf("m/%03d/%d", index/keysPerPrefix, index%keysPerPrefix))
	}
	for _, index := range random.Perm(keyCount) {
		w.keysByPopularity = append(w.keysByPopularity, w.keys[index])
	}
	w.keys = append(w.keys, counterKey)
	return w
}

func (w *workload) drawKey(random *rand.Rand) string {
	return w.keysByPopularity[int(math.Pow(random.Float64(), 2.5)*float64(len(w.keysByPopularity)))]
}

// drawBoundary returns a key or the prefix of one.
func (w *workload) drawBoundary(random *rand.Rand) keyspace.Key {
	key := w.drawKey(random)
	return keyspace.Key(key[:len(key)-random.IntN(2)])
}

func (w *workload) drawSpan(random *rand.Rand) keyspace.Span {
	first, second := w.drawBoundary(random), w.drawBoundary(random)
	switch {
	case random.IntN(4) == 0:
		return keyspace.UserSpan
	case first == second || drawBool(random):
		return keyspace.NewPrefixSpan(first)
	default:
		return keyspace.Span{Start: min(first, second), End: max(first, second)}
	}
}

func (w *workload) addValue(random *rand.Rand, maxSize int) history.ValueID {
	id := history.ValueID(len(w.values))
	value := fmt.Appendf(nil, "%d:", id)
	for size := random.IntN(maxSize); len(value) < size; {
		value = fmt.Appendf(value, "%x", random.Uint64())
	}
	w.values, w.valueIDs[string(value)] = append(w.values, string(value)), id
	return id
}

// client is a process with its own router.
type client struct {
	*cluster
	host    *host
	process *sched.Process
	router  *router.Router
}

func (c *cluster) addClient(name string) *client {
	h := c.network.addHost(name)
	h.process = c.simulation.NewProcess(name)
	return &client{cluster: c, host: h, process: h.process, router: router.New(router.Options{
		Scheduler: h.process, Dialer: socket{h, h.process}, Endpoints: c.listAddresses(),
	})}
}

func (c *client) getDeadline(timeout time.Duration) time.Time { return c.process.Now().Add(timeout) }

func (c *client) takeInstant() history.Instant {
	c.workload.eventCount++
	return history.Instant{Order: c.workload.eventCount, Elapsed: c.simulation.GetElapsedTime()}
}

func (c *client) recordOperation(key string, o history.Operation) {
	o.Client = c.host.address
	c.workload.history[key] = append(c.workload.history[key], &o)
	if o.Status == kv.StatusOK {
		c.workload.lastSeen[key] = o.Value
	}
	c.logger.Debug("operation", "key", key, "result", &o)
}

// executeRequest fails the run on a permanent error, which no fault justifies unless it has corrupted a disk.
func (c *client) executeRequest(name string, request kv.Request, timeout time.Duration) kv.Response {
	response := c.router.Execute(request, c.getDeadline(timeout))
	c.coverage["client "+name+": "+response.Status.String()]++
	if response.Status == kv.StatusInvalid || response.Status == kv.StatusFailed && !c.hasFlippedBits && !c.namesDamagedObject(response.GetError().Error()) {
		c.failRun("%s of key %q: %v", name, request.Key, response.GetError())
	}
	return response
}

func (c *client) identifyValue(key string, value []byte) history.ValueID {
	id, isKnown := c.workload.valueIDs[string(value)]
	if !isKnown {
		c.failRun("key %q has the value %.40q, which no client wrote", key, value)
	}
	return id
}

func (c *client) readKey(key string, timeout time.Duration) (history.ValueID, error) {
	o := history.Operation{Start: c.takeInstant()}
	response := c.executeRequest("get", kv.Request{Kind: kv.KindGet, Key: []byte(key)}, timeout)
	if response.Status == kv.StatusOK {
		o.Value = c.identifyValue(key, response.Value)
	} else if response.Status != kv.StatusNotFound {
		return 0, response.GetError()
	}
	o.End = c.takeInstant()
	c.recordOperation(key, o)
	return o.Value, nil
}

// writeKey runs the put or delete that o describes.
func (c *client) writeKey(key string, o history.Operation, timeout time.Duration) kv.Response {
	request := kv.Request{Kind: kv.KindDelete, Key: []byte(key), Condition: o.Condition, Expected: []byte(c.workload.values[o.Expected])}
	if o.Value != history.ValueAbsent {
		request.Kind, request.Value = kv.KindPut, []byte(c.workload.values[o.Value])
	}
	o.IsWrite, o.Start = true, c.takeInstant()
	o.IsCountedDelete = request.Kind == kv.KindDelete && o.Condition == kv.ConditionPresent && o.Start.Order%2 == 0
	request.IsCountedDelete = o.IsCountedDelete
	response := c.executeRequest("write", request, timeout)
	o.Status, o.End = response.Status, c.takeInstant()
	c.recordOperation(key, o)
	return response
}

// scanSpan records a read of every key that the scan returned or skipped.
func (c *client) scanSpan(options router.ScanOptions, timeout time.Duration) error {
	remaining := slices.DeleteFunc(slices.Clone(c.workload.keys), func(key string) bool { return !options.Span.ContainsKey(keyspace.Key(key)) })
	if options.IsReverse {
		slices.Reverse(remaining)
	}
	start, entryCount := c.takeInstant(), 0
	recordAbsent := func(keys []string) {
		for _, key := range keys {
			c.recordOperation(key, history.Operation{Start: start, End: c.takeInstant()})
		}
	}
	for entry, err := range router.Scan(options, func(request kv.Request) kv.Response { return c.executeRequest("scan", request, timeout) }) {
		if err != nil {
			return err
		}
		if isGroupKey(entry.Key) {
			entryCount++
			continue
		}
		key := string(entry.Key)
		index := slices.Index(remaining, key)
		if index < 0 {
			c.failRun("a scan with options %+v returned key %q out of order or outside its span", options, key)
			return nil
		}
		recordAbsent(remaining[:index])
		c.recordOperation(key, history.Operation{Start: start, End: c.takeInstant(), Value: c.identifyValue(key, entry.Value)})
		remaining, entryCount = remaining[index+1:], entryCount+1
	}
	if options.Limit == 0 || entryCount < options.Limit {
		recordAbsent(remaining)
	}
	return nil
}

func (c *client) runRandomOperation() {
	random, w := c.process.Random(), c.workload
	key, timeout := w.drawKey(random), drawDuration(random, 50*time.Millisecond, 20*time.Second)
	// A read that fails has no result to check.
	isPlain := c.scenario.PlainPercent > 0 && random.IntN(100) < c.scenario.PlainPercent
	switch choice := random.IntN(100); {
	case isPlain && choice >= 15:
		c.writeKey(key, history.Operation{Value: w.addValue(random, c.scenario.MaxValueSize)}, timeout)
	case choice < 35:
		_, _ = c.readKey(key, timeout)
	case choice < 38:
		_ = c.scanSpan(router.ScanOptions{Span: w.drawSpan(random), Limit: drawItem(random, 0, 1, 5), IsReverse: drawBool(random)}, timeout)
	case choice < 38+c.scenario.DeleteRangePercent:
		c.deleteSpan(w.drawErasedSpan(random), timeout)
	default:
		var write history.Operation
		if random.IntN(5) > 0 {
			write.Value = w.addValue(random, c.scenario.MaxValueSize)
		}
		if random.IntN(4) == 0 {
			write.Condition = drawItem(random, kv.ConditionAbsent, kv.ConditionPresent)
			if seen := w.lastSeen[key]; seen != history.ValueAbsent && drawBool(random) {
				write.Condition, write.Expected = kv.ConditionEquals, seen
			}
		}
		c.writeKey(key, write, timeout)
	}
}

// runTasks repeats run on taskCount tasks of the client's process until the fault phase ends.
func (c *client) runTasks(taskCount int, run func(), maxPause time.Duration) {
	_ = sched.RunParallel(c.process, taskCount, taskCount, func(int) error {
		for !c.isQuiescing {
			run()
			c.process.Sleep(drawDuration(c.process.Random(), maxPause/300, maxPause))
		}
		return nil
	})
}
