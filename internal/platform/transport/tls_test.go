package transport

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/certificate"
)

func TestOnlyNodeCertificatesDeliverFrames(t *testing.T) {
	directory, foreign, hosts := certificate.Directory(t.TempDir()), certificate.Directory(t.TempDir()), []string{"127.0.0.1"}
	validTime := time.Now().Add(24 * time.Hour)
	if err := errors.Join(
		directory.CreateAuthority(validTime), directory.CreateNode("valid", hosts, validTime), directory.CreateNode("expired", hosts, time.Now().Add(-time.Minute)),
		directory.CreateUser("root", validTime), foreign.CreateAuthority(validTime), foreign.CreateNode("foreign", hosts, validTime),
	); err != nil {
		t.Fatal(err)
	}
	validFiles, foreignFiles := directory.GetNodeFiles("valid"), foreign.GetNodeFiles("foreign")
	foreignFiles.CA = validFiles.CA
	serverSource, err := certificate.OpenNode(validFiles, hosts[0], slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for name, files := range map[string]certificate.Files{
		"valid": validFiles, "no TLS": {}, "missing": {CA: validFiles.CA}, "expired": directory.GetNodeFiles("expired"), "foreign": foreignFiles, "root": directory.GetUserFiles("root"),
	} {
		t.Run(name, func(t *testing.T) {
			var newConfig func() *tls.Config
			if files.CA != "" {
				source, err := certificate.OpenClient(files)
				if err != nil {
					t.Fatal(err)
				}
				newConfig = source.NewClientConfig
			}
			receiver := newChannelReceiver()
			listener, network := SplitListener(tls.NewListener(openListener(t), serverSource.NewServerConfig("h2")), receiver, certificate.HasNodeCertificate), NewTCP(receiver, newConfig)
			defer listener.Close()
			defer network.Close()
			network.Send(listener.Addr().String(), nil, []byte("frame"))
			var isDelivered bool
			select {
			case <-receiver.frames:
				isDelivered = true
			case <-receiver.disconnects:
				isDelivered = len(receiver.frames) > 0
			}
			if expected := name == "valid"; isDelivered != expected {
				t.Errorf("delivery is %t, expected %t", isDelivered, expected)
			}
		})
	}
}
