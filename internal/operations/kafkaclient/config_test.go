package kafkaclient

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/curlew-grid/tierkv/internal/devtools/kafkatest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
)

const testPassword = "correct horse"

func createCertificates(t *testing.T) certificate.Directory {
	directory, expiryTime := certificate.Directory(t.TempDir()), time.Now().Add(time.Hour)
	testcheck.RequireNoError(t, directory.CreateAuthority(expiryTime),
		directory.CreateNode("broker", []string{"127.0.0.1"}, expiryTime), directory.CreateUser("sink", expiryTime))
	return directory
}

func writePasswordFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "password")
	testcheck.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// startSecureCluster requires a client's certificate, and a password with mechanism.
func startSecureCluster(t *testing.T, mechanism string) (*kafkatest.Cluster, Config) {
	directory := createCertificates(t)
	broker, user := directory.GetNodeFiles("broker"), directory.GetUserFiles("sink")
	pair, pairErr := tls.LoadX509KeyPair(broker.Certificate, broker.Key)
	authority, err := os.ReadFile(broker.CA)
	testcheck.RequireNoError(t, pairErr, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(authority)
	cluster := kafkatest.StartCluster(t, kfake.SeedTopics(2, "reports"),
		kfake.TLS(&tls.Config{
			Certificates: []tls.Certificate{pair}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: authorities,
		}),
		kfake.EnableSASL(), kfake.Superuser(mechanism, "sink", testPassword))
	return cluster, Config{
		Brokers: cluster.ListenAddrs(), Group: "sinks", TLSCA: user.CA, TLSCertificate: user.Certificate, TLSKey: user.Key,
		SASLMechanism: mechanism, SASLUser: "sink", SASLPasswordFile: writePasswordFile(t, "\ufeff"+testPassword+"\r\n"),
	}
}

// logBuffer takes records after a client's Close too.
type logBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

// describeTopic also checks that neither the log nor the error has the password.
func describeTopic(t *testing.T, config Config) error {
	var log logBuffer
	dialer, err := NewDialer(config, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})))
	testcheck.RequireNoError(t, err)
	client, err := dialer.NewAdminClient()
	testcheck.RequireNoError(t, err)
	_, err = DescribeTopic(t.Context(), client, "reports")
	client.Close()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err != nil {
		log.buffer.WriteString(err.Error())
	}
	if strings.Contains(log.buffer.String(), testPassword) {
		t.Errorf("the log has the password: %s", &log.buffer)
	}
	return err
}

func TestTLSAndEachSASLMechanism(t *testing.T) {
	t.Setenv(PasswordVariable, testPassword)
	for _, mechanism := range []string{"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"} {
		_, config := startSecureCluster(t, mechanism)
		testcheck.RequireNoError(t, describeTopic(t, config))
		config.SASLPasswordFile = ""
		testcheck.RequireNoError(t, describeTopic(t, config))
	}
}

func TestRejectedCredentialsAreFatal(t *testing.T) {
	cluster, config := startSecureCluster(t, "SCRAM-SHA-256")
	// Kafka answers a wrong password so, whereas kfake closes the connection.
	cluster.ControlKey(int16(kmsg.SASLAuthenticate), func(request kmsg.Request) (kmsg.Response, error, bool) {
		cluster.KeepControl()
		response := request.ResponseKind().(*kmsg.SASLAuthenticateResponse)
		response.ErrorCode = kerr.SaslAuthenticationFailed.Code
		return response, nil, true
	})
	if err := describeTopic(t, config); !IsFatal(err) {
		t.Errorf("a wrong password gives the error %v, expected a fatal one", err)
	}
	config.TLSCA = createCertificates(t).GetUserFiles("sink").CA
	if err := describeTopic(t, config); !IsFatal(err) {
		t.Errorf("another authority gives the error %v, expected a fatal one", err)
	}
}

func TestInvalidConfigNamesTheSettingButNoSecret(t *testing.T) {
	t.Setenv(PasswordVariable, "")
	passwordPath := writePasswordFile(t, testPassword)
	for expected, damage := range map[string]func(*Config){
		"kafka.brokers is empty":   func(c *Config) { c.Brokers = nil },
		"kafka.brokers: ":          func(c *Config) { c.Brokers = []string{"127.0.0.1:port"} },
		"kafka.group":              func(c *Config) { c.Group = "" },
		"has a URL":                func(c *Config) { c.Brokers = []string{"SSL://127.0.0.1:9093"} },
		"kafka.session_timeout":    func(c *Config) { c.SessionTimeout = 30 },
		"holds no PEM certificate": func(c *Config) { c.TLSCA = passwordPath },
		"kafka.tls_cert":           func(c *Config) { c.TLSKey = passwordPath },
		"kafka.sasl_user":          func(c *Config) { c.SASLUser = "" },
		"kafka.sasl_mechanism is":  func(c *Config) { c.SASLMechanism = "GSSAPI" },
		"needs kafka.tls":          func(c *Config) { c.SASLMechanism = "plain" },
		"password is empty":        func(c *Config) { c.SASLPasswordFile = "" },
		"cannot be read":           func(c *Config) { c.SASLPasswordFile = testPassword },
	} {
		config := Config{
			Brokers: []string{"127.0.0.1:9092"}, Group: "sinks",
			SASLMechanism: "SCRAM-SHA-512", SASLUser: "sink", SASLPasswordFile: passwordPath,
		}
		damage(&config)
		_, err := NewDialer(config, slog.New(slog.DiscardHandler))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), testPassword) {
			t.Errorf("the error is %v, expected %q without the password", err, expected)
		}
	}
}
