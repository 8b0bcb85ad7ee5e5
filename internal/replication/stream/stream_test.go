package stream

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func newTestAppend(rangeID keyspace.RangeID, term keyspace.Term, value []byte, followers ...keyspace.ReplicaID) Append {
	a := Append{RangeID: rangeID, GroupID: 3, ReplicatedIndex: 18, StreamAppend: consensus.StreamAppend{Leader: 1, Term: term, PreviousIndex: 20, Commit: 19}}
	if term > 6 {
		a.GroupID, a.Commit, a.ReplicatedIndex = 0, 13, 21
	}
	copy(a.Followers[:], followers)
	a.Data = rangestate.AppendWrite(rangestate.BeginWriteBatch(nil, 1000), rangestate.Write{
		ID: kv.OperationID{Client: 5, Sequence: uint64(rangeID)}, DeduplicationTime: 2000, Kind: rangestate.WritePut, Key: []byte("key"), Value: value,
	})
	return a
}

func listTestAppends() []Append {
	return []Append{newTestAppend(7, 6, []byte("a"), 2, 3), newTestAppend(300, 1<<44, nil, 9, 2, 70000, 4), newTestAppend(8, 6, make([]byte, 200), 3)}
}

func newEncoder(appends []Append) *Encoder {
	var encoder Encoder
	var batch rangestate.WriteBatch
	for i := range appends {
		batch.Parse(appends[i].Data)
		encoder.AddAppend(&appends[i], &batch)
	}
	return &encoder
}

func encodeFrame(appends []Append) []byte { return newEncoder(appends).FinishFrame(nil) }

func decodeFrame(decoder *Decoder, frame []byte) (appends []Append, _ error) {
	parsed, err := decoder.DecodeFrame(frame)
	for i := range parsed {
		appends = append(appends, parsed[i].Append)
	}
	return appends, err
}

func TestFrameKeepsItsAppends(t *testing.T) {
	var decoder Decoder
	for _, expected := range [][]Append{listTestAppends(), {newTestAppend(7, 6, make([]byte, MaxDataBytes-100), 2)}, listTestAppends()[1:]} {
		if actual, err := decodeFrame(&decoder, encodeFrame(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestLoggedFrameYieldsOnlyAcceptedAppends(t *testing.T) {
	votes := Votes{}.AddAccepted(0).AddRefused().AddAccepted(70000)
	for memberIndex, expected := range map[int][]uint64{0: {7, 2, 0, 8, 3, 70000}, LeaderIndex: {7, 1, 0, 8, 1, 70000}} {
		reader := codec.NewReader(append(AppendLoggedFrame(nil, memberIndex, encodeFrame(listTestAppends()), votes), "rest"...))
		var actual []uint64
		err := new(Decoder).ReadLoggedFrame(&reader, func(a *Append, id, vote keyspace.ReplicaID) {
			actual = append(actual, uint64(a.RangeID), uint64(id), uint64(vote))
		})
		if err != nil || !slices.Equal(actual, expected) || string(reader.GetRemaining()) != "rest" {
			t.Errorf("member %d has the ranges, IDs and votes %v before %q with error %v, expected %v", memberIndex, actual, reader.GetRemaining(), err, expected)
		}
	}
}

func requireCorrupt(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, codec.ErrCorrupt) {
		t.Fatalf("error %v does not wrap ErrCorrupt", err)
	}
}

// FuzzDecodeFrame mutates the columns before their compression.
func FuzzDecodeFrame(f *testing.F) {
	encoder := newEncoder(listTestAppends())
	f.Add(encoder.headers, encoder.bodies)
	f.Fuzz(func(t *testing.T, headers, bodies []byte) {
		expected, err := decodeFrame(new(Decoder), (&Encoder{headers: headers, bodies: bodies}).FinishFrame(nil))
		if err != nil {
			requireCorrupt(t, err)
		} else if actual, err := decodeFrame(new(Decoder), encodeFrame(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}

func FuzzReadLoggedFrame(f *testing.F) {
	f.Add(AppendLoggedFrame(nil, 1, encodeFrame(listTestAppends()), Votes{1, 0, 3}))
	f.Fuzz(func(t *testing.T, record []byte) {
		reader := codec.NewReader(record)
		if err := new(Decoder).ReadLoggedFrame(&reader, func(*Append, keyspace.ReplicaID, keyspace.ReplicaID) {}); err != nil {
			requireCorrupt(t, err)
		}
	})
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(AppendMessage(nil, &Message{Kind: MessageAcknowledgement, FollowerIndex: 1, WorkerIndex: 2, WorkerCount: 3, FrameID: 1 << 60, Body: AcceptedSet{}.Add(9)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := DecodeMessage(data)
		if err != nil {
			requireCorrupt(t, err)
		} else if actual, err := DecodeMessage(AppendMessage(nil, &expected)); err != nil || !reflect.DeepEqual(actual, expected) || !bytes.HasSuffix(data, actual.Body) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}
