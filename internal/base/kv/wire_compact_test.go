package kv

import (
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

func encodeInContext(requests []Request) (records []byte) {
	var context FrameContext
	for index := range requests {
		records = context.AppendRequest(records, uint64(index), &requests[index])
	}
	return records
}

func decodeInContext(records []byte) (requests []Request, _ error) {
	var context FrameContext
	reader := codec.NewReader(records)
	for reader.HasMore() {
		var request Request
		context.ReadRequest(&reader, &request)
		requests = append(requests, request)
	}
	return requests, reader.GetError()
}

func newNumberedPut(sequence uint64) Request {
	return Request{Kind: KindPut, RangeID: 7, Key: []byte("k"), Value: []byte("v"), ID: OperationID{9, sequence}, DeduplicationTime: 5}
}

func TestCompactPutOmitsOnlyImpliedFields(t *testing.T) {
	first, next := newNumberedPut(1), newNumberedPut(2)
	if records := encodeInContext([]Request{first, next}); len(records) != len(AppendRequest(nil, 0, &first))+7 {
		t.Errorf("two consecutive puts take %d bytes, expected 7 for the second", len(records))
	} else if _, err := decodeInContext(records[len(records)-7:]); err == nil {
		t.Error("a compact put without a previous write was accepted")
	}
	for index, change := range []func(*Request){
		func(*Request) {}, func(r *Request) { r.ID.Client++ }, func(r *Request) { r.ID.Sequence-- },
		func(r *Request) { r.DeduplicationTime++ }, func(r *Request) { r.IsAmbiguous = true },
		func(r *Request) { r.Condition = ConditionAbsent }, func(r *Request) { r.BypassedLeader = 2 },
		func(r *Request) { r.AvoidsBucket = true }, func(r *Request) { r.Kind, r.Value = KindDelete, nil },
		func(r *Request) { r.Authorization = &Authorization{UserName: "user"} },
		func(r *Request) { r.Deadline = 6 }, func(r *Request) { r.Kind, r.Value, r.Deadline = KindDelete, nil, 6 },
		func(r *Request) { *r = Request{Kind: KindGet, Key: r.Key} },
	} {
		expected := []Request{first, next, newNumberedPut(3), newNumberedPut(4)}
		change(&expected[1])
		if actual, err := decodeInContext(encodeInContext(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("change %d: decoded %+v and %v, expected %+v", index, actual, err, expected)
		}
	}
}

func FuzzFrameContext(f *testing.F) {
	f.Add(encodeInContext([]Request{newNumberedPut(1), newNumberedPut(2)}))
	f.Add(encodeInContext(sampleRequests))
	f.Fuzz(func(t *testing.T, records []byte) {
		if expected, err := decodeInContext(records); err == nil {
			if actual, err := decodeInContext(encodeInContext(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("decoded %+v and %v, expected %+v", actual, err, expected)
			}
		}
	})
}
