package kv

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

func newTestAtomicRequest(t testing.TB) Request {
	newer, _ := NewNewerCondition(MaxVersionSize)
	request, err := NewAtomicRequest(nil, []Mutation{
		{Key: []byte("a/1"), Value: make([]byte, MaxVersionSize), Condition: newer},
		{Key: []byte("a/3"), Value: make([]byte, MaxVersionSize), Condition: newer, IsCorrecting: true},
		{Key: []byte("a/2"), IsDelete: true, Condition: ConditionEquals, Expected: []byte("x")},
		{Key: []byte("a/1")},
	})
	if err != nil || request.Condition != ConditionEquals {
		t.Fatalf("the request has condition %d and error %v", request.Condition, err)
	}
	return request
}

func TestAtomicRequestSurvivesFrame(t *testing.T) {
	request, decoded := newTestAtomicRequest(t), Request{}
	request.AvoidsBucket, request.IsAmbiguous, request.Authorization = true, true, &Authorization{UserName: "user"}
	reader := codec.NewReader(AppendRequest(nil, 1, &request))
	if ReadRequest(&reader, &decoded); !reflect.DeepEqual(decoded, request) || decoded.Validate() != nil {
		t.Errorf("decoded %+v (error %v), expected %+v", decoded, decoded.Validate(), request)
	}
}

func FuzzAtomicRequest(f *testing.F) {
	seed := newTestAtomicRequest(f)
	for size := range len(seed.Value) + 1 {
		f.Add(seed.Key, seed.Value[:size], uint8(seed.Condition))
	}
	f.Add(seed.Key, seed.Value, uint8(ConditionNone))
	f.Fuzz(func(t *testing.T, key, value []byte, condition uint8) {
		request := Request{Kind: KindAtomic, Key: key, Value: value, Condition: Condition(condition)}
		if request.Validate() != nil {
			return
		}
		var mutations []Mutation
		for cursor := request.OpenMutations(); cursor.Next(); {
			mutations = append(mutations, cursor.Mutation)
		}
		if rebuilt, err := NewAtomicRequest(nil, mutations); err != nil || rebuilt.Condition != request.Condition || !bytes.Equal(rebuilt.Key, key) {
			t.Errorf("the valid request %+v was rebuilt as %+v with error %v", request, rebuilt, err)
		}
	})
}
