package votebound

import (
	"errors"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func transmitAnswer(answer PeerEvidence) (PeerEvidence, error) {
	var received PeerEvidence
	if err := codec.Unmarshal(codec.Marshal(answer), &received); err != nil {
		return received, err
	}
	return UnpackEvidence(received)
}

// rapid.Make fills every field, so a new one that the packed form omits fails this test.
func TestPackedAnswerEqualsCBORAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		answer := PeerEvidence{
			NodeID:     rapid.Make[keyspace.NodeID]().Draw(t, "nodeID"),
			Replicas:   rapid.Make[map[keyspace.RangeID]ReplicaEvidence]().Draw(t, "replicas"),
			Tombstones: rapid.Make[map[keyspace.RangeID]keyspace.ReplicaID]().Draw(t, "tombstones"),
		}
		expected, cborError := transmitAnswer(answer)
		actual, packedError := transmitAnswer(PackEvidence(answer))
		if err := errors.Join(cborError, packedError); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the answer is %+v (error: %v), expected %+v", actual, err, expected)
		}
	})
}

func TestTruncatedPackedAnswerIsRefused(t *testing.T) {
	answers, _ := newClusterAnswers(2)
	packed := PackEvidence(answers[0]).Packed
	for length := range packed {
		if _, err := UnpackEvidence(PeerEvidence{Packed: packed[:length]}); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%d of %d bytes: the error is %v, expected ErrCorrupt", length, len(packed), err)
		}
	}
}

func FuzzUnpackEvidence(f *testing.F) {
	answers, _ := newClusterAnswers(2)
	f.Add(PackEvidence(answers[0]).Packed)
	f.Fuzz(func(t *testing.T, packed []byte) {
		answer, err := UnpackEvidence(PeerEvidence{Packed: append([]byte{}, packed...)})
		if err != nil {
			return
		}
		if repacked, err := UnpackEvidence(PackEvidence(answer)); err != nil || !reflect.DeepEqual(repacked, answer) {
			t.Fatalf("answer %+v becomes %+v (error: %v)", answer, repacked, err)
		}
	})
}
