package checker

import (
	"context"
	"errors"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
)

// defectiveStore is a map for one goroutine, which shows its defect in one of every 20 chances.
type defectiveStore struct {
	defect           string
	random           *rand.Rand
	values, previous map[string][]byte
}

func (s *defectiveStore) injectsDefect(defect string) bool {
	return s.defect == defect && s.random.IntN(20) == 0
}

func (s *defectiveStore) Close() error { return nil }

func (s *defectiveStore) Get(_ context.Context, key []byte) ([]byte, error) {
	value, previous := s.values[string(key)], s.previous[string(key)]
	switch {
	case value != nil && previous != nil && s.injectsDefect("stale read"), value == nil && previous != nil && s.injectsDefect("revived value"):
		return previous, nil
	case value == nil:
		return nil, client.ErrNotFound
	case len(value) > valueIDSize && s.injectsDefect("truncated value"):
		return value[:len(value)-1], nil
	}
	return value, nil
}

func (s *defectiveStore) Write(_ context.Context, request writeRequest) error {
	key, current := string(request.key), s.values[string(request.key)]
	isMet := map[kv.Condition]bool{
		kv.ConditionNone: true, kv.ConditionAbsent: current == nil, kv.ConditionPresent: current != nil, kv.ConditionEquals: slices.Equal(current, request.expected),
	}[request.condition]
	// Only the final read-back can find the defects of unique keys.
	isUnique := strings.Contains(key, "/u/")
	switch {
	case !isMet && !s.injectsDefect("ignored condition"):
		return client.ErrConditionFailed
	case isUnique && s.injectsDefect("lost write"):
		return nil
	case s.injectsDefect("none"):
		return drawItem(s.random, client.ErrUnavailable, client.ErrDiskLimit, client.ErrOutcomeUnknown)
	}
	s.previous[key], s.values[key] = current, request.value
	switch {
	case isUnique && s.injectsDefect("refused write applied"):
		return client.ErrUnavailable
	case isUnique && s.injectsDefect("write applied at the disk limit"):
		return client.ErrDiskLimit
	case isUnique && s.injectsDefect("key that nobody wrote"):
		s.values[key+"x"] = request.value
	case s.injectsDefect("none"):
		return client.ErrOutcomeUnknown
	}
	return nil
}

func (s *defectiveStore) Scan(_ context.Context, options client.ScanOptions) iter.Seq2[client.Entry, error] {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(s.values)), func(key string) bool {
		return key < string(options.Start) || key >= string(options.End) || s.values[key] == nil || s.injectsDefect("scan skips a key")
	})
	if options.Reverse != s.injectsDefect("scan in the wrong order") {
		slices.Reverse(keys)
	}
	if options.Limit > 0 && !s.injectsDefect("scan past its limit") {
		keys = keys[:min(len(keys), options.Limit)]
	}
	return func(yield func(client.Entry, error) bool) {
		for _, key := range keys {
			if !yield(client.Entry{Key: []byte(key), Value: s.values[key]}, nil) {
				return
			}
		}
	}
}

func TestChecksDetectEachDefect(t *testing.T) {
	const callCount, notLinearizable, badScan = 4000, "not linearizable", "unknown, out of order or past the limit"
	for defect, expectedMessage := range map[string]string{
		"none":                            "",
		"lost write":                      notLinearizable,
		"stale read":                      notLinearizable,
		"revived value":                   notLinearizable,
		"ignored condition":               notLinearizable,
		"refused write applied":           notLinearizable,
		"write applied at the disk limit": notLinearizable,
		"scan skips a key":                notLinearizable,
		"truncated value":                 "no client wrote",
		"key that nobody wrote":           badScan,
		"scan in the wrong order":         badScan,
		"scan past its limit":             badScan,
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			s := namedStore{&defectiveStore{defect, rand.New(rand.NewPCG(1, 1)), map[string][]byte{}, map[string][]byte{}}, "fake"}
			w, random := newWorkload([]namedStore{s}, "check/"), rand.New(rand.NewPCG(1, 2))
			for range callCount {
				_ = w.runRandomCall(t.Context(), s, random) // The history has the outcome.
			}
			if err := w.scanAllKeys(t.Context()); err != nil {
				t.Fatal(err)
			}
			if err := w.checkHistory(); (err == nil) != (expectedMessage == "") || err != nil && !strings.Contains(err.Error(), expectedMessage) {
				t.Errorf("checkHistory returned %.500v, expected an error that contains %q", err, expectedMessage)
			}
		})
	}
}

func newFakeStore() namedStore {
	return namedStore{&defectiveStore{values: map[string][]byte{}, previous: map[string][]byte{}}, "fake"}
}

func TestBurstMustEndWithItsLastAcknowledgedWrite(t *testing.T) {
	statuses := []kv.Status{kv.StatusOK, kv.StatusUnknown, kv.StatusOK, kv.StatusRetry}
	for storedIndex, isLegal := range []bool{false, true, true, false} {
		s := newFakeStore()
		w := newWorkload([]namedStore{s}, "check/")
		var writes []burstWrite
		for _, status := range statuses {
			writes = append(writes, burstWrite{"key", history.Operation{IsWrite: true, Start: w.getInstant(), Value: w.allocateValueID(), Status: status}, 1})
		}
		s.store.(*defectiveStore).values["key"] = encodeValue(writes[storedIndex].operation.Value)
		time.Sleep(time.Millisecond) // Calls with equal timestamps would count as concurrent.
		w.recordBurst(t.Context(), s, writes)
		if err := w.checkHistory(); (err == nil) != isLegal {
			t.Errorf("with the value of write %d, checkHistory returned %v, expected a legal history: %t", storedIndex, err, isLegal)
		}
	}
}

func TestBackupMustHoldAValueFromItsInterval(t *testing.T) {
	const key = "check/key"
	// The backup overlaps only the write of value 3.
	for copiedValue, isLegal := range []bool{false, false, true, true, false} {
		source, copied := newFakeStore(), newFakeStore()
		w := newWorkload([]namedStore{source}, "check/")
		var instants []history.Instant
		for range 4 {
			_ = w.writeKey(t.Context(), source, key, history.Operation{Value: w.allocateValueID()}) // The store has no defect.
			time.Sleep(time.Millisecond)
			instants = append(instants, w.getInstant())
			time.Sleep(time.Millisecond)
		}
		copied.store.(*defectiveStore).values[key] = encodeValue(history.ValueID(copiedValue))
		if err := errors.Join(w.recordCopy(t.Context(), copied, instants[1], instants[2], false), w.checkHistory()); (err == nil) != isLegal {
			t.Errorf("with value %d in the backup, the check returned %v, expected a legal history: %t", copiedValue, err, isLegal)
		}
	}
}
