package consensus

import (
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

var sampleMessages = []Message{
	{Kind: MessageAppend, From: 1, To: 300, Term: 7, Index: 1 << 40, LogTerm: 6, Commit: 9, Entries: []Entry{
		{Index: 1<<40 + 1, Term: 7}, {Index: 1<<40 + 2, Term: 7, IsMembershipChange: true, Data: []byte("data")},
	}},
	{Kind: MessageAppendResponse, From: 2, To: 1, Term: 7, Index: 12, LogTerm: 3, IsRejected: true, RejectHint: 10},
	{Kind: MessageHeartbeat, From: 1, To: 2, Term: 7, Commit: 5, Context: 1 << 63},
	{Kind: MessageAppend, From: 1, To: 2, Term: 7, Index: 12, LogTerm: 7, Commit: 11, Entries: []Entry{
		{Index: 13, Term: 7}, {Index: 14, Term: 7, IsMembershipChange: true, Data: []byte("data")},
	}},
	{Kind: MessageAppendResponse, From: 2, To: 1, Term: 7, Index: 14, Commit: 11},
	{Kind: MessageNotLeader, From: 1, To: 2},
}

func decodeMessage(data []byte) (Message, error) {
	var message Message
	reader := codec.NewReader(data)
	ReadMessage(&reader, &message)
	return message, reader.GetError()
}

func TestMessageRoundTripAndTruncation(t *testing.T) {
	for _, expected := range sampleMessages {
		encoded := AppendMessage(nil, &expected)
		if actual, err := decodeMessage(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
		for length := range encoded {
			if _, err := decodeMessage(encoded[:length]); err == nil {
				t.Errorf("the first %d bytes of %+v decode without an error", length, expected)
			}
		}
	}
}

func FuzzReadMessage(f *testing.F) {
	for i := range sampleMessages {
		f.Add(AppendMessage(nil, &sampleMessages[i]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := decodeMessage(data)
		if err != nil {
			return
		}
		if actual, err := decodeMessage(AppendMessage(nil, &expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}
