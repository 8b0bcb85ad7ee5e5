package rawio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func openSocketPair(t *testing.T) (client, server *Socket) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	dialed, dialErr := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	accepted, err := listener.AcceptTCP()
	testcheck.RequireNoError(t, dialErr, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return NewSocket(dialed), NewSocket(accepted)
}

func TestWriteLargerThanSocketBuffersArrivesBeforeEOF(t *testing.T) {
	client, server := openSocketPair(t)
	expected := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		defer client.Close()
		if count, err := client.Write(expected); count != len(expected) || err != nil {
			t.Errorf("Write returned %d and %v, expected %d", count, err, len(expected))
		}
	}()
	if actual, err := io.ReadAll(server); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v, expected the %d written ones", len(actual), err, len(expected))
	}
}

func TestErrorsAreThoseOfTCPConn(t *testing.T) {
	client, server := openSocketPair(t)
	buffer := make([]byte, 32<<20)
	testcheck.RequireNoError(t, client.SetDeadline(time.Now().Add(20*time.Millisecond)))
	if count, err := client.Write(buffer); count == len(buffer) || !os.IsTimeout(err) {
		t.Errorf("a write without a reader returned %d and %v, expected a timeout", count, err)
	}
	if _, err := client.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read after the deadline returned %v", err)
	}
	testcheck.RequireNoError(t, client.SetDeadline(time.Time{}), server.SetLinger(0), server.Close())
	if _, err := client.Read(buffer); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a read after a reset returned %v", err)
	}
	if _, err := server.Read(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after Close returned %v", err)
	}
}
