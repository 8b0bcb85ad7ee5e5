package stream

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// FrameID identifies a frame among all that its sender's processes have sent.
type FrameID uint64

// MessageKind is the type of a Message.
type MessageKind uint8

// The Body of a MessageFrame is the frame. That of a MessageAcknowledgement is an AcceptedSet.
const (
	MessageFrame MessageKind = iota + 1
	MessageAcknowledgement
)

// Message carries a frame to one follower, or acknowledges it with the same other fields.
type Message struct {
	Kind MessageKind
	// FollowerIndex is the follower's index in each append's Followers.
	FollowerIndex int
	// WorkerIndex and WorkerCount describe the leader's node.
	WorkerIndex, WorkerCount int
	FrameID                  FrameID
	Body                     []byte
}

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message *Message) []byte {
	buffer = append(buffer, byte(message.Kind), byte(message.FollowerIndex))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(message.WorkerIndex)), uint64(message.WorkerCount))
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(message.FrameID)), message.Body...)
}

// DecodeMessage is the inverse of AppendMessage. The Body aliases data. An error wraps codec.ErrCorrupt.
func DecodeMessage(data []byte) (Message, error) {
	reader := codec.NewReader(data)
	message := Message{
		Kind: MessageKind(reader.ReadUint8()), FollowerIndex: int(reader.ReadUint8()),
		WorkerIndex: int(readBounded(&reader, math.MaxInt32)), WorkerCount: int(readBounded(&reader, math.MaxInt32)),
		FrameID: FrameID(reader.ReadUint64()), Body: reader.GetRemaining(),
	}
	isKnown := message.Kind == MessageFrame || message.Kind == MessageAcknowledgement
	if !isKnown || message.FollowerIndex >= consensus.MaxStreamFollowerCount || message.WorkerIndex >= message.WorkerCount {
		reader.MarkCorrupt()
	}
	if err := reader.GetError(); err != nil {
		return Message{}, fmt.Errorf("stream message: %w", err)
	}
	return message, nil
}

// IsFrame reports whether encoded is a MessageFrame.
func IsFrame(encoded []byte) bool { return len(encoded) > 0 && MessageKind(encoded[0]) == MessageFrame }

// AcceptedSet has a bit for each append of a frame that a follower has synced as part of that frame. It answers the others one by one.
type AcceptedSet []byte

// Add returns the set with index.
func (s AcceptedSet) Add(index int) AcceptedSet {
	for len(s) <= index/8 {
		s = append(s, 0)
	}
	s[index/8] |= 1 << (index % 8)
	return s
}

// Contains reports whether the set has index.
func (s AcceptedSet) Contains(index int) bool {
	return index/8 < len(s) && s[index/8]&(1<<(index%8)) != 0
}
