package certificate

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

const testHost = "node.test"

var (
	validTime   = time.Now().Add(24 * time.Hour).Truncate(time.Second)
	expiredTime = time.Now().Add(-time.Minute)
)

var requireNoError = testcheck.RequireNoError

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

// createDirectory creates an authority, the node "n" and the user "u".
func createDirectory(t *testing.T) Directory {
	directory := Directory(t.TempDir())
	requireNoError(t, directory.CreateAuthority(validTime.Add(time.Hour)), directory.CreateNode("n", []string{testHost}, validTime), directory.CreateUser("u", validTime))
	return directory
}

func openNode(t *testing.T, files Files, log *bytes.Buffer) *Source {
	source, err := OpenNode(files, testHost, slog.New(slog.NewTextHandler(log, nil)))
	requireNoError(t, err)
	return source
}

// runHandshake connects a client with the given files to a server on loopback, and returns the server's view.
func runHandshake(t *testing.T, serverConfig *tls.Config, files Files) (*tls.ConnectionState, error) {
	client, clientErr := OpenClient(files)
	listener, listenErr := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	requireNoError(t, clientErr, listenErr)
	defer listener.Close()
	clientConfig, dialErrs := client.NewClientConfig(), make(chan error, 1)
	clientConfig.ServerName = testHost
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			_, _ = connection.Read(make([]byte, 1))
			_ = connection.Close()
		}
		dialErrs <- err
	}()
	accepted, err := listener.Accept()
	requireNoError(t, err)
	connection := accepted.(*tls.Conn)
	err = connection.Handshake()
	_ = connection.Close()
	return new(connection.ConnectionState()), errors.Join(err, <-dialErrs)
}

func TestOnlyNodeCertificateIdentifiesNode(t *testing.T) {
	directory := createDirectory(t)
	requireNoError(t, directory.CreateUser(NodeUnit, validTime))
	config := openNode(t, directory.GetNodeFiles("n"), &bytes.Buffer{}).NewServerConfig()
	for files, expected := range map[Files]bool{
		directory.GetNodeFiles("n"): true, directory.GetUserFiles("u"): false, directory.GetUserFiles(NodeUnit): false, {CA: directory.GetAuthorityFiles().CA}: false,
	} {
		if state, err := runHandshake(t, config, files); err != nil || HasNodeCertificate(state) != expected {
			t.Errorf("%+v: error is %v, expected none and node status %t", files, err, expected)
		}
	}
}

func TestClientRefusesServerWithoutNodeCertificate(t *testing.T) {
	directory := createDirectory(t)
	files := directory.getFiles("web")
	requireNoError(t, directory.createLeaf(files, &x509.Certificate{Subject: pkix.Name{CommonName: "web"}, DNSNames: []string{testHost}, NotAfter: validTime}))
	pair, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	requireNoError(t, err)
	_, err = runHandshake(t, &tls.Config{Certificates: []tls.Certificate{pair}}, directory.GetUserFiles("u"))
	requireErrorText(t, err, "not a node's")
}

func TestNodeRefusesUnusableFiles(t *testing.T) {
	directory, foreign := createDirectory(t), createDirectory(t)
	requireNoError(t, directory.CreateNode("expired", []string{testHost}, expiredTime), directory.CreateNode("other", []string{net.IPv6loopback.String()}, validTime))
	valid := directory.GetNodeFiles("n")
	for expected, files := range map[string]Files{
		"not a node certificate": directory.GetUserFiles("u"), "expired": directory.GetNodeFiles("expired"), "match " + testHost: directory.GetNodeFiles("other"),
		"unknown authority": {foreign.GetAuthorityFiles().CA, valid.Certificate, valid.Key}, "does not match": {valid.CA, valid.Certificate, foreign.GetNodeFiles("n").Key},
		"no PEM certificate": {valid.Key, valid.Certificate, valid.Key}, "no such file": directory.GetNodeFiles("missing"), "a node needs": {CA: valid.CA},
	} {
		_, err := OpenNode(files, testHost, slog.New(slog.DiscardHandler))
		requireErrorText(t, err, expected)
	}
}

func TestReloadKeepsLastValidFiles(t *testing.T) {
	directory, log := createDirectory(t), &bytes.Buffer{}
	source := openNode(t, directory.GetNodeFiles("n"), log)
	config := source.NewServerConfig()
	requireNoError(t, directory.CreateNode("n", []string{testHost}, expiredTime))
	for range 2 {
		_, err := runHandshake(t, config, directory.GetUserFiles("u"))
		requireNoError(t, err)
	}
	if count := strings.Count(log.String(), "keeping the previous"); count != 1 || !source.GetExpiryTime().Equal(validTime) {
		t.Errorf("%d warnings and expiry time %s, expected 1 and %s", count, source.GetExpiryTime(), validTime)
	}
	renewedTime := validTime.Add(time.Minute)
	requireNoError(t, directory.CreateNode("n", []string{testHost}, renewedTime))
	if actual := source.GetExpiryTime(); !actual.Equal(renewedTime) {
		t.Errorf("expiry time is %s, expected %s", actual, renewedTime)
	}
}

func TestFilesWithCRLFAndByteOrderMarkLoad(t *testing.T) {
	files := createDirectory(t).GetNodeFiles("n")
	for _, path := range []string{files.CA, files.Certificate, files.Key} {
		data, err := os.ReadFile(path)
		requireNoError(t, err, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(data), "\n", "\r\n")), 0o600))
	}
	if actual := openNode(t, files, &bytes.Buffer{}).GetExpiryTime(); !actual.Equal(validTime) {
		t.Errorf("expiry time is %s, expected %s", actual, validTime)
	}
}

func TestCreationProtectsKeysAndAuthority(t *testing.T) {
	directory := createDirectory(t)
	for _, files := range []Files{directory.GetAuthorityFiles(), directory.GetNodeFiles("n"), directory.GetUserFiles("u")} {
		if info, err := os.Stat(files.Key); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v, expected mode 0600", files.Key, info, err)
		}
	}
	if err := directory.CreateAuthority(validTime); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second authority gave %v, expected %v", err, fs.ErrExist)
	}
	requireErrorText(t, directory.CreateUser("u", validTime.Add(2*time.Hour)), "after its authority")
}
