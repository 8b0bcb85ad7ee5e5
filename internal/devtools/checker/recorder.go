package checker

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
)

const (
	maxViolationCount = 20
	valueIDSize       = 8
	// A value's size follows from its ID. IDs from firstBulkValueID on have bulkValueSize bytes.
	maxValuePadding                  = 200
	bulkValueSize                    = 128 << 10
	firstBulkValueID history.ValueID = 1 << 30
)

// recorder makes calls and keeps their history. It is safe for concurrent use.
type recorder struct {
	startTime  time.Time
	valueCount atomic.Int64

	mutex      sync.Mutex
	history    history.History
	counts     map[string]int64
	violations []error
	// omittedDeleteCounts has, for each key, the number of acknowledged deletes that history lacks.
	omittedDeleteCounts map[string]int
}

func newRecorder() *recorder {
	return &recorder{startTime: time.Now(), history: history.History{}, counts: map[string]int64{}, omittedDeleteCounts: map[string]int{}}
}

// encodeValue returns the ID and then bytes derived from it, so that a reader can check every byte. It returns nil for no value.
func encodeValue(id history.ValueID) []byte {
	if id == history.ValueAbsent {
		return nil
	}
	size := valueIDSize + int(uint64(id)%maxValuePadding)
	if id >= firstBulkValueID {
		size = bulkValueSize
	}
	value := binary.LittleEndian.AppendUint64(make([]byte, 0, size+valueIDSize), uint64(id))
	for source := rand.NewPCG(uint64(id), 0); len(value) < size; {
		value = binary.LittleEndian.AppendUint64(value, source.Uint64())
	}
	return value[:size]
}

func (r *recorder) allocateValueID() history.ValueID {
	return history.ValueID(r.valueCount.Add(1))
}

func (r *recorder) getInstant() history.Instant { return r.convertTime(time.Now()) }

func (r *recorder) convertTime(t time.Time) history.Instant {
	elapsed := t.Sub(r.startTime)
	return history.Instant{Order: int64(elapsed), Elapsed: elapsed}
}

func (r *recorder) addViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.violations) < maxViolationCount {
		r.violations = append(r.violations, fmt.Errorf("at %.6f s: %s", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...)))
	}
}

func (r *recorder) countOutcome(name string, status kv.Status) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[name+": "+status.String()]++
}

func (r *recorder) countOmittedDelete(key string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.omittedDeleteCounts[key]++
}

// finishCall counts a call. A permanent failure is a violation, because no fault damages stored data.
func (r *recorder) finishCall(name, key string, err error) kv.Status {
	status := classifyError(err)
	if status == kv.StatusInvalid || kv.GetStatus(err) == kv.StatusFailed && errors.As(err, new(*kv.Error)) {
		r.addViolation("%s of key %q failed permanently: %v", name, key, err)
	}
	r.countOutcome(name, status)
	return status
}

func (r *recorder) recordOperation(s namedStore, key string, operation history.Operation) {
	operation.Client, operation.End = s.name, r.getInstant()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history[key] = append(r.history[key], &operation)
}

// recordValue records a read that returned value, and returns the value's ID.
func (r *recorder) recordValue(s namedStore, key string, start history.Instant, value []byte) history.ValueID {
	id := r.decodeValue(key, value)
	if id != history.ValueAbsent {
		r.recordOperation(s, key, history.Operation{Start: start, Value: id})
	}
	return id
}

// decodeValue is the inverse of encodeValue. For any other value it adds a violation, and returns history.ValueAbsent.
func (r *recorder) decodeValue(key string, value []byte) (id history.ValueID) {
	if len(value) >= valueIDSize {
		id = history.ValueID(binary.LittleEndian.Uint64(value))
	}
	if id <= history.ValueAbsent || !bytes.Equal(value, encodeValue(id)) {
		r.addViolation("key %q has a value of %d bytes, starting %.24x, that no client wrote", key, len(value), value)
		return history.ValueAbsent
	}
	return id
}

