package objstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// memoryPageSize is far below S3's page size, so that small tests exercise paging.
const memoryPageSize = 100

var (
	errStoreDown = errors.New("object store is down")
	errInjected  = errors.New("injected internal error")
)

// Memory is a Store for tests and simulations, with the faults of s3sim.
type Memory struct {
	*memoryBucket
	scheduler sched.Scheduler
}

type memoryBucket struct {
	FaultInjector
	// clock times throttling and delayed writes, since the clocks of simulated processes differ.
	clock    sched.Scheduler
	mutex    sync.Mutex
	objects  map[string]memoryObject
	latePuts []memoryPut
}

type memoryObject struct {
	data    []byte
	version Version
}

type memoryPut struct {
	name      string
	data      []byte
	expected  *Version
	writeTime time.Time
}

// NewMemory returns an empty, healthy store.
func NewMemory(scheduler sched.Scheduler) *Memory {
	return &Memory{memoryBucket: &memoryBucket{clock: scheduler, objects: map[string]memoryObject{}}, scheduler: scheduler}
}

// WithScheduler returns a handle on the same bucket for the tasks of another simulated process.
func (m *Memory) WithScheduler(scheduler sched.Scheduler) *Memory {
	return &Memory{memoryBucket: m.memoryBucket, scheduler: scheduler}
}

// GetStats returns the request counts and the stored totals.
func (m *Memory) GetStats() Stats {
	stats := m.GetRequestCounts()
	for _, object := range m.ListObjects("") {
		stats.Objects++
		stats.Bytes += object.Size
	}
	return stats
}

// ListObjects returns the objects with the prefix in name order. It is not a request, so faults do not apply.
func (m *Memory) ListObjects(prefix string) []ObjectInfo {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.applyLatePuts()
	var objects []ObjectInfo
	for name, object := range m.objects {
		if strings.HasPrefix(name, prefix) {
			objects = append(objects, ObjectInfo{Name: name, Size: int64(len(object.data))})
		}
	}
	slices.SortFunc(objects, func(a, b ObjectInfo) int { return strings.Compare(a.Name, b.Name) })
	return objects
}

// SetObject stores data, or deletes the object if data is nil. It is not a request, so faults do not apply.
func (m *Memory) SetObject(name string, data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if delete(m.objects, name); data != nil {
		m.storeObject(memoryPut{name: name, data: bytes.Clone(data)})
	}
}

// Put implements Store.
func (m *Memory) Put(name string, data []byte, deadline time.Time) error {
	return m.putObject(memoryPut{name: name, data: bytes.Clone(data)}, deadline)
}

// PutIfVersion implements Store.
func (m *Memory) PutIfVersion(name string, data []byte, expected Version, deadline time.Time) error {
	return m.putObject(memoryPut{name: name, data: bytes.Clone(data), expected: &expected}, deadline)
}

