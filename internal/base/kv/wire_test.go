package kv

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

var (
	sampleRequests = []Request{
		{Kind: KindGet, RangeID: 300, Key: []byte("k")},
		{Kind: KindGet, Key: []byte("k"), AvoidsBucket: true, BypassedLeader: 2},
		{Kind: KindPut, Key: []byte("k"), Value: []byte("v"), ID: OperationID{1 << 63, 2}, DeduplicationTime: 3, Condition: ConditionEquals, Expected: []byte("e")},
		{Kind: KindDelete, Key: []byte("k"), ID: OperationID{1, 2}, DeduplicationTime: 3, Condition: ConditionPresent, IsAmbiguous: true},
		{Kind: KindPut, Key: []byte("k"), Value: []byte("v"), Authorization: &Authorization{SystemVersion: 300, TokenHash: [32]byte{31: 1}}},
		{Kind: KindDelete, Key: []byte("k"), Condition: ConditionEquals, Expected: []byte("e"), IsAmbiguous: true, Authorization: &Authorization{UserName: "u", IssueTime: 4}},
		{Kind: KindDelete, Key: []byte("k"), Condition: ConditionPresent, IsCountedDelete: true, AvoidsBucket: true},
		{Kind: KindRangeMethod, Key: []byte("k"), Method: "m", Value: []byte("v"), BypassedLeader: 2, Authorization: &Authorization{UserName: "u"}},
		{Kind: KindScan, Key: []byte("a"), End: []byte("b"), Limit: 1000, IsReverse: true},
		{Kind: KindRangeMethod, Key: []byte("k"), Method: "m", Value: []byte("v"), ClusterID: keyspace.ClusterID{9}, NodeID: 600},
	}
	sampleResponses = []Response{
		{},
		{Value: []byte("v"), ResumeKey: []byte("r")},
		{Status: StatusStampExpired, DeduplicationTime: 5, Message: "m"},
		{Status: StatusNotLeader, Route: &Route{Leader: 1, Term: 2, Descriptor: keyspace.Descriptor{
			ID: 3, Span: keyspace.Span{Start: "a", End: "b"}, Epoch: 4, ConfigVersion: 5, NextReplicaID: 6, IsManualBoundary: true,
			Replicas: []keyspace.Replica{{ID: 7, NodeID: 8, Role: keyspace.RoleLearner}},
		}}},
	}
)

func TestFrameRoundTrip(t *testing.T) {
	frame := BeginFrame(nil, 42)
	for i := range sampleRequests {
		frame = AppendRequest(frame, uint64(i), &sampleRequests[i])
	}
	for i := range sampleResponses {
		frame = AppendResponse(frame, uint64(i), &sampleResponses[i])
	}
	stamp, reader, err := OpenFrame(FinishFrame(frame))
	if err != nil || stamp != 42 {
		t.Fatalf("OpenFrame returned stamp %d and %v", stamp, err)
	}
	for i, expected := range sampleRequests {
		var actual Request
		if tag := ReadRequest(&reader, &actual); tag != uint64(i) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("request %d has tag %d and is %+v, expected %+v", i, tag, actual, expected)
		}
	}
	for i, expected := range sampleResponses {
		var actual Response
		if tag := ReadResponse(&reader, &actual); tag != uint64(i) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("response %d has tag %d and is %+v, expected %+v", i, tag, actual, expected)
		}
	}
	for i := range frame {
		damaged := bytes.Clone(frame)
		damaged[i] ^= 0x10
		_, _, flipErr := OpenFrame(damaged)
		_, _, truncationErr := OpenFrame(frame[:i])
		isFlipRefused := errors.Is(flipErr, codec.ErrCorrupt)
		if i == 0 { // The version.
			_, isFlipRefused = errors.AsType[*version.UnsupportedError](flipErr)
		}
		if !isFlipRefused || !errors.Is(truncationErr, codec.ErrCorrupt) {
			t.Fatalf("damage at byte %d gave %v and %v", i, flipErr, truncationErr)
		}
	}
}

func TestValidateEnforcesLimits(t *testing.T) {
	key, large := []byte("k"), make([]byte, MaxValueSize+1)
	for _, request := range append(sampleRequests, Request{Kind: KindPut, Key: large[:MaxKeySize], Value: large[:MaxValueSize]}) {
		if err := request.Validate(); err != nil {
			t.Error(err)
		}
	}
	for i, request := range []Request{
		{Key: key}, {Kind: KindGet}, {Kind: KindDelete, Key: large[:MaxKeySize+1]}, {Kind: KindPut, Key: key, Value: large},
		{Kind: KindPut, Key: key, Expected: large}, {Kind: KindPut, Key: key, Condition: ConditionEquals + 1},
		{Kind: KindScan}, {Kind: KindScan, Key: key, End: key}, {Kind: KindScan, Key: key, Limit: -1}, {Kind: KindRangeMethod, Key: large},
	} {
		if request.Validate() == nil {
			t.Errorf("invalid request %d was accepted", i)
		}
	}
}

// fuzzRecord checks that whatever decodes also survives a round trip.
func fuzzRecord[T any](f *testing.F, samples []T, appendRecord func([]byte, uint64, *T) []byte, readRecord func(*codec.Reader, *T) uint64) {
	for i := range samples {
		f.Add(appendRecord(nil, 1, &samples[i]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _ = OpenFrame(data)
		var first, second T
		reader := codec.NewReader(data)
		tag := readRecord(&reader, &first)
		if reader.GetError() != nil {
			return
		}
		encoded := appendRecord(nil, tag, &first)
		reader = codec.NewReader(encoded)
		if tag := readRecord(&reader, &second); reader.GetError() != nil || !bytes.Equal(appendRecord(nil, tag, &second), encoded) {
			t.Fatalf("%+v became %+v", first, second)
		}
	})
}

func FuzzReadRequest(f *testing.F)  { fuzzRecord(f, sampleRequests, AppendRequest, ReadRequest) }
func FuzzReadResponse(f *testing.F) { fuzzRecord(f, sampleResponses, AppendResponse, ReadResponse) }
