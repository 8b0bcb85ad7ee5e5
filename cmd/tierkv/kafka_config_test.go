package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/kafkasink"
)

func TestFlagsOverrideTheKafkaFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sink.yaml")
	text := "\ufeff---\r\nstore:\r\n  endpoints: [a:1, b:2]\r\n\r\nhttp_address: c:3\r\ntopics: [reports]\r\n---\r\n"
	var flags kafkaFlags
	flagSet := pflag.NewFlagSet("sink", pflag.ContinueOnError)
	flags.addFlags(flagSet)
	testcheck.RequireNoError(t,
		os.WriteFile(path, []byte(text), 0o600), flagSet.Parse([]string{"--config", path, "--http-address", "d:4"}))
	file, err := readKafkaFile[kafkasink.Config](&flags, flagSet)
	testcheck.RequireNoError(t, err)
	actual := slices.Concat(flags.client.getEndpoints(), []string{flags.httpAddress}, file.Connector.Topics)
	if expected := []string{"a:1", "b:2", "d:4", "reports"}; !slices.Equal(actual, expected) {
		t.Fatalf("the settings are %q, expected %q", actual, expected)
	}
}

func TestInvalidKafkaFileNamesTheLineButNoValue(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                   "is empty",
		"kafka:\n  sasl_password: secret":    "line 2: field sasl_password not found",
		"kafka: secret":                      "line 1: cannot unmarshal",
		"topics: [a]\ntopics: [b]":           "line 2: mapping key \"topics\" already defined",
		"topics: [a]\n---\nprefix: secret":   "a second YAML document",
		"writes:\n  - key: {{meter}}/secret": "single quotes",
	} {
		_, err := decodeKafkaFile[kafkasink.Config]([]byte(text))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives the error %v, expected %q without the value", text, err, expected)
		}
	}
}
