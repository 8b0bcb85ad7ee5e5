package consensus

import (
	"math"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func newSteadyAppend(entryCount int) Message {
	message := Message{Kind: MessageAppend, From: 1, To: 2, Term: 7, Index: 1000, LogTerm: 7, Commit: 999}
	for offset := range keyspace.LogIndex(entryCount) {
		message.Entries = append(message.Entries, Entry{Index: 1001 + offset, Term: 7, Data: []byte("data")})
	}
	return message
}

func TestMessagesAtTheLimitsOfTheCompactForm(t *testing.T) {
	for name, test := range map[string]struct {
		modify    func(*Message)
		isCompact bool
	}{
		"largest IDs":       {func(m *Message) { m.From, m.To = 4095, 4095 }, true},
		"large sender":      {func(m *Message) { m.From = 4096 }, false},
		"large addressee":   {func(m *Message) { m.To = 4096 }, false},
		"largest term":      {func(m *Message) { m.Term = 1<<24 - 1 }, true},
		"large term":        {func(m *Message) { m.Term = 1 << 24 }, false},
		"largest index":     {func(m *Message) { m.Index, m.Commit = math.MaxUint32, math.MaxUint32+1 }, true},
		"large index":       {func(m *Message) { m.Index, m.Commit = math.MaxUint32+1, math.MaxUint32 }, false},
		"lowest commit":     {func(m *Message) { m.Commit = m.Index - 127 }, true},
		"low commit":        {func(m *Message) { m.Commit = m.Index - 128 }, false},
		"highest commit":    {func(m *Message) { m.Commit = m.Index + 128 }, true},
		"high commit":       {func(m *Message) { m.Commit = m.Index + 129 }, false},
		"rejection":         {func(m *Message) { m.IsRejected = true }, false},
		"context":           {func(m *Message) { m.Context = 1 }, false},
		"most entries":      {func(m *Message) { *m = newSteadyAppend(255) }, true},
		"many entries":      {func(m *Message) { *m = newSteadyAppend(256) }, false},
		"older predecessor": {func(m *Message) { *m = newSteadyAppend(1); m.LogTerm-- }, false},
		"older entry":       {func(m *Message) { *m = newSteadyAppend(2); m.Entries[0].Term-- }, false},
	} {
		expected := Message{Kind: MessageAppendResponse, From: 2, To: 1, Term: 7, Index: 1000, Commit: 999}
		expected.Entries = []Entry{}
		test.modify(&expected)
		encoded := AppendMessage(nil, &expected)
		if isCompactMessage(encoded) != test.isCompact {
			t.Errorf("%s: isCompact is %t, expected %t", name, !test.isCompact, test.isCompact)
		}
		// A worker decodes every message into the same struct.
		actual := Message{LogTerm: 9, IsRejected: true, RejectHint: 9, Context: 9}
		actual.Entries = []Entry{{IsMembershipChange: true}}
		reader := codec.NewReader(encoded)
		if ReadMessage(&reader, &actual); reader.GetError() != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: decoded %+v with error %v, expected %+v", name, actual, reader.GetError(), expected)
		}
	}
}
