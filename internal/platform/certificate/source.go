package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"
)

// Files are the paths of PEM files. CA may hold several authorities, and Certificate may end with intermediate ones.
// A client that authenticates with a token needs only CA.
type Files struct{ CA, Certificate, Key string }

// CheckAbsent returns an error that wraps fs.ErrExist if the certificate or the key exists.
func (f Files) CheckAbsent() error {
	for _, path := range []string{f.Certificate, f.Key} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w", path, fs.ErrExist)
		}
	}
	return nil
}

// contents are the bytes of Files.
type contents struct{ ca, certificate, key string }

func (f Files) readContents() (contents, error) {
	var errs []error
	readFile := func(path string) string {
		if path == "" {
			return ""
		}
		data, err := os.ReadFile(path)
		errs = append(errs, err)
		return strings.TrimPrefix(string(data), "\ufeff")
	}
	result := contents{readFile(f.CA), readFile(f.Certificate), readFile(f.Key)}
	return result, errors.Join(errs...)
}

// material is the parsed form of contents. It is immutable.
type material struct {
	contents    contents
	authorities *x509.CertPool
	pair        tls.Certificate // empty for a client without a certificate
	// expiryTime is the earliest in the chain of a node's certificate.
	expiryTime time.Time
}

// Source builds TLS configurations. It reads its files again for each connection, which costs far less than the handshake,
// and keeps the last valid set while they are missing, mismatched or otherwise unusable. It is thread-safe.
type Source struct {
	files    Files
	isNode   bool
	nodeHost string
	logger   *slog.Logger

	mutex       sync.Mutex
	current     *material
	lastFailure string
}

// OpenNode returns the Source of a node. Its certificate must be a node's, name host, be valid now, and chain to files.CA.
func OpenNode(files Files, host string, logger *slog.Logger) (*Source, error) {
	if files.CA == "" || files.Certificate == "" || files.Key == "" {
		return nil, errors.New("a node needs a CA file, a certificate file and a key file")
	}
	return openSource(&Source{files: files, isNode: true, nodeHost: host, logger: logger})
}

// OpenClient returns the Source of a client.
func OpenClient(files Files) (*Source, error) {
	if files.CA == "" || (files.Certificate == "") != (files.Key == "") {
		return nil, errors.New("a client needs a CA file, and a certificate file together with a key file or neither")
	}
	return openSource(&Source{files: files, logger: slog.New(slog.DiscardHandler)})
}

// errMismatch is wrapped by the error for a certificate and a key that form no pair, as while both are being replaced.
var errMismatch = errors.New("are no valid pair")

// errNoAuthority is wrapped by the error for a CA file without a certificate, as while it is being overwritten.
var errNoAuthority = errors.New("holds no PEM certificate")

const (
	renewalTimeout      = time.Second
	renewalPollInterval = 10 * time.Millisecond
)

// openSource waits briefly for a renewal in progress, since it has no earlier pair to use.
func openSource(s *Source) (*Source, error) {
	err := s.reloadFiles()
	for deadline := time.Now().Add(renewalTimeout); (errors.Is(err, errMismatch) || errors.Is(err, errNoAuthority)) && time.Now().Before(deadline); {
		time.Sleep(renewalPollInterval)
		err = s.reloadFiles()
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Source) reloadFiles() error {
	data, err := s.files.readContents()
	if err == nil {
		err = s.loadContents(data)
	}
	if err != nil && s.current != nil {
		// A new authority must not wait for a pair that is being replaced. If it is unusable too, the previous one stays.
		_ = s.loadContents(contents{ca: data.ca, certificate: s.current.contents.certificate, key: s.current.contents.key})
	}
	return err
}

func (s *Source) loadContents(data contents) (err error) {
	if s.current != nil && data == s.current.contents {
		return nil
	}
	next := &material{contents: data, authorities: x509.NewCertPool()}
	if !next.authorities.AppendCertsFromPEM([]byte(data.ca)) {
		return fmt.Errorf("%s %w", s.files.CA, errNoAuthority)
	}
	if s.files.Certificate != "" {
		if next.pair, err = tls.X509KeyPair([]byte(data.certificate), []byte(data.key)); err != nil {
			return fmt.Errorf("%s and %s %w: %w", s.files.Certificate, s.files.Key, errMismatch, err)
		}
	}
	if s.isNode {
		if err := next.verifyNodeCertificate(s.nodeHost); err != nil {
			return fmt.Errorf("%s: %w", s.files.Certificate, err)
		}
		s.logger.Info("loaded the TLS files", "certificate", s.files.Certificate, "expiry_time", next.expiryTime)
	}
	s.current = next
	return nil
}

// verifyNodeCertificate applies the checks of the other nodes, and sets expiryTime.
func (m *material) verifyNodeCertificate(host string) error {
	if !IsNode(m.pair.Leaf) {
		return fmt.Errorf("not a node certificate: its subject lacks OU=%s", NodeUnit)
	}
	intermediates := x509.NewCertPool()
	intermediates.AppendCertsFromPEM([]byte(m.contents.certificate))
	m.expiryTime = m.pair.Leaf.NotAfter
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		chains, err := m.pair.Leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: m.authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}})
		if err != nil {
			return err
		}
		for _, link := range chains[0] {
			if link.NotAfter.Before(m.expiryTime) {
				m.expiryTime = link.NotAfter
			}
		}
	}
	return nil
}

func (s *Source) getMaterial() *material {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.reloadFiles(); err == nil {
		s.lastFailure = ""
	} else if err.Error() != s.lastFailure {
		s.lastFailure = err.Error()
		s.logger.Warn("the TLS files are unusable; keeping the previous ones", "error", err)
	}
	return s.current
}

// GetExpiryTime returns when a node's certificate, or an authority in its chain, expires.
func (s *Source) GetExpiryTime() time.Time { return s.getMaterial().expiryTime }

// newBaseConfig turns off session resumption, so that every connection is verified against the current files.
func newBaseConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
}

// NewServerConfig returns the configuration of a node's listener with the given ALPN protocols.
// A client certificate is optional, because a token can replace it, but one that is sent must be valid.
func (s *Source) NewServerConfig(protocols ...string) *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current, config := s.getMaterial(), newBaseConfig()
		config.Certificates, config.NextProtos = []tls.Certificate{current.pair}, protocols
		config.ClientCAs, config.ClientAuth = current.authorities, tls.VerifyClientCertIfGiven
		return config, nil
	}}
}

// NewClientConfig returns the configuration of one connection to a node. It refuses a server whose certificate is not a node's.
func (s *Source) NewClientConfig() *tls.Config {
	current, config := s.getMaterial(), newBaseConfig()
	config.RootCAs = current.authorities
	// Unlike Certificates, this sends a certificate of an authority that the server does not list, so the refusal names the real cause.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &current.pair, nil }
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !HasNodeCertificate(&state) {
			return fmt.Errorf("tls: the server's certificate is not a node's: its subject lacks OU=%s", NodeUnit)
		}
		return nil
	}
	return config
}

// HasNodeCertificate reports whether the other side of a connection proved that it is a node.
func HasNodeCertificate(state *tls.ConnectionState) bool {
	leaf := GetVerifiedLeaf(state)
	return leaf != nil && IsNode(leaf)
}
