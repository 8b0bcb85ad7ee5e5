package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	// No flag takes the token itself, since other users can read a command line.
	tokenVariable = "TIERKV_TOKEN"
	tokenFileFlag = "token-file"
)

// credentialFlags are a client's certificate, token and trusted authorities.
type credentialFlags struct {
	files     certificate.Files
	tokenPath string
}

func (f *credentialFlags) addFlags(flags *pflag.FlagSet) {
	addFlag := func(path *string, name, usage string) {
		flags.StringVar(path, name, "", fmt.Sprintf("%s (default $%s)", usage, getVariableName(name)))
	}
	addFlag(&f.files.CA, "tls-ca", "PEM `file` of the cluster's certificate authorities; turns on TLS")
	addFlag(&f.files.Certificate, "tls-cert", "PEM `file` of the user's certificate")
	addFlag(&f.files.Key, "tls-key", "PEM `file` of the user's private key")
	addFlag(&f.tokenPath, tokenFileFlag, "`file` of the user's token, instead of $"+tokenVariable)
}

// getCredentials fills the flags that are left out from the environment.
func (f *credentialFlags) getCredentials() (rpc.Credentials, error) {
	getPath := func(value, name string) string { return cmp.Or(value, os.Getenv(getVariableName(name))) }
	credentials := rpc.Credentials{
		Files: certificate.Files{CA: getPath(f.files.CA, "tls-ca"), Certificate: getPath(f.files.Certificate, "tls-cert"), Key: getPath(f.files.Key, "tls-key")},
		Token: strings.TrimSpace(os.Getenv(tokenVariable)),
	}
	if path := getPath(f.tokenPath, tokenFileFlag); path != "" {
		data, err := os.ReadFile(path)
		if err != nil {
			return rpc.Credentials{}, newUsageError("--%s: %w", tokenFileFlag, err)
		}
		if credentials.Token = strings.TrimSpace(strings.TrimPrefix(string(data), "\ufeff")); credentials.Token == "" {
			return rpc.Credentials{}, newUsageError("--%s: %s is empty", tokenFileFlag, path)
		}
	}
	return credentials, nil
}

// openNodeCertificates returns nil for a node without TLS.
func openNodeCertificates(options *nodeOptions, logger *slog.Logger) (*certificate.Source, error) {
	if !options.hasTLS() {
		return nil, nil
	}
	host, _, _ := net.SplitHostPort(options.node.Address)
	certificates, err := certificate.OpenNode(options.tlsFiles, host, logger)
	if err != nil {
		return nil, newUsageError("--tls-ca, --tls-cert and --tls-key: %w", err)
	}
	return certificates, nil
}

func registerExpiryMetric(metrics prometheus.Registerer, certificates *certificate.Source) {
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's certificate, or an authority in its chain, expires.",
	}, func() float64 { return float64(certificates.GetExpiryTime().Unix()) }))
}
