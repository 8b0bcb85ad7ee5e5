// Package kafkaclient holds what the Kafka sink and source share: the connection, the membership of a consumer group,
// the classes of Kafka's errors, and health.
package kafkaclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

// PasswordVariable holds the SASL password, unless Config.SASLPasswordFile is set.
const PasswordVariable = "TIERKV_KAFKA_PASSWORD"

const (
	defaultSessionTimeout = 30 * time.Second
	minSessionTimeout     = time.Second
	// minRebalanceTimeout leaves a member the time to finish its writes before it releases a partition.
	minRebalanceTimeout = time.Minute
	// heartbeatsPerSession lets a member notice a rebalance within 3 s by default.
	heartbeatsPerSession = 10
)

// Config is the section `kafka` of a configuration file. It holds no secret, so it may be logged.
type Config struct {
	Brokers        []string      `yaml:"brokers"`
	Group          string        `yaml:"group"`
	SessionTimeout time.Duration `yaml:"session_timeout"`
	// HasTLS is implied by each of the three files. Without TLSCA, the system's authorities are trusted.
	HasTLS           bool   `yaml:"tls"`
	TLSCA            string `yaml:"tls_ca"`
	TLSCertificate   string `yaml:"tls_cert"`
	TLSKey           string `yaml:"tls_key"`
	SASLMechanism    string `yaml:"sasl_mechanism"`
	SASLUser         string `yaml:"sasl_user"`
	SASLPasswordFile string `yaml:"sasl_password_file"`
}

// Dialer creates the clients of one Config.
type Dialer struct {
	options        []kgo.Opt
	group          string
	sessionTimeout time.Duration
}

// NewDialer checks config and its files. It opens no connection.
func NewDialer(config Config, logger *slog.Logger) (*Dialer, error) {
	dialer := &Dialer{group: config.Group, sessionTimeout: cmp.Or(config.SessionTimeout, defaultSessionTimeout)}
	switch {
	case len(config.Brokers) == 0:
		return nil, errors.New("kafka.brokers is empty, expected at least one HOST:PORT")
	case strings.Contains(strings.Join(config.Brokers, ","), "://"):
		return nil, errors.New("kafka.brokers has a URL, expected HOST:PORT; kafka.tls selects TLS")
	case config.Group == "":
		return nil, errors.New("kafka.group is empty, expected the name of a consumer group")
	case dialer.sessionTimeout < minSessionTimeout:
		return nil, fmt.Errorf("kafka.session_timeout is %s, expected at least %s", config.SessionTimeout, minSessionTimeout)
	}
	dialer.options = []kgo.Opt{
		kgo.SeedBrokers(config.Brokers...), kgo.ClientID("tierkv"), kgo.WithLogger(libraryLogger{logger}),
		kgo.DisableClientMetrics(),
	}
	if config.usesTLS() {
		tlsConfig, err := config.newTLSConfig()
		if err != nil {
			return nil, err
		}
		dialer.options = append(dialer.options, kgo.DialTLSConfig(tlsConfig))
	}
	if cmp.Or(config.SASLMechanism, config.SASLUser, config.SASLPasswordFile) != "" {
		mechanism, err := config.newSASLMechanism()
		if err != nil {
			return nil, err
		}
		dialer.options = append(dialer.options, kgo.SASL(mechanism))
	}
	if err := kgo.ValidateOpts(dialer.options...); err != nil {
		return nil, fmt.Errorf("kafka.brokers: %w", err)
	}
	return dialer, nil
}

// GetGroup returns Config.Group.
func (d *Dialer) GetGroup() string { return d.group }

// NewClient returns a client outside the group.
func (d *Dialer) NewClient(options ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(options, d.options...)...)
}

// NewAdminClient returns a client that soon reports a failure, so that the log shows why a start is delayed.
func (d *Dialer) NewAdminClient() (*kgo.Client, error) { return d.NewClient(kgo.RequestRetries(2)) }

func (c Config) usesTLS() bool { return c.HasTLS || cmp.Or(c.TLSCA, c.TLSCertificate, c.TLSKey) != "" }

func (c Config) newTLSConfig() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if c.TLSCA != "" {
		authorities, err := readTextFile(c.TLSCA)
		if err != nil {
			return nil, fmt.Errorf("kafka.tls_ca: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		hasAuthority := config.RootCAs.AppendCertsFromPEM([]byte(authorities))
		if !hasAuthority {
			return nil, fmt.Errorf("kafka.tls_ca: %s holds no PEM certificate", c.TLSCA)
		}
	}
	if c.TLSCertificate == "" && c.TLSKey == "" {
		return config, nil
	}
	// Each connection reads the files, so that a renewed certificate needs no restart.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(c.TLSCertificate, c.TLSKey)
		return &pair, err
	}
	if _, err := config.GetClientCertificate(nil); err != nil {
		return nil, fmt.Errorf("kafka.tls_cert and kafka.tls_key: %w", err)
	}
	return config, nil
}

func (c Config) newSASLMechanism() (sasl.Mechanism, error) {
	if c.SASLUser == "" {
		return nil, errors.New("kafka.sasl_user is empty, expected the name of a user")
	}
	if _, err := c.readPassword(); err != nil {
		return nil, err
	}
	readSCRAMCredentials := func(context.Context) (scram.Auth, error) {
		password, err := c.readPassword()
		return scram.Auth{User: c.SASLUser, Pass: password}, err
	}
	switch strings.ToUpper(c.SASLMechanism) {
	case "SCRAM-SHA-256":
		return scram.Sha256(readSCRAMCredentials), nil
	case "SCRAM-SHA-512":
		return scram.Sha512(readSCRAMCredentials), nil
	case "PLAIN":
		if !c.usesTLS() {
			return nil, errors.New("kafka.sasl_mechanism PLAIN sends the password as it is, so it needs kafka.tls")
		}
		return plain.Plain(func(context.Context) (plain.Auth, error) {
			password, err := c.readPassword()
			return plain.Auth{User: c.SASLUser, Pass: password}, err
		}), nil
	}
	return nil, fmt.Errorf("kafka.sasl_mechanism is %.40q, expected PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512",
		c.SASLMechanism)
}

// readPassword runs for each connection, so that a changed password needs no restart.
func (c Config) readPassword() (string, error) {
	password := os.Getenv(PasswordVariable)
	if c.SASLPasswordFile != "" {
		text, err := readTextFile(c.SASLPasswordFile)
		if err != nil {
			// The path is left out, since it may be the password itself, written into the wrong setting.
			return "", fmt.Errorf("kafka.sasl_password_file cannot be read: %w", errors.Unwrap(err))
		}
		password = strings.TrimRight(text, "\r\n")
	}
	if password == "" {
		return "", fmt.Errorf("the SASL password is empty, expected it in kafka.sasl_password_file or $%s", PasswordVariable)
	}
	return password, nil
}

func readTextFile(path string) (string, error) {
	data, err := os.ReadFile(path)
	return strings.TrimPrefix(string(data), "\ufeff"), err
}

// libraryLogger passes on franz-go's warnings and errors, and its information as debug records.
type libraryLogger struct{ logger *slog.Logger }

func (l libraryLogger) Level() kgo.LogLevel {
	if l.logger.Enabled(context.Background(), slog.LevelDebug) {
		return kgo.LogLevelInfo
	}
	return kgo.LogLevelWarn
}

func (l libraryLogger) Log(level kgo.LogLevel, message string, attributes ...any) {
	if level <= kgo.LogLevelWarn {
		l.logger.Warn("Kafka client: "+message, attributes...)
	} else {
		l.logger.Debug("Kafka client: "+message, attributes...)
	}
}
