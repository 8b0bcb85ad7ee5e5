package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
)

// testTimeout only turns a hang into a failure.
const testTimeout = time.Minute

type channelReceiver struct {
	frames      chan []byte
	disconnects chan string
}

func newChannelReceiver() *channelReceiver {
	return &channelReceiver{frames: make(chan []byte, 1<<14), disconnects: make(chan string, 1<<10)}
}

func (r *channelReceiver) HandleFrame(frame []byte) (isMisdirected bool) {
	r.frames <- bytes.Clone(frame)
	return string(frame) == "misdirected"
}

func (r *channelReceiver) HandleDisconnect(address string) { r.disconnects <- address }

func receiveValue[T any](t testing.TB, values chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no %T arrived within %v", value, testTimeout)
	}
	return value
}

func openListener(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// startPair returns a Network and a listener that share one receiver.
func startPair(t testing.TB) (*TCP, net.Listener, *channelReceiver) {
	receiver, relay := newChannelReceiver(), &Relay{}
	network, listener := NewTCP(relay, nil), SplitListener(openListener(t), relay, nil)
	relay.SetReceiver(receiver)
	t.Cleanup(func() {
		network.Close()
		listener.Close()
	})
	return network, listener, receiver
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, frameCount = 4, 2000
	network, listener, receiver := startPair(t)
	var senders sync.WaitGroup
	for sender := range byte(senderCount) {
		senders.Go(func() {
			for index := range frameCount {
				network.Send(listener.Addr().String(), []byte{sender}, bytes.Repeat([]byte{byte(index)}, index))
			}
		})
	}
	senders.Wait()
	var nextIndexes [senderCount]int
	for range senderCount * frameCount {
		frame := receiveValue(t, receiver.frames)
		index := nextIndexes[frame[0]]
		if !bytes.Equal(frame[1:], bytes.Repeat([]byte{byte(index)}, index)) {
			t.Fatalf("sender %d: received %d bytes instead of frame %d", frame[0], len(frame)-1, index)
		}
		nextIndexes[frame[0]]++
	}
}

func TestLargeFrameArrivesAndOversizedFrameIsDropped(t *testing.T) {
	network, listener, receiver := startPair(t)
	payload := make([]byte, MaxFrameSize)
	expected := payload[:2*allocationStepBytes+3]
	expected[allocationStepBytes] = 1
	network.Send(listener.Addr().String(), []byte{1}, payload)
	network.Send(listener.Addr().String(), nil, expected)
	if frame := receiveValue(t, receiver.frames); !bytes.Equal(frame, expected) {
		t.Fatalf("received %d bytes that differ from the %d expected", len(frame), len(expected))
	}
}

func TestUrgentFrameOrFullWriteEndsPause(t *testing.T) {
	network, listener, receiver := startPair(t)
	address := listener.Addr().String()
	network.LimitWrites(func() time.Duration { return time.Hour })
	isPaused := func() bool {
		network.mutex.RLock()
		defer network.mutex.RUnlock()
		queue := network.queues[address]
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.isPaused
	}
	for range 4 {
		network.Send(address, nil, []byte("burst"))
		receiveValue(t, receiver.frames)
	}
	for _, endPause := range []func(){
		func() { network.SendUrgent(address, nil, []byte("urgent")) },
		func() { network.Send(address, nil, make([]byte, fullWriteBytes)) },
	} {
		for deadline := time.Now().Add(testTimeout); !isPaused(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the sender does not pause above its write rate")
			}
		}
		network.Send(address, nil, []byte("held"))
		time.Sleep(10 * time.Millisecond)
		if delay := network.GetQueueDelay(address); delay != 0 || len(receiver.frames) != 0 {
			t.Errorf("in a pause, the queue delay is %v and %d frames arrived, expected neither", delay, len(receiver.frames))
		}
		endPause()
		receiveValue(t, receiver.frames)
		receiveValue(t, receiver.frames)
	}
}

func TestConnectionWithOnlyMisdirectedFramesIsClosed(t *testing.T) {
	t.Parallel()
	network, misdirected, receiver := startPair(t)
	_, shared, _ := startPair(t)
	for start := time.Now(); time.Since(start) < testTimeout; time.Sleep(20 * time.Millisecond) {
		network.Send(shared.Addr().String(), nil, []byte("misdirected"))
		network.Send(shared.Addr().String(), nil, []byte("accepted"))
		network.Send(misdirected.Addr().String(), nil, []byte("misdirected"))
		if len(receiver.disconnects) > 0 && time.Since(start) > misdirectionTimeout*3/2 {
			break
		}
	}
	for range max(len(receiver.disconnects), 1) {
		if address := receiveValue(t, receiver.disconnects); address != misdirected.Addr().String() {
			t.Errorf("the connection to %s was closed, expected only the one to %s", address, misdirected.Addr())
		}
	}
}

