package objstore

import (
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestExtentsShareAVerifiedTLSConnectionAndSurviveItsClosing(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "stalled") {
			<-request.Context().Done()
		}
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("0123456789"))
	}))
	var connectionCount atomic.Int32
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.StartTLS()
	defer server.Close()
	store, err := NewS3(S3Config{Endpoint: server.URL, Bucket: "bucket", UsePathStyle: true, AccessKey: "access", SecretKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := store.Get("object", 0, 1, time.Time{}); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Fatalf("a server with an unknown certificate gave the error %v", err)
	}
	store.transport.sdkTransport.TLSClientConfig.RootCAs = x509.NewCertPool()
	store.transport.sdkTransport.TLSClientConfig.RootCAs.AddCert(server.Certificate())
	for offset := range int64(6) {
		if offset == 3 {
			server.CloseClientConnections()
		}
		if data, err := store.Get("object", offset, 2, time.Time{}); err != nil || string(data) != "0123456789"[offset:offset+2] {
			t.Fatalf("read at offset %d gave %q and error %v", offset, data, err)
		}
	}
	if count := connectionCount.Load(); count != 3 {
		t.Errorf("the reads used %d connections, expected 3", count)
	}
	if _, err := store.Get("stalled", 0, 1, time.Now().Add(50*time.Millisecond)); !errors.Is(err, sched.ErrTimeout) {
		t.Errorf("a stalled read gave the error %v, expected a timeout", err)
	}
}

// GetWithoutSDK lets the contract tests show that a server accepts reused signatures, since Get would hide a refusal.
func (s *S3) GetWithoutSDK(name string, offset, length int64) ([]byte, error) {
	return s.getExtent(nil, name, offset, length, time.Time{})
}
