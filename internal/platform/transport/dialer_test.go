package transport

import (
	"context"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const staleHost, currentHost = "127.0.0.1", "127.0.0.2"

// startHostPair listens on one port of staleHost and currentHost. The receiver gets only the frames for currentHost.
func startHostPair(t *testing.T) (network *TCP, address string, receiver *channelReceiver) {
	stale := SplitListener(openListener(t), &Relay{}, nil)
	t.Cleanup(func() { stale.Close() })
	_, port, _ := net.SplitHostPort(stale.Addr().String())
	listener, err := net.Listen("tcp", net.JoinHostPort(currentHost, port))
	if err != nil {
		t.Skipf("a second loopback address is not available: %v", err)
	}
	receiver = newChannelReceiver()
	network, current := NewTCP(receiver, nil), SplitListener(listener, receiver, nil)
	network.dialer.lookupHost = func(context.Context, string) ([]string, error) { return []string{staleHost, currentHost}, nil }
	t.Cleanup(func() {
		network.Close()
		current.Close()
	})
	return network, net.JoinHostPort("node.test", port), receiver
}

func TestRedialReachesEveryAddressOfName(t *testing.T) {
	network, address, receiver := startHostPair(t)
	for deadline := time.Now().Add(testTimeout); len(receiver.frames) == 0; network.RedialAddress(address) {
		if time.Now().After(deadline) {
			t.Fatalf("no frame reached %s within %v", currentHost, testTimeout)
		}
		network.SendUrgent(address, nil, []byte("heartbeat"))
		time.Sleep(10 * time.Millisecond)
	}
}

func TestSilentAddressDoesNotHideNextOne(t *testing.T) {
	network, address, receiver := startHostPair(t)
	network.dialer.configureSocket = func(_, address string, _ syscall.RawConn) error {
		if strings.HasPrefix(address, staleHost) {
			time.Sleep(dialTimeout)
			return syscall.ETIMEDOUT
		}
		return nil
	}
	for deadline := time.Now().Add(testTimeout); len(receiver.frames) == 0 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		network.SendUrgent(address, nil, []byte("heartbeat"))
	}
	if frame := receiveValue(t, receiver.frames); !slices.Equal(frame, []byte("heartbeat")) {
		t.Errorf("received frame %q", frame)
	}
}
