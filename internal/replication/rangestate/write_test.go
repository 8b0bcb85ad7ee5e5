package rangestate

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

type countingSink struct{ putCount, deleteCount int }

func (s *countingSink) Put(_, _ []byte) { s.putCount++ }
func (s *countingSink) Delete([]byte)   { s.deleteCount++ }

func newWrite(kind WriteKind, sequence uint64, stamp kv.DeduplicationTime, key string) Write {
	return Write{ID: kv.OperationID{Client: 7, Sequence: sequence}, DeduplicationTime: stamp, Kind: kind, Key: []byte(key)}
}

func encodeBatch(horizon kv.DeduplicationTime, writes ...Write) []byte {
	batch := BeginWriteBatch(nil, horizon)
	for _, write := range writes {
		batch = AppendWrite(batch, write)
	}
	return batch
}

func requireStatuses(t *testing.T, state *State, d *Deduplicator, sink Sink, batch []byte, expected ...kv.Status) {
	t.Helper()
	if actual, err := ApplyWriteBatch(new(state.GetWriteScope()), d, batch, sink, nil); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("got statuses %v and error %v, expected %v", actual, err, expected)
	}
}

func TestWriteBatchGivesEachWriteItsStatus(t *testing.T) {
	var d Deduplicator
	var sink countingSink
	requireStatuses(t, newTestRange(t).State, &d, &sink, encodeBatch(100,
		newWrite(WritePut, 1, 100, "b"), newWrite(WriteDelete, 2, 100, "b"), newWrite(WriteConditionFailed, 3, 100, "b"),
		newWrite(WritePut, 4, 100, "z"), newWrite(WritePut, 5, 99, "b"),
		// A retry whose condition was evaluated again keeps its first outcome.
		newWrite(WriteConditionFailed, 1, 100, "b"), newWrite(WritePut, 3, 100, "b"),
	), kv.StatusOK, kv.StatusOK, kv.StatusConditionFailed, kv.StatusWrongRange, kv.StatusStampExpired, kv.StatusOK, kv.StatusConditionFailed)
	if sink != (countingSink{1, 1}) {
		t.Fatalf("sink got %+v, expected one put and one delete", sink)
	}
}

func TestFrozenRangeRefusesWritesAndKeepsItsHorizon(t *testing.T) {
	left := newTestRange(t)
	right := left.splitAt("m")
	right.requireAccepted(Command{Freeze: &Freeze{left.prepareMerge(right)}})
	var d Deduplicator
	var sink countingSink
	requireStatuses(t, right.State, &d, &sink, encodeBatch(100, newWrite(WritePut, 1, 100, "p")), kv.StatusRetry)
	if sink.putCount != 0 || d.GetHorizon() != 0 || len(d.open) > 0 {
		t.Fatalf("a frozen range changed: sink %+v, deduplicator %+v", sink, d)
	}
}

// TestDeduplicatorMatchesAMap retries writes at random across copies, merges and encodings of the records.
func TestDeduplicatorMatchesAMap(t *testing.T) {
	state := newTestRange(t).State
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		d, sibling := new(Deduplicator), new(Deduplicator)
		outcomes := map[kv.OperationID]kv.Status{}
		var history []Write
		var horizon kv.DeduplicationTime
		for step := range 10000 {
			now := kv.DeduplicationTime(step * 5)
			client := random.Uint64N(300)
			write := Write{ID: kv.OperationID{Client: client, Sequence: uint64(step)}, DeduplicationTime: now - kv.DeduplicationTime(random.IntN(3000)), Key: []byte("b")}
			if step == 0 {
				write.ID, write.DeduplicationTime = kv.OperationID{}, 0
			} else if random.IntN(3) == 0 {
				write = history[max(0, len(history)-1-random.IntN(2500))]
			}
			write.Kind = []WriteKind{WritePut, WritePut, WriteConditionFailed}[random.IntN(3)]
			history = append(history, write)
			proposedHorizon := now - 8000 - kv.DeduplicationTime(random.IntN(2000))
			horizon = max(horizon, proposedHorizon)
			expected, isRetry := outcomes[write.ID]
			var sink, expectedSink countingSink
			switch {
			case write.DeduplicationTime < horizon:
				expected = kv.StatusStampExpired
			case isRetry:
			case write.Kind == WritePut:
				outcomes[write.ID], expectedSink.putCount = kv.StatusOK, 1
			default:
				outcomes[write.ID], expected = kv.StatusConditionFailed, kv.StatusConditionFailed
			}
			requireStatuses(t, state, d, &sink, encodeBatch(proposedHorizon, write), expected)
			if sink != expectedSink {
				t.Fatalf("seed %d step %d: sink got %+v, expected %+v", seed, step, sink, expectedSink)
			}
			d, sibling = transformDeduplicator(t, random, d, sibling)
		}
		requireStatuses(t, state, d, nil, encodeBatch(1<<20))
		if len(d.open)+len(d.closed) > 0 {
			t.Fatalf("seed %d: %d records and %d chunks remain after all records expired", seed, len(d.open), len(d.closed))
		}
	}
}

