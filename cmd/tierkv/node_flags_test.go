package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

const requiredNodeConfig = "data-dir: data\ns3-bucket: bucket\ns3-endpoint: http://127.0.0.1:1\ns3-access-key: key\ns3-secret-key: 0123\n"

func resolveNodeOptions(t *testing.T, config string, arguments ...string) (*nodeOptions, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.yaml")
	options, flags := &nodeOptions{}, pflag.NewFlagSet("node", pflag.ContinueOnError)
	options.addFlags(flags)
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := flags.Parse(append(arguments, "--config", path)); err != nil {
		t.Fatal(err)
	}
	return options, options.resolveValues(flags)
}

func TestNodeFlagsOverrideEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("TIERKV_ZONE", "environment")
	t.Setenv("TIERKV_MEMORY_LIMIT", "2GiB")
	config := "\ufeff" + strings.ReplaceAll(requiredNodeConfig+`
zone: file
memory_limit: 1GiB
disk-limit: 256MiB
s3-path-style: true
batch-interval: 8ms
address: 127.0.0.1:7402
join: [127.0.0.1:7401, 127.0.0.1:7402]
---
`, "\n", "\r\n")
	options, err := resolveNodeOptions(t, config, "--zone", "flag")
	if err != nil {
		t.Fatal(err)
	}
	if options.node.Zone != "flag" || options.node.MemoryLimit != 2<<30 || options.node.DiskLimit != 256<<20 ||
		!options.s3.UsePathStyle || options.s3.SecretKey != "0123" || !slices.Equal(options.node.Join, []string{"127.0.0.1:7401", "127.0.0.1:7402"}) ||
		options.respAddress != "127.0.0.1:7432" || options.httpAddress != "127.0.0.1:7462" {
		t.Errorf("options are %+v", options)
	}
}

func TestInvalidNodeSettingsNameTheirCause(t *testing.T) {
	for line, expected := range map[string]string{
		"zoen: a": `line 6: unknown setting "zoen"`, "insecure: maybe": `setting "insecure"`, "zone: [a, b]": `setting "zone"`, "data-dir: again": "already defined",
		"memory-limit: 1MiB": "at least 128MiB", "disk-limit: big": "--disk-limit", "address: 7401": "HOST:PORT", "address: 0.0.0.0:7401": "--listen-address",
		"join: a": "--join", "workers: -1": "--workers", "no separator": "name: value",
		"---\nzone: a": "line 6: a second YAML document", "---\n---\nzone: a": "second YAML document",
		"disk-limit:": "no value", "zone: null": "no value", "join: [127.0.0.1:7401, ~]": "no value",
		"data_dir: again": `already defined as "data-dir"`,
	} {
		if _, err := resolveNodeOptions(t, requiredNodeConfig+line); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave %v, expected %q", line, err, expected)
		}
	}
	if _, err := resolveNodeOptions(t, ""); err == nil || !strings.Contains(err.Error(), "--data-dir") {
		t.Errorf("an empty file gave %v", err)
	}
}

// The addresses are literals and nothing listens or connects.
func TestListenerOutsideLoopbackNeedsTLSOrInsecure(t *testing.T) {
	const tlsConfig = "tls-ca: ca.crt\ntls-cert: node.crt\ntls-key: node.key\n"
	for config, expected := range map[string]bool{"": false, "insecure: true": true, tlsConfig: true} {
		if options, err := resolveNodeOptions(t, requiredNodeConfig+config); err != nil || options.isAnyHostAllowed() != expected {
			t.Errorf("%q gave %v, expected no error and permission %t", config, err, expected)
		}
	}
	if _, err := resolveNodeOptions(t, requiredNodeConfig+tlsConfig+"insecure: true"); err == nil {
		t.Error("--insecure was accepted together with TLS")
	}
	for address, isLoopback := range map[string]bool{"127.0.0.1:7401": true, "[::1]:7401": true, ":7401": false, "0.0.0.0:7401": false, "[::]:7401": false} {
		_, defaultErr := resolveListenAddress(address, false)
		_, insecureErr := resolveListenAddress(address, true)
		if (defaultErr == nil) != isLoopback || insecureErr != nil {
			t.Errorf("%s gave %v, and %v with --insecure", address, defaultErr, insecureErr)
		}
	}
}
