package server

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
)

// recordingFeedStream keeps its messages.
type recordingFeedStream struct {
	tierkvv1.KV_ReadFeedServer
	responses []*tierkvv1.ReadFeedResponse
}

func (s *recordingFeedStream) Send(response *tierkvv1.ReadFeedResponse) error {
	s.responses = append(s.responses, response)
	return nil
}

func (s *recordingFeedStream) SendMsg(message any) error {
	response := new(tierkvv1.ReadFeedResponse)
	s.responses = append(s.responses, response)
	return proto.Unmarshal(message.(encodedResponse).parts.Materialize(), response)
}

func TestLargeFeedResponseKeepsOnlyItsEncoding(t *testing.T) {
	var stream recordingFeedStream
	response := &tierkvv1.ReadFeedResponse{Changes: []*tierkvv1.Change{{Key: []byte("k"), Value: make([]byte, 4<<20)}}, Cursor: "c"}
	expected := proto.Clone(response)
	if err := sendFeedResponse(&stream, response); err != nil || !proto.Equal(stream.responses[0], expected) || response.Changes != nil {
		t.Errorf("the error is %v, and the response keeps %d changes; expected an equal message and none", err, len(response.Changes))
	}
}

func TestLargeCursorFollowsItsChangesInAnotherMessage(t *testing.T) {
	var stream recordingFeedStream
	response := &tierkvv1.ReadFeedResponse{Changes: []*tierkvv1.Change{{Value: make([]byte, 4<<20)}}, Cursor: strings.Repeat("c", 3<<20)}
	if err := sendFeedResponse(&stream, response); err != nil || len(stream.responses) != 2 {
		t.Fatalf("the stream has %d messages and the error %v, expected 2", len(stream.responses), err)
	}
	if first, second := stream.responses[0], stream.responses[1]; len(first.GetChanges()) != 1 || second.GetCursor() == "" || max(proto.Size(first), proto.Size(second)) > 6<<20 {
		t.Errorf("the messages have %d and %d bytes, expected the changes and then the cursor within 6 MiB", proto.Size(first), proto.Size(second))
	}
}