// transformDeduplicator occasionally does what a split, a merge in either direction or a restart does.
func transformDeduplicator(t *testing.T, random *rand.Rand, d, sibling *Deduplicator) (*Deduplicator, *Deduplicator) {
	switch random.IntN(400) {
	case 0:
		var clone Deduplicator
		clone.Merge(d)
		return &clone, d
	case 1:
		d.Merge(sibling)
	case 2:
		sibling.Merge(d)
		return sibling, d
	case 3:
		decoded, err := DecodeDeduplicator(d.AppendEncoded(nil))
		if err != nil {
			t.Fatal(err)
		}
		return decoded, sibling
	}
	return d, sibling
}

func FuzzApplyWriteBatch(f *testing.F) {
	state := newTestRange(f).State
	f.Add(encodeBatch(5, newWrite(WritePut, 1, 5, "b"), newWrite(WriteDelete, 2, 9000, "c")))
	f.Fuzz(func(t *testing.T, data []byte) {
		var d Deduplicator
		var sink countingSink
		first, err := ApplyWriteBatch(new(state.GetWriteScope()), &d, data, &sink, nil)
		if err != nil {
			if !errors.Is(err, codec.ErrCorrupt) {
				t.Fatal(err)
			}
			return
		}
		// A nil sink panics if the repeated batch has any effect.
		requireStatuses(t, state, &d, nil, data, first...)
	})
}

func FuzzDecodeDeduplicator(f *testing.F) {
	var d Deduplicator
	batch := encodeBatch(5, newWrite(WritePut, 1, 5, "b"), newWrite(WriteConditionFailed, 2, 9000, "c"))
	if _, err := ApplyWriteBatch(new(newTestRange(f).GetWriteScope()), &d, batch, new(countingSink), nil); err != nil {
		f.Fatal(err)
	}
	f.Add(d.AppendEncoded(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := DecodeDeduplicator(data); err == nil {
			if _, err := DecodeDeduplicator(decoded.AppendEncoded(nil)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// BenchmarkApplyWriteBatch spreads 667,000 writes per second of stamps from 8 clients over 12,000 ranges, with a horizon 10 s behind.
func BenchmarkApplyWriteBatch(b *testing.B) {
	scope, deduplicators := newTestRange(b).GetWriteScope(), make([]Deduplicator, 12000)
	random := rand.New(rand.NewPCG(1, 2))
	var sink countingSink
	var batch []byte
	var sequence uint64
	statuses, write := make([]kv.Status, 0, 1), newWrite(WritePut, 0, 0, "m")
	applyNext := func() {
		sequence++
		write.ID, write.DeduplicationTime = kv.OperationID{Client: (1 + sequence%8) * 0x1234567890abcdef, Sequence: sequence / 8}, kv.DeduplicationTime(sequence/667)
		batch = AppendWrite(BeginWriteBatch(batch[:0], write.DeduplicationTime-10000), write)
		if _, err := ApplyWriteBatch(&scope, &deduplicators[random.IntN(len(deduplicators))], batch, &sink, statuses); err != nil {
			b.Fatal(err)
		}
	}
	for range 10_000_000 {
		applyNext()
	}
	for b.Loop() {
		applyNext()
	}
	var memoryBytes, encodedBytes int64
	for i := range deduplicators {
		memoryBytes += int64(len(deduplicators[i].closed)+1) * chunkLength * int64(unsafe.Sizeof(record{}))
		encodedBytes += int64(len(deduplicators[i].AppendEncoded(nil)))
	}
	b.ReportMetric(float64(memoryBytes>>20), "memory-MiB")
	b.ReportMetric(float64(encodedBytes>>20), "encoded-MiB")
}