func (r *recorder) readKey(ctx context.Context, s namedStore, key string) (history.ValueID, error) {
	start := r.getInstant()
	value, err := s.Get(ctx, []byte(key))
	switch r.finishCall("get", key, err) {
	case kv.StatusOK:
		return r.recordValue(s, key, start, value), nil
	case kv.StatusNotFound:
		r.recordOperation(s, key, history.Operation{Start: start})
		return history.ValueAbsent, nil
	default:
		return history.ValueAbsent, err
	}
}

// writeKey runs the put or delete that the Value, Condition and Expected of write describe.
func (r *recorder) writeKey(ctx context.Context, s namedStore, key string, write history.Operation) error {
	name, request := "put", writeRequest{[]byte(key), encodeValue(write.Value), write.Condition, encodeValue(write.Expected)}
	if write.Value == history.ValueAbsent {
		name = "delete"
	}
	if write.Condition != kv.ConditionNone {
		name = "conditional " + name
	}
	write.IsWrite, write.Start = true, r.getInstant()
	err := s.Write(ctx, request)
	write.Status = r.finishCall(name, key, err)
	r.recordOperation(s, key, write)
	return err
}

// scanKeys records a read of each key that the scan returned or skipped. sortedKeys holds every key that can exist in the span.
func (r *recorder) scanKeys(ctx context.Context, s namedStore, options client.ScanOptions, sortedKeys []string) error {
	remaining := slices.Clone(sortedKeys)
	if options.Reverse {
		slices.Reverse(remaining)
	}
	start, entryCount := r.getInstant(), 0
	recordAbsentKeys := func(keys []string) {
		for _, key := range keys {
			r.recordOperation(s, key, history.Operation{Start: start})
		}
	}
	for entry, err := range s.Scan(ctx, options) {
		if err != nil {
			r.finishCall("scan", string(options.Start), err)
			return err
		}
		index := slices.Index(remaining, string(entry.Key))
		if entryCount++; index < 0 || options.Limit > 0 && entryCount > options.Limit {
			r.addViolation("entry %d of a scan of [%q, %q) with limit %d has key %q, which is unknown, out of order or past the limit", entryCount, options.Start, options.End, options.Limit, entry.Key)
			return nil
		}
		recordAbsentKeys(remaining[:index])
		r.recordValue(s, remaining[index], start, entry.Value)
		remaining = remaining[index+1:]
	}
	if options.Limit == 0 || entryCount < options.Limit {
		recordAbsentKeys(remaining)
	}
	r.countOutcome("scan", kv.StatusOK)
	return nil
}

// listKeys returns, sorted, every key that a call has named.
func (r *recorder) listKeys() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.history))
}

// checkHistory returns the violations that single calls showed, and those of the first keys that are not linearizable.
// No call may be in progress, here and in the methods below.
func (r *recorder) checkHistory() error {
	violations, keyCount := slices.Clone(r.violations), 0
	for _, key := range r.listKeys() {
		if err := (history.History{key: r.history[key]}).CheckLinearizability(); err != nil {
			if keyCount++; len(violations) < maxViolationCount {
				violations = append(violations, err)
			}
		}
	}
	if keyCount > 0 {
		violations = append(violations, fmt.Errorf("%d of %d keys are not linearizable", keyCount, len(r.history)))
	}
	return errors.Join(violations...)
}

func (r *recorder) fillReport(report *Report) {
	report.Counts, report.KeyCount = r.counts, len(r.history)
	for _, operations := range r.history {
		report.OperationCount += len(operations)
	}
}

// saveHistory writes one line for each operation, grouped by key.
func (r *recorder) saveHistory(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	buffered := bufio.NewWriter(compressor)
	for _, key := range r.listKeys() {
		for _, operation := range r.history[key] {
			fmt.Fprintln(buffered, key, operation)
		}
	}
	return errors.Join(buffered.Flush(), compressor.Close(), file.Close())
}
