package resp

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// newTLSConfig returns a configuration for both ends of a connection.
func newTLSConfig(t *testing.T) *tls.Config {
	publicKey, privateKey, keyErr := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{"node"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	leaf, parseErr := x509.ParseCertificate(encoded)
	testcheck.RequireNoError(t, keyErr, err, parseErr)
	config := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}, RootCAs: x509.NewCertPool(), ServerName: "node",
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
	config.RootCAs.AddCert(leaf)
	return config
}

// slowLink sends segments of segmentSize bytes, each after delay.
type slowLink struct {
	net.Conn
	segmentSize int
	delay       time.Duration
}

func (l slowLink) Write(data []byte) (int, error) {
	for segment := range slices.Chunk(data, l.segmentSize) {
		time.Sleep(l.delay)
		if _, err := l.Conn.Write(segment); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// runTLSClientAtStop sends count parts over link with a pause after each, and returns the replies.
func runTLSClientAtStop(t *testing.T, link slowLink, part string, count int, pause time.Duration) (replies []string, executedCount int) {
	executedCount = runWrappedClientAtStop(t, func(t *testing.T, clientEnd, serverEnd net.Conn) (net.Conn, net.Conn) {
		config := newTLSConfig(t)
		link.Conn = clientEnd
		return tls.Client(link, config), tls.Server(&recordConnection{Conn: serverEnd}, config)
	}, func(connection net.Conn) {
		// A second caller would wait for the mutex of the handshake, which stops the fake clock.
		_ = connection.(*tls.Conn).Handshake()
		received := make(chan []string)
		go func() { received <- readReplies(connection) }()
		for range count {
			if _, err := io.WriteString(connection, part); err == nil {
				time.Sleep(pause)
			}
		}
		replies = <-received
	})
	return replies, executedCount
}

// Each record ends with a command, as those of redis-py do. At the longer delay, one takes more than stopInputTimeout.
func TestStopAnswersATLSPipelineOnASlowLink(t *testing.T) {
	part := "SET a 1\n" + encodeCommand("SET", "b", strings.Repeat("v", 6000))
	for _, delay := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond} {
		partCount := int(24 * time.Second / (5 * delay))
		replies, executedCount := runTLSClientAtStop(t, slowLink{segmentSize: 1448, delay: delay}, part, partCount, 0)
		if expected := slices.Concat(slices.Repeat([]string{okReply}, executedCount), slices.Repeat([]string{stoppingReply}, 2*partCount-executedCount)); !slices.Equal(replies, expected) {
			t.Errorf("delay %s: %d of %d writes were executed, with %d replies %q", delay, executedCount, 2*partCount, len(replies), slices.Compact(replies))
		}
	}
}

func TestStopGivesAStreamingTLSClientNoError(t *testing.T) {
	part := encodeCommand("SET", "b", strings.Repeat("v", 6000))
	replies, executedCount := runTLSClientAtStop(t, slowLink{segmentSize: 1448, delay: time.Millisecond}, part, 300, 2*stopWriteDuration)
	if !slices.Equal(replies, slices.Repeat([]string{okReply}, executedCount)) || executedCount < 100 {
		t.Errorf("%d writes were executed, with %d replies %q", executedCount, len(replies), slices.Compact(replies))
	}
}

func TestFewRefusalsWaitForStalledTLSHandshakes(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		config := newTLSConfig(t)
		var refusalCount atomic.Int64
		for range 1000 {
			clientEnd, serverEnd := net.Pipe()
			defer clientEnd.Close()
			go refuseConnection(tls.Server(serverEnd, config), &refusalCount)
		}
		if time.Sleep(2 * lingerTimeout); refusalCount.Load() != 128 {
			t.Errorf("%d refusals are in progress, expected 128", refusalCount.Load())
		}
		time.Sleep(refusalHandshakeTimeout)
	})
}

func TestRefusalFollowsASlowTLSHandshake(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		config := newTLSConfig(t)
		serverConfig := config.Clone()
		// This stands for a node that waits for a CPU at the end of the handshake.
		serverConfig.VerifyConnection = func(tls.ConnectionState) error { time.Sleep(2 * lingerTimeout); return nil }
		go refuseConnection(tls.Server(serverEnd, serverConfig), new(atomic.Int64))
		if output, err := io.ReadAll(tls.Client(clientEnd, config)); err != nil || string(output) != "-ERR max number of clients reached\r\n" {
			t.Errorf("the client got %q and the error %v, expected the refusal", output, err)
		}
	})
}