func (m *Memory) putObject(put memoryPut, deadline time.Time) error {
	startTime := m.clock.Now()
	decision, err := m.beginRequest(OperationPut, put.name, deadline)
	if decision.Outcome == OutcomeTruncatedObject {
		put.data = put.data[:decision.GetDamageOffset(int64(len(put.data)))]
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.applyLatePuts()
	switch {
	case errors.Is(err, sched.ErrTimeout) && getOutcomeError(decision.Outcome) == nil:
		// The server finishes a request that timed out at its client.
		put.writeTime = startTime.Add(decision.Latency)
		m.latePuts = append(m.latePuts, put)
	case err != nil:
	case decision.Outcome == OutcomeDelayedWrite:
		put.writeTime = m.clock.Now().Add(decision.GetWriteDelay())
		m.latePuts, err = append(m.latePuts, put), errInjected
	case !m.storeObject(put):
		err = ErrConflict
	case decision.Outcome == OutcomeLostAcknowledgement:
		err = errInjected
	}
	return err
}

// storeObject reports whether the put's condition held.
func (b *memoryBucket) storeObject(put memoryPut) bool {
	if put.expected != nil && *put.expected != b.objects[put.name].version {
		return false
	}
	// As on real servers, a put of the same content keeps the version.
	b.objects[put.name] = memoryObject{data: put.data, version: Version(fmt.Sprintf("%016x", xxh3.Hash(put.data)))}
	return true
}

func (b *memoryBucket) applyLatePuts() {
	now := b.clock.Now()
	b.latePuts = slices.DeleteFunc(b.latePuts, func(put memoryPut) bool {
		isDue := !put.writeTime.After(now)
		if isDue {
			b.storeObject(put)
		}
		return isDue
	})
}

func (b *memoryBucket) findObject(name string) (memoryObject, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.applyLatePuts()
	object, isFound := b.objects[name]
	if !isFound {
		return object, ErrNotFound
	}
	return object, nil
}

// Get implements Store.
func (m *Memory) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	decision, err := m.beginRequest(OperationGet, name, deadline)
	if err != nil {
		return nil, err
	}
	object, err := m.findObject(name)
	if err != nil {
		return nil, err
	}
	size := int64(len(object.data))
	if offset > 0 && offset >= size || offset+length > size {
		return nil, fmt.Errorf("%w: it has %d bytes", ErrTruncated, size)
	}
	if length < 0 {
		length = size - offset
	}
	data := takeBuffer(length)
	copy(data, object.data[offset:])
	switch {
	case length == 0:
	case decision.Outcome == OutcomeShortBody:
		return nil, io.ErrUnexpectedEOF
	case decision.Outcome == OutcomeCorruptBody:
		data[decision.GetDamageOffset(length)] ^= 1
	}
	return data, nil
}

// GetAttributes implements Store.
func (m *Memory) GetAttributes(name string, deadline time.Time) (Attributes, error) {
	decision, err := m.beginRequest(OperationHead, name, deadline)
	if err != nil {
		return Attributes{}, err
	}
	object, err := m.findObject(name)
	if err != nil {
		return Attributes{}, err
	}
	attributes := Attributes{Size: int64(len(object.data)), Version: object.version, ServerTime: m.clock.Now().Truncate(time.Second)}
	attributes.Expiration = decision.Expiration
	if !decision.OmitsChecksum {
		attributes.Checksum, attributes.HasChecksum = codec.ComputeChecksum(object.data), true
	}
	return attributes, nil
}

// List implements Store.
func (m *Memory) List(prefix, token string, deadline time.Time) ([]ObjectInfo, string, error) {
	if _, err := m.beginRequest(OperationList, "", deadline); err != nil {
		return nil, "", err
	}
	objects := slices.DeleteFunc(m.ListObjects(prefix), func(object ObjectInfo) bool { return object.Name <= token })
	if len(objects) <= memoryPageSize {
		return objects, "", nil
	}
	return objects[:memoryPageSize], objects[memoryPageSize-1].Name, nil
}

// Delete implements Store.
func (m *Memory) Delete(names []string, deadline time.Time) error {
	if len(names) > MaxDeleteCount {
		return fmt.Errorf("delete of %d objects exceeds the limit of %d", len(names), MaxDeleteCount)
	}
	if _, err := m.beginRequest(OperationDelete, "", deadline); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.applyLatePuts()
	for _, name := range names {
		delete(m.objects, name)
	}
	return nil
}

// beginRequest waits out the request's latency and returns the error of an outcome that has no effect.
func (m *Memory) beginRequest(operation Operation, name string, deadline time.Time) (Decision, error) {
	decision := m.DecideRequest(operation, name, m.clock.Now(), m.scheduler.Random())
	if remaining := deadline.Sub(m.scheduler.Now()); !deadline.IsZero() && remaining < decision.Latency {
		m.scheduler.Sleep(max(remaining, 0))
		return decision, sched.ErrTimeout
	}
	if decision.Latency > 0 {
		m.scheduler.Sleep(decision.Latency)
	}
	return decision, getOutcomeError(decision.Outcome)
}

func getOutcomeError(outcome Outcome) error {
	switch outcome {
	case OutcomeDown:
		return errStoreDown
	case OutcomeThrottled:
		return ErrThrottled
	case OutcomeError:
		return errInjected
	default:
		return nil
	}
}