func TestQueueIsBounded(t *testing.T) {
	network, queue, payload := NewTCP(newChannelReceiver(), nil), &sendQueue{}, make([]byte, 1<<20)
	defer network.Close()
	for range 2 * maxQueueBytes / len(payload) {
		network.queueFrame(queue, priorityNormal, nil, payload)
	}
	if queuedBytes := len(queue.takeRecords(priorityNormal, nil)); queuedBytes > maxQueueBytes || queuedBytes < maxQueueBytes-len(payload) {
		t.Fatalf("the queue holds %d bytes, expected just under %d", queuedBytes, maxQueueBytes)
	}
}

func TestClosedConnectionIsReportedWithoutWriteAndReopened(t *testing.T) {
	listener, receiver := openListener(t), newChannelReceiver()
	network, address := NewTCP(receiver, nil), listener.Addr().String()
	defer network.Close()
	for range 2 {
		network.Send(address, []byte("a"), []byte("b"))
		connection, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		expected := preamble + "\x02\x00\x00\x00ab"
		actual := make([]byte, len(expected))
		if _, err := io.ReadFull(connection, actual); err != nil || string(actual) != expected {
			t.Fatalf("read %q with error %v, expected %q", actual, err, expected)
		}
		connection.Close()
		if reported := receiveValue(t, receiver.disconnects); reported != address {
			t.Fatalf("reported address %q, expected %q", reported, address)
		}
	}
}

func TestFailedDialIsReported(t *testing.T) {
	network, _, receiver := startPair(t)
	const address = "address without a port"
	network.Send(address, nil, []byte("lost"))
	if reported := receiveValue(t, receiver.disconnects); reported != address {
		t.Fatalf("reported address %q, expected %q", reported, address)
	}
}

func TestOtherConnectionsReachAcceptUnchanged(t *testing.T) {
	_, listener, _ := startPair(t)
	const expected = "PRI * HTTP/2.0\r\n"
	// The silent connection must hold up neither the next one nor Close.
	for _, data := range []string{"", expected} {
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		if _, err := io.WriteString(connection, data); err != nil {
			t.Fatal(err)
		}
	}
	connection, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	listener.Close()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, actual); err != nil || string(actual) != expected {
		t.Fatalf("read %q with error %v, expected %q", actual, err, expected)
	}
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Accept after Close returned %v", err)
	}
}

// encodingReceiver rebuilds the stream that its frames came from.
type encodingReceiver struct {
	Receiver
	stream []byte
}

func (r *encodingReceiver) HandleFrame(frame []byte) (isMisdirected bool) {
	r.stream = append(binary.LittleEndian.AppendUint32(r.stream, uint32(len(frame))), frame...)
	return false
}

// expandBlocks replaces each S2 block of a connection by its content, up to the first malformed record.
func expandBlocks(stream []byte) []byte {
	expanded, records := bytes.Clone(stream[:len(preamble)]), stream[len(preamble):]
	for len(records) >= lengthSize {
		lengthField := binary.LittleEndian.Uint32(records)
		record := records[:min(lengthSize+int(lengthField&^compressedFlag), len(records))]
		if records = records[len(record):]; lengthField&compressedFlag != 0 {
			if size, _ := s2.DecodedLen(record[lengthSize:]); size > 2*MaxFrameSize {
				break
			}
			var err error
			if record, err = s2.Decode(nil, record[lengthSize:]); err != nil {
				break
			}
		}
		expanded = append(expanded, record...)
	}
	return expanded
}

func FuzzReceiveFrames(f *testing.F) {
	f.Add([]byte(preamble + "\x02\x00\x00\x00ab\x00\x00\x00\x00\x05\x00\x00\x00abc"))
	f.Add([]byte(preamble + "\xff\xff\xff\xff"))
	f.Add([]byte("\x00tierkv\x02\x01\x00\x00\x00a"))
	f.Add(appendCompressed([]byte(preamble), appendRecord(appendRecord(nil, nil, []byte("a")), nil, make([]byte, minBlockBytes))))
	f.Fuzz(func(t *testing.T, stream []byte) {
		receiver := &encodingReceiver{}
		err := receiveFrames(bytes.NewReader(stream), receiver)
		if err == nil || len(receiver.stream) > 0 && !bytes.HasPrefix(expandBlocks(stream), append([]byte(preamble), receiver.stream...)) {
			t.Fatalf("stream %q gave frames %q and error %v", stream, receiver.stream, err)
		}
	})
}

// BenchmarkSendFrames measures 4 KiB frames over loopback, with 64 in flight.
func BenchmarkSendFrames(b *testing.B) {
	const inflightCount = 64
	network, listener, receiver := startPair(b)
	address, payload := listener.Addr().String(), make([]byte, 4096)
	b.SetBytes(int64(len(payload)))
	for sentCount := 0; b.Loop(); sentCount++ {
		if network.Send(address, nil, payload); sentCount >= inflightCount {
			<-receiver.frames
		}
	}
}
