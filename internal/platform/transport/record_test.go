package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"
)

func TestCompressedRecordsKeepTheirFrames(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var frames [][]byte
	var records []byte
	for index := range 300 {
		frame := make([]byte, random.Uint64()%(1<<(index%18)))
		if index%5 == 0 {
			_, _ = random.Read(frame)
		}
		frames, records = append(frames, frame), appendRecord(records, nil, frame)
	}
	stream, receiver := appendCompressed([]byte(preamble), records), newChannelReceiver()
	if len(stream) > len(records)/2 {
		t.Errorf("%d bytes, mostly zeros, were compressed to %d", len(records), len(stream))
	}
	if err := receiveFrames(bytes.NewReader(stream), receiver); !errors.Is(err, io.EOF) {
		t.Fatalf("receiveFrames returned %v, expected %v", err, io.EOF)
	}
	for index, expected := range frames {
		if frame := receiveValue(t, receiver.frames); !bytes.Equal(frame, expected) {
			t.Fatalf("frame %d has %d bytes that differ from the %d expected", index, len(frame), len(expected))
		}
	}
}

func TestUrgentFramePassesBacklog(t *testing.T) {
	const frameCount = 400
	listener, receiver := openListener(t), newChannelReceiver()
	network, address := NewTCP(receiver, nil), listener.Addr().String()
	defer network.Close()
	for range frameCount {
		network.Send(address, nil, make([]byte, 64<<10))
	}
	connection, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	time.Sleep(10 * time.Millisecond)
	if delay := network.GetQueueDelay(address); delay < 10*time.Millisecond {
		t.Errorf("the queue delay of an unread connection is %v, expected at least 10ms", delay)
	}
	network.SendUrgent(address, nil, []byte("urgent"))
	go func() { _ = receiveFrames(connection, receiver) }()
	for range frameCount / 2 {
		if string(receiveValue(t, receiver.frames)) == "urgent" {
			return
		}
	}
	t.Errorf("the urgent frame is not among the first %d", frameCount/2)
}
