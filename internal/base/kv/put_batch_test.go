package kv

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// decodeWithBatch is decodeInContext for a node that forms a batch.
func decodeWithBatch(records []byte) (requests []Request, batchedCount int, _ error) {
	var context FrameContext
	var batch PutBatch
	var indexes []int
	batch.Reset(nil)
	reader := codec.NewReader(records)
	for reader.HasMore() {
		var request Request
		if context.ReadBatchedPut(&reader, &batch) || batch.AddPut(context.ReadRequest(&reader, &request), &request) {
			indexes = append(indexes, len(requests))
		}
		requests = append(requests, request)
	}
	for i, index := range indexes {
		batch.Call.SelectPut(&batch.Puts[i])
		if requests[index] = batch.Call.Request; requests[index].Validate() != nil {
			return nil, 0, nil
		}
	}
	return requests, len(indexes), reader.GetError()
}

func TestBatchTakesOnlySmallValidPutsWithItsFields(t *testing.T) {
	for index, test := range []struct {
		// change applies to the last two of four puts.
		change        func(*Request)
		expectedCount int
	}{
		{func(*Request) {}, 4}, {func(r *Request) { r.ID.Sequence += 10 }, 4}, {func(r *Request) { r.ID.Client++ }, 2},
		{func(r *Request) { r.DeduplicationTime++ }, 2}, {func(r *Request) { r.Deadline = 6 }, 2},
		{func(r *Request) { r.IsAmbiguous = true }, 2}, {func(r *Request) { r.Key = []byte{} }, 2},
		{func(r *Request) { r.Value = make([]byte, MaxBatchedPutSize-1) }, 4},
		{func(r *Request) { r.Value = make([]byte, MaxBatchedPutSize) }, 2},
	} {
		expected := []Request{newNumberedPut(1), newNumberedPut(2), newNumberedPut(3), newNumberedPut(4)}
		test.change(&expected[2])
		test.change(&expected[3])
		actual, count, err := decodeWithBatch(encodeInContext(expected))
		if err != nil || count != test.expectedCount || !reflect.DeepEqual(actual, expected) {
			t.Errorf("change %d: decoded %+v with %d batched puts and %v, expected %+v with %d", index, actual, count, err, expected, test.expectedCount)
		}
	}
}

func FuzzReadBatchedPut(f *testing.F) {
	records := encodeInContext([]Request{newNumberedPut(1), newNumberedPut(2), newNumberedPut(3)})
	f.Add(records)
	f.Add(records[:len(records)-1])
	f.Add(slices.Concat(records, encodeInContext(sampleRequests), bytes.Clone(records)))
	f.Fuzz(func(t *testing.T, records []byte) {
		expected, expectedErr := decodeInContext(records)
		if actual, _, err := decodeWithBatch(records); (err == nil) != (expectedErr == nil) || err == nil && !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v and %v, expected %+v and %v", actual, err, expected, expectedErr)
		}
	})
}
